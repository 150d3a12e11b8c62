package io.wharf.executor.local.scan;

import com.google.common.collect.Lists;
import io.wharf.common.AllocationBudget;
import io.wharf.common.CancellationPoints;
import io.wharf.data.TypeKind;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.FallbackException;
import io.wharf.executor.local.runtime.Subquery;
import io.wharf.executor.local.vector.GroupTable;
import io.wharf.table.projection.ProjectionReader;
import io.wharf.table.projection.ProjectionShape;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The entries of a projection that hold all rows that one execution of a scan needs. Their times satisfy each condition of the scan
 * that is an exact range of the time column.
 *
 * @param prefixes see {@link ProjectionReader.Selection#prefixes}
 * @param groupValues the values to which conditions restrict group columns. Totals by such a column omit the others
 * @param maximumTime inclusive
 */
public record ProjectionSelection(
        ProjectionScan scan,
        ProjectionReader reader,
        RowBatch prefixes,
        List<ProjectionReader.GroupValues> groupValues,
        long minimumTime,
        long maximumTime,
        boolean includesNullTimes) {
    /** How many rows of the budget the filters and joins may use for one entry. */
    private static final int ALLOWANCE_PER_ROW = 2 * Subquery.RUN_COST;

    /** A reader checks for cancellation after about 128 pages, which count as this many streamed entries. */
    private static final long ENTRIES_PER_CHECK = 20_000;

    public int getBoundColumnCount() {
        return prefixes.columns().size();
    }

    /** Returns whether the values of all prefix columns are known, so that the entries are one range of times for each. */
    public boolean hasWholePrefix() {
        return getBoundColumnCount() == scan.getShape().prefixColumnCount();
    }

    boolean hasTimeRange() {
        return minimumTime != Long.MIN_VALUE || maximumTime != Long.MAX_VALUE;
    }

    public boolean isEmpty() {
        return prefixes.rowCount() == 0 || minimumTime > maximumTime;
    }

    public ProjectionSelection restrictTimes(long newMinimumTime, boolean newIncludesNullTimes) {
        return new ProjectionSelection(
                scan, reader, prefixes, groupValues, newMinimumTime, maximumTime, newIncludesNullTimes);
    }

    public ProjectionSelection selectTimes(long firstTime, long lastTime) {
        return new ProjectionSelection(scan, reader, prefixes, groupValues, firstTime, lastTime, false);
    }

    public ProjectionSelection selectPrefix(int prefixIndex) {
        return new ProjectionSelection(
                scan,
                reader,
                prefixes.gather(new int[] {prefixIndex}, 1),
                groupValues,
                minimumTime,
                maximumTime,
                includesNullTimes);
    }

    /** Returns the same entries, with the values of all prefix columns. */
    public ProjectionSelection completePrefixes(Execution execution) {
        List<Integer> prefixColumns =
                IntStream.range(0, scan.getShape().prefixColumnCount()).boxed().toList();
        GroupTable values = new GroupTable(scan.getShape().columnTypes().subList(0, prefixColumns.size()));
        if (!isEmpty()) {
            RowBatch totals = readTotals(new long[] {minimumTime}, prefixColumns, List.of(), execution);
            values.addGroups(totals.selectColumns(Lists.transform(prefixColumns, column -> column + 1)));
        }
        return new ProjectionSelection(
                scan, reader, values.getKeys(), groupValues, minimumTime, maximumTime, includesNullTimes);
    }

    /** Returns the exact number of rows, from stored totals. */
    public long countRows(Execution execution) {
        if (isEmpty()) {
            return 0;
        }
        RowBatch totals = readTotals(new long[] {minimumTime}, List.of(), List.of(), execution);
        return Arrays.stream(((LongVector) totals.getColumn(1)).getValues(), 0, totals.rowCount())
                .sum();
    }

    /** See {@link ProjectionReader#readTotals}. {@code intervalStarts} ascend from {@link #minimumTime}. The selection is not empty. */
    public RowBatch readTotals(
            long[] intervalStarts,
            List<Integer> groupColumnIndexes,
            List<ProjectionShape.Measure> measures,
            Execution execution) {
        ProjectionReader.Selection selection = divideTimes(intervalStarts);
        return execution.callProjectionRead(() -> CancellationPoints.runCancellable(
                () -> execution.addProjectionWork(ENTRIES_PER_CHECK),
                () -> reader.readTotals(
                        selection,
                        groupColumnIndexes,
                        measures,
                        groupValues.stream()
                                .filter(values -> groupColumnIndexes.contains(values.columnIndex()))
                                .toList())));
    }

    /**
     * Passes batches of {@code columnIndexes} to {@code consumer} while that returns true. They cost no row budget, and the consumer's
     * memory is refunded as by {@link AllocationBudget#runStreamingStep}.
     */
    public void readRows(
            List<Integer> columnIndexes,
            ProjectionReader.TimeOrder order,
            @Nullable Integer expectedRowCount,
            Execution execution,
            Predicate<RowBatch> consumer) {
        if (!isEmpty()) {
            var _ = execution.callProjectionRead(() -> {
                streamRows(columnIndexes, order, expectedRowCount, execution, consumer);
                return true;
            });
        }
    }

    private void streamRows(
            List<Integer> columnIndexes,
            ProjectionReader.TimeOrder order,
            @Nullable Integer expectedRowCount,
            Execution execution,
            Predicate<RowBatch> consumer) {
        boolean[] continues = {true};
        try (RowStream rows =
                reader.readRows(divideTimes(new long[] {minimumTime}), columnIndexes, order, expectedRowCount)) {
            while (continues[0]) {
                AllocationBudget.runStreamingStep(() -> {
                    RowBatch batch = rows.readBatch();
                    execution.addProjectionWork(batch == null ? 0 : batch.rowCount());
                    continues[0] = batch != null
                            && (batch.rowCount() == 0
                                    || processRows(batch.rowCount(), execution, () -> consumer.test(batch)));
                });
            }
        }
    }

    /** Runs {@code work} on {@code rowCount} entries or totals, with a row budget of its own. */
    public static <T> T processRows(int rowCount, Execution execution, Supplier<T> work) {
        return execution.runWithAllowance((long) ALLOWANCE_PER_ROW * rowCount, () -> {
            execution.chargeRows(rowCount);
            return work.get();
        });
    }

    /**
     * A reader includes a last bound of {@code Long.MAX_VALUE}, which is an infinite timestamp. The value before it is no timestamp, and
     * so separates it from the finite ones.
     */
    private ProjectionReader.Selection divideTimes(long[] intervalStarts) {
        long separator = Long.MAX_VALUE - 1;
        long[] bounds = Arrays.copyOf(intervalStarts, intervalStarts.length + 1);
        int lastIndex = intervalStarts.length - 1;
        if (maximumTime == separator || bounds[lastIndex] >= separator) {
            if (scan.getTimeColumn().type().kind() == TypeKind.BIGINT
                    || (bounds[lastIndex] >= separator && maximumTime == separator)
                    || (lastIndex > 0 && bounds[lastIndex - 1] >= separator)) {
                throw new FallbackException("a bound of a projection's time column is " + separator);
            }
            bounds[lastIndex] = Math.min(bounds[lastIndex], separator);
        }
        bounds[lastIndex + 1] = maximumTime >= separator ? maximumTime : maximumTime + 1;
        return new ProjectionReader.Selection(prefixes, bounds, includesNullTimes);
    }
}
