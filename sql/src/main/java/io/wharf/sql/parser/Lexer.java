package io.wharf.sql.parser;

import io.wharf.common.CancellationPoints;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.sql.ast.ListedRows;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Splits SQL into tokens by PostgreSQL's lexical rules, with {@code standard_conforming_strings} on. */
final class Lexer {
    private static final int MAX_IDENTIFIER_BYTES = 63;
    static final int MAX_TOKEN_COUNT = 5_000_000;
    /** What a query string keeps for each of its statements, as a number of tokens. */
    private static final int TOKENS_PER_STATEMENT = 30;

    /** Up to this size, {@link #countTokens} keeps the listed rows that it has scanned. */
    private static final int MAX_UNRESERVED_TOKEN_COUNT = 500_000;

    private static final int MAX_NUMBER_LENGTH = 1000;
    private static final int MAX_LONG_DIGITS = 18;
    private static final String OPERATOR_CHARACTERS = "+-*/<>=~!@#%^&|`?";
    private static final String NON_STANDARD_OPERATOR_CHARACTERS = "~!@#%^&|`?";

    private final String source;
    private final List<String> notices = new ArrayList<>();
    /** By the offset that follows VALUES. */
    private final Map<Integer, ListedRows> listedRows = new HashMap<>(0);

    private byte @Nullable [] characters;
    private int index;
    private int tokenOffset;
    private boolean startsStatement = true;
    private String firstWord = "";
    private boolean expectsRows;
    private String previousPunctuation = "";

    /** Reads {@code source} from {@code startOffset}. */
    Lexer(String source, int startOffset) {
        this.source = source;
        this.index = startOffset;
    }

    /** Returns a notice for each identifier that {@link #tokenize} truncated. */
    List<String> getNotices() {
        return notices;
    }

    ListedRows getListedRows(Token token) {
        return Objects.requireNonNull(listedRows.get((int) token.number()));
    }

    /** Returns the tokens that start before {@code endOffset}, followed by END. */
    List<Token> tokenize(int endOffset) {
        List<Token> tokens = new ArrayList<>();
        Token token;
        do {
            if (tokens.size() == MAX_TOKEN_COUNT) {
                throw new WharfException(
                                SqlState.PROGRAM_LIMIT_EXCEEDED,
                                "query text has more than " + MAX_TOKEN_COUNT + " tokens")
                        .withHint("Use COPY to load many rows.");
            }
            token = index < endOffset ? readTokenOrRows() : new Token(TokenKind.END, "", 0, index, index);
            tokens.add(token);
        } while (token.kind() != TokenKind.END);
        return tokens;
    }

    /** See {@link Parser#countTokens}. It retains no token, and {@link #tokenize} may follow. */
    long countTokens() {
        long tokenCount = 0;
        try {
            for (Token token = readTokenOrRows(); token.kind() != TokenKind.END; token = readTokenOrRows()) {
                tokenCount += switch (token.kind()) {
                    case STRING ->
                        1 + countArraySeparators(token.text(), 0, token.text().length());
                    case LISTED_ROWS -> getListedRows(token).getText().tokenCount();
                    default -> token.matches(";") ? TOKENS_PER_STATEMENT : 1;
                };
                if (tokenCount > MAX_UNRESERVED_TOKEN_COUNT) {
                    listedRows.clear();
                }
            }
        } catch (WharfException e) {
            // The parser stops at the same token, and reports an error in it.
            if (e.getSqlState() == SqlState.QUERY_CANCELED) {
                throw e;
            }
        }
        index = 0;
        startsStatement = true;
        expectsRows = false;
        notices.clear();
        return tokenCount;
    }

    /** Returns the number of commas in {@code text} between the offsets, or 0 if that is no array literal. */
    static int countArraySeparators(String text, int startOffset, int endOffset) {
        int offset = startOffset;
        while (offset < endOffset && isWhitespace(text.charAt(offset))) {
            offset++;
        }
        int separatorCount = 0;
        if (offset < endOffset && text.charAt(offset) == '{') {
            for (; offset < endOffset; offset++) {
                separatorCount += text.charAt(offset) == ',' ? 1 : 0;
            }
        }
        return separatorCount;
    }

    private Token readTokenOrRows() {
        Token rows = expectsRows ? readListedRows() : null;
        Token token = rows != null ? rows : readToken();
        firstWord = startsStatement ? token.text() : firstWord;
        startsStatement = token.matches(";");
        expectsRows = token.matches("values")
                && switch (firstWord) {
                    case "insert" -> !previousPunctuation.equals(".");
                    case "update", "delete", "merge" -> previousPunctuation.equals("(");
                    default -> false;
                };
        previousPunctuation = token.kind() == TokenKind.PUNCTUATION ? token.text() : "";
        return token;
    }

    private @Nullable Token readListedRows() {
        if (characters == null) {
            characters = ListedRowScanner.encodeCharacters(source);
        }
        ListedRowScanner scanner = new ListedRowScanner(source, characters, index);
        ListedRows rows = listedRows.computeIfAbsent(index, _ -> scanner.scanRows());
        if (rows == null) {
            return null;
        }
        Token token = new Token(
                TokenKind.LISTED_ROWS,
                "",
                index,
                rows.getText().startOffset(),
                rows.getText().endOffset());
        index = token.endOffset();
        return token;
    }

    private char peekCharacter(int distance) {
        return index + distance < source.length() ? source.charAt(index + distance) : 0;
    }

    private Token createToken(TokenKind kind, String text) {
        return new Token(kind, text, 0, tokenOffset, index);
    }

    private Token readPunctuation(String text) {
        index += text.length();
        return createToken(TokenKind.PUNCTUATION, text);
    }

    private WharfException createError(String problem) {
        int endOffset = Math.min(Math.min(Math.max(index, tokenOffset + 1), tokenOffset + 200), source.length());
        return new WharfException(
                        SqlState.SYNTAX_ERROR,
                        problem + " at or near \"" + source.substring(tokenOffset, endOffset) + "\"")
                .withPosition(SourcePositions.toPosition(source, tokenOffset));
    }

    private Token readToken() {
        CancellationPoints.reportStep();
        skipWhitespaceAndComments();
        tokenOffset = index;
        if (index >= source.length()) {
            return createToken(TokenKind.END, "");
        }
        char first = source.charAt(index);
        return switch (first) {
            case ',' -> readPunctuation(",");
            case '(' -> readPunctuation("(");
            case ')' -> readPunctuation(")");
            case '[' -> readPunctuation("[");
            case ']' -> readPunctuation("]");
            case ';' -> readPunctuation(";");
            case ':' -> readPunctuation(peekCharacter(1) == ':' ? "::" : peekCharacter(1) == '=' ? ":=" : ":");
            case '.' -> isDigit(peekCharacter(1)) ? readNumber() : readPunctuation(".");
            case '\'' -> createToken(TokenKind.STRING, readString(false));
            case '"' -> readQuotedIdentifier();
            case '$' -> isDigit(peekCharacter(1)) ? readParameter() : readDollarQuotedString();
            default -> isDigit(first) ? readNumber() : isWordStart(first) ? readWord() : readOperator();
        };
    }

    static boolean isDigit(char character) {
        return character >= '0' && character <= '9';
    }

    private static boolean isWordStart(char character) {
        return (character >= 'a' && character <= 'z')
                || (character >= 'A' && character <= 'Z')
                || character == '_'
                || character >= 0x80;
    }

    static boolean isWhitespace(char character) {
        return character == ' ' || (character >= '\t' && character <= '\r');
    }

    private void skipWhitespaceAndComments() {
        while (true) {
            char character = peekCharacter(0);
            if (isWhitespace(character)) {
                index++;
            } else if (character == '-' && peekCharacter(1) == '-') {
                skipLineComment();
            } else if (character == '/' && peekCharacter(1) == '*') {
                skipBlockComment();
            } else {
                return;
            }
        }
    }

    private void skipLineComment() {
        while (index < source.length() && peekCharacter(0) != '\n' && peekCharacter(0) != '\r') {
            index++;
        }
    }

    private void skipBlockComment() {
        tokenOffset = index;
        int depth = 0;
        do {
            if (index >= source.length()) {
                throw createError("unterminated /* comment");
            }
            int change = source.startsWith("/*", index) ? 1 : source.startsWith("*/", index) ? -1 : 0;
            depth += change;
            index += change == 0 ? 1 : 2;
        } while (depth > 0);
    }

    private Token readWord() {
        char first = Character.toLowerCase(peekCharacter(0));
        if (peekCharacter(1) == '\'' && (first == 'e' || first == 'n')) {
            index++;
            return createToken(first == 'e' ? TokenKind.STRING : TokenKind.NATIONAL_STRING, readString(first == 'e'));
        }
        if (peekCharacter(1) == '\'' && (first == 'b' || first == 'x')) {
            throw WharfException.createUnsupported("a bit string literal");
        }
        if (first == 'u' && peekCharacter(1) == '&' && (peekCharacter(2) == '\'' || peekCharacter(2) == '"')) {
            throw WharfException.createUnsupported("U& quoting").withHint("Use an E'...' string with \\u escapes.");
        }
        boolean hasUpperCase = false;
        for (char next = peekCharacter(0); isWordStart(next) || isDigit(next) || next == '$'; next = peekCharacter(0)) {
            hasUpperCase |= next >= 'A' && next <= 'Z';
            index++;
        }
        String word = source.substring(tokenOffset, index);
        return createToken(TokenKind.WORD, truncateIdentifier(hasUpperCase ? foldCase(word) : word));
    }

    /** Lowers only ASCII letters, as PostgreSQL does in a multibyte encoding. */
    private static String foldCase(String word) {
        char[] characters = word.toCharArray();
        for (int position = 0; position < characters.length; position++) {
            characters[position] =
                    characters[position] < 0x80 ? Character.toLowerCase(characters[position]) : characters[position];
        }
        return new String(characters);
    }

    private Token readQuotedIdentifier() {
        String name = readQuoted('"', "unterminated quoted identifier");
        if (name.isEmpty()) {
            throw createError("zero-length delimited identifier");
        }
        return createToken(TokenKind.QUOTED_IDENTIFIER, truncateIdentifier(name));
    }

    private String truncateIdentifier(String name) {
        if (name.length() * 3 <= MAX_IDENTIFIER_BYTES) {
            return name;
        }
        CharBuffer characters = CharBuffer.wrap(name);
        StandardCharsets.UTF_8.newEncoder().encode(characters, ByteBuffer.allocate(MAX_IDENTIFIER_BYTES), true);
        String truncated = name.substring(0, characters.position());
        if (characters.hasRemaining()) {
            notices.add("identifier \"" + name + "\" will be truncated to \"" + truncated + "\"");
        }
        return truncated;
    }

    /** Reads text between two {@code quote} characters, in which a doubled one stands for itself. */
    private String readQuoted(char quote, String problem) {
        int contentOffset = index + 1;
        boolean hasDoubledQuote = false;
        int closeOffset = source.indexOf(quote, contentOffset);
        while (closeOffset >= 0 && closeOffset + 1 < source.length() && source.charAt(closeOffset + 1) == quote) {
            hasDoubledQuote = true;
            closeOffset = source.indexOf(quote, closeOffset + 2);
        }
        if (closeOffset < 0) {
            index = source.length();
            throw createError(problem);
        }
        index = closeOffset + 1;
        String content = source.substring(contentOffset, closeOffset);
        return hasDoubledQuote ? content.replace("" + quote + quote, String.valueOf(quote)) : content;
    }

    private String readString(boolean withEscapes) {
        String first = readStringPart(withEscapes);
        if (!skipToContinuation()) {
            return first;
        }
        StringBuilder text = new StringBuilder(first);
        do {
            text.append(readStringPart(withEscapes));
        } while (skipToContinuation());
        return text.toString();
    }

    private String readStringPart(boolean withEscapes) {
        if (!withEscapes) {
            return readQuoted('\'', "unterminated quoted string");
        }
        int contentOffset = ++index;
        while (peekCharacter(0) != '\'' || peekCharacter(1) == '\'') {
            if (index >= source.length()) {
                throw createError("unterminated quoted string");
            }
            index += peekCharacter(0) == '\\' || peekCharacter(0) == '\'' ? 2 : 1;
        }
        return StringEscapes.decodeEscapes(source.substring(contentOffset, index++));
    }

    /** Moves to the next string part if only whitespace with a line break precedes it. */
    private boolean skipToContinuation() {
        int endOffset = index;
        boolean sawLineBreak = false;
        for (char next = peekCharacter(0);
                isWhitespace(next) || (next == '-' && peekCharacter(1) == '-');
                next = peekCharacter(0)) {
            sawLineBreak |= next == '\n' || next == '\r';
            if (next == '-') {
                skipLineComment();
            } else {
                index++;
            }
        }
        if (sawLineBreak && peekCharacter(0) == '\'') {
            return true;
        }
        index = endOffset;
        return false;
    }

    private Token readDollarQuotedString() {
        do {
            index++;
        } while (isWordStart(peekCharacter(0)) || isDigit(peekCharacter(0)));
        if (peekCharacter(0) != '$') {
            index = tokenOffset + 1;
            throw createError("syntax error");
        }
        String delimiter = source.substring(tokenOffset, ++index);
        int closeOffset = source.indexOf(delimiter, index);
        if (closeOffset < 0) {
            index = source.length();
            throw createError("unterminated dollar-quoted string");
        }
        String content = source.substring(index, closeOffset);
        index = closeOffset + delimiter.length();
        return createToken(TokenKind.STRING, content);
    }

    private Token readParameter() {
        index++;
        long number = readDigits();
        if (index - tokenOffset > MAX_LONG_DIGITS || number > Integer.MAX_VALUE) {
            throw createError("parameter number too large");
        }
        rejectTrailingWord("trailing junk after parameter");
        return new Token(TokenKind.PARAMETER, "", number, tokenOffset, index);
    }

    private Token readNumber() {
        long value = readDigits();
        boolean hasFraction = peekCharacter(0) == '.' && isDigit(peekCharacter(1));
        if (hasFraction) {
            index++;
            readDigits();
        }
        if (index - tokenOffset <= MAX_LONG_DIGITS && peekCharacter(0) != '.' && !isWordStart(peekCharacter(0))) {
            return hasFraction
                    ? createToken(TokenKind.DECIMAL, source.substring(tokenOffset, index))
                    : new Token(TokenKind.INTEGER, "", value, tokenOffset, index);
        }
        index = tokenOffset;
        return readNumberInAnyForm();
    }

    /** Returns the value of the next decimal digits, which overflows if there are too many. */
    private long readDigits() {
        long value = 0;
        int endIndex = index;
        while (endIndex < source.length() && isDigit(source.charAt(endIndex))) {
            value = value * 10 + (source.charAt(endIndex++) - '0');
        }
        index = endIndex;
        return value;
    }

    private Token readNumberInAnyForm() {
        int radix = peekCharacter(0) != '0'
                ? 10
                : switch (Character.toLowerCase(peekCharacter(1))) {
                    case 'x' -> 16;
                    case 'o' -> 8;
                    case 'b' -> 2;
                    default -> 10;
                };
        int digitsOffset = radix == 10 ? index : index + 2;
        index = digitsOffset;
        skipDigits(radix);
        int integerEndOffset = index;
        if (radix == 10) {
            skipFractionAndExponent();
        }
        rejectTrailingWord("trailing junk after numeric literal");
        if (index == digitsOffset) {
            throw createError("invalid numeric literal");
        } else if (index - digitsOffset > MAX_NUMBER_LENGTH) {
            throw WharfException.createUnsupported(
                    "a numeric literal of more than " + MAX_NUMBER_LENGTH + " characters");
        }
        String digits = source.substring(digitsOffset, index).replace("_", "");
        if (index != integerEndOffset) {
            return createToken(TokenKind.DECIMAL, digits);
        }
        BigInteger integer = new BigInteger(digits, radix);
        return integer.bitLength() < Long.SIZE
                ? new Token(TokenKind.INTEGER, "", integer.longValue(), tokenOffset, index)
                : createToken(TokenKind.DECIMAL, integer.toString());
    }

    private void skipDigits(int radix) {
        int startOffset = index;
        while (isDigit(peekCharacter(0), radix)
                || (peekCharacter(0) == '_'
                        && (index > startOffset || radix != 10)
                        && isDigit(peekCharacter(1), radix))) {
            index++;
        }
    }

    private static boolean isDigit(char character, int radix) {
        return character < 0x80 && Character.digit(character, radix) >= 0;
    }

    private void skipFractionAndExponent() {
        if (peekCharacter(0) == '.' && peekCharacter(1) != '.') {
            index++;
            skipDigits(10);
        }
        if (peekCharacter(0) == 'e' || peekCharacter(0) == 'E') {
            int digitDistance = peekCharacter(1) == '+' || peekCharacter(1) == '-' ? 2 : 1;
            if (isDigit(peekCharacter(digitDistance))) {
                index += digitDistance;
                skipDigits(10);
            }
        }
    }

    private void rejectTrailingWord(String problem) {
        if (isWordStart(peekCharacter(0))) {
            while (isWordStart(peekCharacter(0)) || isDigit(peekCharacter(0))) {
                index++;
            }
            throw createError(problem);
        }
    }

    private Token readOperator() {
        boolean nonStandard = false;
        while (OPERATOR_CHARACTERS.indexOf(peekCharacter(0)) >= 0
                && !source.startsWith("--", index)
                && !source.startsWith("/*", index)) {
            nonStandard |= NON_STANDARD_OPERATOR_CHARACTERS.indexOf(source.charAt(index++)) >= 0;
            if (index - tokenOffset > MAX_IDENTIFIER_BYTES) {
                throw createError("operator too long");
            }
        }
        if (index == tokenOffset) {
            throw createError("syntax error");
        }
        // A standard operator cannot end in a sign, so that a<-1 is a < -1.
        while (!nonStandard && index - tokenOffset > 1 && (peekCharacter(-1) == '+' || peekCharacter(-1) == '-')) {
            index--;
        }
        String symbol = source.substring(tokenOffset, index);
        return symbol.equals("=>")
                ? createToken(TokenKind.PUNCTUATION, symbol)
                : createToken(TokenKind.OPERATOR, symbol.equals("!=") ? "<>" : symbol);
    }
}
