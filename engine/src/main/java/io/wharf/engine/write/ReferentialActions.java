package io.wharf.engine.write;

import com.google.common.base.Suppliers;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.ForeignKey;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.TableReference;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.engine.admission.WriteReservation;
import io.wharf.sql.binder.ReferencePlans;
import io.wharf.sql.command.Write;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.reference.ReferenceSnapshot;
import io.wharf.table.write.Workspace;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Runs the ON DELETE and ON UPDATE actions that follow from one write, and those that follow from them. */
final class ReferentialActions {
    /** A write that has turned {@code before} into {@code after}. */
    record AppliedWrite(
            Write write, @Nullable ChangedKeys changedKeys, DatabaseSnapshot before, DatabaseSnapshot after) {}

    /** A write whose actions have not run. Before it, its table had moved values in {@code movedColumns}. */
    private record PendingWrite(AppliedWrite applied, Set<ColumnDefinition> movedColumns) {}

    private final ReferenceChecker checker;
    private final WriteReservation reservation;
    private final OrphanChanges orphanChanges;
    private final Queue<PendingWrite> pendingWrites = new ArrayDeque<>();
    private final MovedRows movedRows = new MovedRows();
    private Workspace workspace;

    ReferentialActions(
            ReferenceChecker checker, WriteReservation reservation, Workspace workspace, OrphanChanges orphanChanges) {
        this.checker = checker;
        this.reservation = reservation;
        this.workspace = workspace;
        this.orphanChanges = orphanChanges;
    }

    /** Returns whether the actions and checks of {@code write} can differ if it changes its rows one at a time. */
    static boolean dependsOnRowOrder(Write write, SchemaCatalog catalog) {
        long tableId = write.table().id();
        if (catalog.listReferences(tableId).stream()
                .anyMatch(reference ->
                        reference.child().id() == reference.parent().id())) {
            return true;
        }
        return (write.kind() == Write.Kind.DELETE || write.kind() == Write.Kind.MERGE)
                && reachesTableTwice(tableId, catalog, new HashSet<>(Set.of(tableId)), new HashSet<>());
    }

    /** Returns whether an action that follows from a delete changes a table that another foreign key changes or searches. */
    private static boolean reachesTableTwice(
            long parentId, SchemaCatalog catalog, Set<Long> changedIds, Set<Long> searchedIds) {
        for (TableReference reference : catalog.listReferences(parentId)) {
            if (!reference.key().isEnforced() || reference.parent().id() != parentId) {
                continue;
            }
            long childId = reference.child().id();
            boolean isSearched = !searchedIds.add(childId);
            if (changedIds.contains(childId)) {
                return true;
            } else if (changesRows(reference.key().onDelete())
                    || changesRows(reference.key().onUpdate())) {
                changedIds.add(childId);
                if (isSearched || reachesTableTwice(childId, catalog, changedIds, searchedIds)) {
                    return true;
                }
            }
        }
        return false;
    }

    static boolean changesRows(ForeignKey.Action action) {
        return action != ForeignKey.Action.NO_ACTION && action != ForeignKey.Action.RESTRICT;
    }

    /** Returns the same workspace if no action changes a row and no key with an action is updated. */
    Workspace runActions(List<AppliedWrite> statementWrites) {
        for (AppliedWrite applied : statementWrites) {
            addWrite(applied, applied.changedKeys == null ? Set.of() : applied.changedKeys.listReferencedColumnIds());
        }
        // A cascade from an ancestor would change the children's keys before they have followed the write of their
        // parent.
        SortedMap<Long, List<PendingWrite>> writesByAncestorCount = new TreeMap<>(Comparator.reverseOrder());
        for (PendingWrite pending = pendingWrites.poll(); pending != null; pending = pendingWrites.poll()) {
            writesByAncestorCount
                    .computeIfAbsent(countRenumberedAncestors(pending.applied, statementWrites), _ -> new ArrayList<>())
                    .add(pending);
        }
        try {
            for (List<PendingWrite> writes : writesByAncestorCount.values()) {
                pendingWrites.addAll(writes);
                for (PendingWrite pending = pendingWrites.poll(); pending != null; pending = pendingWrites.poll()) {
                    runWriteActions(pending.applied, pending.movedColumns);
                }
            }
            return workspace;
        } finally {
            reservation.finishRun();
        }
    }

    /** Counts the other tables of {@code statementWrites} whose changed keys cascade into a referenced key of the table of {@code applied}. */
    private static long countRenumberedAncestors(AppliedWrite applied, List<AppliedWrite> statementWrites) {
        long tableId = applied.write.table().id();
        return statementWrites.stream()
                .filter(other ->
                        other.changedKeys != null && other.write.table().id() != tableId)
                .map(other -> other.write.table().id())
                .distinct()
                .filter(otherId ->
                        listCascadedParents(otherId, applied.after.getCatalog()).contains(tableId))
                .count();
    }

    /** Returns the tables in which an update of a key of {@code tableId} can change a referenced column. */
    private static Set<Long> listCascadedParents(long tableId, SchemaCatalog catalog) {
        Set<Long> parentIds = new HashSet<>();
        Queue<Long> unvisitedIds = new ArrayDeque<>(List.of(tableId));
        while (!unvisitedIds.isEmpty()) {
            long parentId = unvisitedIds.remove();
            for (TableReference reference : catalog.listReferences(parentId)) {
                ForeignKey key = reference.key();
                long childId = reference.child().id();
                if (key.parentId() == parentId
                        && key.onUpdate() == ForeignKey.Action.CASCADE
                        && catalog.listReferences(childId).stream()
                                .anyMatch(next -> next.key().parentId() == childId
                                        && !Collections.disjoint(next.key().parentColumnIds(), key.columnIds()))
                        && parentIds.add(childId)) {
                    unvisitedIds.add(childId);
                }
            }
        }
        return parentIds;
    }

    private void addWrite(AppliedWrite applied, Set<Integer> movingColumnIds) {
        long tableId = applied.write.table().id();
        pendingWrites.add(new PendingWrite(applied, movedRows.listMovedColumns(tableId)));
        if (applied.changedKeys != null) {
            movedRows.addChanges(tableId, applied.changedKeys, movingColumnIds);
        }
    }

    /** Deletes come first: a cascaded update of a shared column would separate a child from its deleted parent. */
    private void runWriteActions(AppliedWrite applied, Set<ColumnDefinition> movedParentColumns) {
        long tableId = applied.write.table().id();
        List<TableReference> references = applied.after.getCatalog().listReferences(tableId).stream()
                .filter(reference -> reference.key().isEnforced()
                        && reference.parent().id() == tableId
                        && !checker.scope().isReplica())
                .toList();
        ChangedKeys changedKeys = applied.changedKeys;
        for (TableReference reference : references) {
            if (changedKeys != null && changedKeys.coversReference(reference)) {
                runAction(reference, false, movedParentColumns, changedKeys.getDeletedKeys(reference)::forEach);
                recordRemovedKeys(reference, reference.key().onDelete(), changedKeys.getDeletedKeys(reference));
            } else if (applied.write.kind() == Write.Kind.DELETE || applied.write.kind() == Write.Kind.MERGE) {
                runAction(
                        reference,
                        false,
                        movedParentColumns,
                        consumer -> ReferenceSnapshot.createSnapshot(applied.after, reference)
                                .forEachRemovedKeyBatch(
                                        ReferenceSnapshot.createSnapshot(applied.before, reference), consumer));
            }
        }
        for (TableReference reference : references) {
            if (changedKeys != null && changedKeys.coversReference(reference)) {
                runAction(reference, true, movedParentColumns, changedKeys.getUpdatedKeys(reference)::forEach);
                recordRemovedKeys(reference, reference.key().onUpdate(), changedKeys.getUpdatedKeys(reference));
            }
        }
    }

    /** The same write may have given such a key to another row, so that no snapshot shows its removal. */
    private void recordRemovedKeys(TableReference reference, ForeignKey.Action action, List<RowBatch> batches) {
        for (RowBatch keys : batches) {
            if (action != ForeignKey.Action.NO_ACTION && keys.rowCount() > 0) {
                workspace = workspace.recordRemovedKeys(reference, selectOldKeys(reference, keys));
            }
        }
    }

    private static RowBatch selectOldKeys(TableReference reference, RowBatch keys) {
        return new RowBatch(
                keys.columns().subList(0, reference.key().columnIds().size()), keys.rowCount());
    }

    private void runAction(
            TableReference reference,
            boolean isUpdate,
            Set<ColumnDefinition> movedParentColumns,
            Consumer<Consumer<RowBatch>> keySource) {
        ForeignKey.Action action =
                isUpdate ? reference.key().onUpdate() : reference.key().onDelete();
        if (action == ForeignKey.Action.RESTRICT) {
            ReferenceChecker.forEachKeyGroup(
                    keySource,
                    keys -> checker.checkUnreferenced(
                            reference,
                            keys.stream()
                                    .map(batch -> selectOldKeys(reference, batch))
                                    .toList(),
                            workspace.getSnapshot(),
                            action));
        } else if (action != ForeignKey.Action.NO_ACTION) {
            applyAction(reference, isUpdate, movedParentColumns, keySource);
        }
    }

    /** All groups of keys are joined to the child as it was before the action, so that no row follows a second key. */
    private void applyAction(
            TableReference reference,
            boolean isUpdate,
            Set<ColumnDefinition> movedParentColumns,
            Consumer<Consumer<RowBatch>> keySource) {
        DatabaseSnapshot before = workspace.getSnapshot();
        Supplier<Write> write =
                Suppliers.memoize(() -> new ReferencePlans(before.getCatalog(), reference).createAction(isUpdate));
        Supplier<Optional<ChangedKeys>> changedKeys = Suppliers.memoize(() -> Optional.ofNullable(
                ChangedKeys.createIfNeeded(write.get(), before, movedRows.needsChanges(reference, isUpdate))));
        boolean cascadesUpdate = isUpdate && reference.key().onUpdate() == ForeignKey.Action.CASCADE;
        Supplier<UnaryOperator<RowBatch>> filter = Suppliers.memoize(
                () -> movedRows.createFilter(reference, write.get(), cascadesUpdate, movedParentColumns, before));
        AtomicReference<@Nullable ChangeStager> openStager = new AtomicReference<>();
        try {
            ReferenceChecker.forEachKeyGroup(keySource, keys -> {
                ChangeStager stager = openStager.get();
                if (stager == null) {
                    stager = new ChangeStager(write.get(), workspace, reservation, checker.scope());
                    openStager.set(stager);
                    stager.recordKeys(changedKeys.get().orElse(null));
                    stager.recordOrphanChanges(orphanChanges);
                }
                try (RowStream changes = checker.runAction(write.get(), keys, before)) {
                    for (RowBatch batch = changes.readBatch(); batch != null; batch = changes.readBatch()) {
                        stager.applyBatch(filter.get().apply(batch));
                    }
                }
            });
            ChangeStager stager = openStager.get();
            if (stager != null && stager.getRowCount() > 0) {
                workspace = stager.finishChanges();
                addWrite(
                        new AppliedWrite(write.get(), changedKeys.get().orElse(null), before, workspace.getSnapshot()),
                        cascadesUpdate ? Set.copyOf(reference.key().columnIds()) : Set.of());
            }
        } finally {
            Optional.ofNullable(openStager.get()).ifPresent(ChangeStager::close);
        }
    }
}
