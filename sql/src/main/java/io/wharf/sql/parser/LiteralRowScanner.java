package io.wharf.sql.parser;

import com.google.common.base.Ascii;
import io.wharf.sql.ast.LiteralRows;
import io.wharf.sql.ast.LiteralRows.Kind;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Recognizes the rows after VALUES as {@link LiteralRows}, without a token for each value. It leaves all else to the lexer. */
final class LiteralRowScanner {
    private static final int MIN_ROW_COUNT = 2;
    private static final int SAMPLED_ROW_COUNT = 16;
    private static final int MAX_GROWTH_FACTOR = 64;
    private static final int MAX_NUMBER_LENGTH = 40;

    /** The lexer's limit on tokens must hold when the rows are parsed after all. */
    private static final int MAX_VALUE_COUNT = Lexer.MAX_TOKEN_COUNT / 5;

    private final String source;
    private final int startOffset;
    private final LongArrayList spans = new LongArrayList();

    /** Null for a column in which there has been no string. */
    private final List<@Nullable String> castTypeNames = new ArrayList<>();

    private int index;
    private int endOffset;

    LiteralRowScanner(String source, int startOffset) {
        this.source = source;
        this.startOffset = startOffset;
        this.index = startOffset;
    }

    /** Returns null unless the whole list consists of equally long rows of plain literals. */
    @Nullable
    LiteralRows scanRows() {
        int rowCount = 0;
        do {
            if (!acceptCharacter('(') || !scanRow(rowCount++ == 0) || spans.size() > MAX_VALUE_COUNT) {
                return null;
            }
            endOffset = index;
            if (rowCount == SAMPLED_ROW_COUNT) {
                int sampleCount = Math.ceilDiv(source.length() - startOffset, index - startOffset);
                spans.ensureCapacity(spans.size() * Math.min(sampleCount + 1, MAX_GROWTH_FACTOR));
            }
        } while (acceptCharacter(','));
        // A comment could hide a comma.
        if (rowCount < MIN_ROW_COUNT || peekCharacter() == '-' || peekCharacter() == '/') {
            return null;
        }
        return new LiteralRows(
                source,
                spans,
                castTypeNames.stream().map(name -> name == null ? "" : name).toList(),
                () -> Parser.parseValuesRows(source, startOffset, endOffset));
    }

    /** Returns the offset just past the last row. */
    int getEndOffset() {
        return endOffset;
    }

    private boolean scanRow(boolean isFirstRow) {
        int columnIndex = 0;
        do {
            if (isFirstRow) {
                castTypeNames.add(null);
            }
            if (columnIndex == castTypeNames.size() || !scanValue(columnIndex++)) {
                return false;
            }
        } while (acceptCharacter(','));
        return columnIndex == castTypeNames.size() && acceptCharacter(')');
    }

    /** The caller requires a comma or a parenthesis next, which rules out the longer forms of each literal. */
    private boolean scanValue(int columnIndex) {
        char first = skipWhitespace();
        if (first == '\'') {
            return scanString() && scanCast(columnIndex);
        }
        return (first == '-' || Lexer.isDigit(first))
                ? scanNumber()
                : scanKeyword("null", Kind.NULL)
                        || scanKeyword("true", Kind.BOOLEAN)
                        || scanKeyword("false", Kind.BOOLEAN);
    }

    private boolean scanString() {
        int contentOffset = index + 1;
        Kind kind = Kind.STRING;
        index = source.indexOf('\'', contentOffset) + 1;
        while (index > 0 && peekCharacter() == '\'') {
            kind = Kind.ESCAPED_STRING;
            index = source.indexOf('\'', index + 1) + 1;
        }
        addSpan(kind, contentOffset, index - 1);
        return index > 0;
    }

    /** All strings of a column must have the same cast, or none. */
    private boolean scanCast(int columnIndex) {
        int nameOffset = index;
        if (peekCharacter() == ':' && source.startsWith("::", index)) {
            index += 2;
            nameOffset = index;
            while (Ascii.isLowerCase(peekCharacter()) || Lexer.isDigit(peekCharacter())) {
                index++;
            }
            if (index == nameOffset) {
                return false;
            }
        }
        String name = castTypeNames.get(columnIndex);
        if (name == null) {
            castTypeNames.set(columnIndex, source.substring(nameOffset, index));
            return true;
        }
        return name.length() == index - nameOffset && (name.isEmpty() || source.startsWith(name, nameOffset));
    }

    /** Rejects a negated zero, which is 0 as a literal but -0 as the text of a float. */
    private boolean scanNumber() {
        int numberOffset = index;
        boolean negative = peekCharacter() == '-';
        index += negative ? 1 : 0;
        int digitBits = scanDigits();
        if (peekCharacter() == '.') {
            index++;
            digitBits |= scanDigits();
        }
        addSpan(Kind.NUMBER, numberOffset, index);
        return index - numberOffset <= MAX_NUMBER_LENGTH && !(negative && digitBits == 0);
    }

    /** Returns 0 if there is no digit other than 0. */
    private int scanDigits() {
        int digitBits = 0;
        for (char next = peekCharacter(); Lexer.isDigit(next); next = peekCharacter()) {
            digitBits |= next - '0';
            index++;
        }
        return digitBits;
    }

    private boolean scanKeyword(String keyword, Kind kind) {
        for (int distance = 0; distance < keyword.length(); distance++) {
            if (index + distance == source.length()
                    || Ascii.toLowerCase(source.charAt(index + distance)) != keyword.charAt(distance)) {
                return false;
            }
        }
        addSpan(kind, index, index + keyword.length());
        index += keyword.length();
        return true;
    }

    private void addSpan(Kind kind, int valueOffset, int valueEndOffset) {
        spans.add(LiteralRows.encodeSpan(kind, valueOffset, valueEndOffset));
    }

    private boolean acceptCharacter(char expected) {
        boolean found = skipWhitespace() == expected;
        index += found ? 1 : 0;
        return found;
    }

    /** Returns the next character. */
    private char skipWhitespace() {
        char next = peekCharacter();
        while (next <= ' ' && Lexer.isWhitespace(next)) {
            index++;
            next = peekCharacter();
        }
        return next;
    }

    private char peekCharacter() {
        return index < source.length() ? source.charAt(index) : 0;
    }
}
