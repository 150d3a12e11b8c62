package io.wharf.executor.point;

import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.local.vector.GroupTable;
import io.wharf.executor.vector.Vectors;
import io.wharf.sql.command.Write;
import io.wharf.table.index.StaleLookups;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.TableState;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a {@link PointWrite} lists, and the target rows that their keys had in one committed state. A run on any
 * workspace reads only the target rows that differ from those. One thread at a time uses it.
 */
public final class SourceRows {
    private record Prefetched(DatabaseState state, TargetRows targets) {}

    private final PointWrite write;
    private final PointProgram program;
    private final RowBatch source;
    private @Nullable Prefetched prefetched;

    SourceRows(PointWrite write, PointProgram program, RowBatch source) {
        this.write = write;
        this.program = program;
        this.source = source;
    }

    public PointWrite getWrite() {
        return write;
    }

    public int getRowCount() {
        return source.rowCount();
    }

    public int getRowNumber(int rowIndex) {
        return (int) ((LongVector) source.columns().getLast()).getLong(rowIndex);
    }

    /**
     * Returns, for each row number below {@code rowNumberLimit}, the first round after those of the earlier rows of {@code sources} that
     * read the same key. With {@code keepsOrder}, no row has a lower round than an earlier one.
     */
    public static int[] assignRounds(List<SourceRows> sources, int rowNumberLimit, boolean keepsOrder) {
        int[] rounds = new int[rowNumberLimit];
        TargetReader reader = sources.getFirst().program.findTargetReader();
        if (reader == null) {
            return rounds;
        }
        GroupTable keys = new GroupTable(reader.getKeyTypes());
        int[] keyIds = new int[rowNumberLimit];
        Arrays.fill(keyIds, GroupTable.ABSENT);
        for (SourceRows rows : sources) {
            int[] groupIds = keys.addGroups(reader.selectKeys(rows.source));
            for (int rowIndex = 0; rowIndex < rows.getRowCount(); rowIndex++) {
                keyIds[rows.getRowNumber(rowIndex)] = groupIds[rowIndex];
            }
        }
        int[] nextRoundsByKey = new int[keys.getGroupCount()];
        int minRound = 0;
        for (int rowNumber = 0; rowNumber < rowNumberLimit; rowNumber++) {
            int keyId = keyIds[rowNumber];
            if (keyId != GroupTable.ABSENT) {
                rounds[rowNumber] = Math.max(minRound, nextRoundsByKey[keyId]);
                nextRoundsByKey[keyId] = rounds[rowNumber] + 1;
                minRound = keepsOrder ? rounds[rowNumber] : 0;
            }
        }
        return rounds;
    }

    /** Reads the target rows in {@code state}, which is the snapshot of {@code context}, unless an earlier call has. */
    public void prefetchTargets(DatabaseState state, ExecutionContext context) {
        TargetReader reader = program.findTargetReader();
        if (reader != null && prefetched == null) {
            prefetched = context.cancellation().runWithCancellableWaits(() -> {
                TargetRows targets = reader.readRows(reader.selectKeys(source), context);
                TableState table = state.getTableState(reader.getTableId());
                if (write.mayDeleteRows()) {
                    table.getTree().prefetchIdsOfAddresses(targets.listAddresses());
                    reader.prefetchRemovedRows(state.getStorage(), table, targets);
                }
                return new Prefetched(state, targets);
            });
        }
    }

    /** Drops the prefetched target rows, and the reference to their state. */
    public void releaseTargets() {
        prefetched = null;
    }

    /** Returns the rows of {@link Write#changes} on the snapshot of {@code context}. */
    public RowBatch computeChanges(ExecutionContext context) {
        RowBatch changes = sortChanges(computeNumberedChanges(Vectors.createIndexes(getRowCount()), context));
        return new RowBatch(changes.columns().subList(0, changes.columns().size() - 1), changes.rowCount());
    }

    /** Returns the changes of the rows at the ascending {@code rowIndexes}, in no order. An added last column has the row number. */
    public List<RowBatch> computeNumberedChanges(int[] rowIndexes, ExecutionContext context) {
        RowBatch rows = rowIndexes.length == getRowCount() ? source : source.gather(rowIndexes, rowIndexes.length);
        TargetReader reader = program.findTargetReader();
        return reader == null
                ? List.of(rows)
                : program.computeChanges(
                        rows, readTargets(reader, reader.selectKeys(rows), rowIndexes, context), context);
    }

    /** Returns results of {@link #computeNumberedChanges} in the order of their row numbers. */
    public RowBatch sortChanges(List<RowBatch> batches) {
        RowBatch changes = RowBatch.concatenate(program.getChangeTypes(), batches);
        long[] rowNumbers = ((LongVector) changes.columns().getLast()).getValues();
        for (int index = 1; index < changes.rowCount(); index++) {
            if (rowNumbers[index] < rowNumbers[index - 1]) {
                int[] order = Vectors.createIndexes(changes.rowCount());
                LongArrays.quickSortIndirect(order, rowNumbers, 0, order.length);
                return changes.gather(order, order.length);
            }
        }
        return changes;
    }

    private TargetRows readTargets(TargetReader reader, RowBatch keys, int[] rowIndexes, ExecutionContext context) {
        if (prefetched == null) {
            return reader.readRows(keys, context);
        }
        TargetRows targets = prefetched.targets.selectKeys(rowIndexes);
        int[] staleIndexes = StaleLookups.findStaleIndexes(
                prefetched.state, context.snapshot(), reader.getTableId(), keys, targets.listAddresses());
        if (staleIndexes.length == 0) {
            return targets;
        }
        TargetRows refreshed = reader.refreshRows(
                keys.gather(staleIndexes, staleIndexes.length),
                targets.selectKeys(staleIndexes),
                prefetched.state,
                context);
        // After a flush or compaction, the commit would read the rows again from their new file.
        if (write.mayDeleteRows()) {
            reader.prefetchRemovedRows(
                    prefetched.state.getStorage(),
                    (TableState) context.snapshot().getTable(reader.getTableId()),
                    refreshed);
        }
        return targets.replaceKeys(staleIndexes, refreshed);
    }
}
