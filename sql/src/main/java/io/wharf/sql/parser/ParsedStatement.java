package io.wharf.sql.parser;

import io.wharf.sql.ast.ListedRows;
import io.wharf.sql.ast.QuerySyntax;
import io.wharf.sql.ast.StatementSyntax;
import io.wharf.sql.ast.WriteSyntax;
import io.wharf.sql.command.Command;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One statement, which spans {@code source} from {@code startOffset} up to {@code endOffset}. The first statement has the {@code notices} of the whole source.
 *
 * @param listedRows the only list of plain values in a write that has no parameter elsewhere, otherwise null
 */
public record ParsedStatement(
        StatementSyntax syntax,
        String source,
        int startOffset,
        int endOffset,
        List<String> notices,
        @Nullable ListedRows listedRows) {
    public String getText() {
        return source.substring(startOffset, endOffset);
    }

    /** Returns the command if the statement needs no binding, otherwise null. */
    public Command.@Nullable Utility findUtility() {
        return syntax instanceof StatementSyntax.UtilityStatement(Command.Utility utility) ? utility : null;
    }

    /** Returns whether the statement is an INSERT of exactly {@link #listedRows}, whose values then get the types of its columns. */
    public boolean insertsListedRows() {
        return listedRows != null
                && syntax instanceof WriteSyntax write
                && write.operation() instanceof WriteSyntax.Insert insert
                && insert.source() != null
                && insert.source().isBare()
                && insert.source().body() instanceof QuerySyntax.ValuesList values
                && values.rows() instanceof ListedRows;
    }

    /** Returns the text of the {@link StatementSyntax.WriteTemplate} of a statement with {@link #listedRows}. */
    public String formatTemplate() {
        ListedRows rows = Objects.requireNonNull(listedRows);
        StringBuilder text =
                new StringBuilder().append(source, startOffset, rows.getText().startOffset());
        for (int index = 0; index < rows.getColumnCount(); index++) {
            String expression = rows.findColumnExpression(index);
            text.append(index == 0 ? '(' : ',');
            if (rows.mixesDefaults(index)) {
                text.append("coalesce($").append(index + 1).append(",DEFAULT)");
            } else if (expression == null) {
                text.append('$').append(index + 1);
            } else {
                text.append(expression);
            }
        }
        return text.append(')')
                .append(source, rows.getText().endOffset(), endOffset)
                .toString();
    }

    /** Returns whether a comment precedes or follows the statement, which must be the only one of its source. */
    public boolean hasOuterComment() {
        return source.indexOf('/', 0, startOffset) >= 0
                || source.indexOf('-', 0, startOffset) >= 0
                || source.indexOf('/', endOffset) >= 0
                || source.indexOf('-', endOffset) >= 0;
    }
}
