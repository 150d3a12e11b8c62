package io.wharf.sql.parser;

import io.wharf.data.SqlType;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Replaces string literals in the stored text of a query or expression. */
public final class LiteralReplacement {
    private LiteralReplacement() {}

    /** {@code findValue} returns the new value of the literal at an offset of {@code sql}, or null to keep it. */
    public static String replaceLiterals(String sql, IntFunction<@Nullable String> findValue) {
        return replaceTokens(sql, token -> {
            String value = findValue.apply(token.offset());
            return value == null ? null : "'" + value.replace("'", "''") + "'";
        });
    }

    /** Casts the literal at each offset of {@code sql} to its type in {@code typesByOffset}, which has no modifiers. */
    public static String addCasts(String sql, Map<Integer, SqlType> typesByOffset) {
        return replaceTokens(sql, token -> {
            SqlType type = typesByOffset.get(token.offset());
            // Without a length, "character" means char(1).
            return type == null
                    ? null
                    : "(%s::%s)"
                            .formatted(
                                    sql.substring(token.offset(), token.endOffset()),
                                    type.toString().replaceFirst("^character(?! )", "bpchar"));
        });
    }

    private static String replaceTokens(String sql, Function<Token, @Nullable String> findText) {
        TokenStream tokens = new TokenStream(sql);
        StringBuilder result = new StringBuilder();
        int copiedOffset = 0;
        while (tokens.peek().kind() != TokenKind.END) {
            Token token = tokens.next();
            String text = token.kind() == TokenKind.STRING ? findText.apply(token) : null;
            if (text != null) {
                result.append(sql, copiedOffset, token.offset()).append(text);
                copiedOffset = token.endOffset();
            }
        }
        return result.append(sql, copiedOffset, sql.length()).toString();
    }
}
