package io.wharf.sql.parser;

import io.wharf.sql.ast.ListedRows;
import io.wharf.sql.ast.QuerySyntax;
import io.wharf.sql.ast.StatementSyntax;
import io.wharf.sql.ast.WriteSyntax;
import io.wharf.sql.command.Command;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One statement, which spans {@code source} from {@code startOffset} up to {@code endOffset}. The first statement has the {@code notices} of the whole source. */
public record ParsedStatement(
        StatementSyntax syntax, String source, int startOffset, int endOffset, List<String> notices) {
    public String getText() {
        return source.substring(startOffset, endOffset);
    }

    /** Returns the command if the statement needs no binding, otherwise null. */
    public Command.@Nullable Utility findUtility() {
        return syntax instanceof StatementSyntax.UtilityStatement(Command.Utility utility) ? utility : null;
    }

    /** Returns the rows of an INSERT that inserts exactly a list of plain values and has no parameter elsewhere, otherwise null. */
    public @Nullable ListedRows findListedRows() {
        return syntax instanceof WriteSyntax write
                        && write.operation() instanceof WriteSyntax.Insert insert
                        && insert.source() != null
                        && insert.source().isBare()
                        && insert.source().body() instanceof QuerySyntax.ValuesList values
                        && values.rows() instanceof ListedRows rows
                        && source.indexOf('$', rows.getText().endOffset(), endOffset) < 0
                ? rows
                : null;
    }

    /** Returns the text of the {@link StatementSyntax.InsertTemplate}. {@code rows} is the result of {@link #findListedRows}. */
    public String formatInsertTemplate(ListedRows rows) {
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
