package io.wharf.sql.binder;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.CommentKey;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SchemaChange;
import io.wharf.data.SequenceDefinition;
import io.wharf.sql.ast.SchemaSyntax;
import io.wharf.sql.command.Command;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Binds COMMENT ON each kind of object. */
final class CommentBinder {
    private static final int MAX_OBJECT_COMMENT_LENGTH = 16 << 10;

    private CommentBinder() {}

    static Command bindComment(BindContext context, SchemaSyntax.Comment comment) {
        RelationDefinition relation = context.getRelations()
                .resolveTarget(
                        comment.relationName(),
                        Objects.requireNonNullElse(comment.kind(), SchemaSyntax.ObjectKind.TABLE));
        if (relation instanceof SequenceDefinition sequence && (sequence.implicit() || comment.kind() == null)) {
            throw WharfException.createUnsupported(
                    "a comment on the sequence of a serial or identity column, or on a column of a sequence,");
        }
        int key = RelationDefinition.RELATION_COMMENT_KEY;
        if (comment.kind() != null) {
            DropBinder.checkKind(relation, comment.kind());
        } else {
            RelationResolver.checkUserSchema(relation.schemaName());
            key = relation.columns().stream()
                    .filter(column -> column.name().equals(comment.columnName()))
                    .findFirst()
                    .orElseThrow(() -> new WharfException(
                            SqlState.UNDEFINED_COLUMN,
                            "column \"" + comment.columnName() + "\" of relation \"" + relation.name()
                                    + "\" does not exist"))
                    .id();
        }
        Map<Integer, String> comments = new HashMap<>(relation.comments());
        comments.compute(key, (_, _) -> comment.text().isEmpty() ? null : comment.text());
        return new Command.ChangeSchema(
                "COMMENT",
                List.of(new SchemaChange.AlterRelation(relation.withComments(Map.copyOf(comments)))),
                List.of());
    }

    static Command bindObjectComment(BindContext context, SchemaSyntax.ObjectComment comment) {
        if (comment.text().length() > MAX_OBJECT_COMMENT_LENGTH) {
            throw new WharfException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a comment on a schema, an index or a constraint can have at most " + MAX_OBJECT_COMMENT_LENGTH
                            + " characters");
        }
        String name = comment.name();
        long tableId = switch (comment.kind()) {
            case SCHEMA -> {
                RelationResolver.checkUserSchema(name);
                if (!context.getEnvironment().catalog().getSchemaNames().contains(name)) {
                    throw new WharfException(SqlState.INVALID_SCHEMA_NAME, "schema \"" + name + "\" does not exist");
                }
                yield 0;
            }
            case INDEX ->
                new IndexBinder(context)
                        .findTable(comment.relationName(), false, SqlState.UNDEFINED_TABLE)
                        .orElseThrow()
                        .id();
            case CONSTRAINT -> {
                RelationDefinition table = context.getRelations().resolveRelation(comment.relationName());
                if (table.columns().stream()
                        .anyMatch(column -> column.notNull()
                                && column.getNotNullName(table.name()).equals(name))) {
                    throw WharfException.createUnsupported("a comment on a NOT NULL constraint");
                } else if (!CommentKey.listKeys(table).contains(new CommentKey(comment.kind(), table.id(), name))) {
                    throw new WharfException(
                            SqlState.UNDEFINED_OBJECT,
                            "constraint \"%s\" for table \"%s\" does not exist".formatted(name, table.name()));
                }
                yield table.id();
            }
        };
        return new Command.ChangeSchema(
                "COMMENT",
                List.of(new SchemaChange.SetComment(new CommentKey(comment.kind(), tableId, name), comment.text())),
                List.of());
    }

    /** Returns {@code rename}, which renames an index or a constraint, with the changes that keep its comments. */
    static Command.ChangeSchema keepComments(
            SchemaCatalog catalog, Command.ChangeSchema rename, String oldName, String newName) {
        List<SchemaChange> changes = new ArrayList<>(rename.changes());
        for (SchemaChange change : rename.changes()) {
            if (change instanceof SchemaChange.AlterRelation(RelationDefinition table)) {
                for (CommentKey key : CommentKey.listKeys(table)) {
                    String text = catalog.getComments().get(new CommentKey(key.kind(), key.tableId(), oldName));
                    if (text != null && key.name().equals(newName)) {
                        changes.add(new SchemaChange.SetComment(key, text));
                    }
                }
            }
        }
        return new Command.ChangeSchema(rename.commandTag(), changes, rename.notices());
    }
}
