package io.wharf.table;

import com.google.common.collect.ImmutableList;

/** The disjoint ranges from which a table's row ids come. Each has its own counter. */
public enum RowIdSpace {
    /** Rows that were committed inline, and the files that they were flushed to. */
    INLINE(0, 1L << 61),
    /**
     * Inline rows that replace older ones. They keep old keys and timestamps, which would widen the bounds of every new
     * segment. See journal/updated-rows.md.
     */
    UPDATED(1L << 61, 3L << 60),
    /** Inline rows that store only some columns, and inherit the others from a file. See journal/partial-rows.md. */
    PARTIAL(3L << 60, 1L << 62),
    /** Rows that were committed in files. */
    BULK(1L << 62, 3L << 61),
    /** A transaction's uncommitted rows. */
    STAGED(3L << 61, Long.MAX_VALUE);

    public static final ImmutableList<RowIdSpace> COMMITTED = ImmutableList.of(INLINE, UPDATED, PARTIAL, BULK);

    public final long firstId;
    public final long endId;

    RowIdSpace(long firstId, long endId) {
        this.firstId = firstId;
        this.endId = endId;
    }

    public static RowIdSpace findSpace(Segment segment) {
        return findSpace(segment.data().getFirstRowId());
    }

    public static RowIdSpace findSpace(long rowId) {
        if (rowId < PARTIAL.firstId) {
            return rowId < UPDATED.firstId ? INLINE : UPDATED;
        }
        if (rowId < BULK.firstId) {
            return PARTIAL;
        }
        return rowId < STAGED.firstId ? BULK : STAGED;
    }
}
