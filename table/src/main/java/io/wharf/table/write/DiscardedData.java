package io.wharf.table.write;

import com.google.common.collect.Sets;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.SchemaChange;
import io.wharf.data.TableDefinition;
import io.wharf.data.TableVariant;
import io.wharf.table.state.ChangeValidator;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.TableState;
import io.wharf.table.state.TableVersion;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds the committed tables in which a transaction's DDL would discard or hide the changes of a concurrent commit. */
final class DiscardedData {
    private final DatabaseState base;

    /** The tables that are dropped or truncated, or that lose a column. */
    private final Set<Long> discardedIds = new HashSet<>();

    /** The tables whose name, or the name of one of whose columns, passes to another relation or column. */
    private final Set<Long> replacedIds = new HashSet<>();

    /** The tables whose rows of one partition a statement deletes or moves, which must include all that exist at its commit. */
    private final Set<Long> repartitionedIds = new HashSet<>();

    /** {@code view} is {@code base} after {@code changes}. */
    DiscardedData(DatabaseState base, DatabaseState view, List<SchemaChange> changes) {
        this.base = base;
        for (SchemaChange change : changes) {
            switch (change) {
                case SchemaChange.DropRelation drop -> discardedIds.add(drop.relationId());
                case SchemaChange.TruncateTable truncate -> discardedIds.add(truncate.tableId());
                case SchemaChange.AlterRelation alter ->
                    classifyAlteration(view, alter.definition().id());
                default -> {}
            }
        }
        discardedIds.removeIf(relationId -> base.findTableState(relationId) == null);
        for (long tableId : discardedIds) {
            if (base.getTableState(tableId).getDefinition().variant() instanceof TableVariant.Partition partition
                    && view.findTableState(tableId) == null) {
                view.getCatalog()
                        .findRelation(partition.parentId())
                        .ifPresent(parent -> repartitionedIds.add(parent.id()));
            } else if (view.getCatalog().findRelation(tableId).orElse(null) instanceof TableDefinition table
                    && table.isPartition()
                    && !base.getTableState(tableId).getDefinition().isPartition()) {
                repartitionedIds.add(tableId);
            }
        }
    }

    /** Returns the tables that must not change after the base. See {@link Workspace#guardDiscardedData}. */
    Set<Long> findGuardedTableIds(
            Map<Long, TableVersion> firstReadVersions, boolean includesUnread, ReadGuards guards) {
        Set<Long> guardedIds = new HashSet<>(includesUnread ? discardedIds : Set.of());
        guardedIds.addAll(repartitionedIds);
        firstReadVersions.forEach((readId, read) -> {
            if (isAffected(readId)) {
                guardedIds.add(readId);
            }
            // After a concurrent replacement, the DDL applies to another table than the one that was read by that name.
            long namedId = resolveName(base, read.definition());
            if ((isAffected(readId) && base.getTableState(readId).getChangeCount() != read.changeCount())
                    || (namedId != readId && isAffected(namedId))) {
                throw TableErrors.createSerializationFailure(ChangeValidator.describeStaleRead(read.definition()));
            }
        });
        // An autocommit TRUNCATE scans the partitioned table, but may take effect before a concurrent insert.
        for (long tableId : includesUnread ? Sets.union(discardedIds, replacedIds) : Set.<Long>of()) {
            TableDefinition table = base.getTableState(tableId).getDefinition();
            TableState storage = ReadGuards.getStorageState(base, tableId);
            TableVersion read = firstReadVersions.get(storage.getDefinition().id());
            if (table.isPartition() && read != null) {
                if (storage.getChangeCount() != read.changeCount()
                        && !guards.guardsPartitionSince(tableId, read.changeCount())) {
                    throw TableErrors.createSerializationFailure(ChangeValidator.describeStaleRead(table));
                }
                guardedIds.add(tableId);
            }
        }
        return guardedIds;
    }

    private boolean isAffected(long tableId) {
        return discardedIds.contains(tableId) || replacedIds.contains(tableId) || repartitionedIds.contains(tableId);
    }

    private void classifyAlteration(DatabaseState view, long tableId) {
        TableState committed = base.findTableState(tableId);
        TableState altered = view.findTableState(tableId);
        if (committed == null || altered == null) {
            return;
        }
        List<ColumnDefinition> columns = altered.getDefinition().columns();
        for (ColumnDefinition previous : committed.getDefinition().columns()) {
            if (columns.stream().noneMatch(column -> column.id() == previous.id())) {
                discardedIds.add(tableId);
            } else if (columns.stream()
                    .anyMatch(column ->
                            column.id() != previous.id() && column.name().equals(previous.name()))) {
                replacedIds.add(tableId);
            }
        }
        if (resolveName(view, committed.getDefinition()) != tableId) {
            replacedIds.add(tableId);
        }
    }

    /** Returns the id of the relation that has the name of {@code table} in {@code state}, or else the table's own. */
    private static long resolveName(DatabaseState state, TableDefinition table) {
        return state.getCatalog()
                .findRelation(table.schemaName(), table.name())
                .orElse(table)
                .id();
    }
}
