package io.wharf.executor.local.summary;

import io.wharf.data.Numerics;
import io.wharf.data.vector.ColumnVector;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The sum or average of numerics of any scale. It counts the values of each scale, because a sum displays the largest. */
final class DecimalSumMeasure extends Measure {
    private static final int BYTES_PER_GROUP = 56;

    private final boolean average;
    private BigDecimal[] sums = new BigDecimal[0];

    /** For each positive scale, the number of values of each group. */
    private final Int2ObjectArrayMap<long[]> countsByScale = new Int2ObjectArrayMap<>();

    DecimalSumMeasure(boolean average) {
        this.average = average;
    }

    @Override
    DecimalSumMeasure createEmpty() {
        return new DecimalSumMeasure(average);
    }

    @Override
    void resizeValues(int groupCount) {
        int previousCount = sums.length;
        sums = Arrays.copyOf(sums, groupCount);
        Arrays.fill(sums, previousCount, groupCount, BigDecimal.ZERO);
        for (int scale : countsByScale.keySet().toIntArray()) {
            countsByScale.put(scale, Arrays.copyOf(getScaleCounts(scale), groupCount));
        }
    }

    @Override
    void accumulateValues(int[] groupIds, ColumnVector values) {
        for (int index = 0; index < groupIds.length; index++) {
            BigDecimal value = (BigDecimal) Objects.requireNonNull(values.getValue(index));
            sums[groupIds[index]] = sums[groupIds[index]].add(value);
            if (value.scale() > 0) {
                getScaleCounts(value.scale())[groupIds[index]]++;
            }
        }
    }

    @Override
    void mergeValues(int[] targetIds, Measure source, int[] sourceIds, int sign) {
        DecimalSumMeasure other = (DecimalSumMeasure) source;
        for (int index = 0; index < targetIds.length; index++) {
            BigDecimal sum = other.sums[sourceIds[index]];
            sums[targetIds[index]] = sums[targetIds[index]].add(sign > 0 ? sum : sum.negate());
        }
        other.countsByScale.forEach((scale, sourceCounts) -> {
            long[] targetCounts = getScaleCounts(scale);
            for (int index = 0; index < targetIds.length; index++) {
                targetCounts[targetIds[index]] += sign * sourceCounts[sourceIds[index]];
            }
        });
    }

    private long[] getScaleCounts(int scale) {
        long[] scaleCounts = countsByScale.get(scale);
        if (scaleCounts == null) {
            scaleCounts = new long[sums.length];
            countsByScale.put(scale, scaleCounts);
        }
        return scaleCounts;
    }

    @Override
    Measure copyValues() {
        DecimalSumMeasure copy = createEmpty();
        copy.sums = sums.clone();
        countsByScale.forEach((scale, scaleCounts) -> copy.countsByScale.put(scale, scaleCounts.clone()));
        return copy;
    }

    @Override
    @Nullable
    Object getResult(int groupId) {
        if (counts[groupId] == 0) {
            return null;
        }
        int maxScale = 0;
        for (var entry : countsByScale.int2ObjectEntrySet()) {
            maxScale = entry.getValue()[groupId] > 0 ? Math.max(maxScale, entry.getIntKey()) : maxScale;
        }
        BigDecimal sum = sums[groupId].setScale(maxScale, RoundingMode.UNNECESSARY);
        return average ? Numerics.divide(sum, BigDecimal.valueOf(counts[groupId])) : sum;
    }

    @Override
    long getSizeBytes() {
        return (BYTES_PER_GROUP + (long) Long.BYTES * countsByScale.size()) * counts.length;
    }
}
