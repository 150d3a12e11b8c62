package io.wharf.data;

/** One change to a {@link SchemaCatalog}. A DDL statement is a list of them. */
public sealed interface SchemaChange {
    record CreateSchema(String schemaName) implements SchemaChange {}

    /** The schema must be empty. */
    record DropSchema(String schemaName) implements SchemaChange {}

    record CreateRelation(RelationDefinition definition) implements SchemaChange {}

    /** Replaces the definition that has the same id. A table keeps its rows; columns are matched by id. */
    record AlterRelation(RelationDefinition definition) implements SchemaChange {}

    record DropRelation(long relationId) implements SchemaChange {}

    record TruncateTable(long tableId) implements SchemaChange {}
}
