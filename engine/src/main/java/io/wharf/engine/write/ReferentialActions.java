package io.wharf.engine.write;

import io.wharf.data.ForeignKey;
import io.wharf.data.TableReference;
import io.wharf.data.vector.RowBatch;
import io.wharf.engine.admission.WriteReservation;
import io.wharf.sql.binder.ReferencePlans;
import io.wharf.sql.command.Write;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.reference.ReferenceSnapshot;
import io.wharf.table.write.Workspace;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs the ON DELETE and ON UPDATE actions that follow from one write, and those that follow from them. */
final class ReferentialActions {
    /** A write that has turned {@code before} into {@code after}. */
    record AppliedWrite(
            Write write, @Nullable ChangedKeys changedKeys, DatabaseSnapshot before, DatabaseSnapshot after) {}

    private final ReferenceChecker checker;
    private final WriteReservation reservation;
    private final Queue<AppliedWrite> pendingWrites = new ArrayDeque<>();
    private Workspace workspace;

    ReferentialActions(ReferenceChecker checker, WriteReservation reservation, Workspace workspace) {
        this.checker = checker;
        this.reservation = reservation;
        this.workspace = workspace;
    }

    /** Returns the same workspace if no action changes a row. */
    Workspace runActions(AppliedWrite firstWrite) {
        try {
            for (AppliedWrite applied = firstWrite; applied != null; applied = pendingWrites.poll()) {
                long tableId = applied.write.table().id();
                for (TableReference reference : applied.after.getCatalog().listReferences(tableId)) {
                    if (reference.key().isEnforced()
                            && reference.parent().id() == tableId
                            && !checker.scope().isReplica()) {
                        runReferenceActions(reference, applied);
                    }
                }
            }
            return workspace;
        } finally {
            reservation.finishRun();
        }
    }

    private void runReferenceActions(TableReference reference, AppliedWrite applied) {
        ChangedKeys changedKeys = applied.changedKeys;
        if (changedKeys != null && changedKeys.coversReference(reference)) {
            runAction(reference, false, changedKeys.getDeletedKeys(reference)::forEach);
            runAction(reference, true, changedKeys.getUpdatedKeys(reference)::forEach);
        } else if (applied.write.kind() == Write.Kind.DELETE || applied.write.kind() == Write.Kind.MERGE) {
            runAction(
                    reference,
                    false,
                    consumer -> ReferenceSnapshot.createSnapshot(applied.after, reference)
                            .forEachRemovedKeyBatch(
                                    ReferenceSnapshot.createSnapshot(applied.before, reference), consumer));
        }
    }

    private void runAction(TableReference reference, boolean isUpdate, Consumer<Consumer<RowBatch>> keySource) {
        ForeignKey.Action action =
                isUpdate ? reference.key().onUpdate() : reference.key().onDelete();
        if (action == ForeignKey.Action.RESTRICT) {
            List<Integer> oldKeyIndexes = IntStream.range(
                            0, reference.key().columnIds().size())
                    .boxed()
                    .toList();
            ReferenceChecker.forEachKeyGroup(
                    keySource,
                    keys -> checker.checkUnreferenced(
                            reference,
                            keys.stream()
                                    .map(batch -> batch.selectColumns(oldKeyIndexes))
                                    .toList(),
                            workspace.getSnapshot(),
                            action));
        } else if (action != ForeignKey.Action.NO_ACTION) {
            ReferenceChecker.forEachKeyGroup(
                    keySource,
                    keys -> applyWrite(
                            new ReferencePlans(workspace.getSnapshot().getCatalog(), reference).createAction(isUpdate),
                            keys));
        }
    }

    private void applyWrite(Write write, List<RowBatch> keys) {
        DatabaseSnapshot before = workspace.getSnapshot();
        ChangedKeys changedKeys = ChangedKeys.createIfNeeded(write, before);
        try (ChangeApplier applier = new ChangeApplier(write, workspace, reservation, checker.scope())) {
            applier.recordKeys(changedKeys);
            applier.applyChanges(checker.runPlan(write.changes(), keys, before));
            if (applier.getRowCount() > 0) {
                workspace = applier.finishChanges();
                pendingWrites.add(new AppliedWrite(write, changedKeys, before, workspace.getSnapshot()));
            }
        }
    }
}
