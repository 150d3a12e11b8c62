package io.wharf.table;

/** The next row id of each {@link RowIdSpace} of one table. */
record RowIdCounters(long nextInlineId, long nextBulkId, long nextStagedId) {
    static final RowIdCounters INITIAL = new RowIdCounters(RowIdSpace.INLINE.firstId, RowIdSpace.BULK.firstId);

    RowIdCounters(long nextInlineId, long nextBulkId) {
        this(nextInlineId, nextBulkId, RowIdSpace.STAGED.firstId);
    }

    long getNextId(RowIdSpace space) {
        return switch (space) {
            case INLINE -> nextInlineId;
            case BULK -> nextBulkId;
            case STAGED -> nextStagedId;
        };
    }

    RowIdCounters advanceCounter(RowIdSpace space, int rowCount) {
        return switch (space) {
            case INLINE -> new RowIdCounters(nextInlineId + rowCount, nextBulkId, nextStagedId);
            case BULK -> new RowIdCounters(nextInlineId, nextBulkId + rowCount, nextStagedId);
            case STAGED -> new RowIdCounters(nextInlineId, nextBulkId, nextStagedId + rowCount);
        };
    }
}
