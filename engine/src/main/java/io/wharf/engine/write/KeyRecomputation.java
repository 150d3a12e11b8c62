package io.wharf.engine.write;

import io.wharf.data.vector.Indexes;
import io.wharf.data.vector.RowBatch;
import io.wharf.engine.incremental.KeySets;
import io.wharf.engine.incremental.PlanRunner;
import io.wharf.engine.incremental.RestrictedPlan;
import io.wharf.engine.incremental.RowIndex;
import io.wharf.engine.incremental.SnapshotChange;
import io.wharf.engine.write.StaleChangeFinder.StaleChanges;
import io.wharf.executor.local.vector.GroupTable;
import io.wharf.sql.binder.KeyAnalysis;
import io.wharf.sql.command.Write;
import io.wharf.sql.plan.KeyPath;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.PlanInliner;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.RowReader;
import io.wharf.table.write.StatementChanges;
import io.wharf.table.write.TableWriter;
import io.wharf.table.write.Workspace;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Moves the changes of one run of a write to newer snapshots. It keeps the changes of the keys that no concurrent change
 * affects and computes the others again, which yields the changes of a run on the newer snapshot: see {@link KeyAnalysis}.
 * After an exception, only a new run can continue.
 */
final class KeyRecomputation {
    /** Keeps each query within the local executor's budget. */
    private static final int MAX_KEYS_PER_QUERY = 20_000;

    /** {@code returnedRows} replace those of {@code primaryKeys}. {@code changeCount} and {@code insertsRows} describe the recomputed changes. */
    record Result(
            Workspace workspace,
            long rowCountDelta,
            RowBatch primaryKeys,
            ReturnedRows returnedRows,
            long changeCount,
            boolean insertsRows) {}

    private final Write write;
    private final SnapshotChange change;
    private final StaleChangeFinder finder;
    private final Function<Workspace, ChangeStager> stagerFactory;
    private final StatementChanges firstChanges;
    /** The primary keys that had a change before or after a recomputation. Other keys have those of the first run. */
    private final GroupTable recomputedKeys;
    /** The groups of {@link #recomputedKeys} that have a change now. */
    private final BitSet writtenGroups = new BitSet();

    private StatementChanges changes;
    private boolean insertsRows;

    KeyRecomputation(
            Write write,
            StatementChanges changes,
            SnapshotChange change,
            Function<Workspace, ChangeStager> stagerFactory) {
        this.write = write;
        this.changes = changes;
        this.change = change;
        this.stagerFactory = stagerFactory;
        firstChanges = changes;
        recomputedKeys = new GroupTable(write.table().getPrimaryKeyTypes());
        finder = new StaleChangeFinder(write, change, keys -> findWrittenKeys(keys, _ -> true));
    }

    /** {@code before} is the workspace to which the statement would now write. The {@link SnapshotChange} has been advanced. */
    Result recomputeKeys(Workspace before) {
        insertsRows = false;
        StaleChanges stale = finder.findStaleChanges(changes, before);
        StatementChanges retained = changes.undoDeletes(stale.removedAddresses());
        Workspace kept = deleteRows(
                retained.moveWithoutUniqueChecks(before, stale.listDiscardedKeys()), stale.insertedAddresses());
        try (ChangeStager stager = stagerFactory.apply(kept)) {
            stager.extendInlineLimit();
            RowBatch keys = applyChanges(stale, kept, stager);
            Workspace after = stager.finishChanges();
            changes.checkUniqueIndexes(after, stale.listDiscardedKeys());
            long discardedCount = (long) stale.insertedAddresses().size()
                    + stale.removedAddresses().size();
            if (keys.rowCount() > 0) {
                int staleKeyCount = stale.primaryKeys().rowCount();
                BitSet discarded =
                        findWrittenKeys(keys, index -> index < stale.discardedKeyCount() || index >= staleKeyCount);
                discardedCount += discarded.cardinality();
                recordWrittenKeys(
                        keys, discarded, new StatementChanges(kept, after, changes.tableId()).findWrittenKeys(keys));
            }
            changes = new StatementChanges(before, after, changes.tableId());
            return new Result(
                    after,
                    stager.getRowCount() - discardedCount,
                    keys,
                    stager.getReturnedRows(),
                    stager.getRowCount(),
                    insertsRows);
        }
    }

    /** Returns the stale primary keys, followed by those of the new changes. */
    private RowBatch applyChanges(StaleChanges stale, Workspace kept, ChangeStager stager) {
        KeyAnalysis analysis = finder.getAnalysis();
        if (analysis == null) {
            if (!stale.appendedAddresses().isEmpty()) {
                stager.applyBatch(change.computeForTargetRows(
                        PlanInliner.inlineSubplans(write.changes()),
                        stale.appendedAddresses().toLongArray()));
            }
            return stale.primaryKeys();
        }
        RowBatch sourceKeys = stale.sourceKeys();
        if (analysis.isByPrimaryKey() && !analysis.keepsTargetRows()) {
            for (int start = 0; start < sourceKeys.rowCount(); start += MAX_KEYS_PER_QUERY) {
                int[] indexes = Indexes.createRange(start, Math.min(sourceKeys.rowCount(), start + MAX_KEYS_PER_QUERY));
                applyBatch(
                        stager,
                        new RestrictedPlan(change, kept.getSnapshot(), null)
                                .computeRows(analysis.changes(), sourceKeys.gather(indexes, indexes.length)));
            }
            return stale.primaryKeys();
        }
        if (sourceKeys.rowCount() == 0
                && (analysis.join() == null || stale.primaryKeys().rowCount() == 0)) {
            return stale.primaryKeys();
        }
        RowBatch rows = analysis.join() == null
                ? new RestrictedPlan(change).computeRows(analysis.changes(), sourceKeys)
                : computeMerge(analysis, stale, kept.getSnapshot());
        applyBatch(stager, rows);
        if (write.table().primaryKey().isEmpty()) {
            return stale.primaryKeys();
        }
        RowBatch newKeys = rows.selectColumns(write.table().primaryKey().stream()
                .map(index -> Write.FIRST_COLUMN_INDEX + index)
                .toList());
        return KeySets.unionKeys(
                write.table().getPrimaryKeyTypes(),
                List.of(
                        stale.primaryKeys(),
                        KeySets.filterRows(newKeys, rows.getColumn(Write.DELETED_ADDRESS_INDEX)::isNull)));
    }

    private void applyBatch(ChangeStager stager, RowBatch rows) {
        insertsRows |=
                IntStream.range(0, rows.rowCount()).anyMatch(rows.getColumn(Write.DELETED_ADDRESS_INDEX)::isNull);
        stager.applyBatch(rows);
    }

    /** Joins the stale target rows to their source rows. Only the stale source rows meet all their matches, so only they may insert. */
    private RowBatch computeMerge(KeyAnalysis analysis, StaleChanges stale, DatabaseSnapshot target) {
        long[] addresses = RowReader.findAddresses(target.getTable(changes.tableId()), stale.primaryKeys());
        RowBatch matchedKeys = change.getLookup()
                .readValues(analysis.getTargetScan(), analysis.target().keys(), target, addresses);
        KeyPath path = analysis.changes();
        Plan.Project project = (Plan.Project) path.plan();
        List<Plan.Assignment> assignments = new ArrayList<>(project.assignments());
        assignments.addAll(PlanRunner.createAssignments(path.keys()));
        RowBatch rows = new RestrictedPlan(change, target, addresses)
                .computeRows(
                        new KeyPath(new Plan.Project(project.input(), assignments), path.keys(), List.of()),
                        KeySets.unionKeys(
                                path.getKeyTypes(), List.of(stale.sourceKeys(), KeySets.removeNulls(matchedKeys))));
        int columnCount = project.assignments().size();
        BitSet staleRows = new RowIndex(stale.sourceKeys())
                .findMatchingProbes(
                        new RowBatch(rows.columns().subList(columnCount, assignments.size()), rows.rowCount()));
        return KeySets.filterRows(
                new RowBatch(rows.columns().subList(0, columnCount), rows.rowCount()),
                row -> staleRows.get(row)
                        || !rows.getColumn(Write.DELETED_ADDRESS_INDEX).isNull(row));
    }

    private Workspace deleteRows(Workspace workspace, LongList addresses) {
        if (addresses.isEmpty()) {
            return workspace;
        }
        try (TableWriter writer =
                workspace.openWriter(changes.tableId(), TableWriter.RepeatedKeyPolicy.UNIQUE_VIOLATION)) {
            writer.deleteRows(addresses.toLongArray(), addresses.size());
            return writer.finish();
        }
    }

    /**
     * The current workspaces cannot tell, because they also differ in copies of earlier statements' rows. It searches the first run's files
     * only for the indexes that {@code mayBeWritten} accepts.
     */
    private BitSet findWrittenKeys(RowBatch keys, IntPredicate mayBeWritten) {
        if (keys.rowCount() == 0) {
            return new BitSet();
        }
        int[] groupIds = recomputedKeys.findGroups(keys);
        BitSet written = new BitSet(groupIds.length);
        IntArrayList otherIndexes = new IntArrayList();
        for (int index = 0; index < groupIds.length; index++) {
            if (groupIds[index] != GroupTable.ABSENT) {
                written.set(index, writtenGroups.get(groupIds[index]));
            } else if (mayBeWritten.test(index)) {
                otherIndexes.add(index);
            }
        }
        firstChanges.findWrittenKeys(keys.gather(otherIndexes.elements(), otherIndexes.size())).stream()
                .map(otherIndexes::getInt)
                .forEach(written::set);
        return written;
    }

    private void recordWrittenKeys(RowBatch keys, BitSet discarded, BitSet written) {
        Arrays.stream(recomputedKeys.addGroups(
                        KeySets.filterRows(keys, row -> discarded.get(row) && !written.get(row))))
                .forEach(writtenGroups::clear);
        Arrays.stream(recomputedKeys.addGroups(KeySets.filterRows(keys, written::get)))
                .forEach(writtenGroups::set);
    }
}
