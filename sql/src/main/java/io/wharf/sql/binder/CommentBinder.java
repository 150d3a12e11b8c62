package io.wharf.sql.binder;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaChange;
import io.wharf.data.SequenceDefinition;
import io.wharf.sql.ast.SchemaSyntax;
import io.wharf.sql.command.Command;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Binds COMMENT ON a table, a view or a column. */
final class CommentBinder {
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
}
