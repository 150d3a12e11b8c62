package io.wharf.sql.parser;

import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Replaces string literals in the stored text of a query or expression. */
public final class LiteralReplacement {
    private LiteralReplacement() {}

    /** {@code findValue} returns the new value of the literal at an offset of {@code sql}, or null to keep it. */
    public static String replaceLiterals(String sql, IntFunction<@Nullable String> findValue) {
        TokenStream tokens = new TokenStream(sql);
        StringBuilder result = new StringBuilder();
        int copiedOffset = 0;
        while (tokens.peek().kind() != TokenKind.END) {
            Token token = tokens.next();
            String value = token.kind() == TokenKind.STRING ? findValue.apply(token.offset()) : null;
            if (value != null) {
                result.append(sql, copiedOffset, token.offset())
                        .append('\'')
                        .append(value.replace("'", "''"))
                        .append('\'');
                copiedOffset = token.endOffset();
            }
        }
        return result.append(sql, copiedOffset, sql.length()).toString();
    }
}
