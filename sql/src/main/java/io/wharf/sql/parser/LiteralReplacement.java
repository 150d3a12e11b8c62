package io.wharf.sql.parser;

import io.wharf.data.ObjectReferences;
import io.wharf.data.SqlType;
import io.wharf.data.TypeName;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Replaces string literals in the stored text of a query or expression. */
public final class LiteralReplacement {
    private LiteralReplacement() {}

    /** {@code findValue} returns the new value of the literal at an offset of {@code sql}, and {@code findName} the text for the dotted name there. Null keeps it. */
    public static String replaceLiterals(
            String sql, IntFunction<@Nullable String> findValue, IntFunction<@Nullable String> findName) {
        return replaceTokens(sql, token -> {
            if (token.kind() != TokenKind.STRING) {
                return findName.apply(token.offset());
            }
            return quoteValue(findValue.apply(token.offset()));
        });
    }

    /** Replaces each string literal of {@code sql} that is a key of {@code newValues}. */
    public static String replaceValues(String sql, Map<String, String> newValues) {
        return replaceTokens(
                sql, token -> token.kind() == TokenKind.STRING ? quoteValue(newValues.get(token.text())) : null);
    }

    private static @Nullable String quoteValue(@Nullable String value) {
        return value == null ? null : "'" + value.replace("'", "''") + "'";
    }

    /** Casts the literal at each offset of {@code sql} to its type in {@code typesByOffset}, which has no modifiers. */
    public static String addCasts(String sql, Map<Integer, SqlType> typesByOffset) {
        return replaceTokens(sql, token -> {
            SqlType type = typesByOffset.get(token.offset());
            // Without a length, "character" means char(1).
            return type == null || token.kind() != TokenKind.STRING
                    ? null
                    : "(%s::%s)"
                            .formatted(
                                    sql.substring(token.offset(), token.endOffset()),
                                    ObjectReferences.formatType(type).replaceFirst("^character(?! )", "bpchar"));
        });
    }

    /** Casts each parameter whose declared type is user-defined, which only the binder can resolve. */
    public static String addParameterCasts(String sql, List<SqlType> types) {
        if (types.stream().allMatch(type -> type.findScalarName() == null)) {
            return sql;
        }
        return replaceTokens(sql, token -> {
            if (token.kind() != TokenKind.PARAMETER || token.number() < 1 || token.number() > types.size()) {
                return null;
            }
            SqlType type = types.get((int) token.number() - 1);
            TypeName name = type.findScalarName();
            return name == null
                    ? null
                    : "($%d::%s%s)"
                            .formatted(
                                    token.number(),
                                    name.parts().stream()
                                            .map(Keywords::quoteIdentifier)
                                            .collect(Collectors.joining(".")),
                                    type.elementType() == null ? "" : "[]");
        });
    }

    private static String replaceTokens(String sql, Function<Token, @Nullable String> findText) {
        TokenStream tokens = new TokenStream(sql);
        StringBuilder result = new StringBuilder();
        int copiedOffset = 0;
        while (tokens.peek().kind() != TokenKind.END) {
            Token token = tokens.next();
            String text = findText.apply(token);
            if (text != null) {
                result.append(sql, copiedOffset, token.offset()).append(text);
                tokens.parseNameSuffix(token.text(), token.offset());
                copiedOffset = tokens.getEndOffset();
            }
        }
        return result.append(sql, copiedOffset, sql.length()).toString();
    }
}
