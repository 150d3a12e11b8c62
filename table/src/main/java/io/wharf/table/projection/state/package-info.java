/** Keeps each projection equal to its table in every snapshot. See journal/projection-deltas.md. */
@NullMarked
package io.wharf.table.projection.state;

import org.jspecify.annotations.NullMarked;
