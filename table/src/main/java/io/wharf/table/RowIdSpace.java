package io.wharf.table;

/** The three disjoint ranges from which a table's row ids come. Each has its own counter. */
enum RowIdSpace {
    /** Rows that were committed inline, and the files that they were flushed to. */
    INLINE(0, 1L << 62),
    /** Rows that were committed in files. */
    BULK(1L << 62, 3L << 61),
    /** A transaction's uncommitted rows. */
    STAGED(3L << 61, Long.MAX_VALUE);

    final long firstId;
    final long endId;

    RowIdSpace(long firstId, long endId) {
        this.firstId = firstId;
        this.endId = endId;
    }

    static RowIdSpace findSpace(long rowId) {
        if (rowId < BULK.firstId) {
            return INLINE;
        }
        return rowId < STAGED.firstId ? BULK : STAGED;
    }
}
