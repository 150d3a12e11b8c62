package io.wharf.executor.local.summary;

import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.local.vector.Buckets;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** An aggregate with DISTINCT. It counts each pair of group and value, and {@code result} has the pairs whose count is positive. */
final class DistinctMeasure extends Measure {
    private final SqlType valueType;
    private final Measure result;
    private KeyDictionary pairs;
    private long[] pairCounts = LongArrays.EMPTY_ARRAY;
    private int livePairCount;

    DistinctMeasure(SqlType valueType, Measure result) {
        this.valueType = valueType;
        this.result = result;
        this.pairs = new KeyDictionary(List.of(SqlType.BIGINT, valueType));
    }

    @Override
    Measure createEmpty() {
        return new DistinctMeasure(valueType, result.createEmpty());
    }

    @Override
    void resizeValues(int groupCount) {
        result.reserveGroups(groupCount);
    }

    @Override
    void accumulateValues(int[] groupIds, ColumnVector values) {
        countPairs(groupIds, values, _ -> 1, 1);
    }

    @Override
    void mergeValues(int[] targetIds, Measure source, int[] sourceIds, int sign) {
        DistinctMeasure other = (DistinctMeasure) source;
        RowBatch sourcePairs = other.pairs.getKeys();
        long[] sourceGroups = ((LongVector) sourcePairs.getColumn(0)).getValues();
        Buckets targetsBySource = new Buckets(sourceIds, other.counts.length);
        IntArrayList pairIds = new IntArrayList();
        IntArrayList groupIds = new IntArrayList();
        for (int pairId : AggregateSummary.listPositiveIndexes(other.pairCounts)) {
            int sourceId = (int) sourceGroups[pairId];
            for (int entry = targetsBySource.getStart(sourceId); entry < targetsBySource.getEnd(sourceId); entry++) {
                pairIds.add(pairId);
                groupIds.add(targetIds[targetsBySource.getIndexes()[entry]]);
            }
        }
        countPairs(
                groupIds.toIntArray(),
                sourcePairs.getColumn(1).gather(pairIds.elements(), pairIds.size()),
                index -> other.pairCounts[pairIds.getInt(index)],
                sign);
    }

    private void countPairs(int[] groupIds, ColumnVector values, IntToLongFunction occurrenceCount, int sign) {
        long[] groups = new long[groupIds.length];
        Arrays.setAll(groups, index -> groupIds[index]);
        int[] pairIds = pairs.addKeys(new RowBatch(
                List.of(new LongVector(SqlType.BIGINT, groups.length, null, groups), values), groups.length));
        pairCounts = LongArrays.grow(pairCounts, pairs.getKeys().rowCount());

        IntArrayList changedIndexes = new IntArrayList();
        for (int index = 0; index < pairIds.length; index++) {
            long previousCount = pairCounts[pairIds[index]];
            pairCounts[pairIds[index]] += sign * occurrenceCount.applyAsLong(index);
            if (previousCount == 0 || pairCounts[pairIds[index]] == 0) {
                changedIndexes.add(index);
            }
        }
        if (!changedIndexes.isEmpty()) {
            livePairCount += sign * changedIndexes.size();
            updateResult(
                    changedIndexes.intStream().map(index -> groupIds[index]).toArray(),
                    values.gather(changedIndexes.elements(), changedIndexes.size()),
                    sign);
        }
    }

    /** Adds the pairs that have appeared, or subtracts those that have vanished. */
    private void updateResult(int[] groupIds, ColumnVector values, int sign) {
        Measure change = result.createEmpty();
        change.reserveGroups(counts.length);
        change.addValues(groupIds, values);
        int[] changedGroups = AggregateSummary.listPositiveIndexes(change.counts);
        result.mergeGroups(changedGroups, change, changedGroups, sign);
    }

    @Override
    Measure copyValues() {
        DistinctMeasure copy = new DistinctMeasure(valueType, result.createCopy());
        copy.livePairCount = livePairCount;
        if (pairs.needsCompaction(livePairCount)) {
            int[] liveIds = AggregateSummary.listPositiveIndexes(pairCounts);
            int[] newIds = copy.pairs.addKeys(pairs.getKeys().gather(liveIds, liveIds.length));
            copy.pairCounts = new long[liveIds.length];
            for (int index = 0; index < liveIds.length; index++) {
                copy.pairCounts[newIds[index]] = pairCounts[liveIds[index]];
            }
        } else {
            copy.pairs = pairs;
            copy.pairCounts = pairCounts.clone();
        }
        return copy;
    }

    @Override
    boolean isExact() {
        return result.isExact();
    }

    @Override
    int getEntryCount() {
        return livePairCount;
    }

    @Override
    @Nullable
    Object getResult(int groupId) {
        return result.getResult(groupId);
    }

    @Override
    long getSizeBytes() {
        return result.getSizeBytes() + pairs.getSizeBytes() + (long) Long.BYTES * (pairCounts.length + counts.length);
    }
}
