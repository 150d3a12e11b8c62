package io.wharf.sql.function;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.Interval;
import io.wharf.data.SqlType;
import io.wharf.data.Values;
import io.wharf.sql.function.AggregateForm.Part;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The general-purpose and ordered-set aggregates. */
final class AggregateFunctions {
    static final Part COUNT = new Part("count({key0})", SqlType.BIGINT);

    /** Marks the variant of an aggregate that {@link #defineDistinct} defines. */
    static final String DISTINCT_SUFFIX = " distinct";

    private static final Part MAX_MAGNITUDE = new Part("max(abs({0}))", SqlType.DOUBLE);
    private static final String ORDERED_TYPES =
            "int2, int4, int8, oid, float4, float8, numeric, text, bpchar, bytea, inet, date, time, timestamp, timestamptz, interval";

    private AggregateFunctions() {}

    static void defineAll(Registry registry) {
        defineNative(registry.define("count() -> int8"), "count(*)", SqlType.BIGINT);
        defineNative(registry.define("count(any) -> int8"), COUNT.sqlTemplate(), SqlType.BIGINT);
        defineNative(registry.define("grouping(any...) -> int4"), "grouping({key*})", SqlType.INTEGER);
        for (String name : List.of("min", "max")) {
            defineSameType(registry.define(name + "(T) -> T for T in " + ORDERED_TYPES), name + "({0})");
            registry.define(name + "(anyarray) -> anyarray")
                    .withResultType(site -> site.getType(0))
                    .withParts(site -> List.of(new Part(printArrayExtremum(name, site.getType(0)), site.getType(0))))
                    .withSql("{0}");
            defineSameType(registry.define("wharf_" + name + "(anyelement) -> anyelement"), name + "({0})");
        }
        defineSameType(registry.define("any_value(anyelement) -> anyelement"), "any_value({0})");
        defineSameType(registry.define("bool_and, every(bool) -> bool"), "bool_and({0})");
        defineSameType(registry.define("bool_or(bool) -> bool"), "bool_or({0})");
        for (String name : List.of("bit_and", "bit_or", "bit_xor")) {
            defineSameType(registry.define(name + "(T) -> T for T in int2, int4, int8"), name + "({0})");
        }
        defineNative(
                registry.define("string_agg(text, text) -> text"), "string_agg({0}, coalesce({1}, ''))", SqlType.TEXT);
        registry.define("array_agg(anyelement) -> anyarray")
                .withParts(site -> List.of(collectValues(site, 0)))
                .withSql("{0}");
        defineSums(registry);
        FloatAggregates.defineAll(registry);
        NumericSums.defineAll(registry);
        defineIntervalSums(registry);
        defineOrderedSets(registry);
    }

    /** Defines an aggregate that is one native call. */
    static void defineNative(Definition definition, String template, SqlType type) {
        definition.withParts(site -> List.of(new Part(template, type))).withSql("{0}");
    }

    /** Defines an aggregate that is one native call with the type of its first argument. */
    private static String printArrayExtremum(String name, SqlType arrayType) {
        return switch (Objects.requireNonNull(arrayType.elementType()).kind()) {
            // The display scale of one element must not take precedence over the next element.
            case NUMERIC -> "arg_" + name + "({0}, {key0})";
            default -> name + "({0})";
        };
    }

    static void defineSameType(Definition definition, String template) {
        definition
                .withResultType(site -> site.getType(0))
                .withParts(site -> List.of(new Part(template, site.getType(0))))
                .withSql("{0}");
    }

    /** Defines the DISTINCT variant of an aggregate whose parts map different values to equal ones. It collects the values. */
    static Definition defineDistinct(Registry registry, String name, String signature) {
        return registry.define(name + DISTINCT_SUFFIX + signature).withParts(site -> List.of(collectValues(site, 0)));
    }

    /** Returns the part that collects all values of an argument, NULLs included. */
    static Part collectValues(CallSite site, int index) {
        return new Part("list({" + index + "})", SqlType.createArray(site.getType(index)));
    }

    private static void defineSums(Registry registry) {
        defineNative(registry.define("sum(T) -> int8 for T in int2, int4"), "sum({0})", SqlType.BIGINT);

        // DuckDB starts a sum at 0, so it loses the sign of a sum of -0.
        Part isAllNegative = new Part("bool_and(signbit({0}))", SqlType.BOOLEAN);
        registry.define("sum(float8) -> float8")
                .withParts(_ -> List.of(new Part("sum({0})", SqlType.DOUBLE), MAX_MAGNITUDE, isAllNegative))
                .withSql("{0}", "NOT isfinite({0}) OR ({0} = 0 AND {2})")
                .withJava(call -> call.getDouble(0) == 0 && call.getBoolean(2) ? -0.0 : checkFloatResult(call));
        registry.define("avg(T) -> float8 for T in float4, float8")
                .withParts(_ -> List.of(new Part("avg({0})", SqlType.DOUBLE), MAX_MAGNITUDE))
                .withSql("{0}", "NOT isfinite({0})")
                .withJava(AggregateFunctions::checkFloatResult);
    }

    /** Returns the first part, or throws 22003 if it is not finite although the second, {@link #MAX_MAGNITUDE}, is. */
    private static double checkFloatResult(Arguments call) {
        if (!Double.isFinite(call.getDouble(0)) && Double.isFinite(call.getDouble(1))) {
            throw Results.createOverflow(SqlType.DOUBLE);
        }
        return call.getDouble(0);
    }

    /** DuckDB cannot sum intervals, so this sums their fields. */
    private static void defineIntervalSums(Registry registry) {
        List<Part> parts = List.of(
                COUNT,
                new Part("sum(year({0}) * 12 + month({0}))", SqlType.BIGINT),
                new Part("sum(day({0}))", SqlType.BIGINT),
                new Part(
                        "sum((hour({0}) * 60 + minute({0})) * 60000000 + microsecond({0}))",
                        SqlType.createNumeric(SqlType.MAX_NUMERIC_PRECISION, 0)));
        Function<Arguments, Interval> getSum = call -> Intervals.createInterval(
                call.getLong(1), call.getLong(2), call.getDecimal(3).longValueExact());
        registry.define("sum(interval) -> interval").withParts(_ -> parts).withJava(getSum::apply);
        registry.define("avg(interval) -> interval")
                .withParts(_ -> parts)
                .withJava(call -> Intervals.scaleInterval(getSum.apply(call), field -> field / call.getLong(0)));
        defineDistinct(registry, "sum", "(interval) -> interval")
                .withJava(call -> listIntervals(call.getList(0)).stream()
                        .reduce(Intervals::addIntervals)
                        .orElse(null));
        defineDistinct(registry, "avg", "(interval) -> interval").withJava(call -> {
            List<Interval> values = listIntervals(call.getList(0));
            return values.stream()
                    .reduce(Intervals::addIntervals)
                    .map(sum -> Intervals.scaleInterval(sum, field -> field / values.size()))
                    .orElse(null);
        });
    }

    /** Returns the elements of {@code values} that are not NULL. */
    private static List<Interval> listIntervals(List<?> values) {
        return values.stream()
                .filter(Objects::nonNull)
                .map(Interval.class::cast)
                .toList();
    }

    private static void defineOrderedSets(Registry registry) {
        Function<CallSite, List<Part>> createParts = site -> List.of(
                new Part("any_value({0})", site.getType(0)),
                collectValues(site, 1),
                new Part("any_value({descending})", SqlType.BOOLEAN));
        registry.define("percentile_cont(float8, float8) -> float8")
                .withParts(createParts)
                .withSql("wharf_percentiles({1}, [{0}], {2})[1]");
        registry.define("percentile_cont(float8[], float8) -> float8[]")
                .withParts(createParts)
                .withSql("wharf_percentiles({1}, {0}, {2})");
        registry.define("percentile_cont(float8, interval) -> interval")
                .withParts(site -> List.of(new Part("any_value({0})", SqlType.DOUBLE), collectValues(site, 1)))
                .withJava(call -> interpolateIntervals(call.getList(1), call.getDouble(0)));
        registry.define("percentile_disc(float8, anyelement) -> anyelement")
                .withParts(site -> List.of(new Part("any_value({0})", SqlType.DOUBLE), collectValues(site, 1)))
                .withSql(
                        "list_filter({1}, lambda e: e IS NOT NULL)[greatest(1, CAST(ceil({0} * len(list_filter({1}, lambda e: e IS NOT NULL))) AS BIGINT))]",
                        "{0} IS NULL OR NOT {0} BETWEEN 0 AND 1")
                .withJava(call -> selectPercentile(call.getList(1), call.getDouble(0)));
        registry.define("percentile_disc(float8[], anyelement) -> anyarray")
                .withParts(site -> List.of(new Part("any_value({0})", site.getType(0)), collectValues(site, 1)))
                .withJava(call -> call.getList(1).stream().allMatch(Objects::isNull)
                        ? null
                        : call.getList(0).stream()
                                .map(fraction ->
                                        fraction == null ? null : selectPercentile(call.getList(1), (Double) fraction))
                                .toList());
        registry.define("mode(anyelement) -> anyelement")
                .withParts(site -> List.of(collectValues(site, 0)))
                .withJava(call -> selectMode(call.getList(0)));
    }

    private static @Nullable Interval interpolateIntervals(List<?> sortedValues, double fraction) {
        checkFraction(fraction);
        List<Interval> values = listIntervals(sortedValues);
        if (values.isEmpty()) {
            return null;
        }
        double position = fraction * (values.size() - 1);
        Interval lower = values.get((int) position);
        Interval difference =
                Intervals.addIntervals(values.get((int) Math.ceil(position)), Intervals.negateInterval(lower));
        return Intervals.addIntervals(lower, Intervals.scaleInterval(difference, field -> field * (position % 1)));
    }

    static void checkFraction(double fraction) {
        if (!(fraction >= 0 && fraction <= 1)) {
            throw new WharfException(
                    SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "percentile value " + fraction + " is not between 0 and 1");
        }
    }

    private static @Nullable Object selectPercentile(List<?> sortedValues, double fraction) {
        checkFraction(fraction);
        List<?> values = sortedValues.stream().filter(Objects::nonNull).toList();
        return values.isEmpty() ? null : values.get(Math.max(0, (int) Math.ceil(fraction * values.size()) - 1));
    }

    /** Returns the first of the most frequent non-NULL values. */
    private static @Nullable Object selectMode(List<?> sortedValues) {
        List<?> values = sortedValues.stream().filter(Objects::nonNull).toList();
        Object mode = null;
        int longestRun = 0;
        int runStart = 0;
        for (int index = 0; index < values.size(); index++) {
            if (Values.compareValues(values.get(runStart), values.get(index)) != 0) {
                runStart = index;
            }
            if (index - runStart >= longestRun) {
                longestRun = index - runStart + 1;
                mode = values.get(runStart);
            }
        }
        return mode;
    }
}
