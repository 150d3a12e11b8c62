package io.wharf.sql.function;

import io.wharf.data.Numerics;
import io.wharf.data.SqlType;
import io.wharf.sql.function.AggregateForm.Part;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Variance, standard deviation and regression. */
final class StatisticalAggregates {
    /** The square of a value with this many digits, and the sum of 10^10 such squares, fit 38 digits. */
    private static final int MAX_SQUARED_PRECISION = 14;

    private StatisticalAggregates() {}

    static void defineAll(Registry registry) {
        defineDispersion(registry, "var_samp, variance", true, false);
        defineDispersion(registry, "var_pop", false, false);
        defineDispersion(registry, "stddev_samp, stddev", true, true);
        defineDispersion(registry, "stddev_pop", false, true);
        FloatMoments.defineRegression(registry);
    }

    private static void defineDispersion(Registry registry, String names, boolean isSample, boolean takesRoot) {
        registry.define(names + "(T) -> float8 for T in float4, float8")
                .withParts(_ -> FloatMoments.createVarianceParts())
                .withNullArguments()
                .withJava(call -> FloatMoments.computeVariance(call, isSample, takesRoot));
        registry.define(names + "(T) -> numeric for T in int2, int4, int8, numeric")
                .withParts(StatisticalAggregates::createMomentParts)
                .withJava(call -> computeDispersion(call, isSample, takesRoot));
    }

    /** Returns the count, then either the sum and the sum of squares, or all values if DuckDB cannot square them. */
    private static List<Part> createMomentParts(CallSite site) {
        SqlType type = NumericTypes.findExactType(site.getType(0));
        if (NumericTypes.isUnconstrained(type) || (type.precision() > MAX_SQUARED_PRECISION && type.scale() > 4)) {
            return List.of(AggregateFunctions.COUNT, AggregateFunctions.collectValues(site, 0));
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
        if (call.getLong(0) <= (isSample ? 1 : 0)) {
            return null;
        }
        BigDecimal count = BigDecimal.valueOf(call.getLong(0));
        BigDecimal sum = call.size() > 2 ? call.getDecimal(1) : sumPowers(call.getList(1), 1);
        BigDecimal sumOfSquares = call.size() > 2 ? call.getDecimal(2) : sumPowers(call.getList(1), 2);
        BigDecimal numerator = count.multiply(sumOfSquares).subtract(sum.multiply(sum));
        if (numerator.signum() <= 0) {
            return BigDecimal.ZERO;
        }
        BigDecimal variance =
                Numerics.divide(numerator, count.multiply(isSample ? count.subtract(BigDecimal.ONE) : count));
        return takesRoot ? NumericMath.computeSquareRoot(variance, variance.scale()) : variance;
    }

    private static BigDecimal sumPowers(List<?> values, int exponent) {
        return values.stream()
                .filter(Objects::nonNull)
                .map(value -> ((BigDecimal) value).pow(exponent))
                .reduce(BigDecimal.ZERO, BigDecimal::add);
    }
}
