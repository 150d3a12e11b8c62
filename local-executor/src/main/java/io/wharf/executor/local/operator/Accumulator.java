package io.wharf.executor.local.operator;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.FloatAggregate;
import io.wharf.data.Numerics;
import io.wharf.data.Sketch;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.Values;
import io.wharf.data.VectorKind;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.DoubleVector;
import io.wharf.data.vector.LongVector;
import io.wharf.executor.local.runtime.FallbackException;
import io.wharf.executor.vector.Vectors;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.function.FloatAggregates;
import io.wharf.sql.function.SketchAggregates;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The state of one aggregate call for all groups. Each method takes the group id of each of its input values. */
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
                yield resultType.kind() == TypeKind.DOUBLE ? () -> new DoubleSum(average) : findFloatFactory(function);
            }
            default -> {
                Supplier<Sketch> sketchFactory = SketchAggregates.findFactory(function);
                if (sketchFactory != null) {
                    yield () -> new SketchAccumulator(sketchFactory);
                }
                yield findFloatFactory(function);
            }
        };
    }

    private static @Nullable Supplier<Accumulator> findFloatFactory(AggregateFunction function) {
        FloatAggregate aggregate = FloatAggregates.findAggregate(function);
        return aggregate != null && aggregate.getArgumentCount() == 1 ? () -> new FloatAccumulator(aggregate) : null;
    }

    final void reserveGroups(int groupCount) {
        if (groupCount > counts.length) {
            counts = Arrays.copyOf(counts, Math.max(groupCount, 2 * counts.length));
            resizeValues(counts.length);
        }
    }

    /** Skips NULLs. */
    void addValues(int[] groupIds, ColumnVector values) {
        for (int index = 0; index < groupIds.length; index++) {
            if (!values.isNull(index)) {
                addValue(groupIds[index], values, index);
                counts[groupIds[index]]++;
            }
        }
    }

    /** Adds the values from index {@code start} up to {@code end} to group 0. */
    final void addRange(ColumnVector values, int start, int end) {
        for (int index = start; index < end; index++) {
            if (!values.isNull(index)) {
                addValue(0, values, index);
                counts[0]++;
            }
        }
    }

    @Nullable
    Object getResult(int groupId) {
        return counts[groupId] == 0 ? null : computeResult(groupId);
    }

    abstract void resizeValues(int groupCount);

    abstract void addValue(int groupId, ColumnVector values, int index);

    abstract @Nullable Object computeResult(int groupId);

    static final class Count extends Accumulator {
        @Override
        void resizeValues(int groupCount) {}

        @Override
        void addValue(int groupId, ColumnVector values, int index) {}

        @Override
        void addValues(int[] groupIds, ColumnVector values) {
            boolean[] nulls = values.getNulls();
            long[] valueCounts = counts;
            if (nulls == null && valueCounts.length == 1) {
                valueCounts[0] += groupIds.length;
                return;
            }
            for (int index = 0; index < groupIds.length; index++) {
                valueCounts[groupIds[index]] += nulls != null && nulls[index] ? 0 : 1;
            }
        }

        @Override
        Object getResult(int groupId) {
            return computeResult(groupId);
        }

        @Override
        Object computeResult(int groupId) {
            return counts[groupId];
        }
    }

    /** Sums in 128 bits, so that no order of additions overflows. */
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
        void addValue(int groupId, ColumnVector values, int index) {
            addToSum(lowWords, groupId, ((LongVector) values).getLong(index));
        }

        @Override
        void addValues(int[] groupIds, ColumnVector values) {
            long[] slots = ((LongVector) values).getValues();
            boolean[] nulls = values.getNulls();
            long[] sums = lowWords;
            long[] valueCounts = counts;
            for (int index = 0; index < groupIds.length; index++) {
                addToSum(sums, groupIds[index], slots[index]);
                valueCounts[groupIds[index]] += nulls != null && nulls[index] ? 0 : 1;
            }
        }

        private void addToSum(long[] sums, int groupId, long value) {
            long previous = sums[groupId];
            long sum = previous + value;
            if (((previous ^ sum) & (value ^ sum)) < 0) {
                carries[groupId] += Long.signum(value);
            }
            sums[groupId] = sum;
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
        void addValue(int groupId, ColumnVector values, int index) {
            addToSum(groupId, ((DoubleVector) values).getDouble(index));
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
        void addValue(int groupId, ColumnVector values, int index) {
            BigDecimal value = (BigDecimal) Objects.requireNonNull(values.getValue(index));
            sums[groupId] = sums[groupId].add(value);
        }

        @Override
        Object computeResult(int groupId) {
            return average ? Numerics.divide(sums[groupId], BigDecimal.valueOf(counts[groupId])) : sums[groupId];
        }
    }

    /** The minimum or maximum. */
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
        void addValue(int groupId, ColumnVector values, int index) {
            if (values instanceof LongVector vector) {
                longType = vector.getType();
                offerLong(groupId, vector.getLong(index));
                return;
            }
            Object value = Objects.requireNonNull(values.getValue(index));
            // Of equal values, such as 1.0 and 1.00, PostgreSQL keeps the last.
            if (counts[groupId] == 0
                    || direction * Integer.signum(Values.compareValues(value, objects[groupId])) >= 0) {
                objects[groupId] = value;
            }
        }

        @Override
        void addValues(int[] groupIds, ColumnVector values) {
            if (!(values instanceof LongVector vector)) {
                super.addValues(groupIds, values);
                return;
            }
            longType = vector.getType();
            long[] slots = vector.getValues();
            boolean[] nulls = vector.getNulls();
            for (int index = 0; index < groupIds.length; index++) {
                if (nulls == null || !nulls[index]) {
                    offerLong(groupIds[index], slots[index]);
                    counts[groupIds[index]]++;
                }
            }
        }

        private void offerLong(int groupId, long value) {
            if (counts[groupId] == 0 || (direction > 0 ? value > longs[groupId] : value < longs[groupId])) {
                longs[groupId] = value;
            }
        }

        @Override
        Object computeResult(int groupId) {
            return longType == null ? objects[groupId] : LongVector.boxValue(longType, longs[groupId]);
        }
    }
}
