package io.wharf.data.format;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.wharf.common.AllocationBudget;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.Values;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** Parses JSON, and prints it in the normal form of jsonb. */
public final class JsonText {
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS, DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
            .build();
    private static final Comparator<String> KEY_ORDER = Comparator.<String>comparingInt(
                    key -> key.getBytes(StandardCharsets.UTF_8).length)
            .thenComparing(Values::compareText);
    private static final String ESCAPED_CHARACTERS = "\"\\\b\f\n\r\t";
    static final String ESCAPE_LETTERS = "\"\\bfnrt";

    private JsonText() {}

    /** Numbers keep their scale, and the last of duplicate keys wins. Throws 22P02 on invalid JSON. */
    public static JsonNode parseJson(String text) {
        String detail = "The input string ended unexpectedly.";
        try {
            JsonNode node = MAPPER.readTree(text);
            if (!node.isMissingNode()) {
                return node;
            }
        } catch (JsonProcessingException exception) {
            detail = exception.getOriginalMessage();
        } catch (NumberFormatException exception) {
            detail = "A number's exponent is out of range.";
        }
        throw new WharfException(SqlState.INVALID_TEXT_REPRESENTATION, "invalid input syntax for type json")
                .withDetail(detail);
    }

    public static String formatJsonb(JsonNode node) {
        StringBuilder output = new StringBuilder();
        appendNode(node, output);
        return output.toString();
    }

    /** Returns what {@code jsonb_typeof} returns for the valid JSON {@code text}. */
    public static String getTypeName(String text) {
        return switch (text.stripLeading().charAt(0)) {
            case '{' -> "object";
            case '[' -> "array";
            case '"' -> "string";
            case 't', 'f' -> "boolean";
            case 'n' -> "null";
            default -> "number";
        };
    }

    /** Returns the unescaped JSON string {@code text}, or throws if no text value can hold it. */
    public static String checkString(String text) {
        for (int index = 0; index < text.length(); ) {
            int codePoint = text.codePointAt(index);
            if (codePoint == 0) {
                throw new WharfException(SqlState.UNTRANSLATABLE_CHARACTER, "unsupported Unicode escape sequence");
            }
            if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
                throw new WharfException(SqlState.INVALID_TEXT_REPRESENTATION, "invalid input syntax for type json")
                        .withDetail("A Unicode surrogate is unpaired.");
            }
            index += Character.charCount(codePoint);
        }
        return text;
    }

    /** Appends {@code text} as a JSON string. */
    public static void appendString(String text, StringBuilder output) {
        output.append('"');
        checkString(text).codePoints().forEach(codePoint -> {
            int escapeIndex = ESCAPED_CHARACTERS.indexOf(codePoint);
            if (escapeIndex >= 0) {
                output.append('\\').append(ESCAPE_LETTERS.charAt(escapeIndex));
            } else if (codePoint < ' ') {
                output.append("\\u%04x".formatted(codePoint));
            } else {
                output.appendCodePoint(codePoint);
            }
        });
        output.append('"');
    }

    private static void appendNode(JsonNode node, StringBuilder output) {
        if (node.isObject()) {
            List<String> keys = node.propertyStream()
                    .map(Map.Entry::getKey)
                    .sorted(KEY_ORDER)
                    .toList();
            output.append('{');
            for (int index = 0; index < keys.size(); index++) {
                appendString(keys.get(index), output.append(index == 0 ? "" : ", "));
                appendNode(node.get(keys.get(index)), output.append(": "));
            }
            output.append('}');
        } else if (node.isArray()) {
            output.append('[');
            for (int index = 0; index < node.size(); index++) {
                appendNode(node.get(index), output.append(index == 0 ? "" : ", "));
            }
            output.append(']');
        } else if (node.isTextual()) {
            appendString(node.textValue(), output);
        } else {
            output.append(
                    node.isNumber()
                            ? NumberText.checkNumericRange(node.decimalValue()).toPlainString()
                            : node.asText());
            // A short number such as 1e100000 has a long plain form.
            AllocationBudget.checkBufferSize(output.length());
        }
    }
}
