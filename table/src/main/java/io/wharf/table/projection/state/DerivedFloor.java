package io.wharf.table.projection.state;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.wharf.data.vector.LongVector;
import io.wharf.table.ColumnRange;
import io.wharf.table.RowIdSpace;
import io.wharf.table.RowReader;
import io.wharf.table.SegmentData;
import io.wharf.table.projection.ProjectionLayout;
import io.wharf.table.proto.TimeFloor;
import io.wharf.table.state.SegmentTree;
import io.wharf.table.state.TableSegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/**
 * The time floor of a write for the projections of one time column. It drops all their entries in {@code range}, whatever the write has
 * done to those rows, and then adds the <b>survivors</b>: the rows in the range that are live in the transaction's view.
 *
 * @param range has no lower bound
 * @param survivors has the layouts of those projections, and the view whose rows it adds, with the uncommitted chunk
 * @param survivorIds includes the ids of all committed survivors
 */
record DerivedFloor(ColumnRange range, DerivedDelta survivors, RangeSet<Long> survivorIds) {
    private static final int MAX_ENCODED_RANGE_COUNT = 16;

    /** Returns a delta with further rows. It may read files and upload runs. */
    interface RowAdder extends BiFunction<DerivedDelta, List<ChangedRows>, DerivedDelta> {}

    /** {@code empty} has the layouts and no content. {@code rows} are the survivors in {@code view}. */
    static DerivedFloor create(
            ColumnRange range, DerivedDelta empty, SegmentTree view, List<ChangedRows> rows, RowAdder adder) {
        return new DerivedFloor(range, empty, ImmutableRangeSet.of()).addSurvivors(view, rows, adder);
    }

    /** Returns the floor with the survivors of the view of {@code staged}. It reads only the times of the rows in which that differs. */
    DerivedFloor moveToView(StagedWrite staged, RowAdder adder) {
        SegmentTree view = staged.view().getTree();
        Optional<List<ChangedRows>> changes = TreeDifferences.findChanges(
                staged.view(), survivors.view(), view, ProjectionDeltas.MAX_CORRECTED_POSITION_COUNT);
        if (changes.isEmpty()) {
            return create(
                    range,
                    DerivedDelta.createEmpty(staged.view()).selectLayouts(survivors.layouts()),
                    view,
                    new FloorScan(staged, range, List.of()).divideRows().survivors(),
                    adder);
        }
        List<ChangedRows> rows = new ArrayList<>(0);
        for (ChangedRows change : changes.get()) {
            if (change.isAdded() || mayHaveSurvivors(change.segment())) {
                rows.add(selectRowsInRange(change));
            }
        }
        rows.removeIf(change -> change.rowCount() == 0);
        return addSurvivors(view, rows, adder);
    }

    /** {@code projections} are those of the view. */
    TimeFloor encodeFloor(TableProjections projections) {
        TimeFloor.Builder floor = TimeFloor.newBuilder()
                .setTime(range.maximum() + 1)
                .setSurvivors(survivors.encodeContent(InlineRows.EMPTY));
        for (ProjectionLayout layout : survivors.layouts()) {
            floor.putPendingEndNumbers(
                    layout.getId(),
                    Objects.requireNonNull(projections.findProjection(layout.getId()))
                            .pending()
                            .getEndNumber());
        }
        Set<Range<Long>> committedIds = survivorIds
                .subRangeSet(Range.lessThan(RowIdSpace.STAGED.firstId))
                .asRanges();
        if (committedIds.size() <= MAX_ENCODED_RANGE_COUNT) {
            floor.setColumnId(range.column().id());
            committedIds.forEach(
                    ids -> floor.addSurvivorIdBounds(ids.lowerEndpoint()).addSurvivorIdBounds(ids.upperEndpoint()));
        }
        return floor.build();
    }

    private DerivedFloor addSurvivors(SegmentTree view, List<ChangedRows> rows, RowAdder adder) {
        RangeSet<Long> ids = TreeRangeSet.create(survivorIds);
        rows.forEach(change -> ids.add(getIds(change.segment())));
        return new DerivedFloor(range, adder.apply(survivors, rows).withTrees(SegmentTree.EMPTY, view), ids);
    }

    /** A catch-up gives other ids to uncommitted rows. */
    private boolean mayHaveSurvivors(TableSegment segment) {
        return segment.getFirstRowId() >= RowIdSpace.STAGED.firstId || survivorIds.intersects(getIds(segment));
    }

    private static Range<Long> getIds(TableSegment segment) {
        return Range.closedOpen(segment.getFirstRowId(), segment.getEndRowId());
    }

    private ChangedRows selectRowsInRange(ChangedRows rows) {
        SegmentData segment = rows.segment().asSegment().data();
        if (range.containsAllRows(segment)) {
            return rows;
        }
        int[] selected = {};
        if (range.mayContainRowsOf(segment)) {
            int[] positions = rows.positions().get();
            LongVector times = (LongVector) RowReader.readPositions(segment, List.of(range.column()), positions)
                    .getColumn(0);
            selected = IntStream.range(0, positions.length)
                    .filter(index -> range.containsValue(times, index))
                    .map(index -> positions[index])
                    .toArray();
        }
        return ChangedRows.selectPositions(rows.tree(), rows.segment(), rows.isAdded(), selected);
    }
}
