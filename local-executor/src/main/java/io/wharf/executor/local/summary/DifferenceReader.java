package io.wharf.executor.local.summary;

import com.google.common.collect.Sets;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.FallbackException;
import io.wharf.executor.local.scan.KeyFilter;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.state.TableDifference;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ObjIntConsumer;

/** Reads the rows by which two snapshots differ for the columns of an encoder: the changed rows, and those that join a changed row. */
final class DifferenceReader {
    /** The rows for which the columns of {@code join} differ between the snapshots. */
    private record JoinChange(JoinedColumns join, RowEncoder.RangeScan scan) {}

    private DifferenceReader() {}

    /**
     * Passes the rows that turn {@code origin} into the snapshot of {@code execution} to {@code consumer}, with their sign, on several
     * threads if they are many. Returns the columns with joins for which those rows are complete.
     *
     * @param changedRows the difference of the encoder's table
     */
    static Set<RollupColumn> readDifference(
            RowEncoder encoder,
            DatabaseSnapshot origin,
            TableDifference changedRows,
            Execution execution,
            ObjIntConsumer<EncodedRows> consumer) {
        DatabaseSnapshot target = execution.getContext().snapshot();
        Execution unlimited = RollupSource.forkExecution(execution, target);
        Map<JoinedColumns, DatabaseSnapshot> joinSnapshots = encoder.mapJoinsTo(target);
        List<JoinChange> joinChanges = new ArrayList<>();
        joinSnapshots
                .keySet()
                .removeIf(join ->
                        !join.isAvailable(origin) || !tryAddChange(encoder, join, origin, unlimited, joinChanges));
        joinChanges.forEach(change -> joinSnapshots.put(change.join, origin));
        encoder.readPositions(changedRows.added(), joinSnapshots, execution, rows -> consumer.accept(rows, 1));
        encoder.readPositions(changedRows.removed(), joinSnapshots, execution, rows -> consumer.accept(rows, -1));
        for (JoinChange change : joinChanges) {
            consumer.accept(change.scan.readRows(joinSnapshots), -1);
            joinSnapshots.put(change.join, target);
            consumer.accept(change.scan.readRows(joinSnapshots), 1);
        }
        if (joinSnapshots.size() == encoder.getJoins().size()) {
            return encoder.getColumnsWithJoins();
        }
        List<RollupJoin> joins =
                joinSnapshots.keySet().stream().map(JoinedColumns::getJoin).toList();
        return Set.copyOf(Sets.filter(encoder.getColumnsWithJoins(), column -> joins.containsAll(column.getJoins())));
    }

    /** Returns false if the change of the joined table affects too many rows, or rows that are not cached. */
    private static boolean tryAddChange(
            RowEncoder encoder,
            JoinedColumns join,
            DatabaseSnapshot origin,
            Execution execution,
            List<JoinChange> changes) {
        try {
            Dimension.AffectedRows affected = join.findAffectedRows(origin, execution);
            if (affected instanceof Dimension.AffectedRows.Keys(KeyFilter keys)) {
                RowEncoder.RangeScan scan = encoder.openScan(keys, execution);
                return scan.getCost() <= ChangeLog.MAX_DIFFERENCE_ROW_COUNT / 2
                        && changes.add(new JoinChange(join, scan));
            }
            return affected instanceof Dimension.AffectedRows.None;
        } catch (FallbackException e) {
            return false;
        }
    }
}
