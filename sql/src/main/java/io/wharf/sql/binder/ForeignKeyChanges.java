package io.wharf.sql.binder;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.ForeignKey;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SchemaChange;
import io.wharf.data.TableDefinition;
import io.wharf.data.TableReference;
import io.wharf.sql.command.Command;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Checks the changes of one statement against the foreign keys of other tables, and adds the changes that follow for those tables. */
final class ForeignKeyChanges {
    private final BindContext context;
    private final SchemaCatalog catalog;
    /** By id, each table that the statement creates or alters, or empty for a relation that it drops. */
    private final Map<Long, Optional<TableDefinition>> tablesById = new LinkedHashMap<>();

    private final List<SchemaChange> changes;
    private final List<String> notices;

    private ForeignKeyChanges(BindContext context, Command.ChangeSchema ddl) {
        this.context = context;
        this.catalog = context.getEnvironment().catalog();
        this.changes = new ArrayList<>(ddl.changes());
        this.notices = new ArrayList<>(ddl.notices());
        for (SchemaChange change : changes) {
            switch (change) {
                case SchemaChange.CreateRelation(TableDefinition table) ->
                    tablesById.put(table.id(), Optional.of(table));
                case SchemaChange.AlterRelation(TableDefinition table) ->
                    tablesById.put(table.id(), Optional.of(table));
                case SchemaChange.DropRelation(long id) -> tablesById.put(id, Optional.empty());
                default -> {}
            }
        }
    }

    /** A foreign key that loses its unique key is dropped if {@code cascade}, and is otherwise error 2BP01. */
    static Command.ChangeSchema completeChanges(BindContext context, Command.ChangeSchema ddl, boolean cascade) {
        ForeignKeyChanges completion = new ForeignKeyChanges(context, ddl);
        Set<Long> childIds = new LinkedHashSet<>(completion.tablesById.keySet());
        completion
                .tablesById
                .keySet()
                .forEach(id -> completion
                        .catalog
                        .listReferences(id)
                        .forEach(reference -> childIds.add(reference.child().id())));
        for (long childId : childIds) {
            completion
                    .findTable(childId)
                    .ifPresent(child -> child.foreignKeys().forEach(key -> completion.checkKey(childId, key, cascade)));
        }
        return new Command.ChangeSchema(ddl.commandTag(), completion.changes, completion.notices);
    }

    private void checkKey(long childId, ForeignKey key, boolean cascade) {
        TableDefinition child = findTable(childId).orElseThrow();
        TableDefinition parent = findTable(key.parentId())
                .filter(table -> table.findUniqueKey(key.parentColumnIds()).isPresent())
                .orElse(null);
        if (parent != null) {
            ForeignKeyBinder.checkTypes(new TableReference(child, key, parent));
            if (isNewRestriction(childId, key)) {
                // A new version of the parent's definition needs its ownership, and makes its concurrent writers bind
                // again.
                replaceTable(parent, parent);
            }
        } else if (cascade) {
            if (!tablesById.containsKey(childId)) {
                context.getCascadedRelationIds().add(childId);
            }
            notices.add("drop cascades to constraint %s on table %s".formatted(key.name(), child.name()));
            replaceTable(
                    child,
                    child.withForeignKeys(child.foreignKeys().stream()
                            .filter(other -> !other.equals(key))
                            .toList()));
        } else {
            throw TableReference.createDependencyError(child, key);
        }
    }

    private boolean isNewRestriction(long childId, ForeignKey key) {
        return catalog.listReferences(childId).stream()
                .noneMatch(old -> old.child().id() == childId
                        && old.key().hasSameCondition(key)
                        && (old.key().isEnforced() || !key.isEnforced()));
    }

    private Optional<TableDefinition> findTable(long tableId) {
        return tablesById.getOrDefault(
                tableId,
                catalog.findRelation(tableId)
                        .filter(TableDefinition.class::isInstance)
                        .map(TableDefinition.class::cast));
    }

    private void replaceTable(TableDefinition table, TableDefinition replacement) {
        if (tablesById.containsKey(table.id())) {
            Collections.replaceAll(
                    changes, new SchemaChange.AlterRelation(table), new SchemaChange.AlterRelation(replacement));
        } else {
            changes.add(new SchemaChange.AlterRelation(replacement));
        }
        tablesById.put(table.id(), Optional.of(replacement));
    }

    /** Returns {@code tables} and those that refer to them, directly or not. Without {@code cascade}, such a further table is error 0A000. */
    static List<RelationDefinition> addTruncatedChildren(
            SchemaCatalog catalog, List<RelationDefinition> tables, boolean cascade) {
        List<RelationDefinition> closure = new ArrayList<>(tables);
        for (int index = 0; index < closure.size(); index++) {
            for (TableReference reference :
                    catalog.listReferences(closure.get(index).id())) {
                if (closure.contains(reference.child())) {
                    continue;
                }
                if (!cascade) {
                    throw new WharfException(
                                    SqlState.FEATURE_NOT_SUPPORTED,
                                    "cannot truncate a table referenced in a foreign key constraint")
                            .withDetail("Table \"%s\" references \"%s\"."
                                    .formatted(
                                            reference.child().name(),
                                            reference.parent().name()))
                            .withHint("Truncate both tables at the same time, or use TRUNCATE ... CASCADE.");
                }
                closure.add(reference.child());
            }
        }
        return closure;
    }
}
