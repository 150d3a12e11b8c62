package io.wharf.table.state;

import io.wharf.table.DataFile;
import io.wharf.table.RowIdSpace;
import io.wharf.table.partial.PartialRow;
import io.wharf.table.write.UploadScope;
import java.util.Collection;
import java.util.Collections;

/**
 * The next row id of each {@link RowIdSpace} of one table.
 *
 * @param endFinalPartialId an update replaces a partial row with a lower id by a complete one, and so releases its base
 * @param minBaseVersion no new partial file may take its bases from an older version, whose files may hold erased values. An update
 *     replaces a row of an older partial file by a complete one
 */
public record RowIdCounters(
        long nextInlineId,
        long nextUpdatedId,
        long nextPartialId,
        long nextBulkId,
        long nextStagedId,
        long endFinalPartialId,
        long minBaseVersion) {
    static final RowIdCounters INITIAL = new RowIdCounters(
            RowIdSpace.INLINE.firstId,
            RowIdSpace.UPDATED.firstId,
            RowIdSpace.PARTIAL.firstId,
            RowIdSpace.BULK.firstId,
            RowIdSpace.STAGED.firstId,
            RowIdSpace.PARTIAL.firstId,
            0);

    public long getNextId(RowIdSpace space) {
        return switch (space) {
            case INLINE -> nextInlineId;
            case UPDATED -> nextUpdatedId;
            case PARTIAL -> nextPartialId;
            case BULK -> nextBulkId;
            case STAGED -> nextStagedId;
        };
    }

    public RowIdCounters withNextId(RowIdSpace space, long nextId) {
        return new RowIdCounters(
                space == RowIdSpace.INLINE ? nextId : nextInlineId,
                space == RowIdSpace.UPDATED ? nextId : nextUpdatedId,
                space == RowIdSpace.PARTIAL ? nextId : nextPartialId,
                space == RowIdSpace.BULK ? nextId : nextBulkId,
                space == RowIdSpace.STAGED ? nextId : nextStagedId,
                endFinalPartialId,
                minBaseVersion);
    }

    RowIdCounters advanceCounter(RowIdSpace space, int rowCount) {
        return withNextId(space, getNextId(space) + rowCount);
    }

    RowIdCounters finalizePartialRows() {
        return new RowIdCounters(
                nextInlineId, nextUpdatedId, nextPartialId, nextBulkId, nextStagedId, nextPartialId, minBaseVersion);
    }

    RowIdCounters raiseMinBaseVersion(long version) {
        return new RowIdCounters(
                nextInlineId,
                nextUpdatedId,
                nextPartialId,
                nextBulkId,
                nextStagedId,
                endFinalPartialId,
                Math.max(minBaseVersion, version));
    }

    public boolean fencesAnyVersion(Collection<Long> baseVersions) {
        return !baseVersions.isEmpty() && Collections.min(baseVersions) < minBaseVersion;
    }

    /** Returns whether the uncommitted {@code row} must be completed, because the partial row that it replaces may not pass its base on. */
    public boolean replacesFinalRow(PartialRow row) {
        long rowId = row.replacedRowId();
        if (!row.base().isPartial()) {
            return false;
        }
        return (rowId >= RowIdSpace.PARTIAL.firstId && rowId < endFinalPartialId)
                || (minBaseVersion > 0
                        && rowId != PartialRow.NO_ROW_ID
                        && row.base() instanceof DataFile file
                        && UploadScope.findKeyVersion(file.getObjectKey()).orElseThrow() < minBaseVersion);
    }

    /** Returns these counters with the limits of {@code source} on the bases of new partial rows. */
    public RowIdCounters withBaseLimits(RowIdCounters source) {
        return new RowIdCounters(
                nextInlineId,
                nextUpdatedId,
                nextPartialId,
                nextBulkId,
                nextStagedId,
                source.endFinalPartialId,
                source.minBaseVersion);
    }
}
