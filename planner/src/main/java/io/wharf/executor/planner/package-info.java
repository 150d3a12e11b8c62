/** Chooses the executor of each query. */
@NullMarked
package io.wharf.executor.planner;

import org.jspecify.annotations.NullMarked;
