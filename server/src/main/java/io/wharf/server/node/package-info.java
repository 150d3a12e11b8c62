@NullMarked
package io.wharf.server.node;

import org.jspecify.annotations.NullMarked;
