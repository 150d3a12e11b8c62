package io.wharf.executor.local.projection;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.Values;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.local.operator.Pipeline;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.scan.ProjectionScan;
import io.wharf.executor.local.scan.ProjectionSelection;
import io.wharf.executor.vector.Vectors;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.SortKey;
import io.wharf.table.projection.ProjectionShape.Measure;
import io.wharf.table.projection.ProjectionShape.MeasureKind;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Divides a selection into small ranges of times, and yields first those whose stored extreme of a column sorts first. It divides only the
 * ranges that it reaches. One thread uses it.
 */
final class ExtremeRanges {
    private static final long MAX_RANGE_ROW_COUNT = 2048;

    /** {@code bound} is the value that sorts first among the range's rows. */
    private record Range(
            long first, long last, long rowCount, @Nullable Object bound) {}

    private final ProjectionSelection selection;
    private final SortKey key;
    private final List<Measure> measures;
    private final Execution execution;
    private final Comparator<@Nullable Object> order;
    private final PriorityQueue<Range> ranges;
    private long lastRowCount;

    /** {@code extreme} is the result of {@link #findMeasure}. {@code selection} has no NULL times. */
    ExtremeRanges(ProjectionSelection selection, SortKey key, Measure extreme, Execution execution) {
        this.selection = selection;
        this.key = key;
        this.measures = List.of(extreme, new Measure(MeasureKind.COUNT, extreme.columnIndex()));
        this.execution = execution;
        Comparator<Object> ascending = Values::compareValues;
        Comparator<Object> values = key.descending() ? ascending.reversed() : ascending;
        order = key.nullsFirst() ? Comparator.nullsFirst(values) : Comparator.nullsLast(values);
        ranges = new PriorityQueue<>((left, right) -> order.compare(left.bound, right.bound));
        if (!selection.isEmpty()) {
            addParts(selection, new long[] {selection.minimumTime()});
        }
    }

    /** Returns the stored measure that bounds {@code key}, a column of the table that {@code input} scans, or null. */
    static @Nullable Measure findMeasure(Pipeline input, SortKey key, ProjectionScan scan) {
        ColumnDefinition column = input.findColumn(new Expression.Column(key.symbol()));
        return scan.getShape().measures().stream()
                .filter(measure -> measure.kind() == (key.descending() ? MeasureKind.MAX : MeasureKind.MIN)
                        && column != null
                        && column.equals(input.access()
                                .findColumn(scan.getEntries().keys().get(measure.columnIndex()))))
                .findFirst()
                .orElse(null);
    }

    /**
     * Returns the next range, or null if no other has a row that sorts before {@code lastValue}.
     *
     * @param lastValue one value, or null if any row is needed
     * @param needsTies whether rows that equal it are needed too
     */
    @Nullable
    ProjectionSelection takeRange(@Nullable ColumnVector lastValue, boolean needsTies) {
        SqlType type = selection
                .scan()
                .getShape()
                .columnTypes()
                .get(measures.getFirst().columnIndex());
        Object last = lastValue == null
                ? null
                : Vectors.convertExactly(lastValue, type).getValue(0);
        for (Range range = ranges.poll();
                range != null && (lastValue == null || order.compare(range.bound, last) < (needsTies ? 1 : 0));
                range = ranges.poll()) {
            ProjectionSelection part = selection.selectTimes(range.first, range.last);
            if (range.rowCount <= MAX_RANGE_ROW_COUNT || range.first == range.last) {
                lastRowCount = range.rowCount;
                return part;
            }
            addParts(part, part.reader().splitTimes(range.first, range.last));
        }
        return null;
    }

    /** Returns the rows of the last result of {@link #takeRange}. The rows of a single time can be many. */
    long getLastRowCount() {
        return lastRowCount;
    }

    private void addParts(ProjectionSelection whole, long[] starts) {
        RowBatch totals = whole.readTotals(starts, List.of(), measures, execution);
        for (int row = 0; row < totals.rowCount(); row++) {
            int index = (int) ((LongVector) totals.getColumn(0)).getLong(row);
            long rowCount = ((LongVector) totals.getColumn(1)).getLong(row);
            boolean startsWithNull = key.nullsFirst() && ((LongVector) totals.getColumn(3)).getLong(row) < rowCount;
            ranges.add(new Range(
                    starts[index],
                    index + 1 < starts.length ? starts[index + 1] - 1 : whole.maximumTime(),
                    rowCount,
                    startsWithNull ? null : totals.getColumn(2).getValue(row)));
        }
    }
}
