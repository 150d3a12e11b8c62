package io.wharf.sql.function;

import io.wharf.common.AllocationBudget;
import io.wharf.common.CancellationPoints;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.Interval;
import io.wharf.data.ValueSizes;
import io.wharf.data.Values;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * The set-returning functions. Each output column is a scalar function that returns the array of the column's values;
 * it is named {@code function.column}, or just {@code function} if the column has the function's name.
 */
final class SetFunctions {
    private static final int MAX_SERIES_LENGTH = 10_000_000;
    private static final int MIN_NATIVE_SERIES_LENGTH = 100_000;

    /** DuckDB generates a long series with a fixed, positive step, whose boxed values could exceed the heap of a worker. */
    private static final String TIMESTAMP_SERIES_TEMPLATE =
            """
            CASE WHEN isinf({0}) OR isinf({1}) OR year({2}) <> 0 OR month({2}) <> 0 OR day({2}) NOT BETWEEN 0 AND 1000 \
            OR hour({2}) NOT BETWEEN 0 AND 24000 OR minute({2}) < 0 OR microsecond({2}) < 0 OR {2} = INTERVAL 0 SECOND THEN {java} \
            WHEN (CAST(epoch_us({1}) AS HUGEINT) - epoch_us({0})) // epoch_us({2}) BETWEEN %d AND %d THEN generate_series({0}, {1}, {2}) \
            ELSE {java} END""".formatted(MIN_NATIVE_SERIES_LENGTH, MAX_SERIES_LENGTH - 1);

    private SetFunctions() {}

    /** Returns the names of the column functions of the set-returning function {@code name}. */
    static List<String> listColumnFunctions(String name) {
        return switch (name) {
            case "json_each", "json_each_text", "jsonb_each", "jsonb_each_text" ->
                List.of(name + ".key", name + ".value");
            case "json_array_elements",
                    "json_array_elements_text",
                    "jsonb_array_elements",
                    "jsonb_array_elements_text" -> List.of(name + ".value");
            default -> List.of(name);
        };
    }

    static void defineAll(Registry registry) {
        registry.define("unnest(anyarray) -> anyarray").withSql("{0}");
        registry.define("generate_series(T, T, T?) -> T[] for T in int4, int8")
                .withSqlRule(
                        site -> site.argumentTypes().size() == 2
                                ? "generate_series({0}, {1})"
                                : "CASE WHEN {2} = 0 THEN error('22023:step size cannot equal zero') ELSE generate_series({0}, {1}, {2}) END");
        registry.define("generate_subscripts(anyarray, int4) -> int4[]")
                .withSql("generate_series(1, CASE WHEN {1} = 1 THEN len({0}) END)");
        registry.define("generate_subscripts" + FunctionCatalog.ZERO_BASED_SUFFIX + "(anyarray, int4) -> int4[]")
                .withSql("generate_series(0, CASE WHEN {1} = 1 THEN len({0}) - 1 END)");
        registry.define("generate_series(numeric, numeric, numeric?) -> numeric[]")
                .withJava(call -> generateNumerics(call, 1, Integer.MAX_VALUE));
        registry.define("generate_series(T, T, interval) -> T[] for T in timestamp, timestamptz")
                .withTimeZone()
                .withSql(TIMESTAMP_SERIES_TEMPLATE)
                .withJava(call -> generateTimestamps(call, 1, Integer.MAX_VALUE));
        defineSeriesPart(registry, "wharf_series_block_starts", FunctionCatalog.SERIES_BLOCK_LENGTH, Integer.MAX_VALUE);
        defineSeriesPart(registry, "wharf_series_block", 1, FunctionCatalog.SERIES_BLOCK_LENGTH);
    }

    private static void defineSeriesPart(Registry registry, String name, int stride, int maxCount) {
        registry.define(name + "(numeric, numeric, numeric?) -> numeric[]")
                .withJava(call -> generateNumerics(call, stride, maxCount));
        registry.define(name + "(T, T, interval) -> T[] for T in timestamp, timestamptz")
                .withTimeZone()
                .withJava(call -> generateTimestamps(call, stride, maxCount));
    }

    private static List<Long> generateTimestamps(Arguments call, int stride, int maxCount) {
        return generateSeries(
                call.getLong(0),
                call.getLong(1),
                Values.compareValues(call.getInterval(2), new Interval(0, 0, 0)),
                timestamp -> Intervals.addToTimestamp(
                        Intervals.checkFinite(timestamp), call.getInterval(2), call.getCalendarZone(0)),
                stride,
                maxCount);
    }

    private static List<BigDecimal> generateNumerics(Arguments call, int stride, int maxCount) {
        BigDecimal step = call.size() > 2 ? call.getDecimal(2) : BigDecimal.ONE;
        return generateSeries(call.getDecimal(0), call.getDecimal(1), step.signum(), step::add, stride, maxCount);
    }

    /** Returns those of the first {@code maxCount} values whose index is a multiple of {@code stride}. */
    private static <T> List<T> generateSeries(
            T start, T stop, int direction, UnaryOperator<T> successor, int stride, int maxCount) {
        if (direction == 0) {
            throw Results.createInvalidParameter("step size cannot equal zero");
        }
        List<T> values = new ArrayList<>();
        long sizeBytes = 0;
        int index = 0;
        for (T value = start; Values.compareValues(value, stop) * direction <= 0; value = successor.apply(value)) {
            if (index == MAX_SERIES_LENGTH) {
                throw new WharfException(
                        SqlState.PROGRAM_LIMIT_EXCEEDED,
                        "a series of numerics or timestamps can have at most " + MAX_SERIES_LENGTH + " values");
            }
            if (index % stride == 0) {
                sizeBytes += ValueSizes.estimateSizeBytes(value);
                AllocationBudget.checkValueSize(sizeBytes);
                values.add(value);
            }
            if (++index == maxCount) {
                break;
            }
            CancellationPoints.reportStep();
        }
        return values;
    }
}
