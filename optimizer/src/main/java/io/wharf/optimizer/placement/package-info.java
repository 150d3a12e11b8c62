/** Decides on which rows the expressions that can fail are evaluated. */
@NullMarked
package io.wharf.optimizer.placement;

import org.jspecify.annotations.NullMarked;
