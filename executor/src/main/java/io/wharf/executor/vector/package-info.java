/** Operations on column vectors that all executors share. */
@NullMarked
package io.wharf.executor.vector;

import org.jspecify.annotations.NullMarked;
