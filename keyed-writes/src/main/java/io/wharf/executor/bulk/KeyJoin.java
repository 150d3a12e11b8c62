package io.wharf.executor.bulk;

import com.google.common.collect.Iterators;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.BatchList;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.TargetValues;
import io.wharf.executor.merge.MergeOperator;
import io.wharf.executor.vector.Vectors;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import io.wharf.table.DataFileCache;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.index.BulkKeyLookup;
import io.wharf.table.projection.ProjectionLayout;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One run of a {@link MergeOperator} on a source of any size. It reads the source in windows of bounded size, finds the addresses of each window's keys,
 * and creates a task for each slice of the window.
 */
final class KeyJoin implements TaskStream.TaskSource {
    /** A window of unclustered keys reads every page of the target, so it holds up to this fraction of the target's rows. */
    private static final int TARGET_ROWS_PER_WINDOW_ROW = 16;

    private static final int MIN_WINDOW_ROW_LIMIT = 1_000_000;
    private static final int MAX_WINDOW_ROW_LIMIT = 32_000_000;

    /** The key index, the address and the sort entry of a row. */
    private static final int OVERHEAD_BYTES_PER_ROW = 40;

    private static final int TYPICAL_VALUE_BYTES = 10;

    private final TableDefinition table;
    private final DatabaseSnapshot snapshot;
    private final RowStream source;
    private final MergeOperator merge;
    private final SegmentColumns targetColumns;

    /** The columns that the changes need, and then the others of the table's projections. */
    private final List<Symbol> symbols;

    private final boolean attachesValues;
    private final ExecutionContext context;
    private final long maxWindowBytes;
    private final Runnable releaseAction;
    private final ArrayDeque<Supplier<Iterator<List<RowBatch>>>> tasks = new ArrayDeque<>();
    private boolean exhausted;

    /** Closing it closes {@code source} and runs {@code releaseAction}. */
    KeyJoin(
            MergeOperator merge,
            DataFileCache files,
            ExecutionContext context,
            RowStream source,
            long maxWindowBytes,
            Runnable releaseAction) {
        this.table = merge.getTarget().table();
        this.snapshot = context.snapshot();
        this.source = source;
        this.merge = merge;
        this.targetColumns = new SegmentColumns(merge.getTarget(), files);
        // If the changes need no column, the writer reads fewer rows: only the deleted ones.
        List<ProjectionLayout> layouts =
                merge.getTargetColumns().isEmpty() ? List.of() : ProjectionLayout.listLayouts(table);
        this.attachesValues = !layouts.isEmpty();
        this.symbols = Stream.concat(
                        merge.getTargetColumns().stream(),
                        layouts.stream()
                                .flatMap(layout -> layout.getInputColumns().stream())
                                .map(column -> merge.getTarget()
                                        .columns()
                                        .get(table.columns().indexOf(column))))
                .distinct()
                .toList();
        this.context = context;
        this.maxWindowBytes = maxWindowBytes;
        this.releaseAction = releaseAction;
    }

    @Override
    public @Nullable Supplier<Iterator<List<RowBatch>>> createNextTask() {
        if (tasks.isEmpty() && !exhausted) {
            BatchList window = readWindow();
            List<Integer> keyIndexes =
                    IntStream.range(0, table.primaryKey().size()).boxed().toList();
            BatchList keys = new BatchList(window.getBatches().stream()
                    .map(batch -> batch.selectColumns(keyIndexes))
                    .toList());
            TargetOrder order =
                    new TargetOrder(snapshot.getTable(table.id()), BulkKeyLookup.findKeys(snapshot, table.id(), keys));
            for (Supplier<TargetOrder.Slice> slice :
                    order.sliceRows(segment -> targetColumns.computeMaxRowCount(segment, symbols))) {
                tasks.add(() -> joinSlice(window, slice.get()));
            }
        }
        return tasks.poll();
    }

    @Override
    public void close() {
        try {
            source.close();
        } finally {
            releaseAction.run();
        }
    }

    private Iterator<List<RowBatch>> joinSlice(BatchList window, TargetOrder.Slice slice) {
        if (slice.addresses().length == 0) {
            return Iterators.singletonIterator(merge.computeUnmatchedChanges(
                    slice.rowNumbers().length, window.selectRows(slice.rowNumbers()), context));
        }
        return Iterators.transform(
                targetColumns.readSlices(snapshot.getTable(table.id()), symbols, slice.addresses()), target -> {
                    int rowCount = target.rows().rowCount();
                    long[] addresses =
                            Arrays.copyOfRange(slice.addresses(), target.startIndex(), target.startIndex() + rowCount);
                    List<RowBatch> changes = merge.computeMatchedChanges(
                            rowCount,
                            window.selectRows(target.selectEntries(slice.rowNumbers())),
                            symbol -> symbols.contains(symbol)
                                    ? target.rows().getColumn(symbols.indexOf(symbol))
                                    : new LongVector(SqlType.BIGINT, rowCount, null, addresses),
                            context);
                    if (attachesValues) {
                        changes.forEach(
                                new TargetValues(addresses, targetColumns.listColumns(symbols), target.rows())
                                        ::attachTo);
                    }
                    return changes;
                });
    }

    static int computeMaxWindowRowCount(long targetRowCount) {
        return Math.clamp(targetRowCount / TARGET_ROWS_PER_WINDOW_ROW, MIN_WINDOW_ROW_LIMIT, MAX_WINDOW_ROW_LIMIT);
    }

    /** Estimates the size of a row in a window. */
    static long estimateRowBytes(Plan source) {
        return OVERHEAD_BYTES_PER_ROW
                + (long) TYPICAL_VALUE_BYTES * source.outputs().size();
    }

    private BatchList readWindow() {
        int maxRowCount = computeMaxWindowRowCount(snapshot.getTable(table.id()).getRowCount());
        List<RowBatch> batches = new ArrayList<>();
        long rowCount = 0;
        long sizeBytes = 0;
        while (!exhausted && rowCount < maxRowCount && sizeBytes < maxWindowBytes) {
            RowBatch batch = source.readBatch();
            exhausted = batch == null;
            if (batch != null && batch.rowCount() > 0) {
                batches.add(convertKeys(batch));
                rowCount += batch.rowCount();
                sizeBytes += batch.getSizeBytes() + (long) OVERHEAD_BYTES_PER_ROW * batch.rowCount();
            }
        }
        return new BatchList(batches);
    }

    private RowBatch convertKeys(RowBatch batch) {
        List<ColumnVector> columns = new ArrayList<>(batch.columns());
        for (int index = 0; index < table.primaryKey().size(); index++) {
            columns.set(
                    index,
                    Vectors.convertExactly(
                            columns.get(index),
                            table.columns().get(table.primaryKey().get(index)).type()));
        }
        return new RowBatch(columns, batch.rowCount());
    }
}
