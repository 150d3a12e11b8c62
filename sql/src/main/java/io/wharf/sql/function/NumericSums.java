package io.wharf.sql.function;

import com.google.common.base.Splitter;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.LargeNumerics;
import io.wharf.data.Numerics;
import io.wharf.data.SqlType;
import io.wharf.sql.function.AggregateForm.Part;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Sums and averages whose result is a numeric. Unconstrained numerics are summed field by field, without rounding. */
final class NumericSums {
    /** The field {@code excess} is summed in two limbs of this many digits, which leaves room for 10^10 rows. */
    private static final int LIMB_DIGITS = 28;

    private static final String EXCESS = "struct_extract({0}, 'excess')";
    private static final SqlType LIMB_TYPE = SqlType.createNumeric(SqlType.MAX_NUMERIC_PRECISION, LIMB_DIGITS);

    private static final String VALUE = "struct_extract({0}, 'value')";

    /** The integer parts of other values are summed separately, which also leaves room for 10^10 rows. */
    private static final String IS_SMALL = VALUE + " BETWEEN -100000000 AND 100000000";

    private static final String IS_CODE = "starts_with(%1$s, 'p') OR starts_with(%1$s, '-')".formatted(EXCESS);
    private static final List<Part> FIELD_SUMS = List.of(
            new Part(
                    "sum(CASE WHEN %1$s THEN %2$s WHEN %3$s THEN 0 ELSE %2$s - CAST(trunc(%2$s) AS DECIMAL(38,20)) END)"
                            .formatted(IS_SMALL, VALUE, IS_CODE),
                    SqlType.createNumeric(SqlType.MAX_NUMERIC_PRECISION, NumericTypes.MAX_STATIC_SCALE)),
            createLimbSum(0),
            createLimbSum(1),
            new Part("max(struct_extract({0}, 'scale'))", SqlType.INTEGER),
            new Part(
                    "sum(CASE WHEN %s THEN NULL WHEN %s THEN NULL ELSE CAST(trunc(%s) AS BIGINT) END)"
                            .formatted(IS_SMALL, IS_CODE, VALUE),
                    SqlType.createNumeric(SqlType.MAX_NUMERIC_PRECISION, 0)),
            new Part(
                    "string_agg(CASE WHEN %1$s = '' THEN NULL WHEN %2$s THEN %1$s END, ',')".formatted(EXCESS, IS_CODE),
                    SqlType.TEXT));

    private NumericSums() {}

    static void defineAll(Registry registry) {
        registry.define("sum(T) -> numeric for T in int8, numeric")
                .withResultType(site -> NumericTypes.deriveSumType(NumericTypes.findExactType(site.getType(0))))
                .withParts(site -> createSumParts(site.getType(0)))
                .withSql("{0}")
                .withNullArguments()
                .withJava(call -> call.findValue(0) == null ? null : getSum(call, 0));
        registry.define("avg(T) -> numeric for T in int2, int4, int8, numeric")
                .withParts(site -> Stream.concat(
                                Stream.of(AggregateFunctions.COUNT), createSumParts(site.getType(0)).stream())
                        .toList())
                .withNullArguments()
                .withJava(call -> call.findValue(1) == null
                        ? null
                        : Numerics.divide(getSum(call, 1), BigDecimal.valueOf(call.getLong(0))));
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

    private static Part createLimbSum(int limbIndex) {
        int start = limbIndex * LIMB_DIGITS;
        return new Part(
                "sum(CASE WHEN strlen(%1$s) <= %2$d THEN NULL WHEN %4$s THEN NULL ELSE CAST('0.' || substr(%1$s, %2$d + 1, %3$d) AS DECIMAL(38,%3$d)) END)"
                        .formatted(EXCESS, start, LIMB_DIGITS, IS_CODE),
                LIMB_TYPE);
    }

    private static List<Part> createSumParts(SqlType type) {
        return NumericTypes.isUnconstrained(type)
                ? FIELD_SUMS
                : List.of(new Part("sum({0})", NumericTypes.deriveSumType(NumericTypes.findExactType(type))));
    }

    /** Combines the results of {@link #createSumParts}, which are the arguments from {@code start} on. */
    private static BigDecimal getSum(Arguments call, int start) {
        if (call.size() == start + 1) {
            return call.getDecimal(start);
        }
        int scale = call.getInt(start + 3);
        int maxScale = NumericTypes.MAX_STATIC_SCALE + 2 * LIMB_DIGITS;
        if (scale > maxScale) {
            throw new WharfException(
                            SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
                            "cannot sum numerics with %d fractional digits; the limit is %d".formatted(scale, maxScale))
                    .withHint("Round the argument.");
        }
        BigDecimal sum = call.getDecimal(start).add(getPart(call, start + 4));
        for (String code : Splitter.on(',').omitEmptyStrings().split(Objects.toString(call.findValue(start + 5), ""))) {
            sum = sum.add(LargeNumerics.decodeNumeric(code));
        }
        if (scale > NumericTypes.MAX_STATIC_SCALE) {
            BigDecimal excess =
                    getPart(call, start + 1).add(getPart(call, start + 2).movePointLeft(LIMB_DIGITS));
            sum = sum.add(excess.movePointLeft(NumericTypes.MAX_STATIC_SCALE));
        }
        return sum.setScale(scale, RoundingMode.UNNECESSARY);
    }

    /** A part that most values lack is NULL for them, which is quicker than adding zeros. */
    private static BigDecimal getPart(Arguments call, int index) {
        return call.findValue(index) instanceof BigDecimal part ? part : BigDecimal.ZERO;
    }
}
