/** Slots: pages of one size in a data file, whose offsets follow from a row's position or key. See docs/internals/formats.md. */
@NullMarked
package io.wharf.table.slot;

import org.jspecify.annotations.NullMarked;
