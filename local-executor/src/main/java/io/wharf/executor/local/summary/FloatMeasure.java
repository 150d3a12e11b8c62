package io.wharf.executor.local.summary;

import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.DoubleVector;
import io.wharf.executor.local.runtime.FallbackException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The sum, average, variance or standard deviation of floating-point values, from {@link ExactSums}. */
final class FloatMeasure extends Measure {
    // The state of a group is these counters, the sum and, for a variance, the sum of squares.
    private static final int OUT_OF_RANGE_COUNT = 0;
    private static final int NEGATIVE_ZERO_COUNT = 1;
    private static final int SUM_OFFSET = 2;
    private static final int SQUARES_OFFSET = SUM_OFFSET + ExactSums.LIMB_COUNT;

    /** The rounding error of a smaller value's square underflows. */
    private static final double MIN_SQUARED_MAGNITUDE = 1e-140;

    private final String functionName;
    private final boolean needsSquares;
    private final int stateLength;

    /** Copies share the state of a group, so a merge replaces it. Null for a group that never had a value. */
    private long[][] states = new long[0][];

    FloatMeasure(String functionName) {
        this.functionName = functionName;
        this.needsSquares = !functionName.equals("sum") && !functionName.equals("avg");
        this.stateLength = SQUARES_OFFSET + (needsSquares ? ExactSums.LIMB_COUNT : 0);
    }

    @Override
    FloatMeasure createEmpty() {
        return new FloatMeasure(functionName);
    }

    @Override
    void resizeValues(int groupCount) {
        states = Arrays.copyOf(states, groupCount);
    }

    @Override
    void accumulateValues(int[] groupIds, ColumnVector values) {
        for (int index = 0; index < groupIds.length; index++) {
            int groupId = groupIds[index];
            if (states[groupId] == null) {
                states[groupId] = new long[stateLength];
            }
            addValue(states[groupId], ((DoubleVector) values).getDouble(index));
            if (counts[groupId] >= ExactSums.MAX_ADDITION_COUNT
                    && counts[groupId] % ExactSums.MAX_ADDITION_COUNT < groupIds.length) {
                propagateCarries(states[groupId]);
            }
        }
    }

    private void addValue(long[] state, double value) {
        double square = needsSquares ? value * value : value;
        if (!Double.isFinite(square) || (needsSquares && value != 0 && Math.abs(value) < MIN_SQUARED_MAGNITUDE)) {
            state[OUT_OF_RANGE_COUNT]++;
            return;
        }
        state[NEGATIVE_ZERO_COUNT] += Double.doubleToRawLongBits(value) == Long.MIN_VALUE ? 1 : 0;
        ExactSums.addValue(state, SUM_OFFSET, value);
        if (needsSquares) {
            ExactSums.addValue(state, SQUARES_OFFSET, square);
            ExactSums.addValue(state, SQUARES_OFFSET, Math.fma(value, value, -square));
        }
    }

    private static void propagateCarries(long[] state) {
        for (int offset = SUM_OFFSET; offset < state.length; offset += ExactSums.LIMB_COUNT) {
            ExactSums.propagateCarries(state, offset);
        }
    }

    @Override
    void mergeValues(int[] targetIds, Measure source, int[] sourceIds, int sign) {
        for (int index = 0; index < targetIds.length; index++) {
            long[] sourceState = ((FloatMeasure) source).states[sourceIds[index]];
            if (sourceState != null) {
                long[] previous = states[targetIds[index]];
                long[] merged = previous == null ? new long[stateLength] : previous.clone();
                for (int slot = 0; slot < merged.length; slot++) {
                    merged[slot] += sign * sourceState[slot];
                }
                propagateCarries(merged);
                states[targetIds[index]] = merged;
            }
        }
    }

    @Override
    Measure copyValues() {
        FloatMeasure copy = createEmpty();
        copy.states = states.clone();
        return copy;
    }

    @Override
    @Nullable
    Object getResult(int groupId) {
        long count = counts[groupId];
        long divisor = needsSquares && !functionName.endsWith("_pop") ? count - 1 : count;
        if (divisor <= 0) {
            return null;
        }
        long[] state = states[groupId];
        BigDecimal sum = ExactSums.getValue(state, SUM_OFFSET);
        double total = needsSquares ? sumSquaredDeviations(state, sum, count) : sum.doubleValue();
        if (state[OUT_OF_RANGE_COUNT] > 0 || !Double.isFinite(total)) {
            throw new FallbackException("a floating-point aggregate is not finite");
        }
        if (functionName.equals("sum")) {
            return state[NEGATIVE_ZERO_COUNT] == count ? -0.0 : total;
        }
        return functionName.startsWith("stddev") ? Math.sqrt(total / divisor) : total / divisor;
    }

    private static double sumSquaredDeviations(long[] state, BigDecimal sum, long count) {
        return ExactSums.getValue(state, SQUARES_OFFSET)
                .multiply(BigDecimal.valueOf(count))
                .subtract(sum.multiply(sum))
                .divide(BigDecimal.valueOf(count), MathContext.DECIMAL128)
                .doubleValue();
    }

    @Override
    long getSizeBytes() {
        return (stateLength + 4L) * Long.BYTES * counts.length;
    }
}
