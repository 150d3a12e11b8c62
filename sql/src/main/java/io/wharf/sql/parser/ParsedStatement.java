package io.wharf.sql.parser;

import io.wharf.sql.ast.StatementSyntax;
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
}
