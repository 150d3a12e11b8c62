/** The row-by-row join of a source to the primary key of a target, which point writes and key joins share. */
@NullMarked
package io.wharf.executor.merge;

import org.jspecify.annotations.NullMarked;
