package io.wharf.data;

import org.jspecify.annotations.Nullable;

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

    /** A compare-and-swap: it is error 40001 unless the stored list equals {@code expected}. Null stands for no list. */
    record ReplaceAccessList(
            AccessKey key,
            @Nullable AccessList expected,
            @Nullable AccessList replacement) implements SchemaChange {}

    /** Changes nothing. It is error 40001 if the object has a list whose owner is not {@code owner}. */
    record RequireOwner(AccessKey key, @Nullable String owner) implements SchemaChange {}

    /** An empty {@code text} stands for no comment. It is error 40001 if the object does not exist. */
    record SetComment(CommentKey key, String text) implements SchemaChange {}
}
