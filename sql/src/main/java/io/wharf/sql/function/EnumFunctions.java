package io.wharf.sql.function;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.util.List;
import java.util.function.UnaryOperator;

/** Converts between the labels of an enum and their ranks, which start at 1. The second argument lists all labels. */
final class EnumFunctions {
    private EnumFunctions() {}

    static void defineAll(Registry registry) {
        registry.define("wharf_check_label(T, text[], text) -> T for T in text, text[]")
                .withJava(call -> mapElements(call.getValue(0), label -> {
                    if (!getLabels(call).contains(label)) {
                        throw new WharfException(
                                SqlState.INVALID_TEXT_REPRESENTATION,
                                "invalid input value for enum %s: \"%s\"".formatted(call.getText(2), label));
                    }
                    return label;
                }));
        registry.define("wharf_rank_labels(text[], text[]) -> int4[]")
                .withJava(call ->
                        mapElements(call.getValue(0), label -> getLabels(call).indexOf(label) + 1L));
        registry.define("wharf_select_labels(int4[], text[]) -> text[]")
                .withJava(call ->
                        mapElements(call.getValue(0), rank -> getLabels(call).get(((Long) rank).intValue() - 1)));
    }

    private static List<?> getLabels(Arguments call) {
        return (List<?>) call.getValue(1);
    }

    private static Object mapElements(Object value, UnaryOperator<Object> mapper) {
        return value instanceof List<?> elements
                ? elements.stream()
                        .map(element -> element == null ? null : mapper.apply(element))
                        .toList()
                : mapper.apply(value);
    }
}
