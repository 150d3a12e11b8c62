package io.wharf.sql.parser;

import java.util.Set;

/** {@code number} is the value of an INTEGER or a PARAMETER, or the key of LISTED_ROWS. Their {@code text} is empty. */
record Token(TokenKind kind, String text, long number, int offset, int endOffset) {
    /** Returns whether this is the keyword, operator or punctuation {@code expected}. */
    boolean matches(String expected) {
        return isSyntax() && text.equals(expected);
    }

    boolean matchesAny(Set<String> expected) {
        return isSyntax() && expected.contains(text);
    }

    private boolean isSyntax() {
        return kind == TokenKind.PUNCTUATION || kind == TokenKind.WORD || kind == TokenKind.OPERATOR;
    }

    /** Returns whether the token can name a column, table or schema. */
    boolean isIdentifier() {
        return kind == TokenKind.QUOTED_IDENTIFIER || (kind == TokenKind.WORD && Keywords.isColumnName(text));
    }

    /** Returns whether the token can follow a dot or AS, where every keyword is allowed. */
    boolean isLabel() {
        return kind == TokenKind.QUOTED_IDENTIFIER || kind == TokenKind.WORD;
    }

    boolean startsParentheses() {
        return matches("(") || kind == TokenKind.LISTED_ROWS;
    }
}
