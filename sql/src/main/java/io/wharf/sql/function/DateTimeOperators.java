package io.wharf.sql.function;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.DateTimes;
import io.wharf.data.Interval;
import io.wharf.data.TypeKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The arithmetic operators of dates, times, timestamps and intervals. */
final class DateTimeOperators {
    private static final String TIMESTAMPS = " for T in timestamp, timestamptz";

    private DateTimeOperators() {}

    static void defineAll(Registry registry) {
        // DuckDB's range of dates is wider than PostgreSQL's.
        String isLarge = " NOT BETWEEN -1000000 AND 1000000";
        registry.define("+(date, int4) -> date")
                .withSql("{0} + {1}", "{1}" + isLarge)
                .withJava(call -> addDays(call.getLong(0), call.getLong(1)));
        registry.define("+(int4, date) -> date")
                .withSql("{0} + {1}", "{0}" + isLarge)
                .withJava(call -> addDays(call.getLong(1), call.getLong(0)));
        registry.define("-(date, int4) -> date")
                .withSql("{0} - {1}", "{1}" + isLarge)
                .withJava(call -> addDays(call.getLong(0), -call.getLong(1)));
        registry.define("-(date, date) -> int4")
                .withSql("{0} - {1}", "isinf({0}) OR isinf({1})")
                .withJava(call -> {
                    if (DateTimes.isInfiniteDate(call.getLong(0)) || DateTimes.isInfiniteDate(call.getLong(1))) {
                        throw new WharfException(SqlState.DATETIME_FIELD_OVERFLOW, "cannot subtract infinite dates");
                    }
                    return call.getLong(0) - call.getLong(1);
                });
        defineCommutative(
                registry,
                "+",
                "date",
                "time",
                "timestamp",
                "{0} + {1}",
                (call, date, time) -> addInterval(call, date, new Interval(0, 0, call.getLong(time))));
        for (String type : List.of("date", "time", "timestamp", "timestamptz")) {
            String resultType = type.equals("date") ? "timestamp" : type;
            defineCommutative(
                    registry,
                    "+",
                    type,
                    "interval",
                    resultType,
                    guardLowerBound("{0} + {1}", resultType),
                    (call, point, interval) -> addInterval(call, point, call.getInterval(interval)));
            registry.define("-(" + type + ", interval) -> " + resultType)
                    .withFailureRule(FailureRule.TIME_SHIFT)
                    .withTimeZone()
                    .withSql(guardLowerBound("{0} - {1}", resultType))
                    .withJava(call -> addInterval(call, 0, Intervals.negateInterval(call.getInterval(1))));
        }
        registry.define("-(time, time) -> interval")
                .withJava(call -> new Interval(0, 0, call.getLong(0) - call.getLong(1)));
        registry.define("-(T, T) -> interval" + TIMESTAMPS)
                .withSql("{0} - {1}", "isinf({0}) OR isinf({1})")
                .withJava(call -> {
                    long difference = Math.subtractExact(
                            Intervals.checkFinite(call.getLong(0)), Intervals.checkFinite(call.getLong(1)));
                    return Intervals.justifyInterval(new Interval(0, 0, difference), true, false);
                });
        defineIntervalOperators(registry);
    }

    /** DuckDB's range of timestamps starts earlier than PostgreSQL's. */
    private static String guardLowerBound(String template, String resultType) {
        return resultType.equals("time")
                ? template
                : Definition.guardTemplate(template, template + " < TIMESTAMP '0001-01-01'");
    }

    /** Computes an operator whose operands of the first and the second declared type are at the given indexes. */
    @FunctionalInterface
    private interface CommutativeForm {
        Object compute(Arguments call, int firstIndex, int secondIndex);
    }

    private static void defineCommutative(
            Registry registry,
            String symbol,
            String first,
            String second,
            String result,
            @Nullable String template,
            CommutativeForm form) {
        FailureRule rule = symbol.equals("+") ? FailureRule.TIME_SHIFT : FailureRule.FALLIBLE;
        registry.define(symbol + "(" + first + ", " + second + ") -> " + result)
                .withFailureRule(rule)
                .withTimeZone()
                .withSqlRule(_ -> template)
                .withJava(call -> form.compute(call, 0, 1));
        registry.define(symbol + "(" + second + ", " + first + ") -> " + result)
                .withFailureRule(rule)
                .withTimeZone()
                .withSqlRule(_ -> template)
                .withJava(call -> form.compute(call, 1, 0));
    }

    private static void defineIntervalOperators(Registry registry) {
        registry.define("+(interval, interval) -> interval")
                .withSql("{0} + {1}")
                .withJava(call -> Intervals.addIntervals(call.getInterval(0), call.getInterval(1)));
        registry.define("-(interval, interval) -> interval")
                .withSql("{0} - {1}")
                .withJava(call ->
                        Intervals.addIntervals(call.getInterval(0), Intervals.negateInterval(call.getInterval(1))));
        registry.define("-(interval) -> interval")
                .withSql("-{0}")
                .withJava(call -> Intervals.negateInterval(call.getInterval(0)));
        defineCommutative(
                registry,
                "*",
                "interval",
                "float8",
                "interval",
                null,
                (call, interval, factor) ->
                        Intervals.scaleInterval(call.getInterval(interval), field -> field * call.getDouble(factor)));
        registry.define("/(interval, float8) -> interval")
                .withFailureRule(FailureRule.DIVISION)
                .withJava(call -> {
                    if (call.getDouble(1) == 0) {
                        throw Results.createDivisionByZero();
                    }
                    return Intervals.scaleInterval(call.getInterval(0), field -> field / call.getDouble(1));
                });
    }

    private static long addDays(long date, long days) {
        return DateTimes.isInfiniteDate(date) ? date : DateTimes.checkDate(date + days);
    }

    private static long addInterval(Arguments call, int index, Interval interval) {
        return call.getType(index).kind() == TypeKind.TIME
                ? Intervals.getTimeOfDay(call.getLong(index) + Intervals.getTimeOfDay(interval.microseconds()))
                : Intervals.addToTimestamp(call.getTimestamp(index), interval, call.getCalendarZone(index));
    }
}
