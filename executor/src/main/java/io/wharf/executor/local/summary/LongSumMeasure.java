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

/** The sum or average of integers or of numerics with a fixed {@code scale}, in 128-bit two's complement. */
final class LongSumMeasure extends Measure {
    private final int scale;
    private final SqlType resultType;
    private final boolean average;

    /** The low word of group {@code g} is at {@code 2 * g}, and the high word follows it. */
    private long[] words = LongArrays.EMPTY_ARRAY;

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
        words = Arrays.copyOf(words, 2 * groupCount);
    }

    @Override
    void accumulateValues(int[] groupIds, ColumnVector values) {
        long[] slots = ((LongVector) values).getValues();
        for (int index = 0; index < groupIds.length; index++) {
            addWords(groupIds[index], slots[index], slots[index] >> (Long.SIZE - 1));
        }
    }

    @Override
    void mergeValues(int[] targetIds, Measure source, int[] sourceIds, int sign) {
        long[] sourceWords = ((LongSumMeasure) source).words;
        for (int index = 0; index < targetIds.length; index++) {
            long low = sourceWords[2 * sourceIds[index]];
            long high = sourceWords[2 * sourceIds[index] + 1];
            addWords(targetIds[index], sign * low, sign > 0 || low == 0 ? sign * high : ~high);
        }
    }

    private void addWords(int groupId, long low, long high) {
        long previous = words[2 * groupId];
        long sum = previous + low;
        long carry = ((previous & low) | ((previous | low) & ~sum)) >>> (Long.SIZE - 1);
        words[2 * groupId] = sum;
        words[2 * groupId + 1] += high + carry;
    }

    @Override
    Measure copyValues() {
        LongSumMeasure copy = createEmpty();
        copy.words = words.clone();
        return copy;
    }

    @Override
    @Nullable
    Object getResult(int groupId) {
        if (counts[groupId] == 0) {
            return null;
        }
        long low = words[2 * groupId];
        long excess = words[2 * groupId + 1] - (low >> (Long.SIZE - 1));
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
        long[] sums = new long[groupIds.length];
        boolean[] nulls = new boolean[groupIds.length];
        for (int index = 0; index < groupIds.length; index++) {
            int groupId = groupIds[index];
            sums[index] = words[2 * groupId];
            nulls[index] = counts[groupId] == 0;
            if (words[2 * groupId + 1] != sums[index] >> (Long.SIZE - 1)) {
                return null;
            }
        }
        return new LongVector(SqlType.BIGINT, groupIds.length, nulls, sums);
    }

    @Override
    long getSizeBytes() {
        return 3L * Long.BYTES * counts.length;
    }
}
