package io.wharf.table.projection;

import io.wharf.data.vector.RowBatch;

/** A change of a multiset of rows. Row n is added {@code counts[n]} times, or removed if that is negative. Nobody modifies {@code counts}. */
@SuppressWarnings("ArrayRecordComponent")
public record SignedRows(RowBatch rows, long[] counts) {}
