package io.wharf.executor.local.summary;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.executor.local.runtime.FallbackException;
import java.math.BigDecimal;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Checks the values that the generated tables lack. */
class MeasureTest {
    private static final int[] FIRST_GROUP = {0};

    @Test
    void sumsDoublesOfAnyMagnitudeWithoutRounding() {
        Random random = new Random(1);
        for (int round = 0; round < 50; round++) {
            int maxExponent = random.nextInt(-1070, 1000);
            List<Double> values = Stream.generate(
                            () -> Math.scalb(random.nextGaussian(), maxExponent - random.nextInt(80)))
                    .limit(20)
                    .toList();
            BigDecimal expected = values.stream().map(BigDecimal::new).reduce(BigDecimal.ZERO, BigDecimal::add);

            assertThat(computeResult(
                            new FloatMeasure("sum"),
                            SqlType.DOUBLE,
                            values,
                            List.of(Double.MAX_VALUE, -1e300, Double.MIN_VALUE, Double.NaN)))
                    .isEqualTo(expected.doubleValue());
        }
    }

    @Test
    void keepsNegativeZeroAndLeavesInfinityToTheGeneralExecutor() {
        assertThat(computeResult(new FloatMeasure("sum"), SqlType.DOUBLE, List.of(-0.0), List.of(1.0)))
                .isEqualTo(-0.0);
        assertThatThrownBy(() -> computeResult(
                        new FloatMeasure("avg"), SqlType.DOUBLE, List.of(Double.POSITIVE_INFINITY), List.of(1.0)))
                .isInstanceOf(FallbackException.class);
    }

    @Test
    void computesVarianceWithoutCancellation() {
        assertThat(computeResult(
                        new FloatMeasure("var_samp"),
                        SqlType.DOUBLE,
                        List.of(1e15 + 1, 1e15 + 2, 1e15 + 3),
                        List.of(1e100)))
                .isEqualTo(1.0);
    }

    @Test
    void sumsBeyond64Bits() {
        assertThat(computeResult(
                        new LongSumMeasure(0, SqlType.NUMERIC, false),
                        SqlType.BIGINT,
                        List.of(Long.MIN_VALUE, Long.MIN_VALUE, -1L),
                        List.of(Long.MIN_VALUE, Long.MIN_VALUE)))
                .isEqualTo(new BigDecimal("-18446744073709551617"));
    }

    @Test
    void displaysTheLargestScaleOfTheRemainingValues() {
        assertThat(computeResult(
                        new DecimalSumMeasure(false),
                        SqlType.NUMERIC,
                        List.of(new BigDecimal("1.5"), BigDecimal.TWO),
                        List.of(new BigDecimal("0.125"))))
                .isEqualTo(new BigDecimal("3.5"));
        assertThat(computeResult(
                        new ExtremumMeasure(1, SqlType.NUMERIC),
                        SqlType.NUMERIC,
                        List.of(new BigDecimal("1.0")),
                        List.of(new BigDecimal("1.00"), BigDecimal.ONE)))
                .isEqualTo(new BigDecimal("1.0"));
    }

    /** Adds {@code removed} and {@code retained} to {@code measure}, and subtracts {@code removed}. */
    private static Object computeResult(Measure measure, SqlType type, List<?> retained, List<?> removed) {
        measure.reserveGroups(1);
        mergeValues(measure, ColumnVector.of(type, removed), 1);
        mergeValues(measure, ColumnVector.of(type, retained), 1);
        mergeValues(measure, ColumnVector.of(type, removed), -1);
        return measure.getResult(0);
    }

    private static void mergeValues(Measure measure, ColumnVector values, int sign) {
        Measure part = measure.createEmpty();
        part.reserveGroups(1);
        part.addValues(new int[values.size()], values);
        measure.mergeGroups(FIRST_GROUP, part, FIRST_GROUP, sign);
    }
}
