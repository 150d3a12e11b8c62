package io.wharf.sql.binder;

import io.wharf.data.AccessKey;
import io.wharf.data.AccessList;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SchemaChange;
import io.wharf.data.SqlType;
import io.wharf.data.ViewDefinition;
import io.wharf.sql.command.Command;
import io.wharf.sql.parser.ParsedStatement;
import io.wharf.sql.parser.Parser;
import java.time.ZoneOffset;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** An in-memory schema to which tests apply DDL and against which they bind statements. */
final class TestCatalog implements SchemaCatalog {
    private final Map<Long, RelationDefinition> relations = new HashMap<>();

    TestCatalog(String script) {
        for (ParsedStatement statement : Parser.parseStatements(script)) {
            for (SchemaChange change :
                    ((Command.ChangeSchema) bindStatement(statement.getText()).command()).changes()) {
                putRelation(((SchemaChange.CreateRelation) change).definition());
            }
        }
    }

    /** Stores a view without binding {@code querySql}, as an earlier version may have stored it. */
    void storeView(String name, String querySql) {
        long id = relations.size();
        relations.put(id, new ViewDefinition(id, "public", name, List.of(), querySql, List.of()));
    }

    void putRelation(RelationDefinition relation) {
        relations.put(relation.id(), relation);
    }

    BoundStatement bindStatement(String sql, SqlType... parameterTypes) {
        return bindStatement(sql, ZoneOffset.UTC, parameterTypes);
    }

    BoundStatement bindStatement(String sql, ZoneOffset timeZone, SqlType... parameterTypes) {
        return Binder.bindStatement(
                Parser.parseStatements(sql).getFirst(),
                new BindEnvironment(this, "wharf", List.of("public"), timeZone),
                List.of(parameterTypes),
                _ -> new SchemaHistory.PastCatalog(1, this));
    }

    @Override
    public Map<AccessKey, AccessList> getAccessLists() {
        return Map.of();
    }

    @Override
    public Set<String> getSchemaNames() {
        return Set.of("public");
    }

    @Override
    public Collection<RelationDefinition> getRelations() {
        return relations.values();
    }

    @Override
    public Optional<RelationDefinition> findRelation(long relationId) {
        return getRelations().stream()
                .filter(relation -> relation.id() == relationId)
                .findAny();
    }

    @Override
    public Optional<RelationDefinition> findRelation(String schemaName, String relationName) {
        return relations.values().stream()
                .filter(relation -> relation.schemaName().equals(schemaName)
                        && relation.name().equals(relationName))
                .findFirst();
    }
}
