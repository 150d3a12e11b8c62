package io.wharf.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** INSERT, UPDATE, DELETE or MERGE as written. */
public record WriteSyntax(
        QuerySyntax.@Nullable WithClause with,
        TableSyntax.NamedTable target,
        Operation operation,
        List<QuerySyntax.SelectItem> returning)
        implements StatementSyntax {
    public sealed interface Operation {}

    /** {@code source} is null for DEFAULT VALUES. */
    public record Insert(
            List<Identifier> columnNames,
            boolean overridesIdentity,
            @Nullable QuerySyntax source,
            @Nullable OnConflict onConflict)
            implements Operation {}

    /** {@code assignments} is empty for DO NOTHING. */
    public record OnConflict(
            List<ExpressionSyntax> keys,
            @Nullable ExpressionSyntax predicate,
            @Nullable String constraintName,
            List<SetClause> assignments,
            @Nullable ExpressionSyntax where) {}

    public record SetClause(Identifier column, ExpressionSyntax value) {}

    public record Update(
            List<SetClause> assignments,
            List<TableSyntax> from,
            @Nullable ExpressionSyntax where) implements Operation {}

    public record Delete(List<TableSyntax> using, @Nullable ExpressionSyntax where) implements Operation {}

    public record Merge(TableSyntax source, ExpressionSyntax condition, List<MergeClause> clauses)
            implements Operation {}

    public enum MatchKind {
        MATCHED,
        NOT_MATCHED_BY_TARGET,
        NOT_MATCHED_BY_SOURCE
    }

    /** {@code action} has no FROM, WHERE or ON CONFLICT clause, and is null for DO NOTHING. */
    public record MergeClause(
            MatchKind matchKind,
            @Nullable ExpressionSyntax condition,
            @Nullable Operation action) {}
}
