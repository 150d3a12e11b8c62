package io.wharf.sql.parser;

import io.wharf.sql.ast.QualifiedName;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Replaces the names of relations in the stored text of a query. */
public final class RelationRenaming {
    private RelationRenaming() {}

    /**
     * Returns {@code sql} with the new names.
     *
     * @param itemsByOffset the FROM item or select list that replaces the dotted name or star at each offset of {@code sql}
     * @param namesByOffset the text that replaces only the dotted name at each offset
     * @param aliasOffsets the offsets of the items whose replacements include their aliases
     * @param newAliases the names of relations that become aliases, and so can no longer follow a schema in a column reference
     * @param renameLiteral maps the value of each literal that is cast to regclass
     */
    public static String renameRelations(
            String sql,
            Map<Integer, String> itemsByOffset,
            Map<Integer, String> namesByOffset,
            Set<Integer> aliasOffsets,
            Set<String> newAliases,
            UnaryOperator<String> renameLiteral) {
        TokenStream tokens = new TokenStream(sql);
        StringBuilder result = new StringBuilder();
        int copiedOffset = 0;
        // The parentheses directly before the current token, apart from those of a call.
        int groupCount = 0;
        boolean followsName = false;
        while (tokens.peek().kind() != TokenKind.END) {
            int startOffset = tokens.getOffset();
            // TABLE allows no alias, and ONLY no subquery.
            String prefix = tokens.accept("table") ? "SELECT * FROM " : "";
            tokens.accept("only");
            Token token = tokens.isAtStatementEnd() ? tokens.peek() : tokens.next();
            String replacement = null;
            if (itemsByOffset.containsKey(token.offset())) {
                tokens.parseNameSuffix(token.text(), token.offset());
                var _ = tokens.accept(".", "*") || tokens.accept("*");
                if (aliasOffsets.contains(token.offset())) {
                    tokens.accept("as");
                    tokens.parseName();
                    tokens.parseOptionalColumnNames();
                }
                replacement = prefix + itemsByOffset.get(token.offset());
            } else if (namesByOffset.containsKey(token.offset())) {
                tokens.parseNameSuffix(token.text(), token.offset());
                replacement = namesByOffset.get(token.offset());
            } else if (token.kind() == TokenKind.STRING && isAtRegclassCast(tokens, groupCount)) {
                replacement = "'" + renameLiteral.apply(token.text()).replace("'", "''") + "'";
            } else if (tokens.peek(2).matches(".")
                    && newAliases.contains(tokens.peek(1).text())
                    && tokens.accept(".")) {
                replacement = "";
            }
            groupCount = token.matches("(") && !followsName ? groupCount + 1 : 0;
            followsName = token.kind() == TokenKind.QUOTED_IDENTIFIER
                    || (token.kind() == TokenKind.WORD && !Keywords.isReserved(token.text()));
            if (replacement != null) {
                result.append(sql, copiedOffset, startOffset).append(replacement);
                copiedOffset = tokens.getEndOffset();
            }
        }
        return result.append(sql, copiedOffset, sql.length()).toString();
    }

    /** Returns the column references and stars of {@code sql} that have a schema before {@code relationName}. */
    public static List<QualifiedName> listQualifiedColumns(String sql, String relationName) {
        List<QualifiedName> columns = new ArrayList<>();
        for (TokenStream tokens = new TokenStream(sql); tokens.peek().kind() != TokenKind.END; ) {
            Token token = tokens.next();
            if (token.isLabel()
                    && tokens.isAt(".")
                    && tokens.peek(1).text().equals(relationName)
                    && tokens.peek(2).matches(".")) {
                columns.add(new QualifiedName(
                        List.of(token.text(), relationName, tokens.peek(3).text()), token.offset()));
            }
        }
        return columns;
    }

    /** Up to {@code groupCount} closing parentheses may precede the cast. */
    private static boolean isAtRegclassCast(TokenStream tokens, int groupCount) {
        int index = 0;
        while (index < groupCount && tokens.peek(index).matches(")")) {
            index++;
        }
        return (tokens.peek(index).matches("::") || tokens.peek(index).matches("as"))
                && tokens.peek(index + (tokens.peek(index + 1).matches("pg_catalog") ? 3 : 1))
                        .matches("regclass");
    }
}
