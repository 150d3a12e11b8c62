package io.wharf.table.state;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.ObjectReferences;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SchemaChange;
import io.wharf.data.TableDefinition;
import io.wharf.data.UserObject;
import java.util.List;
import java.util.stream.Stream;

/** Keeps each type and function for as long as a definition uses it. The owner applies the same checks, so they hold under concurrent DDL. */
final class ObjectDependencies {
    private ObjectDependencies() {}

    /** {@code changes} have turned {@code before} into {@code after}. */
    static void checkChanges(List<SchemaChange> changes, SchemaCatalog before, SchemaCatalog after) {
        for (SchemaChange change : changes) {
            switch (change) {
                case SchemaChange.CreateRelation(RelationDefinition relation) -> checkUses(relation.id(), after);
                case SchemaChange.AlterRelation(RelationDefinition relation) -> checkUses(relation.id(), after);
                case SchemaChange.DropRelation(long id)
                when before.findRelation(id).orElse(null) instanceof UserObject -> checkUnused(id, after);
                case SchemaChange.DropRelation(long id)
                when before.findRelation(id).orElse(null) instanceof TableDefinition table
                        && table.isPartitioned()
                        && !after.listPartitions(id).isEmpty() ->
                    throw new WharfException(
                            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                            "cannot drop table \"%s\" without its partitions".formatted(table.name()));
                default -> {}
            }
        }
    }

    private static void checkUses(long relationId, SchemaCatalog catalog) {
        catalog.findRelation(relationId)
                .filter(relation -> ObjectReferences.listIds(relation).stream()
                        .anyMatch(id -> catalog.findRelation(id).isEmpty()))
                .ifPresent(relation -> {
                    throw new WharfException(
                            SqlState.UNDEFINED_OBJECT,
                            "a type or function of \"%s\" has been dropped".formatted(relation.name()));
                });
    }

    private static void checkUnused(long objectId, SchemaCatalog catalog) {
        for (RelationDefinition relation : catalog.getRelations()) {
            Stream<Long> policyIds = catalog.getRowSecurity(relation.id()).policies().stream()
                    .flatMap(policy ->
                            Stream.concat(Stream.ofNullable(policy.using()), Stream.ofNullable(policy.check())))
                    .flatMap(condition -> ObjectReferences.streamIds(condition.sql()));
            if (ObjectReferences.listIds(relation).contains(objectId) || policyIds.anyMatch(id -> id == objectId)) {
                throw new WharfException(
                        SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                        "cannot drop a type or function because \"%s\" depends on it".formatted(relation.name()));
            }
        }
    }
}
