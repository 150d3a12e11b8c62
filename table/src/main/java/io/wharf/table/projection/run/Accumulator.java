package io.wharf.table.projection.run;

import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;

/**
 * The states of one {@link Aggregate} for all groups. The methods that add take the first {@code count} of {@code rows}, and add each to
 * the group at the same index of {@code groups}.
 */
interface Accumulator {
    void resizeStates(int capacity);

    /** Adds each value as often as {@code counts} says at its row. */
    void addValues(ColumnVector column, long[] counts, int[] rows, int[] groups, int count);

    /** Adds the states of {@link #appendStates}, which start at {@code firstColumn} of {@code columns}. */
    void addStates(IntFunction<ColumnVector> columns, int firstColumn, int[] rows, int[] groups, int count);

    /** Negates the states of the first {@code groupCount} groups, unless they are extremes. */
    void negateStates(int groupCount);

    /** Appends copies of the states of the first {@code groupCount} groups. */
    void appendStates(List<ColumnVector> columns, int groupCount);

    static long[] getLongs(IntFunction<ColumnVector> columns, int index) {
        return ((LongVector) columns.apply(index)).getValues();
    }

    interface Sum extends Accumulator {
        BigDecimal getSum(int group);
    }

    final class NullCount implements Accumulator {
        private long[] nullCounts = new long[0];

        long getNullCount(int group) {
            return nullCounts[group];
        }

        @Override
        public void resizeStates(int capacity) {
            nullCounts = Arrays.copyOf(nullCounts, capacity);
        }

        @Override
        public void addValues(ColumnVector column, long[] counts, int[] rows, int[] groups, int count) {
            boolean[] nulls = column.getNulls();
            for (int index = 0; nulls != null && index < count; index++) {
                nullCounts[groups[index]] += nulls[rows[index]] ? counts[rows[index]] : 0;
            }
        }

        @Override
        public void addStates(IntFunction<ColumnVector> columns, int firstColumn, int[] rows, int[] groups, int count) {
            long[] states = getLongs(columns, firstColumn);
            for (int index = 0; index < count; index++) {
                nullCounts[groups[index]] += states[rows[index]];
            }
        }

        @Override
        public void negateStates(int groupCount) {
            for (int group = 0; group < groupCount; group++) {
                nullCounts[group] = -nullCounts[group];
            }
        }

        @Override
        public void appendStates(List<ColumnVector> columns, int groupCount) {
            columns.add(Entries.createVector(Arrays.copyOf(nullCounts, groupCount), groupCount));
        }
    }

    /** A sum is {@code high * 2^64 + low}, where both are signed. So {@code high} is 0 for a sum that fits in 64 bits. */
    final class LongSum implements Sum {
        private final int scale;
        private long[] lows = new long[0];
        private long[] highs = new long[0];

        LongSum(SqlType type) {
            scale = type.kind() == TypeKind.NUMERIC ? type.scale() : 0;
        }

        @Override
        public BigDecimal getSum(int group) {
            return highs[group] == 0
                    ? BigDecimal.valueOf(lows[group], scale)
                    : new BigDecimal(
                            BigInteger.valueOf(highs[group])
                                    .shiftLeft(Long.SIZE)
                                    .add(BigInteger.valueOf(lows[group])),
                            scale);
        }

        @Override
        public void resizeStates(int capacity) {
            lows = Arrays.copyOf(lows, capacity);
            highs = Arrays.copyOf(highs, capacity);
        }

        @Override
        public void addValues(ColumnVector column, long[] counts, int[] rows, int[] groups, int count) {
            // The slot of a NULL holds zero.
            long[] values = ((LongVector) column).getValues();
            for (int index = 0; index < count; index++) {
                addProduct(groups[index], values[rows[index]], counts[rows[index]]);
            }
        }

        void addProduct(int group, long value, long count) {
            long low = value * count;
            addSum(group, low, Math.multiplyHigh(value, count) - (low >> 63));
        }

        @Override
        public void addStates(IntFunction<ColumnVector> columns, int firstColumn, int[] rows, int[] groups, int count) {
            long[] addedLows = getLongs(columns, firstColumn);
            long[] addedHighs = getLongs(columns, firstColumn + 1);
            for (int index = 0; index < count; index++) {
                addSum(groups[index], addedLows[rows[index]], addedHighs[rows[index]]);
            }
        }

        private void addSum(int group, long low, long high) {
            long oldLow = lows[group];
            long newLow = oldLow + low;
            lows[group] = newLow;
            boolean overflows = ((oldLow ^ newLow) & (low ^ newLow)) < 0;
            if (overflows || high != 0) {
                highs[group] = Math.addExact(highs[group], high + (overflows ? Long.signum(low) : 0));
            }
        }

        @Override
        public void negateStates(int groupCount) {
            for (int group = 0; group < groupCount; group++) {
                highs[group] = (lows[group] == Long.MIN_VALUE ? 1 : 0) - highs[group];
                lows[group] = -lows[group];
            }
        }

        @Override
        public void appendStates(List<ColumnVector> columns, int groupCount) {
            columns.add(Entries.createVector(Arrays.copyOf(lows, groupCount), groupCount));
            columns.add(Entries.createVector(Arrays.copyOf(highs, groupCount), groupCount));
        }
    }

    /** The scale of a sum may be that of a removed value. */
    final class DecimalSum implements Sum {
        private BigDecimal[] sums = new BigDecimal[0];

        @Override
        public BigDecimal getSum(int group) {
            return sums[group];
        }

        @Override
        public void resizeStates(int capacity) {
            int oldCapacity = sums.length;
            sums = Arrays.copyOf(sums, capacity);
            Arrays.fill(sums, oldCapacity, capacity, BigDecimal.ZERO);
        }

        @Override
        public void addValues(ColumnVector column, long[] counts, int[] rows, int[] groups, int count) {
            for (int index = 0; index < count; index++) {
                BigDecimal value = (BigDecimal) column.getValue(rows[index]);
                if (value != null) {
                    long factor = counts[rows[index]];
                    sums[groups[index]] =
                            sums[groups[index]].add(factor == 1 ? value : value.multiply(BigDecimal.valueOf(factor)));
                }
            }
        }

        @Override
        public void addStates(IntFunction<ColumnVector> columns, int firstColumn, int[] rows, int[] groups, int count) {
            ColumnVector states = columns.apply(firstColumn);
            for (int index = 0; index < count; index++) {
                sums[groups[index]] =
                        sums[groups[index]].add((BigDecimal) Objects.requireNonNull(states.getValue(rows[index])));
            }
        }

        @Override
        public void negateStates(int groupCount) {
            for (int group = 0; group < groupCount; group++) {
                sums[group] = sums[group].negate();
            }
        }

        @Override
        public void appendStates(List<ColumnVector> columns, int groupCount) {
            columns.add(ColumnVector.of(SqlType.NUMERIC, Arrays.asList(sums).subList(0, groupCount)));
        }
    }
}
