package io.wharf.engine.transaction;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SchemaChange;
import io.wharf.data.TableDefinition;
import io.wharf.data.TableReference;
import io.wharf.data.ViewDefinition;
import io.wharf.engine.statement.BoundPlan;
import io.wharf.engine.statement.CommandQueries;
import io.wharf.sql.command.Command;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.TableVersion;
import io.wharf.table.write.Workspace;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The relations on which the results of a transaction depend. */
final class ReadSet {
    /** By table id, the committed version that the transaction first read. */
    private final Map<Long, TableVersion> firstReadVersions = new HashMap<>(0);

    /** The views that a SERIALIZABLE transaction has read, directly or through others. */
    private final Set<ViewDefinition> readViews = new HashSet<>(0);

    boolean hasTables() {
        return !firstReadVersions.isEmpty();
    }

    void clearTables() {
        firstReadVersions.clear();
    }

    void recordTables(BoundPlan plan, DatabaseState state) {
        plan.getBoundStatement().readTableIds().forEach(tableId -> recordTable(tableId, state));
        // The rows are those of the partitioned table, but the name can pass to another relation.
        for (RelationDefinition relation : plan.getBoundStatement().scannedRelations()) {
            if (relation instanceof TableDefinition table && table.isPartition()) {
                recordTable(table.id(), state);
            }
        }
    }

    private void recordTable(long tableId, DatabaseState state) {
        firstReadVersions.computeIfAbsent(tableId, _ -> TableVersion.findVersion(state, tableId));
    }

    void recordViews(BoundPlan plan, SchemaCatalog catalog) {
        plan.getBoundStatement().scannedRelations().forEach(relation -> recordViewReads(relation, catalog));
    }

    private void recordViewReads(RelationDefinition relation, SchemaCatalog catalog) {
        if (relation instanceof ViewDefinition view && readViews.add(view)) {
            view.dependencyIds()
                    .forEach(id -> catalog.findRelation(id).ifPresent(source -> recordViewReads(source, catalog)));
        }
    }

    /** Error 23505 tells the client about a row, and a rollback to a savepoint discards the write that would validate it. */
    void recordDuplicateKey(BoundPlan plan, DatabaseState state) {
        CommandQueries.listWrites(plan.getCommand())
                .forEach(write -> recordTable(write.table().id(), state));
    }

    /** Returns the tables that {@code plan} writes or alters, with their new definitions. */
    static List<TableDefinition> listChangedTables(BoundPlan plan) {
        List<TableDefinition> tables = new ArrayList<>();
        CommandQueries.listWrites(plan.getCommand()).forEach(write -> tables.add(write.table()));
        Command.ChangeSchema ddl = CommandQueries.findSchemaChange(plan.getCommand());
        for (SchemaChange change : ddl == null ? List.<SchemaChange>of() : ddl.changes()) {
            if (change instanceof SchemaChange.AlterRelation(TableDefinition altered)) {
                tables.add(altered);
            }
        }
        return tables;
    }

    /** Records the tables that the checks and actions of foreign keys may read after a change of {@code tables}. */
    void recordReferences(List<TableDefinition> tables, SchemaCatalog catalog, DatabaseState state) {
        Deque<TableDefinition> unvisited = new ArrayDeque<>(tables);
        Set<TableDefinition> visited = new HashSet<>();
        while (!unvisited.isEmpty()) {
            TableDefinition table = unvisited.remove();
            if (visited.add(table)) {
                recordTable(table.id(), state);
                table.foreignKeys().forEach(key -> recordTable(key.parentId(), state));
                catalog.listReferences(table.id()).forEach(reference -> unvisited.add(reference.child()));
            }
        }
    }

    /**
     * The writes in {@code before} passed the checks of their constraints, which the commit repeats only if they are still enforced.
     * Records the tables of those that the statement which yielded {@code after} has removed.
     */
    void recordRemovedConstraints(Workspace before, Workspace after, DatabaseState state) {
        SchemaCatalog newCatalog = after.getSnapshot().getCatalog();
        for (TableReference reference : before.listChangedReferences(Workspace.begin(state))) {
            if (newCatalog.listReferences(reference.child().id()).stream()
                    .noneMatch(kept -> kept.child().id() == reference.child().id()
                            && kept.key().withName(reference.key().name()).equals(reference.key()))) {
                recordTable(reference.child().id(), state);
                recordTable(reference.parent().id(), state);
            }
        }
        for (RelationDefinition relation : before.getSnapshot().getCatalog().getRelations()) {
            if (relation instanceof TableDefinition table
                    && before.changesTable(table.id())
                    && newCatalog.findRelation(table.id()).orElse(null) instanceof TableDefinition altered
                    && table.indexes().stream()
                            .anyMatch(index -> index.isUnique()
                                    && altered.indexes().stream()
                                            .noneMatch(kept ->
                                                    kept.withName(index.name()).equals(index)))) {
                recordTable(table.id(), state);
            }
        }
    }

    /** A new NOT NULL constraint or primary key tests all rows, and the client keeps the result after a rollback to a savepoint. */
    void recordValidatedTables(BoundPlan plan, DatabaseState state) {
        Command.ChangeSchema ddl = CommandQueries.findSchemaChange(plan.getCommand());
        if (ddl == null) {
            return;
        }
        for (SchemaChange change : ddl.changes()) {
            if (change instanceof SchemaChange.AlterRelation(TableDefinition altered)
                    && state.getCatalog().findRelation(altered.id()).orElse(null) instanceof TableDefinition original
                    && addsConstraint(original, altered)) {
                recordTable(altered.id(), state);
            }
        }
    }

    private static boolean addsConstraint(TableDefinition original, TableDefinition altered) {
        return !listKeyColumnIds(altered).equals(listKeyColumnIds(original))
                || altered.columns().stream()
                        .filter(ColumnDefinition::notNull)
                        .anyMatch(column ->
                                original.columns().stream().noneMatch(old -> old.id() == column.id() && old.notNull()));
    }

    private static List<Integer> listKeyColumnIds(TableDefinition table) {
        return table.primaryKey().stream()
                .map(index -> table.columns().get(index).id())
                .toList();
    }

    /** See {@link Workspace#guardDiscardedData}. */
    Workspace guardDiscardedData(Workspace changes, boolean includesUnread) {
        return changes.guardDiscardedData(firstReadVersions, includesUnread);
    }

    /** Makes a concurrent change of any of the relations a conflict. */
    Workspace guardAllReads(Workspace changes) {
        Workspace result = changes;
        for (long tableId : firstReadVersions.keySet()) {
            result = result.recordRead(tableId);
        }
        for (ViewDefinition view : readViews) {
            result = result.recordRead(view.id());
        }
        return result;
    }
}
