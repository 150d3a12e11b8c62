package io.wharf.sql.ast;

import io.wharf.sql.command.Command;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement as written. */
public sealed interface StatementSyntax
        permits StatementSyntax.WriteTemplate,
                QuerySyntax,
                WriteSyntax,
                SchemaSyntax,
                StatementSyntax.UtilityStatement,
                StatementSyntax.LockingQuery,
                StatementSyntax.ExplainStatement,
                StatementSyntax.CopyStatement,
                StatementSyntax.ExecuteStatement,
                StatementSyntax.DeclareStatement {
    /** A statement that the parser translates to its command. */
    record UtilityStatement(Command command) implements StatementSyntax {}

    /** {@code query FOR UPDATE OF tables}. The body of {@code query} is a SELECT. */
    record LockingQuery(QuerySyntax query, List<TableSyntax.NamedTable> tables) implements StatementSyntax {}

    record ExplainStatement(StatementSyntax statement, boolean analyze, boolean asJson) implements StatementSyntax {}

    /** An option of COPY or EXPLAIN, or a storage parameter. {@code values} is empty if only the name is given. */
    record Option(String name, List<String> values, int offset) {}

    /** COPY FROM STDIN or TO STDOUT. {@code source} is a named table or, for COPY TO, a derived table. {@code url} is null for STDIN and STDOUT. */
    record CopyStatement(
            TableSyntax source,
            List<Identifier> columnNames,
            boolean isInput,
            @Nullable String url,
            List<Option> options,
            @Nullable ExpressionSyntax where)
            implements StatementSyntax {}

    record ExecuteStatement(String name, List<ExpressionSyntax> arguments) implements StatementSyntax {}

    record DeclareStatement(String cursorName, boolean withHold, QuerySyntax query) implements StatementSyntax {}

    /** A write whose only VALUES row stands for any number of rows. Each of its parameters is a column of the relation of listed rows.
     * {@code coalesce($n, DEFAULT)} marks a column in which some rows have DEFAULT. Its values are followed by a column of flags for those rows. */
    record WriteTemplate(WriteSyntax write, boolean insertsRows) implements StatementSyntax {}
}
