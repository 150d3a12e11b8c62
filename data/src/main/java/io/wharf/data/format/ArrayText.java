package io.wharf.data.format;

import io.wharf.common.AllocationBudget;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The text format of one-dimensional arrays. */
final class ArrayText {
    private static final String CHARACTERS_TO_QUOTE = "{},\"\\ \t\n\r\f\u000b";

    private final String text;
    private int index;

    private ArrayText(String text) {
        this.text = text;
    }

    static List<@Nullable Object> parseArray(String text, SqlType elementType, ZoneId timeZone) {
        ArrayText parser = new ArrayText(text);
        if (parser.consumeCharacter('[')) {
            throw WharfException.createUnsupported("an array with explicit bounds");
        }
        parser.expectCharacter('{');
        List<@Nullable Object> elements = new ArrayList<>();
        if (!parser.consumeCharacter('}')) {
            do {
                String element = parser.readElement();
                elements.add(element == null ? null : TextFormat.parseValue(element, elementType, timeZone));
            } while (parser.consumeCharacter(','));
            parser.expectCharacter('}');
        }
        if (!TextFormat.WHITE_SPACE.matchesAllOf(text.substring(parser.index))) {
            throw parser.createSyntaxError();
        }
        return elements;
    }

    static void writeArray(List<?> elements, SqlType elementType, ZoneId timeZone, OutputBuffer output) {
        output.writeByte('{');
        for (int index = 0; index < elements.size(); index++) {
            if (index > 0) {
                output.writeByte(',');
            }
            Object element = elements.get(index);
            output.writeText(
                    element == null ? "NULL" : quoteElement(TextFormat.formatValue(element, elementType, timeZone)));
            // The padding of char(n) can make the text far larger than the array.
            AllocationBudget.checkBufferSize(output.size());
        }
        output.writeByte('}');
    }

    private static String quoteElement(String element) {
        boolean needsQuotes = element.isEmpty()
                || element.equalsIgnoreCase("null")
                || element.chars().anyMatch(character -> CHARACTERS_TO_QUOTE.indexOf(character) >= 0);
        return needsQuotes ? '"' + element.replace("\\", "\\\\").replace("\"", "\\\"") + '"' : element;
    }

    private @Nullable String readElement() {
        if (consumeCharacter('{')) {
            throw WharfException.createUnsupported("a multidimensional array");
        }
        boolean quoted = consumeCharacter('"');
        int start = index;
        int significantEnd = start;
        boolean escaped = false;
        for (char next = peekCharacter();
                next != '"' && (quoted || (next != ',' && next != '{' && next != '}'));
                next = peekCharacter()) {
            escaped |= next == '\\';
            index += next == '\\' ? 2 : 1;
            if (quoted || !TextFormat.WHITE_SPACE.matches(next)) {
                significantEnd = index;
            }
        }
        String value = escaped ? removeEscapes(start, significantEnd) : text.substring(start, significantEnd);
        if (quoted) {
            index++;
            return value;
        }
        if (value.isEmpty()) {
            throw createSyntaxError();
        }
        return !escaped && value.equalsIgnoreCase("null") ? null : value;
    }

    private String removeEscapes(int start, int end) {
        char[] characters = new char[end - start];
        int length = 0;
        for (int offset = start; offset < end; offset++) {
            char next = text.charAt(offset);
            characters[length++] = next == '\\' ? text.charAt(++offset) : next;
        }
        return new String(characters, 0, length);
    }

    private char peekCharacter() {
        if (index >= text.length()) {
            throw createSyntaxError();
        }
        return text.charAt(index);
    }

    /** Skips white space, and then {@code expected} if it comes next. */
    private boolean consumeCharacter(char expected) {
        while (TextFormat.WHITE_SPACE.matches(peekCharacter())) {
            index++;
        }
        boolean found = peekCharacter() == expected;
        index += found ? 1 : 0;
        return found;
    }

    private void expectCharacter(char expected) {
        if (!consumeCharacter(expected)) {
            throw createSyntaxError();
        }
    }

    private WharfException createSyntaxError() {
        return new WharfException(SqlState.INVALID_TEXT_REPRESENTATION, "malformed array literal: \"" + text + "\"");
    }
}
