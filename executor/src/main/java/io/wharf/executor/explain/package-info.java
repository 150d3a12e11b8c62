/** The text of EXPLAIN. */
@NullMarked
package io.wharf.executor.explain;

import org.jspecify.annotations.NullMarked;
