package io.wharf.sql.function;

import io.wharf.data.Numerics;
import io.wharf.data.SqlType;
import io.wharf.sql.function.AggregateForm.Part;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Sums and averages whose result is a numeric. */
final class NumericSums {
    private NumericSums() {}

    static void defineAll(Registry registry) {
        registry.define("sum(T) -> numeric for T in int8, numeric")
                .withResultType(site -> NumericTypes.deriveSumType(NumericTypes.findExactType(site.getType(0))))
                .withParts(site -> List.of(createSumPart(site.getType(0))))
                .withSql("{0}");
        registry.define("avg(T) -> numeric for T in int2, int4, int8, numeric")
                .withParts(site -> List.of(AggregateFunctions.COUNT, createSumPart(site.getType(0))))
                .withJava(call -> Numerics.divide(call.getDecimal(1), BigDecimal.valueOf(call.getLong(0))));
        AggregateFunctions.defineDistinct(registry, "sum", "(numeric) -> numeric")
                .withJava(call -> streamValues(call).reduce(BigDecimal::add).orElse(null));
        AggregateFunctions.defineDistinct(registry, "avg", "(numeric) -> numeric")
                .withJava(call -> streamValues(call)
                        .reduce(BigDecimal::add)
                        .map(sum -> Numerics.divide(
                                sum, BigDecimal.valueOf(streamValues(call).count())))
                        .orElse(null));
    }

    private static Stream<BigDecimal> streamValues(Arguments call) {
        return call.getList(0).stream().filter(Objects::nonNull).map(BigDecimal.class::cast);
    }

    private static Part createSumPart(SqlType type) {
        return NumericTypes.isUnconstrained(type)
                ? new Part("wharf_numeric_sum({0})", SqlType.NUMERIC)
                : new Part("sum({0})", NumericTypes.deriveSumType(NumericTypes.findExactType(type)));
    }
}
