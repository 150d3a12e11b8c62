package io.wharf.sql.function;

import io.wharf.data.Values;
import io.wharf.data.format.TextFormat;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The operators and functions of one-dimensional arrays, whose first subscript is 1. */
final class ArrayFunctions {
    private ArrayFunctions() {}

    static void defineAll(Registry registry, Registry setColumns) {
        registry.define("array_subscript(anyarray, int4) -> anyelement")
                .withSql("CASE WHEN {1} > 0 THEN list_extract({0}, {1}) END")
                .withJava(call ->
                        call.getInt(1) >= 1 && call.getInt(1) <= call.getList(0).size()
                                ? call.getList(0).get(call.getInt(1) - 1)
                                : null);
        registry.define("array_slice(anyarray, int4, int4) -> anyarray").withJava(call -> {
            List<?> elements = call.getList(0);
            int start = Math.clamp(call.getLong(1) - 1, 0, elements.size());
            return elements.subList(start, Math.clamp(call.getLong(2), start, elements.size()));
        });
        registry.define("cardinality(anyarray) -> int4")
                .withSql("len({0})")
                .withJava(call -> call.getList(0).size());
        registry.define("array_length, array_upper(anyarray, int4) -> int4")
                .withSql("CASE WHEN {1} = 1 THEN nullif(len({0}), 0) END")
                .withJava(call -> hasDimension(call) ? call.getList(0).size() : null);
        registry.define("array_lower(anyarray, int4) -> int4", "array_ndims(anyarray) -> int4")
                .withJava(call -> hasDimension(call) ? 1 : null);
        registry.define("array_dims(anyarray) -> text")
                .withJava(call -> hasDimension(call) ? "[1:" + call.getList(0).size() + "]" : null);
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
                                .filter(element -> !isSame(element, call.findValue(1)))
                                .toList());
        registry.define("array_replace(anyarray, anyelement, anyelement) -> anyarray")
                .withNullArguments()
                .withJava(call -> call.findValue(0) == null
                        ? null
                        : call.getList(0).stream()
                                .map(element -> isSame(element, call.findValue(1)) ? call.findValue(2) : element)
                                .toList());
        registry.define("array_reverse(anyarray) -> anyarray")
                .withJava(call -> call.getList(0).reversed());
        registry.define("array_sort(anyarray) -> anyarray")
                .withJava(call -> call.getList(0).stream()
                        .sorted(Comparator.nullsLast(Values::compareValues))
                        .toList());
    }

    private static void defineSearches(Registry registry) {
        defineContainment(registry, "@>", ArrayFunctions::containsAll);
        defineContainment(registry, "<@", (left, right) -> containsAll(right, left));
        defineContainment(registry, "&&", (left, right) -> right.stream().anyMatch(createMembershipTest(left)));
        registry.define("array_position(anyarray, anyelement) -> int4")
                .withNullArguments()
                .withJava(call -> findPositions(call).findFirst().orElse(null));
        registry.define("array_positions(anyarray, anyelement) -> int4[]")
                .withNullArguments()
                .withJava(call ->
                        call.findValue(0) == null ? null : findPositions(call).toList());
    }

    private static void defineContainment(Registry registry, String symbol, BiPredicate<List<?>, List<?>> test) {
        registry.define(symbol + "(anyarray, anyarray) -> bool")
                .withJava(call -> test.test(call.getList(0), call.getList(1)));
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
                .filter(index -> isSame(elements.get(index), call.findValue(1)))
                .mapToObj(index -> index + 1L);
    }

    private static boolean hasDimension(Arguments call) {
        return !call.getList(0).isEmpty() && call.getInt(1, 1) == 1;
    }

    private static boolean isSame(@Nullable Object left, @Nullable Object right) {
        return (left == null || right == null) ? Objects.equals(left, right) : Values.compareValues(left, right) == 0;
    }

    private static List<?> findList(Arguments call, int index) {
        return call.findValue(index) == null ? List.of() : call.getList(index);
    }

    private static List<?> concatenateLists(List<?> first, List<?> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }

    private static String joinElements(Arguments call) {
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
        List<String> fields = call.findValue(1) == null || text.isEmpty()
                ? text.codePoints().mapToObj(Character::toString).toList()
                : StringFunctions.splitText(text, call.getText(1));
        return fields.stream()
                .map(field -> field.equals(call.findValue(2)) ? null : field)
                .toList();
    }
}
