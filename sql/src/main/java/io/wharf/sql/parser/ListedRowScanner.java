package io.wharf.sql.parser;

import com.google.common.base.Ascii;
import com.google.common.primitives.Longs;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.sql.ast.ExpressionSyntax;
import io.wharf.sql.ast.ListedRows;
import io.wharf.sql.ast.ListedRows.Kind;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Recognizes the rows after VALUES as {@link ListedRows}, without a token for each value. It leaves all else to the lexer. */
final class ListedRowScanner {
    private static final int SAMPLED_ROW_COUNT = 16;
    private static final int MAX_GROWTH_FACTOR = 64;
    private static final int MAX_NUMBER_LENGTH = 40;
    private static final int MAX_INTEGER_DIGITS = 9;
    private static final int MAX_BIGINT_DIGITS = 18;
    private static final int MAX_EXPONENT_DIGITS = 2;
    private static final int MAX_PARAMETER_NUMBER = 65_535;
    private static final int MAX_TYPE_NAME_LENGTH = 64;
    private static final int TOKENS_PER_CAST = 3;
    private static final int NON_ASCII = 0x80;

    /** The elements of a shorter array literal are estimated, since most are JSON objects. A boxed element has a third of the size of a token. */
    private static final int MAX_UNCOUNTED_STRING_LENGTH = 128;

    private static final int CHARACTERS_PER_ELEMENT = 8;

    private final String source;
    private final byte[] characters;
    private final LongArrayList spans = new LongArrayList();
    private final List<String> castTexts = new ArrayList<>();
    private final List<SqlType> castTypes = new ArrayList<>();
    private final List<@Nullable String> columnExpressions = new ArrayList<>();
    private final BitSet defaultColumns = new BitSet();
    private int index;
    private long tokenCount;
    private int maxParameterNumber;

    // The arguments of encodeSpan for the current value.
    private Kind kind = Kind.NULL;
    private int castNumber;
    private int valueOffset;
    private int valueEndOffset;

    /** {@code characters} is the result of {@link #encodeCharacters}. */
    ListedRowScanner(String source, byte[] characters, int startOffset) {
        this.source = source;
        this.characters = characters;
        this.index = startOffset;
    }

    /** Returns a byte for each character of {@code source}, which is negative unless it is ASCII, and then NULs. The last byte is negative if any is. */
    static byte[] encodeCharacters(String source) {
        byte[] encoded = source.getBytes(StandardCharsets.UTF_8);
        byte[] characters = Arrays.copyOf(encoded, source.length() + Long.BYTES);
        if (encoded.length != source.length()) {
            for (int offset = 0; offset < characters.length; offset++) {
                characters[offset] = offset < source.length() ? (byte) Math.min(source.charAt(offset), NON_ASCII) : 0;
            }
            characters[characters.length - 1] = (byte) NON_ASCII;
        }
        return characters;
    }

    /** Returns null unless the whole list consists of equally long rows of plain values. */
    @Nullable
    ListedRows scanRows() {
        if (skipWhitespace() != '(' || source.length() > ListedRows.MAX_OFFSET) {
            return null;
        }
        int startOffset = index;
        int rowEndOffset;
        int rowCount = 0;
        do {
            // The lexer's limit on tokens must hold when the rows are parsed after all.
            if (!acceptCharacter('(') || !scanRow(rowCount++ == 0) || tokenCount > Lexer.MAX_TOKEN_COUNT) {
                return null;
            }
            rowEndOffset = index;
            if (rowCount == SAMPLED_ROW_COUNT) {
                int sampleCount = Math.ceilDiv(source.length() - startOffset, index - startOffset);
                spans.ensureCapacity(spans.size() * Math.min(sampleCount + 1, MAX_GROWTH_FACTOR));
            }
        } while (acceptCharacter(','));
        // Words alone may be the columns of a table with the name "values".
        if (!columnExpressions.contains(null) || continuesAfterComment()) {
            return null;
        }
        spans.trim(spans.size() + spans.size() / 4);
        ListedRows.Text text =
                new ListedRows.Text(source, characters, startOffset, rowEndOffset, tokenCount, maxParameterNumber);
        return new ListedRows(
                text,
                spans,
                castTypes,
                columnExpressions,
                defaultColumns,
                () -> Parser.parseValuesRows(text.source(), text.startOffset(), text.endOffset()));
    }

    private boolean continuesAfterComment() {
        return (peekCharacter() == '-' || peekCharacter() == '/')
                && new Lexer(source, index).tokenize(index + 1).getFirst().matches(",");
    }

    private boolean scanRow(boolean isFirstRow) {
        int columnIndex = 0;
        do {
            if (!scanValue()) {
                return false;
            }
            if (isFirstRow) {
                boolean isExpression = kind == Kind.DEFAULT || kind == Kind.EXPRESSION;
                String expression = isExpression ? source.substring(valueOffset, valueEndOffset) : null;
                if (expression != null && tryParseValue(expression) == null) {
                    return false;
                }
                columnExpressions.add(expression);
            } else if (columnIndex == columnExpressions.size() || !matchColumnExpression(columnIndex)) {
                return false;
            }
            spans.add(ListedRows.encodeSpan(kind, castNumber, valueOffset, valueEndOffset));
            if (kind == Kind.DEFAULT) {
                defaultColumns.set(columnIndex);
            }
            columnIndex++;
        } while (acceptCharacter(','));
        tokenCount += 2L * (columnIndex + 1);
        return columnIndex == columnExpressions.size() && acceptCharacter(')');
    }

    /** DEFAULT may share a column with data, but an expression must be the same in every row. */
    private boolean matchColumnExpression(int columnIndex) {
        String expression = columnExpressions.get(columnIndex);
        if (kind == Kind.EXPRESSION) {
            return expression != null && matchesText(expression, valueOffset, valueEndOffset);
        }
        if (expression != null && kind != Kind.DEFAULT) {
            columnExpressions.set(columnIndex, null);
        }
        return expression == null || Ascii.equalsIgnoreCase(expression, "default");
    }

    /** The caller requires a comma or a parenthesis next, which rules out the longer forms of each literal. */
    private boolean scanValue() {
        castNumber = 0;
        char first = skipWhitespace();
        if (first == '(') {
            index++;
            return scanOperand() && kind != Kind.DEFAULT && scanCastSuffix() && acceptCharacter(')');
        }
        if ((first == 'c' || first == 'C') && acceptKeyword("cast")) {
            return acceptCharacter('(')
                    && scanOperand()
                    && Lexer.isWhitespace(peekCharacter())
                    && acceptKeyword("as")
                    && scanCastType()
                    && acceptCharacter(')');
        }
        return scanOperand() && scanCastSuffix();
    }

    private boolean scanOperand() {
        char first = skipWhitespace();
        valueOffset = index;
        if (first == '-' || Lexer.isDigit(first)) {
            return scanNumber();
        }
        if (first == '\'') {
            return scanString();
        }
        return first == '$' ? scanParameter() : scanWord();
    }

    private boolean scanString() {
        kind = Kind.STRING;
        index = source.indexOf('\'', valueOffset + 1) + 1;
        while (index > 0 && peekCharacter() == '\'') {
            kind = Kind.ESCAPED_STRING;
            index = source.indexOf('\'', index + 1) + 1;
        }
        if (characters[characters.length - 1] < 0) {
            for (int offset = valueOffset; offset < index; offset++) {
                kind = characters[offset] < 0 ? Kind.ESCAPED_STRING : kind;
            }
        }
        if (index - valueOffset > MAX_UNCOUNTED_STRING_LENGTH) {
            tokenCount += Lexer.countArraySeparators(source, valueOffset + 1, index);
        } else if (characters[valueOffset + 1] == '{') {
            tokenCount += (index - valueOffset) / CHARACTERS_PER_ELEMENT;
        }
        int quoteLength = kind == Kind.STRING ? 1 : 0;
        valueOffset += quoteLength;
        valueEndOffset = index - quoteLength;
        return index > 0;
    }

    private boolean scanEscapeString() {
        int contentOffset = ++index;
        while (peekCharacter() != '\'' || source.startsWith("''", index)) {
            if (index >= source.length()) {
                return false;
            }
            index += peekCharacter() == '\\' || peekCharacter() == '\'' ? 2 : 1;
        }
        tokenCount += Lexer.countArraySeparators(source, contentOffset, index);
        kind = Kind.ESCAPED_STRING;
        valueEndOffset = ++index;
        try {
            var _ = Parser.parseStringAt(source, valueOffset);
            return true;
        } catch (WharfException _) {
            // An invalid escape is a syntax error of the whole query string.
            return false;
        }
    }

    private boolean scanParameter() {
        index++;
        int number = 0;
        int offset = index;
        for (int digit = characters[offset] - '0';
                digit >= 0 && digit <= 9 && number <= MAX_PARAMETER_NUMBER && offset - valueOffset < MAX_BIGINT_DIGITS;
                digit = characters[++offset] - '0') {
            number = number * 10 + digit;
        }
        index = offset;
        kind = Kind.PARAMETER;
        valueEndOffset = number - 1;
        maxParameterNumber = Math.max(maxParameterNumber, number);
        return number >= 1 && number <= MAX_PARAMETER_NUMBER;
    }

    private boolean scanWord() {
        if (acceptKeyword("null")) {
            kind = Kind.NULL;
        } else if (acceptKeyword("true") || acceptKeyword("false")) {
            kind = Kind.BOOLEAN;
        } else if (acceptKeyword("default")) {
            kind = Kind.DEFAULT;
        } else {
            while (isWordCharacter(peekCharacter())) {
                index++;
            }
            if (index == valueOffset + 1
                    && Ascii.toLowerCase(source.charAt(valueOffset)) == 'e'
                    && peekCharacter() == '\'') {
                return scanEscapeString();
            }
            if (index > valueOffset && source.startsWith("()", index)) {
                index += 2;
                tokenCount += 2;
            }
            kind = Kind.EXPRESSION;
        }
        valueEndOffset = index;
        return index > valueOffset;
    }

    private boolean scanCastSuffix() {
        if (peekCharacter() != ':' || !source.startsWith("::", index)) {
            return true;
        }
        index += 2;
        return scanCastType();
    }

    /** Scans up to the end of the value. A cast of a number is left to the parser, because it precedes the sign. */
    private boolean scanCastType() {
        if (kind != Kind.PARAMETER && kind != Kind.STRING && kind != Kind.ESCAPED_STRING && kind != Kind.NULL) {
            return false;
        }
        int nameOffset = index;
        boolean inModifiers = false;
        for (char next = peekCharacter(); inModifiers || (next != ',' && next != ')'); next = peekCharacter()) {
            if (!(isWordCharacter(next) || " (),[]".indexOf(next) >= 0) || index - nameOffset > MAX_TYPE_NAME_LENGTH) {
                return false;
            }
            inModifiers = next == '(' || (inModifiers && next != ')');
            index++;
        }
        tokenCount += TOKENS_PER_CAST;
        for (castNumber = 1; castNumber <= castTexts.size(); castNumber++) {
            if (matchesText(castTexts.get(castNumber - 1), nameOffset, index)) {
                return true;
            }
        }
        String text = source.substring(nameOffset, index);
        if (castNumber <= ListedRows.MAX_CAST_NUMBER
                && tryParseValue("NULL::" + text) instanceof ExpressionSyntax.TypeCast cast
                && cast.type().findScalarName() == null
                && cast.operand() instanceof ExpressionSyntax.UntypedLiteral) {
            castTexts.add(text);
            castTypes.add(cast.type());
            return true;
        }
        return false;
    }

    private static @Nullable ExpressionSyntax tryParseValue(String text) {
        try {
            return Parser.parseValuesRows("(" + text + ")", 0, text.length() + 2)
                    .getFirst()
                    .getFirst();
        } catch (WharfException _) {
            return null;
        }
    }

    /** Rejects a negated zero, which is 0 as a literal but -0 as the text of a float. */
    private boolean scanNumber() {
        boolean negative = peekCharacter() == '-';
        index += negative ? 1 : 0;
        int digitsOffset = index;
        int digitBits = scanDigits();
        int digitCount = index - digitsOffset;
        kind = digitCount <= MAX_INTEGER_DIGITS ? Kind.INTEGER : classifyLongInteger(digitCount);
        if (peekCharacter() == '.') {
            index++;
            digitBits |= scanDigits();
            kind = Kind.DECIMAL;
        }
        if ((peekCharacter() == 'e' || peekCharacter() == 'E') && !scanExponent()) {
            return false;
        }
        valueEndOffset = index;
        return index - valueOffset <= MAX_NUMBER_LENGTH
                && !(negative && digitBits == 0)
                && (digitCount <= MAX_INTEGER_DIGITS || characters[digitsOffset] != '0');
    }

    private Kind classifyLongInteger(int digitCount) {
        if (digitCount == MAX_INTEGER_DIGITS + 1) {
            long value = Long.parseLong(source, valueOffset, index, 10);
            return value == (int) value ? Kind.INTEGER : Kind.BIGINT;
        }
        boolean fits = digitCount <= MAX_BIGINT_DIGITS
                || (digitCount == MAX_BIGINT_DIGITS + 1
                        && Longs.tryParse(source.substring(valueOffset, index)) != null);
        return fits ? Kind.BIGINT : Kind.DECIMAL;
    }

    private boolean scanExponent() {
        index++;
        index += peekCharacter() == '-' || peekCharacter() == '+' ? 1 : 0;
        int digitsOffset = index;
        var _ = scanDigits();
        kind = Kind.DECIMAL;
        return index > digitsOffset && index - digitsOffset <= MAX_EXPONENT_DIGITS;
    }

    /** Returns 0 if there is no digit other than 0. */
    private int scanDigits() {
        int digitBits = 0;
        int offset = index;
        for (int digit = characters[offset] - '0'; digit >= 0 && digit <= 9; digit = characters[++offset] - '0') {
            digitBits |= digit;
        }
        index = offset;
        return digitBits;
    }

    private boolean acceptKeyword(String keyword) {
        var _ = skipWhitespace();
        int endOffset = index + keyword.length();
        for (int offset = index; offset < endOffset; offset++) {
            if (offset == source.length()
                    || Ascii.toLowerCase(source.charAt(offset)) != keyword.charAt(offset - index)) {
                return false;
            }
        }
        if (endOffset < source.length() && isWordCharacter(source.charAt(endOffset))) {
            return false;
        }
        index = endOffset;
        return true;
    }

    private boolean matchesText(String text, int startOffset, int endOffset) {
        return text.length() == endOffset - startOffset && source.startsWith(text, startOffset);
    }

    private static boolean isWordCharacter(char character) {
        return Ascii.isLowerCase(character)
                || Ascii.isUpperCase(character)
                || Lexer.isDigit(character)
                || character == '_';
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
        return (char) (characters[index] & 0xFF);
    }
}
