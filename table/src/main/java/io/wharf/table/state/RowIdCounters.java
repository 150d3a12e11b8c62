package io.wharf.table.state;

import io.wharf.table.RowIdSpace;

/** The next row id of each {@link RowIdSpace} of one table. */
public record RowIdCounters(long nextInlineId, long nextUpdatedId, long nextBulkId, long nextStagedId) {
    static final RowIdCounters INITIAL = new RowIdCounters(
            RowIdSpace.INLINE.firstId, RowIdSpace.UPDATED.firstId, RowIdSpace.BULK.firstId, RowIdSpace.STAGED.firstId);

    public long getNextId(RowIdSpace space) {
        return switch (space) {
            case INLINE -> nextInlineId;
            case UPDATED -> nextUpdatedId;
            case BULK -> nextBulkId;
            case STAGED -> nextStagedId;
        };
    }

    public RowIdCounters withNextId(RowIdSpace space, long nextId) {
        return new RowIdCounters(
                space == RowIdSpace.INLINE ? nextId : nextInlineId,
                space == RowIdSpace.UPDATED ? nextId : nextUpdatedId,
                space == RowIdSpace.BULK ? nextId : nextBulkId,
                space == RowIdSpace.STAGED ? nextId : nextStagedId);
    }

    RowIdCounters advanceCounter(RowIdSpace space, int rowCount) {
        return withNextId(space, getNextId(space) + rowCount);
    }
}
