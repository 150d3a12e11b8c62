/** The generated workload that makes the JVM compile a node's code before clients arrive. */
@NullMarked
package io.wharf.server.warmup;

import org.jspecify.annotations.NullMarked;
