package io.wharf.table.state;

import com.google.common.collect.Iterables;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.FunctionDefinition;
import io.wharf.data.ObjectReferences;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SchemaChange;
import io.wharf.data.TableDefinition;
import io.wharf.data.UserObject;
import io.wharf.data.ViewDefinition;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Keeps each type and function, and each relation and column that a resolved function body reads, for as long as a definition uses it. The owner applies the same checks, so they hold under concurrent DDL. */
final class ObjectDependencies {
    private ObjectDependencies() {}

    /** {@code changes} have turned {@code before} into {@code after}. */
    static void checkChanges(List<SchemaChange> changes, SchemaCatalog before, SchemaCatalog after) {
        checkBodies(changes, before, after);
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

    private static void checkBodies(List<SchemaChange> changes, SchemaCatalog before, SchemaCatalog after) {
        Set<Long> changedIds = new HashSet<>();
        for (SchemaChange change : changes) {
            switch (change) {
                case SchemaChange.AlterRelation(RelationDefinition relation) -> changedIds.add(relation.id());
                case SchemaChange.DropRelation(long id) -> changedIds.add(id);
                default -> {}
            }
        }
        if (changedIds.isEmpty()) {
            return;
        }
        for (FunctionDefinition function : Iterables.filter(after.getRelations(), FunctionDefinition.class)) {
            for (ViewDefinition.Dependency dependency : function.findFixedNames()
                    .map(FunctionDefinition.Resolution::dependencies)
                    .orElse(List.of())) {
                if (changedIds.contains(dependency.relationId())
                        && after.findRelation(dependency.relationId())
                                .filter(relation -> dependency.hasSameUsedColumns(
                                        before.findRelation(relation.id()).orElse(relation), relation))
                                .isEmpty()) {
                    throw new WharfException(
                            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                            "cannot drop or alter a relation or column because function \"%s\" depends on it"
                                    .formatted(function.functionName()));
                }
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
            Stream<Long> policyIds =
                    ObjectReferences.streamPolicyTexts(catalog, relation).flatMap(ObjectReferences::streamIds);
            if (ObjectReferences.listIds(relation).contains(objectId) || policyIds.anyMatch(id -> id == objectId)) {
                throw new WharfException(
                        SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                        "cannot drop a type or function because \"%s\" depends on it".formatted(relation.name()));
            }
        }
    }
}
