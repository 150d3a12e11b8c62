package io.wharf.executor.local.summary;

import com.google.common.collect.Sets;
import io.wharf.executor.local.cache.TableCache.SegmentRows;
import io.wharf.executor.local.column.KeySet;
import io.wharf.executor.local.column.Positions;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.scan.ColumnRange;
import io.wharf.executor.local.scan.TableAccess;
import io.wharf.table.state.TableDifference.SegmentPositions;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/** Narrows the rows of a difference by an index, so that the summary of one value does not test the new rows of all others. */
final class ChangedRows {
    /** Testing this many rows costs as much as an index lookup. */
    private static final int MIN_INDEXED_ROW_COUNT = 2048;

    /** Searching for one candidate costs as much as testing this many rows. */
    private static final int CANDIDATE_COST = 16;

    private ChangedRows() {}

    /** Like {@link TableAccess#admitPositions}, but removes from {@code segments} most rows that an equality rejects. */
    static List<SegmentRows> admitCandidates(TableAccess access, List<SegmentPositions> segments, Execution execution) {
        List<SegmentRows> admitted = access.admitPositions(segments, execution);
        if (!access.hasEqualityCondition()) {
            return admitted;
        }
        // The rows of a cold file are replaced by a copy, which has other positions and no index.
        Set<IntArrayList> indexedLists = Sets.newIdentityHashSet();
        for (SegmentPositions segment : segments) {
            if (segment.positions().size() >= MIN_INDEXED_ROW_COUNT) {
                indexedLists.add(segment.positions());
            }
        }
        for (ColumnRange range : access.bindRanges(execution)) {
            for (SegmentRows rows : admitted) {
                if (range.minimum() == range.maximum()
                        && indexedLists.contains(rows.positions())
                        && !rows.positions().isEmpty()) {
                    retainCandidates(rows, range);
                }
            }
        }
        return admitted;
    }

    private static void retainCandidates(SegmentRows rows, ColumnRange equality) {
        IntArrayList positions = rows.positions();
        KeySet key = KeySet.of(equality.column().type(), equality.minimum());
        Positions indexed = rows.reader().findCandidates(equality.column(), key, Integer.MAX_VALUE);
        Positions candidates =
                indexed == null ? null : indexed.selectRange(positions.getInt(0), positions.topInt() + 1);
        if (candidates != null && candidates.size() < positions.size() / CANDIDATE_COST) {
            IntArrayList retained = new IntArrayList(candidates.size());
            candidates.appendTo(retained);
            retained.removeIf(
                    (int position) -> Arrays.binarySearch(positions.elements(), 0, positions.size(), position) < 0);
            positions.clear();
            positions.addAll(retained);
        }
    }
}
