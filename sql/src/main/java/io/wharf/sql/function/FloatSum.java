package io.wharf.sql.function;

import io.wharf.data.FloatAggregate;
import org.jspecify.annotations.Nullable;

/**
 * The sum of {@code real} values. Like PostgreSQL, it rounds to single precision after each row. The rows of merged states
 * have no defined order, so a merge replaces that total by the more accurate one in double precision.
 */
final class FloatSum implements FloatAggregate {
    // Indexes in the state.
    private static final int COUNT = 0;
    private static final int SINGLE_SUM = 1;
    private static final int DOUBLE_SUM = 2;

    /** Throws 22003 if the sum of finite operands is infinite. */
    static double addChecked(double left, double right) {
        return checkSum(left + right, left, right);
    }

    private static double checkSum(double sum, double left, double right) {
        return Double.isFinite(sum)
                ? sum
                : ArithmeticOperators.checkFloat(sum, Double.isInfinite(left) || Double.isInfinite(right), true);
    }

    @Override
    public int getArgumentCount() {
        return 1;
    }

    @Override
    public int getStateLength() {
        return DOUBLE_SUM + 1;
    }

    @Override
    public void addRow(double[] states, int offset, double first, double second) {
        // The additive identity is -0, so the first value replaces the initial 0.
        boolean isFirstRow = states[offset + COUNT]++ == 0;
        double sum = states[offset + SINGLE_SUM];
        states[offset + SINGLE_SUM] = isFirstRow ? first : checkSum((float) sum + (float) first, sum, first);
        states[offset + DOUBLE_SUM] = isFirstRow ? first : states[offset + DOUBLE_SUM] + first;
    }

    @Override
    public void mergeState(double[] target, double[] source) {
        if (target[COUNT] == 0) {
            System.arraycopy(source, 0, target, 0, getStateLength());
        } else if (source[COUNT] > 0) {
            double sum = target[DOUBLE_SUM] + source[DOUBLE_SUM];
            target[COUNT] += source[COUNT];
            target[SINGLE_SUM] = checkSum((float) sum, target[DOUBLE_SUM], source[DOUBLE_SUM]);
            target[DOUBLE_SUM] = sum;
        }
    }

    @Override
    public @Nullable Double computeResult(double[] states, int offset) {
        return states[offset + COUNT] == 0 ? null : states[offset + SINGLE_SUM];
    }
}
