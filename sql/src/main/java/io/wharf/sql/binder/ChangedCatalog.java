package io.wharf.sql.binder;

import com.google.common.collect.ImmutableListMultimap;
import io.wharf.data.AccessKey;
import io.wharf.data.AccessList;
import io.wharf.data.FunctionDefinition;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SchemaChange;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The relations of a catalog after a statement's changes, which are not validated. Schemas and access lists are those before it. */
final class ChangedCatalog implements SchemaCatalog {
    private final SchemaCatalog base;
    private final Map<Long, RelationDefinition> relationsById = new LinkedHashMap<>();
    private final Map<List<String>, RelationDefinition> relationsByName = new LinkedHashMap<>();
    private final ImmutableListMultimap<String, FunctionDefinition> functionsByName;

    ChangedCatalog(SchemaCatalog base, List<SchemaChange> changes) {
        this.base = base;
        base.getRelations().forEach(relation -> relationsById.put(relation.id(), relation));
        for (SchemaChange change : changes) {
            switch (change) {
                case SchemaChange.CreateRelation(RelationDefinition relation) ->
                    relationsById.put(relation.id(), relation);
                case SchemaChange.AlterRelation(RelationDefinition relation) ->
                    relationsById.put(relation.id(), relation);
                case SchemaChange.DropRelation(long id) -> relationsById.remove(id);
                default -> {}
            }
        }
        getRelations()
                .forEach(relation -> relationsByName.put(List.of(relation.schemaName(), relation.name()), relation));
        functionsByName = FunctionDefinition.indexFunctions(this);
    }

    @Override
    public Set<String> getSchemaNames() {
        return base.getSchemaNames();
    }

    @Override
    public Collection<RelationDefinition> getRelations() {
        return relationsById.values();
    }

    @Override
    public Optional<RelationDefinition> findRelation(String schemaName, String relationName) {
        return Optional.ofNullable(relationsByName.get(List.of(schemaName, relationName)));
    }

    @Override
    public Optional<RelationDefinition> findRelation(long relationId) {
        return Optional.ofNullable(relationsById.get(relationId));
    }

    @Override
    public Map<AccessKey, AccessList> getAccessLists() {
        return base.getAccessLists();
    }

    @Override
    public List<FunctionDefinition> listFunctions(String functionName) {
        return functionsByName.get(functionName);
    }
}
