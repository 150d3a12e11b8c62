package io.wharf.sql.parser;

/** Removes the constants and comments of a statement, so that its text shows no password or row value, and equals that of its repetitions. */
public final class NormalizedText {
    private static final int MAX_LENGTH = 1024;

    private NormalizedText() {}

    /** A list of constants or parameters becomes one {@code ?}. */
    public static String normalizeStatement(ParsedStatement statement) {
        StringBuilder text = new StringBuilder();
        int previousEndOffset = statement.startOffset();
        int constantEndIndex = -1;
        int endOffset = Math.min(statement.endOffset(), statement.startOffset() + 2 * MAX_LENGTH);
        for (Token token : new Lexer(statement.source(), statement.startOffset()).tokenize(endOffset)) {
            String separator = token.offset() > previousEndOffset ? " " : "";
            previousEndOffset = token.endOffset();
            switch (token.kind()) {
                case END -> {}
                case WORD, QUOTED_IDENTIFIER, OPERATOR, PUNCTUATION -> {
                    text.append(separator).append(statement.source(), token.offset(), token.endOffset());
                    constantEndIndex = token.matches(",") ? constantEndIndex : -1;
                }
                default -> {
                    if (constantEndIndex < 0) {
                        constantEndIndex = text.append(separator).append('?').length();
                    }
                    text.setLength(constantEndIndex);
                }
            }
        }
        return text.codePointCount(0, text.length()) <= MAX_LENGTH
                ? text.toString()
                : text.substring(0, text.offsetByCodePoints(0, MAX_LENGTH));
    }
}
