package io.wharf.executor.local.summary;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.Numerics;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The sum or average of integers or of numerics with a fixed {@code scale}, in 128 bits. */
final class LongSumMeasure extends Measure {
    private final int scale;
    private final SqlType resultType;
    private final boolean average;

    /** The sum of group {@code g} is {@code sums[g] + overflows[g] * 2^64}. */
    private long[] sums = LongArrays.EMPTY_ARRAY;

    /** Empty until a sum exceeds 64 bits. */
    private long[] overflows = LongArrays.EMPTY_ARRAY;

    LongSumMeasure(int scale, SqlType resultType, boolean average) {
        this.scale = scale;
        this.resultType = resultType;
        this.average = average;
    }

    @Override
    LongSumMeasure createEmpty() {
        return new LongSumMeasure(scale, resultType, average);
    }

    @Override
    void resizeValues(int groupCount) {
        sums = Arrays.copyOf(sums, groupCount);
    }

    @Override
    void accumulateValues(int[] groupIds, ColumnVector values) {
        long[] slots = ((LongVector) values).getValues();
        for (int index = 0; index < groupIds.length; index++) {
            addSum(groupIds[index], slots[index], 0);
        }
    }

    @Override
    void mergeValues(int[] targetIds, Measure source, int[] sourceIds, int sign) {
        LongSumMeasure other = (LongSumMeasure) source;
        for (int index = 0; index < targetIds.length; index++) {
            long sum = other.sums[sourceIds[index]];
            long negationOverflow = sign < 0 && sum == Long.MIN_VALUE ? 1 : 0;
            addSum(targetIds[index], sign * sum, sign * other.getOverflow(sourceIds[index]) + negationOverflow);
        }
    }

    private void addSum(int groupId, long addend, long addendOverflow) {
        long previous = sums[groupId];
        long sum = previous + addend;
        sums[groupId] = sum;
        long overflow = addendOverflow + (((previous ^ sum) & (addend ^ sum)) < 0 ? Long.signum(addend) : 0);
        if (overflow != 0) {
            overflows = LongArrays.ensureCapacity(overflows, sums.length);
            overflows[groupId] += overflow;
        }
    }

    private long getOverflow(int groupId) {
        return groupId < overflows.length ? overflows[groupId] : 0;
    }

    @Override
    Measure copyValues() {
        LongSumMeasure copy = createEmpty();
        copy.sums = sums.clone();
        copy.overflows = overflows.clone();
        return copy;
    }

    @Override
    @Nullable
    Object getResult(int groupId) {
        if (counts[groupId] == 0) {
            return null;
        }
        long low = sums[groupId];
        long excess = getOverflow(groupId);
        if (resultType.kind() == TypeKind.BIGINT) {
            if (excess != 0) {
                throw new WharfException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "bigint out of range");
            }
            return low;
        }
        BigDecimal sum = BigDecimal.valueOf(low, scale);
        if (excess != 0) {
            sum = sum.add(new BigDecimal(BigInteger.valueOf(excess).shiftLeft(Long.SIZE), scale));
        }
        return average ? Numerics.divide(sum, BigDecimal.valueOf(counts[groupId])) : sum;
    }

    /** Returns the unscaled sums if all fit in 64 bits. */
    @Override
    @Nullable
    ColumnVector findSortValues(int[] groupIds) {
        if (average) {
            return null;
        }
        long[] values = new long[groupIds.length];
        boolean[] nulls = new boolean[groupIds.length];
        for (int index = 0; index < groupIds.length; index++) {
            int groupId = groupIds[index];
            values[index] = sums[groupId];
            nulls[index] = counts[groupId] == 0;
            if (getOverflow(groupId) != 0) {
                return null;
            }
        }
        return new LongVector(SqlType.BIGINT, groupIds.length, nulls, values);
    }

    @Override
    long getSizeBytes() {
        return getCountBytes() + (long) Long.BYTES * (sums.length + overflows.length);
    }
}
