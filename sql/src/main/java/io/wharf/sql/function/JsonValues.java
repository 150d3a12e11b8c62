package io.wharf.sql.function;

import com.google.common.primitives.Ints;
import io.wharf.common.CancellationPoints;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.format.JsonText;
import io.wharf.data.format.TextFormat;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Takes JSON text apart and builds it. A child is a substring of its parent, which keeps the spelling of a json value and
 * the normal form of a jsonb value.
 */
final class JsonValues {
    /** A member of an object, or with an empty key an element of an array. */
    record Child(String key, String json) {}

    private static final Pattern STRING = Pattern.compile("\"(?:[^\"\\\\]++|\\\\.)*+\"");

    private static final int CHARACTERS_PER_STEP = 16;

    private JsonValues() {}

    /** A cancellation point for a function that scans {@code json} repeatedly. */
    static void reportScan(String json) {
        CancellationPoints.reportSteps(1L + json.length() / CHARACTERS_PER_STEP);
    }

    /** Throws if a string anywhere in the valid JSON {@code json} has an escape that no text value can hold. */
    static void checkEscapes(String json) {
        if (json.contains("\\u")) {
            STRING.matcher(json)
                    .results()
                    .forEach(string -> JsonCursor.unquoteString(json, string.start(), string.end()));
        }
    }

    static boolean hasType(String json, String typeName) {
        return JsonText.getTypeName(json).equals(typeName);
    }

    /** Returns the children of the valid JSON {@code json}; none if it is a scalar. */
    static List<Child> listChildren(String json) {
        List<Child> children = new ArrayList<>();
        for (JsonCursor cursor = new JsonCursor(json); cursor.advanceChild(); ) {
            children.add(new Child(cursor.getKey(), cursor.getValue()));
        }
        return children;
    }

    /** As {@link #listChildren}, but throws 22023 unless {@code json} has the type {@code typeName}. */
    static List<Child> listChildren(String json, String typeName) {
        if (!hasType(json, typeName)) {
            throw Results.createInvalidParameter(
                    "expected a JSON " + typeName + ", but got a JSON " + JsonText.getTypeName(json));
        }
        return listChildren(json);
    }

    /** Returns the last member named {@code key}. */
    static @Nullable String findMember(String json, String key) {
        String member = null;
        for (JsonCursor cursor = new JsonCursor(json); cursor.isObject() && cursor.advanceChild(); ) {
            member = cursor.hasKey(key) ? cursor.getValue() : member;
        }
        return member;
    }

    /** Like {@link #findMember} for jsonb, whose keys are unique. */
    static @Nullable String findUniqueMember(String json, String key) {
        for (JsonCursor cursor = new JsonCursor(json); cursor.isObject() && cursor.advanceChild(); ) {
            if (cursor.hasKey(key)) {
                return cursor.getValue();
            }
        }
        return null;
    }

    /** A negative {@code index} counts from the end. */
    static @Nullable String findElement(String json, int index) {
        List<Child> elements = hasType(json, "array") ? listChildren(json) : List.of();
        int position = index < 0 ? elements.size() + index : index;
        return position >= 0 && position < elements.size() ? elements.get(position).json : null;
    }

    static @Nullable String findPath(String json, List<?> path) {
        // For an empty path, PostgreSQL keeps the white space before a scalar.
        String current = hasType(json, "object") || hasType(json, "array") ? json.strip() : json.stripTrailing();
        for (Object step : path) {
            if (current == null || step == null) {
                return null;
            }
            reportScan(current);
            Integer index = parsePathIndex((String) step);
            current = index != null && hasType(current, "array")
                    ? findElement(current, index)
                    : findMember(current, (String) step);
        }
        return current;
    }

    /** Returns null unless {@code step} is an integer, which may follow white space and a plus sign. */
    static @Nullable Integer parsePathIndex(String step) {
        String number = step.stripLeading();
        return Ints.tryParse(number.startsWith("+") && !number.startsWith("+-") ? number.substring(1) : number);
    }

    /** Returns a JSON string without its quotes and escapes, JSON null as NULL, and anything else unchanged. */
    static @Nullable String convertToText(@Nullable String json) {
        if (json == null || hasType(json, "null")) {
            return null;
        }
        return hasType(json, "string") ? JsonCursor.unquoteString(json, 0, json.length()) : json;
    }

    /** Returns what {@code to_json} returns, with NULL as JSON null. */
    static String convertToJson(@Nullable Object value, SqlType type, ZoneId timeZone) {
        if (value == null || value instanceof Boolean) {
            return String.valueOf(value);
        }
        if (value instanceof List<?> elements) {
            return joinElements(elements, Objects.requireNonNull(type.elementType()), ",", timeZone);
        }
        String text = TextFormat.formatValue(value, type, timeZone);
        return switch (type.kind()) {
            case JSON, JSONB, SMALLINT, INTEGER, BIGINT, NUMERIC -> text;
            case REAL, DOUBLE -> Double.isFinite((Double) value) ? text : quoteString(text);
            case TIMESTAMP, TIMESTAMPTZ ->
                quoteString(text.replaceFirst(" ", "T").replaceFirst("(T[\\d:.]+[+-]\\d\\d)( BC)?$", "$1:00$2"));
            default -> quoteString(text);
        };
    }

    static String joinElements(List<?> elements, SqlType elementType, String separator, ZoneId timeZone) {
        return elements.stream()
                .map(element -> convertToJson(element, elementType, timeZone))
                .collect(Collectors.joining(separator, "[", "]"));
    }

    /** Returns one member of an object, spelled as {@code json_build_object} does. */
    static String formatMember(
            @Nullable Object key, SqlType keyType, @Nullable Object value, SqlType valueType, ZoneId timeZone) {
        if (key == null) {
            throw new WharfException(SqlState.NULL_VALUE_NOT_ALLOWED, "null value not allowed for object key");
        }
        if (keyType.kind() == TypeKind.ARRAY || keyType.kind() == TypeKind.JSON || keyType.kind() == TypeKind.JSONB) {
            throw Results.createInvalidParameter("object key must be scalar, but has type " + keyType);
        }
        String keyJson = convertToJson(key, keyType, timeZone);
        return (hasType(keyJson, "string") ? keyJson : quoteString(keyJson)) + " : "
                + convertToJson(value, valueType, timeZone);
    }

    static String quoteString(String text) {
        StringBuilder output = new StringBuilder();
        JsonText.appendString(text, output);
        return output.toString();
    }

    static String normalizeJsonb(String json) {
        return JsonText.formatJsonb(JsonText.parseJson(json));
    }
}
