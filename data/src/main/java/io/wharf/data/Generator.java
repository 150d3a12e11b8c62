package io.wharf.data;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;

/**
 * The values of a sequence. Until {@code setval}, they are {@code restart + increment * n} for the numbers {@code n} of a durable counter.
 *
 * @param description names the sequence in errors
 */
public record Generator(
        long counterId, long restart, long increment, long minValue, long maxValue, String description) {
    /** The next value is {@code lastValue}, or its successor if {@code isCalled}. */
    public record State(long lastValue, boolean isCalled) {}

    /** Returns the largest value of the integer type {@code type}. */
    public static long getMaxValue(SqlType type) {
        return Long.MAX_VALUE >> (Long.SIZE - Byte.SIZE * type.kind().getStorageLength());
    }

    /** Returns the value that comes {@code skippedCount} values after the next one of {@code state}, or throws 2200H. */
    public long computeValue(State state, long skippedCount) {
        long stepCount = skippedCount + (state.isCalled ? 1 : 0);
        if (stepCount > countRemainingSteps(state)) {
            throw new WharfException(
                    SqlState.SEQUENCE_GENERATOR_LIMIT_EXCEEDED,
                    "%s reached its %s value (%d)"
                            .formatted(
                                    description,
                                    increment > 0 ? "maximum" : "minimum",
                                    increment > 0 ? maxValue : minValue));
        }
        return state.lastValue + increment * stepCount;
    }

    /** Returns {@code state} after {@code valueCount} more values, or after the last value if fewer remain. */
    public State advanceState(State state, long valueCount) {
        long stepCount = Math.min(valueCount - (state.isCalled ? 0 : 1), countRemainingSteps(state));
        return stepCount < 0 ? state : new State(state.lastValue + increment * stepCount, true);
    }

    /** Returns {@code state} after all its values up to {@code value}, which is within the bounds. */
    public State skipValues(State state, long value) {
        if (increment > 0 ? value < state.lastValue : value > state.lastValue) {
            return state;
        }
        long stepCount = increment > 0
                ? Long.divideUnsigned(value - state.lastValue, increment)
                : Long.divideUnsigned(state.lastValue - value, -increment);
        return new State(state.lastValue + increment * stepCount, true);
    }

    /** Returns the number of values after the {@code lastValue} of {@code state}, or -1 if a change of the bounds has left it outside them. */
    public long countRemainingSteps(State state) {
        if (state.lastValue < minValue || state.lastValue > maxValue) {
            return -1;
        }
        long stepCount = increment > 0
                ? Long.divideUnsigned(maxValue - state.lastValue, increment)
                : Long.divideUnsigned(state.lastValue - minValue, -increment);
        return stepCount < 0 ? Long.MAX_VALUE : stepCount;
    }
}
