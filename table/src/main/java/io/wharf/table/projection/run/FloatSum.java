package io.wharf.table.projection.run;

import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.DoubleVector;
import io.wharf.table.projection.run.Accumulator.LongSum;
import java.math.BigInteger;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * Sums floats without rounding, so that a removed value cancels exactly. Each is split into three integers of 62 bits: its integer part,
 * and two of its fraction. The values that do not fit are only counted.
 */
final class FloatSum implements Accumulator {
    private static final int DIGIT_BITS = 62;
    private static final double DIGIT_BASE = Math.scalb(1.0, DIGIT_BITS);
    private static final int DIGIT_COUNT = 3;

    /** Two for each of {@link #sums}. */
    static final int STATE_COUNT = 2 * (DIGIT_COUNT + 1);

    /** Those of the digits, and then the count of the other values. */
    private final List<LongSum> sums = Stream.generate(() -> new LongSum(SqlType.BIGINT))
            .limit(DIGIT_COUNT + 1)
            .toList();

    /** Returns the rounded sum, or NaN if a value is not finite, is at least 2^62 in magnitude, or has a bit below 2^-124. */
    double getSum(int group) {
        BigInteger sum = BigInteger.ZERO;
        for (int digit = 0; digit < DIGIT_COUNT; digit++) {
            sum = sum.shiftLeft(DIGIT_BITS).add(sums.get(digit).getSum(group).unscaledValue());
        }
        return sums.getLast().getSum(group).signum() != 0
                ? Double.NaN
                : Math.scalb(sum.doubleValue(), -DIGIT_BITS * (DIGIT_COUNT - 1));
    }

    @Override
    public void resizeStates(int capacity) {
        sums.forEach(sum -> sum.resizeStates(capacity));
    }

    @Override
    public void addValues(ColumnVector column, long[] counts, int[] rows, int[] groups, int count) {
        double[] values = ((DoubleVector) column).getValues();
        for (int index = 0; index < count; index++) {
            int row = rows[index];
            double remainder = column.isNull(row) ? 0 : values[row];
            for (int digit = 0; digit < DIGIT_COUNT && remainder != 0 && Math.abs(remainder) < DIGIT_BASE; digit++) {
                long value = (long) remainder;
                sums.get(digit).addProduct(groups[index], value, counts[row]);
                remainder = (remainder - (double) value) * DIGIT_BASE;
            }
            if (remainder != 0) {
                sums.getLast().addProduct(groups[index], 1, counts[row]);
            }
        }
    }

    @Override
    public void addStates(IntFunction<ColumnVector> columns, int firstColumn, int[] rows, int[] groups, int count) {
        for (int index = 0; index < sums.size(); index++) {
            sums.get(index).addStates(columns, firstColumn + 2 * index, rows, groups, count);
        }
    }

    @Override
    public void negateStates(int groupCount) {
        sums.forEach(sum -> sum.negateStates(groupCount));
    }

    @Override
    public void appendStates(List<ColumnVector> columns, int groupCount) {
        sums.forEach(sum -> sum.appendStates(columns, groupCount));
    }
}
