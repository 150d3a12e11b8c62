package io.wharf.executor.bulk;

import io.wharf.data.TableDefinition;
import io.wharf.data.vector.BatchList;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.executor.local.vector.Vectors;
import io.wharf.table.BulkKeyLookup;
import io.wharf.table.DatabaseSnapshot;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One run of a {@link KeyJoinPlan}. It reads the source in windows of bounded size, finds the addresses of each window's keys,
 * and creates a task for each slice of the window.
 */
final class KeyJoin implements TaskStream.TaskSource {
    /** A window of unclustered keys reads every page of the target, so it holds up to this fraction of the target's rows. */
    private static final int TARGET_ROWS_PER_WINDOW_ROW = 16;

    private static final int MIN_WINDOW_ROW_LIMIT = 1_000_000;
    private static final int MAX_WINDOW_ROW_LIMIT = 32_000_000;

    /** The key index, the address and the sort entry of a row. */
    private static final int OVERHEAD_BYTES_PER_ROW = 40;

    private final TableDefinition table;
    private final DatabaseSnapshot snapshot;
    private final RowStream source;
    private final TargetOrder order;
    private final SliceJoin matchedJoin;
    private final SliceJoin unmatchedJoin;
    private final long maxWindowBytes;
    private final Runnable releaseAction;
    private final ArrayDeque<Supplier<List<RowBatch>>> tasks = new ArrayDeque<>();
    private boolean exhausted;

    /** Closing it closes {@code source} and runs {@code releaseAction}. */
    KeyJoin(
            TableDefinition table,
            DatabaseSnapshot snapshot,
            RowStream source,
            SliceJoin matchedJoin,
            SliceJoin unmatchedJoin,
            long maxWindowBytes,
            Runnable releaseAction) {
        this.table = table;
        this.snapshot = snapshot;
        this.source = source;
        this.order = new TargetOrder(List.copyOf(snapshot.getTable(table.id()).getSegments()));
        this.matchedJoin = matchedJoin;
        this.unmatchedJoin = unmatchedJoin;
        this.maxWindowBytes = maxWindowBytes;
        this.releaseAction = releaseAction;
    }

    @Override
    public @Nullable Supplier<List<RowBatch>> createNextTask() {
        if (tasks.isEmpty() && !exhausted) {
            BatchList window = readWindow();
            List<Integer> keyIndexes =
                    IntStream.range(0, table.primaryKey().size()).boxed().toList();
            BatchList keys = new BatchList(window.getBatches().stream()
                    .map(batch -> batch.selectColumns(keyIndexes))
                    .toList());
            for (Supplier<TargetOrder.Slice> slice :
                    order.sliceRows(BulkKeyLookup.findKeys(snapshot, table.id(), keys))) {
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

    private List<RowBatch> joinSlice(BatchList window, TargetOrder.Slice slice) {
        return (slice.segment() == null ? unmatchedJoin : matchedJoin).joinSlice(window, slice);
    }

    private BatchList readWindow() {
        int maxRowCount = Math.clamp(
                snapshot.getTable(table.id()).getRowCount() / TARGET_ROWS_PER_WINDOW_ROW,
                MIN_WINDOW_ROW_LIMIT,
                MAX_WINDOW_ROW_LIMIT);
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
