package io.wharf.sql.function;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.wharf.common.AllocationBudget;
import io.wharf.common.CancellationPoints;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.format.JsonText;
import io.wharf.data.format.TextFormat;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The containment tests and edits that only jsonb has. */
public final class JsonbFunctions {
    private JsonbFunctions() {}

    static void defineAll(Registry registry) {
        registry.define("@>(jsonb, jsonb) -> bool")
                .withFailureRule(FailureRule.LEAKPROOF)
                .withJava(call -> containsDocument(call.getText(0), call.getText(1)));
        registry.define("<@(jsonb, jsonb) -> bool")
                .withFailureRule(FailureRule.LEAKPROOF)
                .withJava(call -> containsDocument(call.getText(1), call.getText(0)));
        registry.define("?, jsonb_exists(jsonb, text) -> bool")
                .withFailureRule(FailureRule.LEAKPROOF)
                .withJava(call -> listKeys(call.getText(0)).contains(call.getText(1)));
        registry.define("?|(jsonb, text[]) -> bool")
                .withFailureRule(FailureRule.LEAKPROOF)
                .withJava(call -> !Collections.disjoint(listKeys(call.getText(0)), listNames(call.getValue(1))));
        registry.define("?&(jsonb, text[]) -> bool")
                .withFailureRule(FailureRule.LEAKPROOF)
                .withJava(call -> listKeys(call.getText(0)).containsAll(listNames(call.getValue(1))));
        registry.define("||(jsonb, jsonb) -> jsonb")
                .withJava(call ->
                        JsonText.formatJsonb(concatenateValues(parseArgument(call, 0), parseArgument(call, 1))));
        registry.define("array_subscript(jsonb, T) -> jsonb for T in text, int4")
                .withJava(call -> JsonValues.findPath(
                        call.getText(0), List.of(call.getValue(1).toString())));
        registry.define("wharf_jsonb_equality_key(jsonb) -> text")
                .withFailureRule(FailureRule.LEAKPROOF)
                .withJava(call -> stripTrailingZeros(call.getText(0)));
        registry.define("jsonb_pretty(jsonb) -> text").withJava(call -> indentJson(call.getText(0), "\n"));
        defineEdit(
                registry,
                "-(jsonb, T) -> jsonb for T in text, text[]",
                (root, call) -> removeKeys(checkContainer(root), listNames(call.getValue(1))));
        defineEdit(registry, "-(jsonb, int4) -> jsonb", (root, call) -> {
            if (!root.isArray()) {
                throw Results.createInvalidParameter("cannot delete from a scalar or an object using an integer index");
            }
            editPath(root, List.of(call.getValue(1).toString()), null, false);
        });
        defineEdit(
                registry,
                "#-(jsonb, text[]) -> jsonb",
                (root, call) -> editDocument(root, call.getList(1), null, false));
        defineEdit(
                registry,
                "jsonb_set(jsonb, text[], jsonb, bool?) -> jsonb",
                (root, call) -> editDocument(
                        root, call.getList(1), parseArgument(call, 2), call.size() < 4 || call.getBoolean(3)));
        defineEdit(registry, "jsonb_strip_nulls(jsonb) -> jsonb", (root, _) -> removeNullMembers(root));
        defineArrayExtreme(registry, "max", 1);
        defineArrayExtreme(registry, "min", -1);
    }

    /** The argument has the texts of the compared arrays, because arrays do not nest. */
    private static void defineArrayExtreme(Registry registry, String aggregateName, int direction) {
        SqlType type = SqlType.createArray(SqlType.JSONB);
        registry.define("wharf_jsonb_array_" + aggregateName + "(text[]) -> jsonb[]")
                .withJava(call -> call.getList(0).stream()
                        .filter(Objects::nonNull)
                        .map(text -> TextFormat.parseValue((String) text, type, ZoneOffset.UTC))
                        .max((left, right) -> direction * JsonbOrder.compareValues(left, right, type))
                        .orElse(null));
    }

    /** Returns the normal form {@code json} without the zeros that end its numbers' fractions, so that equal values have equal text. */
    static String stripTrailingZeros(String json) {
        StringBuilder output = new StringBuilder();
        boolean quoted = false;
        int copiedEnd = 0;
        for (int index = 0; index < json.length(); index++) {
            char character = json.charAt(index);
            quoted ^= character == '"';
            if (character == '\\') {
                index++;
            } else if (character == '.' && !quoted) {
                int significantEnd = index;
                while (index + 1 < json.length() && Character.isDigit(json.charAt(index + 1))) {
                    significantEnd = json.charAt(++index) == '0' ? significantEnd : index + 1;
                }
                output.append(json, copiedEnd, significantEnd);
                copiedEnd = index + 1;
            }
        }
        return copiedEnd == 0
                ? json
                : output.append(json, copiedEnd, json.length()).toString();
    }

    private static void defineEdit(Registry registry, String signature, BiConsumer<JsonNode, Arguments> edit) {
        registry.define(signature).withJava(call -> {
            JsonNode root = parseArgument(call, 0);
            edit.accept(root, call);
            return JsonText.formatJsonb(root);
        });
    }

    private static JsonNode parseArgument(Arguments call, int index) {
        return JsonText.parseJson(call.getText(index));
    }

    private static JsonNode checkContainer(JsonNode node) {
        if (!node.isContainerNode()) {
            throw Results.createInvalidParameter("cannot change a path in a jsonb scalar");
        }
        return node;
    }

    /** Returns the non-NULL names of a text or a text array. */
    private static Set<String> listNames(Object value) {
        return value instanceof List<?> names
                ? names.stream()
                        .filter(Objects::nonNull)
                        .map(String.class::cast)
                        .collect(Collectors.toSet())
                : Set.of((String) value);
    }

    /** Returns the keys of an object, or else the strings at the top level. */
    private static Set<String> listKeys(String json) {
        Set<String> keys = new HashSet<>();
        for (JsonCursor cursor = new JsonCursor(isScalar(json) ? "[" + json + "]" : json); cursor.advanceChild(); ) {
            if (cursor.isObject()) {
                keys.add(cursor.getKey());
            } else if (cursor.getValue().startsWith("\"")) {
                keys.add(JsonValues.convertToText(cursor.getValue()));
            }
        }
        return keys;
    }

    private static boolean isScalar(String json) {
        return json.charAt(0) != '{' && json.charAt(0) != '[';
    }

    private static ArrayNode wrapInArray(JsonNode node) {
        return node instanceof ArrayNode array
                ? array
                : JsonNodeFactory.instance.arrayNode().add(node);
    }

    /** Only at the top level does an array also contain a bare scalar. */
    private static boolean containsDocument(String container, String part) {
        return containsValue(container, container.charAt(0) == '[' && isScalar(part) ? "[" + part + "]" : part);
    }

    /** Both arguments are in the normal form. */
    private static boolean containsValue(String container, String part) {
        if (container.charAt(0) != part.charAt(0)) {
            return false;
        }
        if (isScalar(part)) {
            return container.equals(part)
                    || (part.charAt(0) != '"' && stripTrailingZeros(container).equals(stripTrailingZeros(part)));
        }
        for (JsonCursor children = new JsonCursor(part); children.advanceChild(); ) {
            if (!containsChild(container, children.getKey(), children.getValue())) {
                return false;
            }
        }
        return true;
    }

    private static boolean containsChild(String container, String key, String value) {
        JsonValues.reportScan(container);
        if (container.charAt(0) == '{') {
            String member = JsonValues.findUniqueMember(container, key);
            return member != null && containsValue(member, value);
        }
        return JsonValues.listChildren(container).stream().anyMatch(element -> containsValue(element.json(), value));
    }

    /** Returns the scalars that {@code json} has under object keys alone, by path. A document that contains {@code json} has equal ones. */
    public static Map<List<String>, String> listScalarMembers(String json) {
        Map<List<String>, String> scalars = new LinkedHashMap<>();
        for (JsonCursor members = new JsonCursor(json); members.isObject() && members.advanceChild(); ) {
            String key = members.getKey();
            if (isScalar(members.getValue())) {
                scalars.put(List.of(key), members.getValue());
            } else {
                listScalarMembers(members.getValue())
                        .forEach((path, value) -> scalars.put(
                                Stream.concat(Stream.of(key), path.stream()).toList(), value));
            }
        }
        return scalars;
    }

    private static JsonNode concatenateValues(JsonNode left, JsonNode right) {
        return left instanceof ObjectNode first && right instanceof ObjectNode second
                ? first.setAll(second)
                : wrapInArray(left).addAll(wrapInArray(right));
    }

    private static void removeKeys(JsonNode container, Set<String> keys) {
        if (container instanceof ObjectNode object) {
            object.remove(keys);
        } else {
            ((ArrayNode) container).removeIf(element -> element.isTextual() && keys.contains(element.textValue()));
        }
    }

    private static void removeNullMembers(JsonNode node) {
        if (node instanceof ObjectNode object) {
            object.removeIf(JsonNode::isNull);
        }
        node.forEach(JsonbFunctions::removeNullMembers);
    }

    /** PostgreSQL does not validate {@code path} if the document is empty and nothing can be added. */
    private static void editDocument(JsonNode root, List<?> path, @Nullable JsonNode value, boolean createsMissing) {
        if (!checkContainer(root).isEmpty() || createsMissing) {
            editPath(root, path, value, createsMissing);
        }
    }

    /** Replaces the value at {@code path}, or removes it if {@code value} is null. */
    private static void editPath(JsonNode node, List<?> path, @Nullable JsonNode value, boolean createsMissing) {
        if (path.isEmpty() || node.isMissingNode()) {
            return;
        }
        if (!(path.getFirst() instanceof String step)) {
            throw new WharfException(SqlState.NULL_VALUE_NOT_ALLOWED, "path element is null");
        }
        if (!node.isContainerNode()) {
            return;
        }
        int index = node.isArray() ? parseIndex(step, node.size()) : -1;
        JsonNode child = node.isArray() ? node.path(index) : node.path(step);
        if (path.size() > 1) {
            editPath(child, path.subList(1, path.size()), value, createsMissing);
        } else if (createsMissing || !child.isMissingNode()) {
            replaceChild(node, step, index, value);
        }
    }

    private static void replaceChild(JsonNode container, String key, int index, @Nullable JsonNode value) {
        if (container instanceof ArrayNode array) {
            array.remove(index);
            if (value != null) {
                array.insert(index, value);
            }
        } else if (value == null) {
            ((ObjectNode) container).remove(key);
        } else {
            ((ObjectNode) container).set(key, value);
        }
    }

    private static int parseIndex(String step, int size) {
        Integer index = JsonValues.parsePathIndex(step);
        if (index == null) {
            throw new WharfException(
                    SqlState.INVALID_TEXT_REPRESENTATION, "path element is not an integer: \"" + step + "\"");
        }
        return index < 0 ? size + index : index;
    }

    private static String indentJson(String json, String lineStart) {
        StringBuilder output = new StringBuilder();
        appendIndented(json, lineStart, 0, output);
        return output.toString();
    }

    /** {@code retainedLength} is the length of the copies that the enclosing levels hold. */
    private static void appendIndented(String json, String lineStart, long retainedLength, StringBuilder output) {
        CancellationPoints.reportStep();
        AllocationBudget.checkBufferSize(retainedLength + output.length());
        boolean isObject = JsonValues.hasType(json, "object");
        if (!isObject && !JsonValues.hasType(json, "array")) {
            output.append(json);
            return;
        }
        String childLineStart = lineStart + "    ";
        String separator = "";
        output.append(isObject ? '{' : '[');
        for (var child : JsonValues.listChildren(json)) {
            output.append(separator)
                    .append(childLineStart)
                    .append(isObject ? JsonValues.quoteString(child.key()) + ": " : "");
            appendIndented(child.json(), childLineStart, retainedLength + json.length(), output);
            separator = ",";
        }
        output.append(lineStart).append(isObject ? '}' : ']');
    }
}
