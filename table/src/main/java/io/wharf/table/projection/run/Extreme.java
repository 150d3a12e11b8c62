package io.wharf.table.projection.run;

import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.Indexes;
import io.wharf.data.vector.LongVector;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * For each group, the extreme value of the entries of either sign, and the sum of the counts of the entries with that value. If that sum
 * is positive over all runs, the value is the extreme of the rows. Otherwise it is only a bound, and {@link ExtremeSearch} finds the extreme.
 */
abstract class Extreme implements Accumulator {
    private final SqlType type;
    private final boolean isMaximum;
    private long[] netCounts = new long[0];

    Extreme(SqlType type, boolean isMaximum) {
        this.type = type;
        this.isMaximum = isMaximum;
    }

    /** Returns null if the group has no value. */
    abstract @Nullable Object getValue(int group);

    abstract void setValue(int group, @Nullable Object value);

    final long getNetCount(int group) {
        return netCounts[group];
    }

    /** Makes {@code value} the exact extreme of {@code group}. */
    final void setResult(int group, @Nullable Object value) {
        setValue(group, value);
        netCounts[group] = value == null ? 0 : 1;
    }

    /** Returns whether {@code value} is more extreme than {@code other}. */
    final boolean exceedsValue(@Nullable Object value, @Nullable Object other) {
        return value != null && (other == null || orientOrder(ValueOrder.compareExactly(value, other)) > 0);
    }

    final int orientOrder(int order) {
        return isMaximum ? order : -order;
    }

    final SqlType getType() {
        return type;
    }

    /** Counts a value that has {@code order} relative to the group's extreme, and returns whether it replaces that. */
    final boolean countValue(int group, int order, long count) {
        if (order >= 0) {
            netCounts[group] = order == 0 ? netCounts[group] + count : count;
        }
        return order > 0;
    }

    abstract void offerValues(ColumnVector column, long[] counts, int[] rows, int[] groups, int count);

    abstract ColumnVector buildValues(int groupCount);

    @Override
    public void resizeStates(int capacity) {
        netCounts = Arrays.copyOf(netCounts, capacity);
    }

    @Override
    public void addValues(ColumnVector column, long[] counts, int[] rows, int[] groups, int count) {
        offerValues(column, counts, rows, groups, count);
    }

    @Override
    public final void addStates(
            IntFunction<ColumnVector> columns, int firstColumn, int[] rows, int[] groups, int count) {
        offerValues(columns.apply(firstColumn), Accumulator.getLongs(columns, firstColumn + 1), rows, groups, count);
    }

    @Override
    public final void negateStates(int groupCount) {
        throw new UnsupportedOperationException("an extreme cannot be subtracted");
    }

    @Override
    public final void appendStates(List<ColumnVector> columns, int groupCount) {
        columns.add(buildValues(groupCount));
        columns.add(Entries.createVector(Arrays.copyOf(netCounts, groupCount), groupCount));
    }

    static class OfLongs extends Extreme {
        private long[] values = new long[0];
        private boolean[] hasValue = new boolean[0];

        OfLongs(SqlType type, boolean isMaximum) {
            super(type, isMaximum);
        }

        @Override
        @Nullable
        Object getValue(int group) {
            return hasValue[group] ? LongVector.boxValue(getType(), values[group]) : null;
        }

        @Override
        void setValue(int group, @Nullable Object value) {
            hasValue[group] = value != null;
            values[group] = value == null ? 0 : LongVector.unboxValue(getType(), value);
        }

        @Override
        public void resizeStates(int capacity) {
            super.resizeStates(capacity);
            values = Arrays.copyOf(values, capacity);
            hasValue = Arrays.copyOf(hasValue, capacity);
        }

        @Override
        void offerValues(ColumnVector column, long[] counts, int[] rows, int[] groups, int count) {
            long[] offeredValues = ((LongVector) column).getValues();
            for (int index = 0; index < count; index++) {
                int row = rows[index];
                int group = groups[index];
                if (!column.isNull(row)) {
                    int order = hasValue[group] ? orientOrder(Long.compare(offeredValues[row], values[group])) : 1;
                    if (countValue(group, order, counts[row])) {
                        values[group] = offeredValues[row];
                        hasValue[group] = true;
                    }
                }
            }
        }

        @Override
        ColumnVector buildValues(int groupCount) {
            boolean[] nulls = null;
            for (int group = 0; group < groupCount; group++) {
                if (!hasValue[group]) {
                    nulls = nulls == null ? new boolean[groupCount] : nulls;
                    nulls[group] = true;
                }
            }
            return new LongVector(getType(), groupCount, nulls, Arrays.copyOf(values, groupCount));
        }
    }

    static final class OfScales extends OfLongs {
        OfScales() {
            super(SqlType.BIGINT, true);
        }

        @Override
        public void addValues(ColumnVector column, long[] counts, int[] rows, int[] groups, int count) {
            long[] scales = new long[count];
            long[] selectedCounts = new long[count];
            boolean[] nulls = new boolean[count];
            for (int index = 0; index < count; index++) {
                BigDecimal value = (BigDecimal) column.getValue(rows[index]);
                nulls[index] = value == null;
                scales[index] = value == null ? 0 : value.scale();
                selectedCounts[index] = counts[rows[index]];
            }
            offerValues(
                    new LongVector(SqlType.BIGINT, count, nulls, scales),
                    selectedCounts,
                    Indexes.createRange(0, count),
                    groups,
                    count);
        }
    }

    static final class OfObjects extends Extreme {
        private @Nullable Object[] values = new Object[0];

        OfObjects(SqlType type, boolean isMaximum) {
            super(type, isMaximum);
        }

        @Override
        @Nullable
        Object getValue(int group) {
            return values[group];
        }

        @Override
        void setValue(int group, @Nullable Object value) {
            values[group] = value;
        }

        @Override
        public void resizeStates(int capacity) {
            super.resizeStates(capacity);
            values = Arrays.copyOf(values, capacity);
        }

        @Override
        void offerValues(ColumnVector column, long[] counts, int[] rows, int[] groups, int count) {
            for (int index = 0; index < count; index++) {
                Object value = column.getValue(rows[index]);
                Object extreme = values[groups[index]];
                if (value != null) {
                    int order = extreme == null ? 1 : orientOrder(ValueOrder.compareExactly(value, extreme));
                    if (countValue(groups[index], order, counts[rows[index]])) {
                        values[groups[index]] = value;
                    }
                }
            }
        }

        @Override
        ColumnVector buildValues(int groupCount) {
            return ColumnVector.of(getType(), Arrays.asList(values).subList(0, groupCount));
        }
    }
}
