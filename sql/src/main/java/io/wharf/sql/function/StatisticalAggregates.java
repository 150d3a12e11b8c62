package io.wharf.sql.function;

import io.wharf.data.Numerics;
import io.wharf.data.SqlType;
import io.wharf.sql.function.AggregateForm.Part;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The statistical aggregates with exact results. {@link FloatAggregates} defines those of floating-point values. */
final class StatisticalAggregates {
    /** The square of a value with this many digits, and the sum of 10^10 such squares, fit 38 digits. */
    private static final int MAX_SQUARED_PRECISION = 14;

    private StatisticalAggregates() {}

    static void defineAll(Registry registry) {
        defineDispersion(registry, "var_samp", true, false);
        defineDispersion(registry, "variance", true, false);
        defineDispersion(registry, "var_pop", false, false);
        defineDispersion(registry, "stddev_samp", true, true);
        defineDispersion(registry, "stddev", true, true);
        defineDispersion(registry, "stddev_pop", false, true);
        AggregateFunctions.defineNative(
                registry.define("regr_count(float8, float8) -> int8"),
                "count(CASE WHEN {0} IS NOT NULL THEN {1} END)",
                SqlType.BIGINT);
    }

    private static void defineDispersion(Registry registry, String name, boolean isSample, boolean takesRoot) {
        String signature = "(T) -> numeric for T in int2, int4, int8, numeric";
        Definition.JavaForm finisher = call -> computeDispersion(call, isSample, takesRoot);
        registry.define(name + signature)
                .withParts(StatisticalAggregates::createMomentParts)
                .withJava(finisher);
        AggregateFunctions.defineDistinct(registry, name, signature).withJava(finisher);
    }

    /** Returns the count, the sum and the sum of squares, or all values if DuckDB cannot square them. */
    private static List<Part> createMomentParts(CallSite site) {
        SqlType type = NumericTypes.findExactType(site.getType(0));
        if (NumericTypes.isUnconstrained(type) || (type.precision() > MAX_SQUARED_PRECISION && type.scale() > 4)) {
            return List.of(AggregateFunctions.collectValues(site, 0));
        }
        SqlType sumType = NumericTypes.deriveSumType(type);
        return List.of(
                AggregateFunctions.COUNT,
                new Part("sum({0})", sumType),
                new Part(
                        "sum(CAST({0} AS DECIMAL(38," + type.scale() + ")) * {0})",
                        SqlType.createNumeric(sumType.precision(), 2 * type.scale())));
    }

    private static @Nullable BigDecimal computeDispersion(Arguments call, boolean isSample, boolean takesRoot) {
        BigDecimal count = sumPowers(call, 0);
        if (count.longValue() <= (isSample ? 1 : 0)) {
            return null;
        }
        BigDecimal sum = sumPowers(call, 1);
        BigDecimal sumOfSquares = sumPowers(call, 2);
        BigDecimal numerator = count.multiply(sumOfSquares).subtract(sum.multiply(sum));
        if (numerator.signum() <= 0) {
            return BigDecimal.ZERO;
        }
        BigDecimal variance =
                Numerics.divide(numerator, count.multiply(isSample ? count.subtract(BigDecimal.ONE) : count));
        return takesRoot ? NumericMath.computeSquareRoot(variance, variance.scale()) : variance;
    }

    /** Returns the sum of the values raised to {@code exponent}, from the results of {@link #createMomentParts}. */
    private static BigDecimal sumPowers(Arguments parts, int exponent) {
        if (parts.size() > 1) {
            return convertToDecimal(parts.getValue(exponent));
        }
        return parts.getList(0).stream()
                .filter(Objects::nonNull)
                .map(value -> convertToDecimal(value).pow(exponent))
                .reduce(BigDecimal.ZERO, BigDecimal::add);
    }

    private static BigDecimal convertToDecimal(Object value) {
        return value instanceof BigDecimal decimal ? decimal : BigDecimal.valueOf(((Number) value).longValue());
    }
}
