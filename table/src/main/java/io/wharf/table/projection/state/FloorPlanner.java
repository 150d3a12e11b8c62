package io.wharf.table.projection.state;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.LongVector;
import io.wharf.table.ColumnRange;
import io.wharf.table.projection.ProjectionLayout;
import io.wharf.table.proto.ProjectionDelta;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Gives time floors to a write that removes most rows before some time, so that it need not read and sort those. Any floor yields the
 * right content; the choice only decides the cost.
 */
final class FloorPlanner {
    /** Reading, sorting and later merging the entry of a row costs about as much as reading the times of this many rows. */
    private static final int SCANNED_ROWS_PER_ENTRY = 256;

    private static final int SAMPLED_FILE_COUNT = 64;
    private static final int SAMPLED_ROWS_PER_FILE = 32;

    /** The sampled times above this quantile may be outliers. */
    private static final double FLOOR_QUANTILE = 0.998;

    private record Plan(ColumnRange range, FloorScan.Rows rows) {}

    private final StagedWrite staged;
    private final List<ChangedRows> removed;
    private final long removedRowCount;

    private FloorPlanner(StagedWrite staged, List<ChangedRows> removed) {
        this.staged = staged;
        this.removed = removed;
        removedRowCount = ChangedRows.countRows(removed);
    }

    /** Returns {@code empty} with {@code changes}, all the staged rows, or empty if no projection gains from a floor. */
    static Optional<DerivedDelta> tryDeriveDelta(
            StagedWrite staged, DerivedDelta empty, List<ChangedRows> changes, DerivedFloor.RowAdder adder) {
        int inlineRowLimit = staged.scope().storage().getOptions().inlineRowLimit();
        if (ChangedRows.countRows(changes) <= 2L * inlineRowLimit) {
            return Optional.empty();
        }
        List<ChangedRows> added = changes.stream().filter(ChangedRows::isAdded).toList();
        FloorPlanner planner = new FloorPlanner(
                staged, changes.stream().filter(rows -> !rows.isAdded()).toList());
        // The new versions of updated rows would be survivors.
        if (planner.removedRowCount <= 2 * ChangedRows.countRows(added)) {
            return Optional.empty();
        }
        List<DerivedFloor> floors = new ArrayList<>();
        List<ProjectionDelta> uploads = new ArrayList<>();
        List<ProjectionLayout> otherLayouts = new ArrayList<>();
        Map<ColumnDefinition, List<ProjectionLayout>> layoutsByTime = empty.layouts().stream()
                .collect(Collectors.groupingBy(
                        ProjectionLayout::getTimeColumn, LinkedHashMap::new, Collectors.toList()));
        layoutsByTime.forEach((column, layouts) -> planner.planFloor(column)
                .ifPresentOrElse(
                        plan -> {
                            DerivedDelta group = empty.selectLayouts(layouts);
                            floors.add(DerivedFloor.create(
                                    plan.range, group, staged.view().getTree(), plan.rows.survivors(), adder));
                            List<ChangedRows> rows = new ArrayList<>(plan.rows.removed());
                            rows.addAll(added);
                            uploads.add(group.createUploader(staged.scope()).uploadRows(rows, InlineRows.EMPTY));
                        },
                        () -> otherLayouts.addAll(layouts)));
        if (floors.isEmpty()) {
            return Optional.empty();
        } else if (!otherLayouts.isEmpty()) {
            uploads.add(empty.selectLayouts(otherLayouts)
                    .createUploader(staged.scope())
                    .uploadRows(changes, InlineRows.EMPTY));
        }
        ProjectionDelta sum = empty.createUploader(staged.scope()).sumUploads(uploads).toBuilder()
                .setUploadedAddedRowCount(ChangedRows.countRows(added))
                .setUploadedRemovedRowCount(planner.removedRowCount)
                .build();
        return Optional.of(empty.withContent(sum, InlineRows.EMPTY).withFloors(floors));
    }

    private Optional<Plan> planFloor(ColumnDefinition column) {
        ColumnRange deleted = staged.view().getProjections().getDeletedRange();
        long lastTime =
                deleted != null && deleted.column().id() == column.id() ? deleted.maximum() : estimateLastTime(column);
        if (lastTime == Long.MAX_VALUE || lastTime == Long.MIN_VALUE) {
            return Optional.empty();
        }
        ColumnRange range = ColumnRange.createBefore(column, lastTime + 1);
        FloorScan scan = new FloorScan(staged, range, removed);
        long maxEntryCount = removedRowCount / 4 * 3;
        if (scan.countKnownSurvivors() + scan.countScannedRows() / SCANNED_ROWS_PER_ENTRY > maxEntryCount) {
            return Optional.empty();
        }
        FloorScan.Rows rows = scan.divideRows();
        return ChangedRows.countRows(rows.survivors()) + ChangedRows.countRows(rows.removed()) > maxEntryCount
                ? Optional.empty()
                : Optional.of(new Plan(range, rows));
    }

    /** Returns a time that few removed rows exceed, or {@link Long#MIN_VALUE} if the sampled ones are all NULL. */
    private long estimateLastTime(ColumnDefinition column) {
        List<ChangedRows> sample = new ArrayList<>();
        long interval = Math.ceilDiv(removedRowCount, SAMPLED_FILE_COUNT);
        long rowCount = 0;
        for (ChangedRows rows : removed.reversed()) {
            long weight = Math.ceilDiv(rowCount + rows.rowCount(), interval) - Math.ceilDiv(rowCount, interval);
            rowCount += rows.rowCount();
            if (weight > 0) {
                int[] positions = rows.positions().get();
                int count = (int) Math.min(positions.length, weight * SAMPLED_ROWS_PER_FILE);
                sample.add(ChangedRows.selectPositions(
                        rows.tree(),
                        rows.segment(),
                        false,
                        IntStream.rangeClosed(1, count)
                                .map(index -> positions[(int) ((long) index * positions.length / count) - 1])
                                .toArray()));
            }
        }
        LongArrayList times = new LongArrayList();
        ChangedRows.forEachBatch(sample, List.of(column), (rows, _) -> {
            LongVector values = (LongVector) rows.getColumn(0);
            IntStream.range(0, rows.rowCount())
                    .filter(index -> !values.isNull(index))
                    .forEach(index -> times.add(values.getLong(index)));
        });
        times.sort(null);
        return times.isEmpty() ? Long.MIN_VALUE : times.getLong((int) (FLOOR_QUANTILE * times.size()));
    }
}
