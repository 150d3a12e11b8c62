package io.wharf.sql.parser;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.sql.ast.Identifier;
import io.wharf.sql.ast.ListedRows;
import io.wharf.sql.ast.QualifiedName;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A cursor over the tokens of one source text, with the steps that all parts of the grammar share. */
final class TokenStream {
    static final int MAX_NESTING_DEPTH = 200;

    private final String source;
    private final Token[] tokens;
    private final Lexer lexer;
    private int index;
    private int nestingDepth;
    private boolean isStoredText;

    TokenStream(String source) {
        this(source, 0, source.length());
    }

    TokenStream(String source, int startOffset, int endOffset) {
        this(source, new Lexer(source, startOffset), endOffset);
    }

    TokenStream(String source, Lexer lexer, int endOffset) {
        this.source = source;
        this.lexer = lexer;
        this.tokens = lexer.tokenize(endOffset).toArray(Token[]::new);
    }

    /** Consumes and returns the next token's rows if it is LISTED_ROWS. */
    @Nullable
    ListedRows acceptListedRows() {
        return peek().kind() == TokenKind.LISTED_ROWS ? lexer.getListedRows(next()) : null;
    }

    /** Returns the rows of the only LISTED_ROWS among the tokens consumed since {@code startIndex}, or null if those have a parameter. */
    @Nullable
    ListedRows findOnlyListedRows(int startIndex) {
        ListedRows rows = null;
        for (int tokenIndex = startIndex; tokenIndex < index; tokenIndex++) {
            TokenKind kind = tokens[tokenIndex].kind();
            if (kind == TokenKind.PARAMETER || (kind == TokenKind.LISTED_ROWS && rows != null)) {
                return null;
            }
            rows = kind == TokenKind.LISTED_ROWS ? lexer.getListedRows(tokens[tokenIndex]) : rows;
        }
        return rows;
    }

    Token peek() {
        return tokens[index];
    }

    Token peek(int distance) {
        return tokens[Math.min(index + distance, tokens.length - 1)];
    }

    Token next() {
        Token token = peek();
        if (token.kind() == TokenKind.END) {
            throw createSyntaxError();
        }
        index++;
        return token;
    }

    int getIndex() {
        return index;
    }

    void rewindTo(int earlierIndex) {
        index = earlierIndex;
    }

    int getOffset() {
        return peek().offset();
    }

    /** Returns the offset just past the last consumed token. */
    int getEndOffset() {
        return tokens[index - 1].endOffset();
    }

    /** Returns the source from {@code startOffset} through the last consumed token. */
    String getTextSince(int startOffset) {
        return source.substring(startOffset, getEndOffset());
    }

    boolean isAt(String expected) {
        return peek().matches(expected);
    }

    boolean isAt(String first, String second) {
        return isAt(first) && peek(1).matches(second);
    }

    boolean isAtStatementEnd() {
        return peek().kind() == TokenKind.END || isAt(";");
    }

    boolean accept(String expected) {
        boolean found = isAt(expected);
        index += found ? 1 : 0;
        return found;
    }

    /** Consumes all of {@code expected}, or nothing. */
    boolean accept(String... expected) {
        for (int distance = 0; distance < expected.length; distance++) {
            if (!peek(distance).matches(expected[distance])) {
                return false;
            }
        }
        index += expected.length;
        return true;
    }

    /** Consumes one token if it is any of {@code alternatives}. */
    boolean acceptAny(String... alternatives) {
        for (String alternative : alternatives) {
            if (accept(alternative)) {
                return true;
            }
        }
        return false;
    }

    void expect(String... expected) {
        for (String text : expected) {
            if (!accept(text)) {
                throw createSyntaxError();
            }
        }
    }

    Token expectKind(TokenKind kind) {
        if (peek().kind() != kind) {
            throw createSyntaxError();
        }
        return next();
    }

    /** Throws 0A000 for {@code feature} if the next token is any of {@code keywords}. */
    void rejectFeature(String feature, String... keywords) {
        for (String keyword : keywords) {
            if (isAt(keyword)) {
                throw createUnsupported(feature);
            }
        }
    }

    Identifier parseIdentifier() {
        if (!peek().isIdentifier()) {
            throw createSyntaxError();
        }
        Token token = next();
        return new Identifier(token.text(), token.offset());
    }

    String parseName() {
        return parseIdentifier().name();
    }

    String parseLabel() {
        if (!peek().isLabel()) {
            throw createSyntaxError();
        }
        return next().text();
    }

    QualifiedName parseQualifiedName() {
        Identifier first = parseIdentifier();
        return parseNameSuffix(first.name(), first.offset());
    }

    /** Parses the dotted parts that follow {@code firstPart}, and stops before {@code .*}. */
    QualifiedName parseNameSuffix(String firstPart, int offset) {
        List<String> parts = new ArrayList<>(2);
        parts.add(firstPart);
        while (!isAt(".", "*") && accept(".")) {
            parts.add(parseLabel());
        }
        return new QualifiedName(parts, offset);
    }

    <T> List<T> parseList(Supplier<T> elementParser) {
        List<T> elements = new ArrayList<>();
        do {
            elements.add(elementParser.get());
        } while (accept(","));
        return elements;
    }

    <T> T parseParenthesized(Supplier<T> contentParser) {
        expect("(");
        T content = contentParser.get();
        expect(")");
        return content;
    }

    <T> List<T> parseParenthesizedList(Supplier<T> elementParser) {
        return parseParenthesized(() -> parseList(elementParser));
    }

    /** Parses a parenthesized list of names if one follows; otherwise returns none. */
    List<Identifier> parseOptionalColumnNames() {
        return isAt("(") ? parseParenthesizedList(this::parseIdentifier) : List.of();
    }

    /** Parses a word, string or signed number as the text of an option value. */
    String parseOptionValue() {
        String sign = accept("-") ? "-" : "";
        accept("+");
        return switch (peek().kind()) {
            case INTEGER -> sign + next().number();
            case DECIMAL, STRING, WORD, QUOTED_IDENTIFIER -> sign + next().text();
            default -> throw createSyntaxError();
        };
    }

    /** Permits the syntax that {@link #rejectLegacySyntax} rejects, which definitions of earlier releases may have. */
    void markAsStoredText() {
        isStoredText = true;
    }

    /** Throws a syntax error at the next token, unless the source is a stored definition. */
    void rejectLegacySyntax() {
        if (!isStoredText) {
            throw createSyntaxError();
        }
    }

    boolean isNested() {
        return nestingDepth > 0;
    }

    /** Returns the notices about the identifiers in the source that were truncated. */
    List<String> getNotices() {
        return lexer.getNotices();
    }

    /** Runs {@code parser} one nesting level deeper. */
    <T> T parseNested(Supplier<T> parser) {
        if (++nestingDepth > MAX_NESTING_DEPTH) {
            throw createError(
                    SqlState.STATEMENT_TOO_COMPLEX,
                    "statement is nested more than " + MAX_NESTING_DEPTH + " levels deep",
                    getOffset());
        }
        T result = parser.get();
        nestingDepth--;
        return result;
    }

    WharfException createSyntaxError() {
        Token token = peek();
        String location = token.kind() == TokenKind.END
                ? "at end of input"
                : "at or near \"" + source.substring(token.offset(), token.endOffset()) + "\"";
        return createError(SqlState.SYNTAX_ERROR, "syntax error " + location, token.offset());
    }

    WharfException createUnsupported(String feature) {
        return WharfException.createUnsupported(feature).withPosition(SourcePositions.toPosition(source, getOffset()));
    }

    WharfException createError(SqlState sqlState, String message, int offset) {
        return new WharfException(sqlState, message).withPosition(SourcePositions.toPosition(source, offset));
    }
}
