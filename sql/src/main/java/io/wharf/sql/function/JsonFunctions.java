package io.wharf.sql.function;

import io.wharf.common.WharfException;
import io.wharf.data.TypeKind;
import io.wharf.data.format.JsonText;
import io.wharf.sql.function.AggregateForm.Part;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The operators, functions and aggregates that json and jsonb share. */
final class JsonFunctions {
    private final String type;
    private final UnaryOperator<String> finishValue;

    private JsonFunctions(String type, UnaryOperator<String> finishValue) {
        this.type = type;
        this.finishValue = finishValue;
    }

    static void defineAll(Registry registry, Registry aggregates, Registry setColumns) {
        for (JsonFunctions functions : List.of(
                new JsonFunctions("json", json -> json), new JsonFunctions("jsonb", JsonValues::normalizeJsonb))) {
            functions.defineAccessors(registry);
            functions.defineConstructors(registry);
            functions.defineAggregates(aggregates);
            functions.defineSetColumns(setColumns);
        }
        registry.define("array_to_json(anyarray) -> json").withTimeZone().withJava(call -> convertArgument(call, 0));
        registry.define("wharf_row_to_json(any...) -> json")
                .withFailureRule(FailureRule.PARTIAL)
                .withTimeZone()
                .withNullArguments()
                .withJava(JsonFunctions::convertRow);
        aggregates
                .define("wharf_json_row_agg(any) -> json")
                .withParts(site -> List.of(AggregateFunctions.collectValues(site, 0)))
                .withJava(call -> joinRows(call.getList(0)));
    }

    /** The first argument tells whether NULLs may stand for an absent row. Names and values alternate after it. */
    private static String convertRow(Arguments call) {
        StringJoiner members = new StringJoiner(",", "{", "}");
        boolean mayBeAbsent = call.getBoolean(0);
        for (int index = 1; index < call.size(); index += 2) {
            mayBeAbsent &= call.findValue(index + 1) == null;
            members.add(JsonValues.quoteString(call.getText(index)) + ":" + convertArgument(call, index + 1));
        }
        if (mayBeAbsent) {
            throw WharfException.createUnsupported(
                            "in an outer join or a write, a whole-row reference to a row of only NULLs")
                    .withHint("Write CASE WHEN t.column IS NOT NULL THEN to_json(t) END.");
        }
        return members.toString();
    }

    /** PostgreSQL starts a new line for each row but the first, unless it is NULL. */
    private static String joinRows(List<?> rows) {
        return IntStream.range(0, rows.size())
                .mapToObj(index -> (index > 0 && rows.get(index) != null ? "\n " : "") + rows.get(index))
                .collect(Collectors.joining(", ", "[", "]"));
    }

    private static String convertArgument(Arguments call, int index) {
        return JsonValues.convertToJson(call.findValue(index), call.getType(index), call.getTimeZone());
    }

    private void defineAccessors(Registry registry) {
        defineAccessor(registry, "->", "->>", "text", call -> JsonValues.findMember(call.getText(0), call.getText(1)));
        defineAccessor(
                registry,
                "->",
                "->>",
                "int4",
                call -> JsonValues.findElement(wrapScalar(call.getText(0)), call.getInt(1)));
        defineAccessor(registry, "#>", "#>>", "text[]", call -> JsonValues.findPath(call.getText(0), call.getList(1)));
        defineAccessor(
                registry,
                type + "_extract_path",
                type + "_extract_path_text",
                "text...",
                call -> JsonValues.findPath(
                        call.getText(0),
                        IntStream.range(1, call.size()).mapToObj(call::getText).toList()));
        registry.define(type + "_typeof(" + type + ") -> text").withJava(call -> JsonText.getTypeName(call.getText(0)));
        registry.define(type + "_array_length(" + type + ") -> int4")
                .withFailureRule(FailureRule.PARTIAL)
                .withJava(call ->
                        JsonValues.listChildren(call.getText(0), "array").size());
    }

    /** PostgreSQL stores a jsonb scalar as an array of one element, and its subscript operator shows that. */
    private String wrapScalar(String json) {
        return type.equals("jsonb") && !json.startsWith("[") && !json.startsWith("{") ? "[" + json + "]" : json;
    }

    private void defineAccessor(
            Registry registry, String jsonName, String textName, String parameter, Definition.JavaForm accessor) {
        String parameters = "(" + type + ", " + parameter + ") -> ";
        FailureRule rule = type.equals("jsonb") ? FailureRule.LEAKPROOF : FailureRule.FALLIBLE;
        Definition.JavaForm checkedAccessor = addEscapeCheck(accessor);
        registry.define(jsonName + parameters + type).withFailureRule(rule).withJava(checkedAccessor);
        registry.define(textName + parameters + "text")
                .withFailureRule(rule)
                .withJava(call -> JsonValues.convertToText((String) checkedAccessor.compute(call)));
    }

    /** PostgreSQL unescapes every string of a json argument, not only those of the result. jsonb is checked on input. */
    private Definition.JavaForm addEscapeCheck(Definition.JavaForm form) {
        return type.equals("jsonb")
                ? form
                : call -> {
                    JsonValues.checkEscapes(call.getText(0));
                    return form.compute(call);
                };
    }

    private void defineConstructors(Registry registry) {
        registry.define("to_" + type + "(any) -> " + type)
                .withTimeZone()
                .withJava(call -> finishValue.apply(convertArgument(call, 0)));
        registry.define(type + "_build_array(any?...) -> " + type)
                .withTimeZone()
                .withNullArguments()
                .withJava(call -> finishValue.apply(IntStream.range(0, call.size())
                        .mapToObj(index -> convertArgument(call, index))
                        .collect(Collectors.joining(", ", "[", "]"))));
        registry.define(type + "_build_object(any?...) -> " + type)
                .withTimeZone()
                .withNullArguments()
                .withJava(call -> {
                    if (call.size() % 2 != 0) {
                        throw Results.createInvalidParameter("argument list must have even number of elements");
                    }
                    return finishValue.apply(IntStream.iterate(0, index -> index < call.size(), index -> index + 2)
                            .mapToObj(index -> JsonValues.formatMember(
                                    call.findValue(index),
                                    call.getType(index),
                                    call.findValue(index + 1),
                                    call.getType(index + 1),
                                    call.getTimeZone()))
                            .collect(Collectors.joining(", ", "{", "}")));
                });
    }

    private void defineAggregates(Registry aggregates) {
        Function<CallSite, List<Part>> collectArguments =
                site -> IntStream.range(0, site.argumentTypes().size())
                        .mapToObj(index -> AggregateFunctions.collectValues(site, index))
                        .toList();
        aggregates
                .define(type + "_agg(any) -> " + type)
                .withParts(collectArguments)
                .withJava(call -> {
                    String separator = call.getElementType(0).kind() == TypeKind.ARRAY ? ", \n " : ", ";
                    return finishValue.apply(JsonValues.joinElements(
                            call.getList(0), call.getElementType(0), separator, call.getTimeZone()));
                });
        aggregates
                .define(type + "_object_agg(any, any) -> " + type)
                .withParts(collectArguments)
                .withJava(call ->
                        finishValue.apply(IntStream.range(0, call.getList(0).size())
                                .mapToObj(index -> JsonValues.formatMember(
                                        call.getList(0).get(index),
                                        call.getElementType(0),
                                        call.getList(1).get(index),
                                        call.getElementType(1),
                                        call.getTimeZone()))
                                .collect(Collectors.joining(", ", "{ ", " }"))));
    }

    private void defineSetColumns(Registry setColumns) {
        Function<JsonValues.Child, @Nullable String> getText = child -> JsonValues.convertToText(child.json());
        for (String name : List.of("_object_keys", "_each.key", "_each_text.key")) {
            defineSetColumn(setColumns, name, "object", "text", JsonValues.Child::key);
        }
        defineSetColumn(setColumns, "_each.value", "object", type, JsonValues.Child::json);
        defineSetColumn(setColumns, "_each_text.value", "object", "text", getText);
        defineSetColumn(setColumns, "_array_elements.value", "array", type, JsonValues.Child::json);
        defineSetColumn(setColumns, "_array_elements_text.value", "array", "text", getText);
    }

    private void defineSetColumn(
            Registry setColumns,
            String nameSuffix,
            String containerType,
            String columnType,
            Function<JsonValues.Child, @Nullable String> column) {
        Definition.JavaForm form = call -> JsonValues.listChildren(call.getText(0), containerType).stream()
                .map(column)
                .toList();
        setColumns
                .define(type + nameSuffix + "(" + type + ") -> " + columnType + "[]")
                .withJava(nameSuffix.equals("_array_elements.value") ? form : addEscapeCheck(form));
    }
}
