package io.wharf.sql.parser;

/** Renames a column in the stored text of an expression, in which column names are unqualified. */
public final class ColumnRenaming {
    private ColumnRenaming() {}

    /** Replaces each identifier {@code name} that is not in the position of a function, a type or a field of EXTRACT. */
    public static String renameColumn(String sql, String name, String newName) {
        TokenStream tokens = new TokenStream(sql);
        StringBuilder renamed = new StringBuilder();
        int copiedOffset = 0;
        while (tokens.peek().kind() != TokenKind.END) {
            boolean skipsName = tokens.acceptAny("::", "as", ".") || tokens.accept("extract", "(");
            Token token = tokens.next();
            if (!skipsName
                    && token.isIdentifier()
                    && token.text().equals(name)
                    && !tokens.isAt("(")
                    && tokens.peek().kind() != TokenKind.STRING) {
                renamed.append(sql, copiedOffset, token.offset()).append(Keywords.quoteIdentifier(newName));
                copiedOffset = token.endOffset();
            }
        }
        return renamed.append(sql, copiedOffset, sql.length()).toString();
    }

    /** Removes the qualifier {@code tableName} from the column references of {@code sql}. */
    public static String removeQualifier(String sql, String tableName) {
        TokenStream tokens = new TokenStream(sql);
        StringBuilder result = new StringBuilder();
        int copiedOffset = 0;
        while (tokens.peek().kind() != TokenKind.END) {
            boolean isType = tokens.acceptAny("::", "as");
            Token token = tokens.next();
            if (!isType
                    && token.isIdentifier()
                    && token.text().equals(tableName)
                    && !tokens.peek(2).matches("(")
                    && tokens.accept(".")) {
                result.append(sql, copiedOffset, token.offset())
                        .append(Keywords.quoteIdentifier(tokens.next().text()));
                copiedOffset = tokens.getEndOffset();
            }
        }
        return result.append(sql, copiedOffset, sql.length()).toString();
    }
}
