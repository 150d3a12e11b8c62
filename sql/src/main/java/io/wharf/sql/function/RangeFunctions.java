package io.wharf.sql.function;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.RangeValue;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The constructors, operators and functions of ranges. */
final class RangeFunctions {
    private static final String FOR_RANGES = " for T in int4range, int8range, daterange, tsrange, tstzrange";
    private static final Set<String> BOUND_FLAGS = Set.of("[)", "[]", "(]", "()");

    private RangeFunctions() {}

    static void defineAll(Registry registry) {
        Stream.of(TypeKind.values())
                .filter(kind -> kind.findBoundKind() != null)
                .forEach(kind -> defineBoundFunctions(registry, SqlType.of(kind)));
        defineTest(registry, "isempty", RangeValue::isEmpty);
        defineTest(
                registry,
                "lower_inc",
                range -> range.lower().isFinite() && !range.lower().isAfter());
        defineTest(
                registry,
                "upper_inc",
                range -> range.upper().isFinite() && range.upper().isAfter());
        defineTest(registry, "lower_inf", range -> range.lower().equals(RangeValue.Bound.MIN));
        defineTest(registry, "upper_inf", range -> range.upper().equals(RangeValue.Bound.MAX));
        defineComparison(registry, "@>", RangeValue::containsRange);
        defineComparison(registry, "<@", (left, right) -> right.containsRange(left));
        defineComparison(
                registry, "&&", (left, right) -> !left.intersectRange(right).isEmpty());
        BiPredicate<RangeValue, RangeValue> areNonEmpty = (left, right) -> !left.isEmpty() && !right.isEmpty();
        defineComparison(
                registry, "<<", areNonEmpty.and((left, right) -> left.upper().compareTo(right.lower()) <= 0));
        defineComparison(
                registry, ">>", areNonEmpty.and((left, right) -> left.lower().compareTo(right.upper()) >= 0));
        defineComparison(
                registry, "&<", areNonEmpty.and((left, right) -> left.upper().compareTo(right.upper()) <= 0));
        defineComparison(
                registry, "&>", areNonEmpty.and((left, right) -> left.lower().compareTo(right.lower()) >= 0));
        defineComparison(
                registry,
                "-|-",
                areNonEmpty.and((left, right) ->
                        left.upper().equals(right.lower()) || right.upper().equals(left.lower())));
        defineCombination(registry, "*", RangeValue::intersectRange);
        defineCombination(registry, "range_merge", RangeValue::mergeRange);
        defineCombination(registry, "+", (left, right) -> uniteRanges(left, right, "union"));
        defineCombination(
                registry,
                "-",
                (left, right) -> uniteRanges(
                        left.intersectRange(RangeValue.createBetween(RangeValue.Bound.MIN, right.lower())),
                        left.intersectRange(RangeValue.createBetween(right.upper(), RangeValue.Bound.MAX)),
                        "difference"));
    }

    private static RangeValue uniteRanges(RangeValue left, RangeValue right, String operationName) {
        if (!left.isEmpty()
                && !right.isEmpty()
                && (left.upper().compareTo(right.lower()) < 0 || right.upper().compareTo(left.lower()) < 0)) {
            throw new WharfException(
                    SqlState.DATA_EXCEPTION, "result of range " + operationName + " would not be contiguous");
        }
        return left.mergeRange(right);
    }

    private static void defineBoundFunctions(Registry registry, SqlType type) {
        Function<String, Definition> define = signature -> registry.define(signature
                .replace("R", type.kind().getCatalogName())
                .replace("B", RangeValue.getBoundType(type).kind().getCatalogName()));
        define.apply("R(B, B, text?) -> R").withNullArguments().withJava(call -> {
            if (call.size() > 2 && call.findValue(2) == null) {
                throw new WharfException(SqlState.DATA_EXCEPTION, "range constructor flags argument must not be null");
            }
            String flags = call.getText(2, "[)");
            if (!BOUND_FLAGS.contains(flags)) {
                throw new WharfException(SqlState.SYNTAX_ERROR, "invalid range bound flags");
            }
            return RangeValue.createRange(
                            type,
                            (Long) call.findValue(0),
                            flags.startsWith("["),
                            (Long) call.findValue(1),
                            flags.endsWith("]"))
                    .encodeRange();
        });
        define.apply("lower(R) -> B")
                .withFailureRule(FailureRule.LEAKPROOF)
                .withJava(call -> findValue(getRange(call, 0).lower()));
        define.apply("upper(R) -> B")
                .withFailureRule(FailureRule.LEAKPROOF)
                .withJava(call -> findValue(getRange(call, 0).upper()));
        define.apply("@>(R, B) -> bool")
                .withFailureRule(FailureRule.LEAKPROOF)
                .withJava(call -> getRange(call, 0).containsValue(call.getLong(1)));
        define.apply("<@(B, R) -> bool")
                .withFailureRule(FailureRule.LEAKPROOF)
                .withJava(call -> getRange(call, 1).containsValue(call.getLong(0)));
    }

    private static @Nullable Long findValue(RangeValue.Bound bound) {
        return bound.isFinite() ? bound.value() : null;
    }

    private static RangeValue getRange(Arguments call, int index) {
        return RangeValue.decodeRange(call.getBytes(index));
    }

    private static void defineTest(Registry registry, String name, Predicate<RangeValue> test) {
        registry.define(name + "(T) -> bool" + FOR_RANGES)
                .withFailureRule(FailureRule.LEAKPROOF)
                .withJava(call -> test.test(getRange(call, 0)));
    }

    private static void defineComparison(Registry registry, String symbol, BiPredicate<RangeValue, RangeValue> test) {
        registry.define(symbol + "(T, T) -> bool" + FOR_RANGES)
                .withFailureRule(FailureRule.LEAKPROOF)
                .withJava(call -> test.test(getRange(call, 0), getRange(call, 1)));
    }

    private static void defineCombination(Registry registry, String name, BinaryOperator<RangeValue> combine) {
        registry.define(name + "(T, T) -> T" + FOR_RANGES)
                .withJava(call ->
                        combine.apply(getRange(call, 0), getRange(call, 1)).encodeRange());
    }
}
