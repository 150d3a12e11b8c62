package io.wharf.executor.local.operator;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.Numerics;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.Values;
import io.wharf.data.VectorKind;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.DoubleVector;
import io.wharf.data.vector.LongVector;
import io.wharf.executor.local.runtime.FallbackException;
import io.wharf.executor.local.vector.Vectors;
import io.wharf.sql.function.AggregateFunction;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The state of one aggregate call for all groups. Each method takes the group id of each of its input values; a negative id is skipped. */
abstract class Accumulator {
    /** The number of non-NULL values of each group. */
    long[] counts = new long[0];

    /** Returns null if the function has no accumulator. */
    static @Nullable Supplier<Accumulator> findFactory(AggregateFunction function) {
        SqlType argumentType = function.argumentTypes().isEmpty()
                ? SqlType.BOOLEAN
                : function.argumentTypes().getFirst();
        SqlType resultType = function.resultType();
        boolean average = function.name().equals("avg");
        return switch (function.name()) {
            case "count" -> Count::new;
            case "min", "bool_and", "every" -> () -> new Extremum(-1);
            case "max", "bool_or" -> () -> new Extremum(1);
            case "sum", "avg" -> {
                if (Vectors.isInteger(argumentType) || argumentType.kind() == TypeKind.NUMERIC) {
                    yield argumentType.getVectorKind() == VectorKind.LONG
                            ? () -> new LongSum(argumentType, resultType, average)
                            : () -> new DecimalSum(average);
                }
                yield resultType.kind() == TypeKind.DOUBLE ? () -> new DoubleSum(average) : null;
            }
            case "variance", "var_samp", "var_pop", "stddev", "stddev_samp", "stddev_pop" ->
                resultType.kind() == TypeKind.DOUBLE ? () -> new VarianceAccumulator(function.name()) : null;
            default -> null;
        };
    }

    final void reserveGroups(int groupCount) {
        if (groupCount > counts.length) {
            counts = Arrays.copyOf(counts, Math.max(groupCount, 2 * counts.length));
            resizeValues(counts.length);
        }
    }

    /** Adds ({@code sign} 1) or removes ({@code sign} -1) values. Returns false, leaving the state invalid, if it cannot remove one. */
    @CanIgnoreReturnValue
    final boolean applyValues(int[] groupIds, ColumnVector values, int sign) {
        for (int index = 0; index < groupIds.length; index++) {
            int groupId = groupIds[index];
            if (groupId >= 0 && !values.isNull(index)) {
                if (!applyValue(groupId, values, index, sign)) {
                    return false;
                }
                counts[groupId] += sign;
            }
        }
        return true;
    }

    /** Adds the values from index {@code start} up to {@code end} to group 0. */
    final void addRange(ColumnVector values, int start, int end) {
        for (int index = start; index < end; index++) {
            if (!values.isNull(index)) {
                applyValue(0, values, index, 1);
                counts[0]++;
            }
        }
    }

    /** Adds each group {@code g} of {@code other}, which has the same class, to group {@code groupIds[g]}. */
    final void mergeGroups(int[] groupIds, Accumulator other) {
        for (int otherId = 0; otherId < groupIds.length; otherId++) {
            if (other.counts[otherId] > 0) {
                mergeValue(groupIds[otherId], other, otherId);
                counts[groupIds[otherId]] += other.counts[otherId];
            }
        }
    }

    @Nullable
    Object getResult(int groupId) {
        return counts[groupId] == 0 ? null : computeResult(groupId);
    }

    abstract void resizeValues(int groupCount);

    @CanIgnoreReturnValue
    abstract boolean applyValue(int groupId, ColumnVector values, int index, int sign);

    abstract void mergeValue(int groupId, Accumulator other, int otherId);

    abstract Object computeResult(int groupId);

    static final class Count extends Accumulator {
        @Override
        void resizeValues(int groupCount) {}

        @Override
        boolean applyValue(int groupId, ColumnVector values, int index, int sign) {
            return true;
        }

        @Override
        void mergeValue(int groupId, Accumulator other, int otherId) {}

        @Override
        Object getResult(int groupId) {
            return computeResult(groupId);
        }

        @Override
        Object computeResult(int groupId) {
            return counts[groupId];
        }
    }

    /** Sums in 128 bits, so that no order of additions and removals overflows. */
    private static final class LongSum extends Accumulator {
        private final SqlType argumentType;
        private final SqlType resultType;
        private final boolean average;
        private long[] lowWords = new long[0];
        /** The sum is {@code carries * 2^64 + lowWords}, with signed low words. */
        private long[] carries = new long[0];

        LongSum(SqlType argumentType, SqlType resultType, boolean average) {
            this.argumentType = argumentType;
            this.resultType = resultType;
            this.average = average;
        }

        @Override
        void resizeValues(int groupCount) {
            lowWords = Arrays.copyOf(lowWords, groupCount);
            carries = Arrays.copyOf(carries, groupCount);
        }

        @Override
        boolean applyValue(int groupId, ColumnVector values, int index, int sign) {
            long value = ((LongVector) values).getLong(index);
            addToSum(groupId, sign * value);
            return sign > 0 || value != Long.MIN_VALUE;
        }

        @Override
        void mergeValue(int groupId, Accumulator other, int otherId) {
            addToSum(groupId, ((LongSum) other).lowWords[otherId]);
            carries[groupId] += ((LongSum) other).carries[otherId];
        }

        private void addToSum(int groupId, long value) {
            long previous = lowWords[groupId];
            long sum = previous + value;
            if (((previous ^ sum) & (value ^ sum)) < 0) {
                carries[groupId] += Long.signum(value);
            }
            lowWords[groupId] = sum;
        }

        @Override
        Object computeResult(int groupId) {
            if (resultType.kind() == TypeKind.BIGINT) {
                if (carries[groupId] != 0) {
                    throw new WharfException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "bigint out of range");
                }
                return lowWords[groupId];
            }
            int scale = Math.max(argumentType.scale(), 0);
            BigDecimal sum = BigDecimal.valueOf(lowWords[groupId], scale);
            if (carries[groupId] != 0) {
                sum = sum.add(
                        new BigDecimal(BigInteger.valueOf(carries[groupId]).shiftLeft(Long.SIZE), scale));
            }
            return average ? Numerics.divide(sum, BigDecimal.valueOf(counts[groupId])) : sum;
        }
    }

    /** Cannot remove a value: rounding errors would add up. */
    private static final class DoubleSum extends Accumulator {
        private final boolean average;
        private double[] sums = new double[0];

        DoubleSum(boolean average) {
            this.average = average;
        }

        @Override
        void resizeValues(int groupCount) {
            sums = Arrays.copyOf(sums, groupCount);
        }

        @Override
        boolean applyValue(int groupId, ColumnVector values, int index, int sign) {
            addToSum(groupId, ((DoubleVector) values).getDouble(index));
            return sign > 0;
        }

        @Override
        void mergeValue(int groupId, Accumulator other, int otherId) {
            addToSum(groupId, ((DoubleSum) other).sums[otherId]);
        }

        /** A sum starts at its first value, which may be -0, and an average at 0. */
        private void addToSum(int groupId, double value) {
            sums[groupId] = counts[groupId] == 0 && !average ? value : sums[groupId] + value;
        }

        @Override
        Object computeResult(int groupId) {
            if (!Double.isFinite(sums[groupId])) {
                throw new FallbackException("a floating-point sum may have overflowed");
            }
            return average ? sums[groupId] / counts[groupId] : sums[groupId];
        }
    }

    /** Cannot remove a value whose scale may be the one that the sum displays. */
    private static final class DecimalSum extends Accumulator {
        private final boolean average;
        private BigDecimal[] sums = new BigDecimal[0];

        DecimalSum(boolean average) {
            this.average = average;
        }

        @Override
        void resizeValues(int groupCount) {
            int previousCount = sums.length;
            sums = Arrays.copyOf(sums, groupCount);
            Arrays.fill(sums, previousCount, groupCount, BigDecimal.ZERO);
        }

        @Override
        boolean applyValue(int groupId, ColumnVector values, int index, int sign) {
            BigDecimal value = (BigDecimal) Objects.requireNonNull(values.getValue(index));
            sums[groupId] = sign > 0 ? sums[groupId].add(value) : sums[groupId].subtract(value);
            return sign > 0
                    || values.getType().scale() != SqlType.UNSPECIFIED
                    || value.scale() <= 0
                    || value.scale() < sums[groupId].scale();
        }

        @Override
        void mergeValue(int groupId, Accumulator other, int otherId) {
            sums[groupId] = sums[groupId].add(((DecimalSum) other).sums[otherId]);
        }

        @Override
        Object computeResult(int groupId) {
            return average ? Numerics.divide(sums[groupId], BigDecimal.valueOf(counts[groupId])) : sums[groupId];
        }
    }

    /** The minimum or maximum. It cannot remove the current extremum. */
    private static final class Extremum extends Accumulator {

        private final int direction;
        private @Nullable SqlType longType;
        private long[] longs = new long[0];
        private Object[] objects = new Object[0];

        /** {@code direction} is 1 for the maximum and -1 for the minimum. */
        Extremum(int direction) {
            this.direction = direction;
        }

        @Override
        void resizeValues(int groupCount) {
            longs = Arrays.copyOf(longs, groupCount);
            objects = Arrays.copyOf(objects, groupCount);
        }

        @Override
        boolean applyValue(int groupId, ColumnVector values, int index, int sign) {
            int order = values instanceof LongVector vector
                    ? offerLong(groupId, vector.getLong(index), vector.getType())
                    : offerObject(groupId, Objects.requireNonNull(values.getValue(index)));
            return sign > 0 || order < 0;
        }

        @Override
        void mergeValue(int groupId, Accumulator other, int otherId) {
            Extremum source = (Extremum) other;
            if (source.longType == null) {
                offerObject(groupId, source.objects[otherId]);
            } else {
                offerLong(groupId, source.longs[otherId], source.longType);
            }
        }

        /** Keeps {@code value} if it is more extreme. The result is negative if it is less extreme. */
        @CanIgnoreReturnValue
        private int offerLong(int groupId, long value, SqlType type) {
            int order = counts[groupId] == 0 ? 1 : direction * Integer.signum(Long.compare(value, longs[groupId]));
            if (order > 0) {
                longType = type;
                longs[groupId] = value;
            }
            return order;
        }

        @CanIgnoreReturnValue
        private int offerObject(int groupId, Object value) {
            int order = counts[groupId] == 0
                    ? 1
                    : direction * Integer.signum(Values.compareValues(value, objects[groupId]));
            // Of equal values, such as 1.0 and 1.00, PostgreSQL keeps the last.
            if (order >= 0) {
                objects[groupId] = value;
            }
            return order;
        }

        @Override
        Object computeResult(int groupId) {
            return longType == null ? objects[groupId] : LongVector.boxValue(longType, longs[groupId]);
        }
    }
}
