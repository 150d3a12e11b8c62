package io.wharf.engine.write;

import io.wharf.data.SqlType;
import io.wharf.data.vector.RowBatch;
import io.wharf.engine.incremental.AffectedKeys;
import io.wharf.engine.incremental.KeySets;
import io.wharf.engine.incremental.RerunRequiredException;
import io.wharf.engine.incremental.RestrictedPlan;
import io.wharf.engine.incremental.RowIndex;
import io.wharf.engine.incremental.RowLookup;
import io.wharf.engine.incremental.SnapshotChange;
import io.wharf.sql.binder.KeyAnalysis;
import io.wharf.sql.command.Write;
import io.wharf.sql.command.WriteKeys;
import io.wharf.sql.plan.Determinism;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.KeyPath;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.PlanInliner;
import io.wharf.sql.plan.Plans;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.RowReader;
import io.wharf.table.TableSnapshot;
import io.wharf.table.state.RowDifference;
import io.wharf.table.write.KeyChanges;
import io.wharf.table.write.StatementChanges;
import io.wharf.table.write.Workspace;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the changes of a write that may be different on a newer snapshot. */
final class StaleChangeFinder {
    /**
     * The changes to discard and to compute again.
     *
     * @param primaryKeys distinct keys of target rows
     * @param discardedKeyCount how many of those, from the first on, the transaction may have written
     * @param sourceKeys distinct values of {@link KeyAnalysis#changes}
     * @param insertedAddresses the inserted rows to discard, if the target has no primary key
     * @param appendedAddresses the new rows of such a target that an UPDATE or DELETE has yet to visit
     * @param removedAddresses the rows of such a target that a DELETE has deleted, and another transaction has removed first
     */
    record StaleChanges(
            RowBatch primaryKeys,
            int discardedKeyCount,
            RowBatch sourceKeys,
            LongList insertedAddresses,
            LongList appendedAddresses,
            LongList removedAddresses) {
        StaleChanges(RowBatch primaryKeys, int discardedKeyCount, RowBatch sourceKeys) {
            this(primaryKeys, discardedKeyCount, sourceKeys, LongList.of(), LongList.of(), LongList.of());
        }

        RowBatch listDiscardedKeys() {
            return KeySets.filterRows(primaryKeys, index -> index < discardedKeyCount);
        }
    }

    private final Write write;
    private final Plan plan;
    private final @Nullable KeyAnalysis analysis;
    private final List<SqlType> keyTypes;
    private final SnapshotChange change;
    private final RowLookup lookup;
    private final Function<RowBatch, BitSet> writtenKeyFinder;

    StaleChangeFinder(Write write, SnapshotChange change, Function<RowBatch, BitSet> writtenKeyFinder) {
        this.write = write;
        this.change = change;
        this.writtenKeyFinder = writtenKeyFinder;
        plan = PlanInliner.inlineSubplans(write.changes());
        analysis = KeyAnalysis.analyzeWrite(write);
        keyTypes = write.table().getPrimaryKeyTypes();
        lookup = change.getLookup();
    }

    @Nullable
    KeyAnalysis getAnalysis() {
        return analysis;
    }

    /** Compares {@code before} with the workspace to which {@code changes} were written. May throw {@link RerunRequiredException}. */
    StaleChanges findStaleChanges(StatementChanges changes, Workspace before) {
        WriteKeys writeKeys = write.keys();
        KeyChanges changedKeys = changes.findChangedKeys(
                before,
                write.repeatPolicy() == Write.RepeatPolicy.SKIP_REPEATED_KEY
                        || (writeKeys != null && writeKeys.skipsMatches()));
        if (analysis == null) {
            return findWithoutKey(changes, changedKeys);
        }
        Plan.Join join = analysis.join();
        if (join != null
                && analysis.keepsTargetRows()
                && change.affectsPlan(Plans.rewrite(
                        plan, node -> node.equals(join) ? new Plan.InputRelation("", join.outputs()) : node))) {
            throw new RerunRequiredException("has WHEN NOT MATCHED BY SOURCE and a changed subquery");
        }
        RowBatch sourceKeys = new AffectedKeys(change).findKeys(analysis.changes());
        if (!analysis.isByPrimaryKey()) {
            return findByOtherKey(analysis, changes, before, changedKeys, sourceKeys);
        }
        RowBatch joinedKeys = analysis.keepsTargetRows()
                ? changedKeys.listAllKeys()
                : new RestrictedPlan(change).selectSourceKeys(analysis.changes(), changedKeys.listAllKeys());
        RowBatch contendedKeys = changedKeys.contendedKeys();
        RowBatch discardedKeys = KeySets.unionKeys(
                keyTypes,
                List.of(
                        KeySets.filterRows(
                                contendedKeys, new RowIndex(joinedKeys).findMatchingProbes(contendedKeys)::get),
                        selectEarlierKeys(changes, before, changedKeys),
                        KeySets.removeNulls(sourceKeys)));
        return new StaleChanges(
                KeySets.unionKeys(keyTypes, List.of(discardedKeys, joinedKeys)),
                discardedKeys.rowCount(),
                KeySets.unionKeys(analysis.changes().getKeyTypes(), List.of(joinedKeys, sourceKeys)));
    }

    private static RowBatch selectEarlierKeys(StatementChanges changes, Workspace before, KeyChanges changedKeys) {
        RowBatch keys = changedKeys.contendedKeys();
        return KeySets.filterRows(keys, changes.findEarlierWrittenKeys(before, keys)::get);
    }

    private StaleChanges findWithoutKey(StatementChanges changes, KeyChanges changedKeys) {
        List<RowDifference> targetChanges = new ArrayList<>();
        Plans.forEachNode(plan, node -> {
            if (KeyPath.isTargetScan(node)) {
                targetChanges.add(change.getDifference((Plan.TableScan) node));
            }
        });
        boolean visitsAppendedRows =
                keyTypes.isEmpty() && write.kind() != Write.Kind.MERGE && Determinism.isDeterministic(plan);
        LongList removedAddresses = visitsAppendedRows && !targetChanges.isEmpty()
                ? changes.selectDeletedAddresses(targetChanges.getFirst().getRemovedAddresses())
                : LongList.of();
        // Without a key, nothing identifies the new version or the RETURNING row of a changed row.
        boolean canUndo = write.kind() == Write.Kind.DELETE && write.returning().isEmpty() && !changes.hasEarlierRows();
        if ((!visitsAppendedRows && targetChanges.stream().anyMatch(rows -> !rows.isEmpty()))
                || (!removedAddresses.isEmpty() && !canUndo)
                || change.affectsPlan(plan)
                || !writtenKeyFinder.apply(changedKeys.contendedKeys()).isEmpty()) {
            throw new RerunRequiredException(describeMissingKey());
        }
        return new StaleChanges(
                changedKeys.listAllKeys(),
                changedKeys.contendedKeys().rowCount(),
                new RowBatch(List.of(), 0),
                LongList.of(),
                targetChanges.isEmpty()
                        ? LongList.of()
                        : LongList.of(targetChanges.getFirst().getAddedAddresses()),
                removedAddresses);
    }

    private StaleChanges findByOtherKey(
            KeyAnalysis keys,
            StatementChanges changes,
            Workspace before,
            KeyChanges changedKeys,
            RowBatch affectedKeys) {
        RowBatch contendedKeys = changedKeys.contendedKeys();
        RowBatch writtenKeys = KeySets.filterRows(contendedKeys, writtenKeyFinder.apply(contendedKeys)::get);
        RowBatch collidingKeys = findCollidingInserts(keys, changes, writtenKeys);
        long[] joinedAddresses = keys.join() == null ? new long[0] : findJoinedRows(keys, before.getSnapshot());
        RowBatch sourceKeys = KeySets.unionKeys(
                keys.changes().getKeyTypes(),
                List.of(affectedKeys, collidingKeys, findRematchedKeys(keys, joinedAddresses)));
        if (!keys.keptByInserts() && sourceKeys.rowCount() + collidingKeys.rowCount() > 0) {
            throw new RerunRequiredException("inserts other values than it joins on");
        }
        DatabaseSnapshot stagedRows = changes.selectStagedRows();
        long[] stagedAddresses = lookup.findAddresses(
                keys.target(), KeySets.convertKeys(sourceKeys, keys.target().getKeyTypes()), stagedRows);
        if (keyTypes.isEmpty()) {
            if (sourceKeys.rowCount() > 0
                    && (changes.hasEarlierRows() || !write.returning().isEmpty())) {
                throw new RerunRequiredException(describeMissingKey());
            }
            return new StaleChanges(
                    contendedKeys, 0, sourceKeys, LongList.of(stagedAddresses), LongList.of(), LongList.of());
        }
        List<RowBatch> primaryKeys = new ArrayList<>(List.of(
                writtenKeys,
                selectEarlierKeys(changes, before, changedKeys),
                readPrimaryKeys(keys, stagedRows, stagedAddresses)));
        if (keys.join() != null) {
            primaryKeys.add(
                    keys.keepsTargetRows()
                            ? changedKeys.listAllKeys()
                            : readPrimaryKeys(keys, before.getSnapshot(), joinedAddresses));
            RowBatch probes = KeySets.convertKeys(
                    KeySets.removeNulls(sourceKeys), keys.target().getKeyTypes());
            primaryKeys.add(readPrimaryKeys(
                    keys, before.getSnapshot(), lookup.findAddresses(keys.target(), probes, before.getSnapshot())));
        }
        RowBatch staleKeys = KeySets.unionKeys(keyTypes, primaryKeys);
        return new StaleChanges(staleKeys, staleKeys.rowCount(), sourceKeys);
    }

    /** Returns the ascending addresses of the target's new and updated rows that a source row may match. */
    private long[] findJoinedRows(KeyAnalysis keys, DatabaseSnapshot snapshot) {
        long[] addresses = change.getDifference(keys.getTargetScan()).getAddedAddresses();
        RowBatch values = lookup.readValues(keys.getTargetScan(), keys.target().keys(), snapshot, addresses);
        RowBatch joinedValues = new RestrictedPlan(change)
                .selectSourceKeys(
                        keys.changes(),
                        KeySets.unionKeys(keys.target().getKeyTypes(), List.of(KeySets.removeNulls(values))));
        return new RowIndex(joinedValues)
                .findMatchingProbes(values).stream()
                        .mapToLong(index -> addresses[index])
                        .toArray();
    }

    /** Returns the keys of the statement's inserts whose primary keys are among {@code writtenKeys}. */
    private RowBatch findCollidingInserts(KeyAnalysis keys, StatementChanges changes, RowBatch writtenKeys) {
        if (writtenKeys.rowCount() == 0) {
            return writtenKeys;
        }
        long[] oldAddresses =
                changes.before().getSnapshot().getTable(changes.tableId()).findKeys(writtenKeys);
        RowBatch insertedKeys = KeySets.filterRows(writtenKeys, index -> oldAddresses[index] == TableSnapshot.ABSENT);
        DatabaseSnapshot after = changes.after().getSnapshot();
        return lookup.readValues(
                keys.getTargetScan(),
                keys.target().keys(),
                after,
                RowReader.findAddresses(after.getTable(changes.tableId()), insertedKeys));
    }

    /**
     * Returns the keys of the source rows that may have gained or lost a match. An update that keeps the columns of the join
     * condition changes no match, and so needs no search of the target, unless the source may yield another row in a second run.
     */
    private RowBatch findRematchedKeys(KeyAnalysis keys, long[] joinedAddresses) {
        Plan.Join join = keys.join();
        boolean deterministic = join == null || Determinism.isDeterministic(join);
        if (join == null
                || (deterministic && (join.kind() == Plan.JoinKind.INNER || join.kind() == Plan.JoinKind.RIGHT))) {
            return new RowBatch(List.of(), 0);
        }
        List<Expression> values = new ArrayList<>(keys.target().keys());
        Expressions.getReferencedSymbols(join.condition()).stream()
                .filter(keys.getTargetScan().columns()::contains)
                .map(Expression.Column::new)
                .filter(column -> !keys.target().keys().contains(column))
                .forEach(values::add);
        List<RowBatch> changed = change.readChangedValues(keys.getTargetScan(), values, joinedAddresses);
        List<Integer> keyIndexes =
                IntStream.range(0, keys.target().keys().size()).boxed().toList();
        List<RowBatch> candidates = new ArrayList<>();
        for (List<RowBatch> pair : List.of(changed, changed.reversed())) {
            BitSet unchanged =
                    deterministic ? new RowIndex(pair.getLast()).findMatchingProbes(pair.getFirst()) : new BitSet();
            candidates.add(KeySets.removeNulls(
                    KeySets.filterRows(pair.getFirst().selectColumns(keyIndexes), row -> !unchanged.get(row))));
        }
        KeyPath source = new KeyPath(join.left(), keys.changes().keys(), List.of());
        RowBatch candidateKeys = KeySets.unionKeys(source.getKeyTypes(), candidates);
        return Plans.isVolatile(join)
                ? candidateKeys
                : new RestrictedPlan(change).computeValues(source, candidateKeys, source.keys());
    }

    private RowBatch readPrimaryKeys(KeyAnalysis keys, DatabaseSnapshot snapshot, long[] addresses) {
        Plan.TableScan scan = keys.getTargetScan();
        return lookup.readValues(
                scan,
                scan.table().primaryKey().stream()
                        .<Expression>map(
                                index -> new Expression.Column(scan.columns().get(index)))
                        .toList(),
                snapshot,
                addresses);
    }

    private String describeMissingKey() {
        if (keyTypes.isEmpty()) {
            return "writes a table without a primary key";
        }
        return write.keys() == null
                ? "changes primary keys"
                : "has no equality join, or makes a choice that several keys share, as LIMIT and random() do";
    }
}
