package io.wharf.sql.function;

import io.wharf.common.AllocationBudget;
import io.wharf.data.SqlType;
import io.wharf.data.ValueSizes;
import io.wharf.data.Values;
import io.wharf.data.format.TextFormat;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The operators and functions of one-dimensional arrays. */
final class ArrayFunctions {
    private ArrayFunctions() {}

    static void defineAll(Registry registry, Registry setColumns) {
        defineSubscripts(registry, "", 1);
        defineSubscripts(registry, FunctionCatalog.ZERO_BASED_SUFFIX, 0);
        registry.define("cardinality(anyarray) -> int4")
                .withFailureRule(FailureRule.LEAKPROOF)
                .withSql("len({0})")
                .withJava(call -> call.getList(0).size());
        registry.define("array_length(anyarray, int4) -> int4")
                .withFailureRule(FailureRule.LEAKPROOF)
                .withSql("CASE WHEN {1} = 1 THEN nullif(len({0}), 0) END")
                .withJava(call -> hasDimension(call) ? call.getList(0).size() : null);
        registry.define("array_ndims(anyarray) -> int4").withJava(call -> hasDimension(call) ? 1 : null);
        defineEdits(registry);
        defineSearches(registry);
        registry.define("array_to_string(anyarray, text, text?) -> text")
                .withTimeZone()
                .withNullArguments()
                .withJava(call -> call.findValue(0) == null || call.findValue(1) == null ? null : joinElements(call));
        registry.define("string_to_array(text, text, text?) -> text[]")
                .withNullArguments()
                .withJava(ArrayFunctions::splitText);
        setColumns
                .define("string_to_table(text, text, text?) -> text[]")
                .withNullArguments()
                .withJava(ArrayFunctions::splitText);
    }

    private static void defineEdits(Registry registry) {
        registry.define("||, array_cat(anyarray, anyarray) -> anyarray")
                .withNullArguments()
                .withJava(call -> call.findValue(0) == null && call.findValue(1) == null
                        ? null
                        : concatenateLists(findList(call, 0), findList(call, 1)));
        registry.define("||, array_append(anyarray, anyelement) -> anyarray")
                .withNullArguments()
                .withJava(call -> concatenateLists(findList(call, 0), Collections.singletonList(call.findValue(1))));
        registry.define("||, array_prepend(anyelement, anyarray) -> anyarray")
                .withNullArguments()
                .withJava(call -> concatenateLists(Collections.singletonList(call.findValue(0)), findList(call, 1)));
        registry.define("array_remove(anyarray, anyelement) -> anyarray")
                .withNullArguments()
                .withJava(call -> call.findValue(0) == null
                        ? null
                        : call.getList(0).stream()
                                .filter(element -> !isSearchedValue(element, call))
                                .toList());
        registry.define("array_replace(anyarray, anyelement, anyelement) -> anyarray")
                .withNullArguments()
                .withJava(call -> call.findValue(0) == null
                        ? null
                        : call.getList(0).stream()
                                .map(element -> isSearchedValue(element, call) ? call.findValue(2) : element)
                                .toList());
        registry.define("array_reverse(anyarray) -> anyarray")
                .withJava(call -> call.getList(0).reversed());
        registry.define("array_sort(anyarray) -> anyarray")
                .withJava(call -> call.getList(0).stream()
                        .sorted((left, right) -> JsonbOrder.compareValues(left, right, call.getElementType(0)))
                        .toList());
    }

    /** Defines the functions that take or return subscripts, for arrays whose first subscript is {@code lowerBound}. */
    private static void defineSubscripts(Registry registry, String suffix, int lowerBound) {
        int shift = 1 - lowerBound;
        registry.define("array_subscript" + suffix + "(anyarray, int4) -> anyelement")
                .withFailureRule(FailureRule.LEAKPROOF)
                .withSql("CASE WHEN {1} >= %d THEN list_extract({0}, CAST({1} AS BIGINT) + %d) END"
                        .formatted(lowerBound, shift))
                .withJava(call -> {
                    long index = call.getLong(1) - lowerBound;
                    return index >= 0 && index < call.getList(0).size()
                            ? call.getList(0).get((int) index)
                            : null;
                });
        registry.define("array_slice" + suffix + "(anyarray, int4, int4) -> anyarray")
                .withJava(call -> {
                    List<?> elements = call.getList(0);
                    int start = Math.clamp(call.getLong(1) - lowerBound, 0, elements.size());
                    return elements.subList(start, Math.clamp(call.getLong(2) + shift, start, elements.size()));
                });
        registry.define("array_lower" + suffix + "(anyarray, int4) -> int4")
                .withJava(call -> hasDimension(call) ? lowerBound : null);
        registry.define("array_upper" + suffix + "(anyarray, int4) -> int4")
                .withSql("CASE WHEN {1} = 1 THEN nullif(len({0}), 0) - " + shift + " END")
                .withJava(call -> hasDimension(call) ? call.getList(0).size() - shift : null);
        registry.define("array_dims" + suffix + "(anyarray) -> text")
                .withJava(call -> hasDimension(call)
                        ? "[" + lowerBound + ":" + (call.getList(0).size() - shift) + "]"
                        : null);
        registry.define("array_position" + suffix + "(anyarray, anyelement) -> int4")
                .withFailureRule(FailureRule.LEAKPROOF)
                .withNullArguments()
                .withJava(call -> findPositions(call)
                        .map(position -> position - shift)
                        .findFirst()
                        .orElse(null));
        registry.define("array_positions" + suffix + "(anyarray, anyelement) -> int4[]")
                .withNullArguments()
                .withJava(call -> call.findValue(0) == null
                        ? null
                        : findPositions(call).map(position -> position - shift).toList());
    }

    private static void defineSearches(Registry registry) {
        defineContainment(registry, "@>", ArrayFunctions::containsAll);
        defineContainment(registry, "<@", (left, right) -> containsAll(right, left));
        defineContainment(registry, "&&", (left, right) -> right.stream().anyMatch(createMembershipTest(left)));
    }

    private static void defineContainment(Registry registry, String symbol, BiPredicate<List<?>, List<?>> test) {
        registry.define(symbol + "(anyarray, anyarray) -> bool")
                .withFailureRule(FailureRule.LEAKPROOF)
                .withJava(call -> test.test(listEqualityKeys(call, 0), listEqualityKeys(call, 1)));
    }

    private static boolean containsAll(List<?> container, List<?> elements) {
        return elements.stream().allMatch(createMembershipTest(container));
    }

    /** NULL is a member of no array. */
    private static Predicate<@Nullable Object> createMembershipTest(List<?> container) {
        Set<Object> keys = container.stream()
                .filter(Objects::nonNull)
                .map(Values::normalizeValue)
                .collect(Collectors.toSet());
        return element -> element != null && keys.contains(Values.normalizeValue(element));
    }

    private static Stream<Long> findPositions(Arguments call) {
        List<?> elements = findList(call, 0);
        return IntStream.range(0, elements.size())
                .filter(index -> isSearchedValue(elements.get(index), call))
                .mapToObj(index -> index + 1L);
    }

    private static boolean hasDimension(Arguments call) {
        return !call.getList(0).isEmpty() && call.getInt(1, 1) == 1;
    }

    /** Returns whether {@code element} is not distinct from argument 1 of {@code call}. */
    private static boolean isSearchedValue(@Nullable Object element, Arguments call) {
        Object value = call.findValue(1);
        if (value instanceof String json && call.getType(1).equals(SqlType.JSONB)) {
            JsonValues.reportScan(json);
        }
        return (element == null || value == null)
                ? Objects.equals(element, value)
                : Values.compareValues(
                                FunctionCatalog.toEqualityKey(element, call.getType(1)),
                                FunctionCatalog.toEqualityKey(value, call.getType(1)))
                        == 0;
    }

    private static List<?> listEqualityKeys(Arguments call, int index) {
        return call.getList(index).stream()
                .map(element ->
                        element == null ? null : FunctionCatalog.toEqualityKey(element, call.getElementType(index)))
                .toList();
    }

    private static List<?> findList(Arguments call, int index) {
        return call.findValue(index) == null ? List.of() : call.getList(index);
    }

    private static List<?> concatenateLists(List<?> first, List<?> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }

    private static String joinElements(Arguments call) {
        long nullTextLength = call.findValue(2) instanceof String text ? text.length() : 0;
        AllocationBudget.checkValueSize(
                (call.getText(1).length() + nullTextLength) * call.getList(0).size());
        return call.getList(0).stream()
                .map(element -> element == null
                        ? (String) call.findValue(2)
                        : TextFormat.formatValue(element, call.getElementType(0), call.getTimeZone()))
                .filter(Objects::nonNull)
                .collect(Collectors.joining(call.getText(1)));
    }

    /** A NULL delimiter splits into characters, and a field that equals argument 2 becomes NULL. */
    private static @Nullable List<?> splitText(Arguments call) {
        if (!(call.findValue(0) instanceof String text)) {
            return null;
        }
        AllocationBudget.checkBufferSize(
                call.findValue(1) == null ? (long) ValueSizes.BOXED_VALUE_BYTES * text.length() : 0);
        List<String> fields = call.findValue(1) == null || text.isEmpty()
                ? text.codePoints().mapToObj(Character::toString).toList()
                : StringFunctions.splitText(text, call.getText(1));
        return fields.stream()
                .map(field -> field.equals(call.findValue(2)) ? null : field)
                .toList();
    }
}
