package io.wharf.engine.write;

import io.wharf.data.ForeignKey;
import io.wharf.data.TableReference;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.executor.QueryExecutor;
import io.wharf.sql.binder.ReferencePlans;
import io.wharf.sql.command.Write;
import io.wharf.sql.function.Volatility;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.reference.KeptOrphans;
import io.wharf.table.reference.ReferenceErrors;
import io.wharf.table.reference.ReferenceSnapshot;
import io.wharf.table.write.Workspace;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Checks foreign keys on the differences between two snapshots, so the checks do not depend on how the rows were written. */
record ReferenceChecker(QueryExecutor executor, StatementScope scope) {
    /** The keys of one query, which may scan the whole child. */
    private static final long MAX_KEY_BYTES = 16 << 20;

    /** Throws 23503 if {@code after} violates {@code reference} through a row or key in which it differs from {@code before}. */
    void checkReference(TableReference reference, DatabaseSnapshot before, DatabaseSnapshot after) {
        checkReference(reference, before, after, null);
    }

    /** As above, for all steps of a transaction. */
    void checkTransaction(TableReference reference, Workspace changes) {
        checkReference(
                reference,
                changes.getBase(),
                changes.getSnapshot(),
                KeptOrphans.appliesTo(reference) ? changes.getKeptOrphans(reference) : null);
    }

    /** As above, for a transaction whose changes were {@code before}, which have passed the check, until it caught up. */
    void checkCatchUp(TableReference reference, Workspace before, Workspace after) {
        checkReference(reference, before.getSnapshot(), after.getSnapshot());
        if (after.changesTable(reference.parent().id())) {
            checkRemovedNewKeys(reference, before.getBase(), after.getBase(), after.getSnapshot());
        }
        if (KeptOrphans.appliesTo(reference)) {
            // The difference cannot tell a new orphan from an old one with the same key.
            ReferenceSnapshot current = ReferenceSnapshot.createSnapshot(after.getSnapshot(), reference);
            ReferenceSnapshot earlier = current.findEarlierSnapshot(before.getSnapshot());
            if (earlier != null && current.differsInOrphans(earlier)) {
                after.getKeptOrphans(reference).checkUncommittedRows(current);
            }
        }
    }

    /**
     * Throws 23503 if a catch-up from {@code oldInput} to {@code newInput} has removed a new key of the parent that has a child in {@code result}.
     * The results before and after the catch-up both lack such a key, and both have its children if those were orphans of a NOT VALID foreign key.
     */
    void checkRemovedNewKeys(
            TableReference reference, DatabaseSnapshot oldInput, DatabaseSnapshot newInput, DatabaseSnapshot result) {
        if (reference.key().state() == ForeignKey.State.VALID) {
            return;
        }
        ReferenceSnapshot current = ReferenceSnapshot.createSnapshot(result, reference);
        ReferenceSnapshot older = current.findEarlierSnapshot(oldInput);
        ReferenceSnapshot newer = current.findEarlierSnapshot(newInput);
        if (older != null && newer != null) {
            forEachKeyGroup(
                    consumer -> current.forEachRemovedNewKeyBatch(older, newer, consumer),
                    keys -> checkUnreferenced(reference, keys, result, ForeignKey.Action.NO_ACTION));
        }
    }

    /** If {@code keptOrphans} is present, it alone decides which uncommitted rows need no parent. */
    private void checkReference(
            TableReference reference,
            DatabaseSnapshot before,
            DatabaseSnapshot after,
            @Nullable KeptOrphans keptOrphans) {
        ReferenceSnapshot current = ReferenceSnapshot.createSnapshot(after, reference);
        ReferenceSnapshot earlier = current.findEarlierSnapshot(before);
        if (keptOrphans != null
                && before.getCatalog().findRelation(reference.child().id()).isEmpty()) {
            keptOrphans.checkUncommittedRows(current);
            return;
        }
        if (earlier == null
                || (reference.key().state() == ForeignKey.State.VALID
                        && earlier.findState() != ForeignKey.State.VALID)) {
            current.checkAllRows();
            return;
        }
        if (keptOrphans == null) {
            current.checkAddedRows(earlier);
        } else {
            keptOrphans.checkUncommittedRows(current);
        }
        forEachKeyGroup(
                consumer -> current.forEachRemovedKeyBatch(earlier, consumer),
                keys -> checkUnreferenced(reference, keys, after, ForeignKey.Action.NO_ACTION));
    }

    /** Throws the error of {@code action} if a child row in {@code snapshot} has one of the parent's {@code keys}. */
    void checkUnreferenced(
            TableReference reference, List<RowBatch> keys, DatabaseSnapshot snapshot, ForeignKey.Action action) {
        for (RowBatch batch : runPlan(
                        new ReferencePlans(snapshot.getCatalog(), reference).createSearch(), keys, snapshot)
                .readAllBatches()) {
            if (batch.rowCount() > 0) {
                throw ReferenceErrors.createReferencedKeyError(reference, batch, action);
            }
        }
    }

    private RowStream runPlan(Plan plan, List<RowBatch> keys, DatabaseSnapshot snapshot) {
        return executor.prepareQuery(plan)
                .execute(scope.createContext(snapshot, Map.of(ReferencePlans.INPUT_NAME, keys)));
    }

    /** Returns the changes of {@code action}. As in PostgreSQL, the defaults and checks of the child run as its owner. */
    RowStream runAction(Write action, List<RowBatch> keys, DatabaseSnapshot snapshot) {
        boolean readsSession = Plans.containsNode(
                action.changes(),
                node -> Plans.getExpressions(node).stream()
                        .anyMatch(expression -> Expressions.getVolatility(expression) != Volatility.IMMUTABLE));
        return readsSession
                ? executor.prepareQuery(action.changes())
                        .execute(scope.createOwnerContext(
                                action.table(), snapshot, Map.of(ReferencePlans.INPUT_NAME, keys)))
                : runPlan(action.changes(), keys, snapshot);
    }

    /** Passes the batches of {@code source} that have rows, in groups of bounded size. */
    static void forEachKeyGroup(Consumer<Consumer<RowBatch>> source, Consumer<List<RowBatch>> consumer) {
        List<RowBatch> group = new ArrayList<>();
        AtomicLong groupBytes = new AtomicLong();
        source.accept(batch -> {
            if (batch.rowCount() == 0) {
                return;
            }
            group.add(batch);
            if (groupBytes.addAndGet(batch.getSizeBytes()) > MAX_KEY_BYTES) {
                consumer.accept(List.copyOf(group));
                group.clear();
                groupBytes.set(0);
            }
        });
        if (!group.isEmpty()) {
            consumer.accept(group);
        }
    }
}
