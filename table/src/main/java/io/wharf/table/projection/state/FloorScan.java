package io.wharf.table.projection.state;

import io.wharf.table.ColumnRange;
import io.wharf.table.SegmentData;
import io.wharf.table.state.PagedMask;
import io.wharf.table.state.SegmentTree;
import io.wharf.table.state.TableSegment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;

/** Finds the rows that need entries if a write has a time floor. It reads at most the time column of each file, once and on all cores. */
final class FloorScan {
    /** The positions of more rows of one segment are not kept, but computed again when the rows are read. */
    private static final int MAX_KEPT_POSITION_COUNT = 1024;

    /**
     * @param survivors the live rows of the view that are below the floor
     * @param removed the removed rows that are not
     */
    record Rows(List<ChangedRows> survivors, List<ChangedRows> removed) {}

    private final StagedWrite staged;
    private final ColumnRange range;
    private final Map<Long, ChangedRows> removedByFirstRowId = new TreeMap<>();

    /** The segments of the view that may have survivors, or that have removed rows. */
    private final List<TableSegment> segments;

    /** {@code range} has the times below the floor. {@code removed} are committed rows that the view has deleted. */
    FloorScan(StagedWrite staged, ColumnRange range, List<ChangedRows> removed) {
        this.staged = staged;
        this.range = range;
        removed.forEach(rows -> removedByFirstRowId.put(rows.segment().getFirstRowId(), rows));
        TreeMap<Long, TableSegment> segmentsByFirstRowId = new TreeMap<>();
        removedByFirstRowId
                .keySet()
                .forEach(id -> segmentsByFirstRowId.put(id, staged.view().getSegmentOfAddress(id)));
        staged.view().selectSegments(range::mayContainRows).stream()
                .map(segment -> segment.data().getFirstRowId())
                .forEach(id -> segmentsByFirstRowId.put(id, staged.view().getSegmentOfAddress(id)));
        segments = List.copyOf(segmentsByFirstRowId.values());
    }

    /** Returns a lower bound of the survivors, from the statistics. */
    long countKnownSurvivors() {
        return segments.stream()
                .filter(segment -> range.containsAllRows(segment.asSegment().data()))
                .mapToLong(TableSegment::getLiveRowCount)
                .sum();
    }

    /** Returns how many times {@link #divideRows} reads. */
    long countScannedRows() {
        return segments.stream()
                .map(segment -> segment.asSegment().data())
                .filter(data -> range.mayContainRowsOf(data) && !range.containsAllRows(data))
                .mapToLong(SegmentData::getRowCount)
                .sum();
    }

    Rows divideRows() {
        Rows all = new Rows(new ArrayList<>(), new ArrayList<>());
        staged.scope()
                .storage()
                .getProjectionWorkers()
                .mapCancellably(segments, this::divideSegment)
                .forEach(rows -> {
                    all.survivors.addAll(rows.survivors);
                    all.removed.addAll(rows.removed);
                });
        all.survivors.removeIf(rows -> rows.rowCount() == 0);
        all.removed.removeIf(rows -> rows.rowCount() == 0);
        return all;
    }

    private Rows divideSegment(TableSegment segment) {
        SegmentTree view = staged.view().getTree();
        SegmentData data = segment.asSegment().data();
        ChangedRows removed = removedByFirstRowId.get(segment.getFirstRowId());
        if (range.containsAllRows(data)) {
            return new Rows(List.of(ChangedRows.selectLiveRows(view, segment, true)), List.of());
        } else if (!range.mayContainRowsOf(data)) {
            return new Rows(List.of(), List.of(Objects.requireNonNull(removed)));
        }
        long[] belowFloor = range.markRows(segment);
        return new Rows(
                List.of(selectRows(
                        view,
                        segment,
                        true,
                        belowFloor,
                        below -> BitSet.valueOf(segment.getMask().clearDeletedRows(below.clone())))),
                removed == null
                        ? List.of()
                        : List.of(selectRows(
                                removed.tree(),
                                removed.segment(),
                                false,
                                belowFloor,
                                below -> markRemovedRows(
                                        segment.getMask(), removed.segment().getMask(), below))));
    }

    private ChangedRows selectRows(
            SegmentTree tree,
            TableSegment segment,
            boolean isAdded,
            long[] belowFloor,
            Function<long[], BitSet> marker) {
        BitSet positions = marker.apply(belowFloor);
        return positions.cardinality() <= MAX_KEPT_POSITION_COUNT
                ? ChangedRows.selectPositions(
                        tree, segment, isAdded, positions.stream().toArray())
                : new ChangedRows(
                        tree,
                        segment,
                        isAdded,
                        positions.cardinality(),
                        () -> marker.apply(range.markRows(segment)).stream().toArray());
    }

    private static BitSet markRemovedRows(PagedMask mask, PagedMask committedMask, long[] belowFloor) {
        long[] words = new long[belowFloor.length];
        mask.visitDifference(committedMask, (index, word) -> words[index] = word & ~belowFloor[index]);
        return BitSet.valueOf(words);
    }
}
