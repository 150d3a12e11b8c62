package io.wharf.executor.local.operator;

import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.local.vector.GroupTable;
import io.wharf.executor.local.vector.Vectors;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;

/** How often each value of a DISTINCT aggregate's argument occurs in each group. */
final class DistinctValues {
    private final SqlType valueType;
    private final GroupTable pairs;
    private long[] occurrenceCounts = new long[0];

    DistinctValues(SqlType valueType) {
        this.valueType = valueType;
        this.pairs = new GroupTable(List.of(SqlType.BIGINT, valueType));
    }

    int getPairCount() {
        return pairs.getGroupCount();
    }

    /** Returns the value of each pair of group and value. */
    ColumnVector getValues() {
        return pairs.getKeys().getColumn(1);
    }

    /** Adds ({@code sign} 1) or removes ({@code sign} -1) values. Returns the group id of each that appeared or vanished, and -1 for the others. */
    int[] countValues(int[] groupIds, ColumnVector values, int sign) {
        return addOccurrences(groupIds, values, _ -> sign);
    }

    /** Like {@link #countValues} for the {@link #getValues} of {@code other}, whose group {@code g} is {@code groupIds[g]} here. */
    int[] mergeValues(int[] groupIds, DistinctValues other) {
        LongVector otherGroups = (LongVector) other.pairs.getKeys().getColumn(0);
        int[] pairGroups = new int[other.getPairCount()];
        Arrays.setAll(pairGroups, index -> groupIds[(int) otherGroups.getLong(index)]);
        return addOccurrences(pairGroups, other.getValues(), index -> other.occurrenceCounts[index]);
    }

    private int[] addOccurrences(int[] groupIds, ColumnVector values, IntToLongFunction occurrenceCount) {
        long[] groups = new long[groupIds.length];
        Arrays.setAll(groups, index -> groupIds[index]);
        int[] pairIds = pairs.addGroups(new RowBatch(
                List.of(
                        new LongVector(SqlType.BIGINT, groups.length, null, groups),
                        Vectors.convertExactly(values, valueType)),
                groups.length));
        Aggregation.requireGroupLimit(pairs);
        occurrenceCounts = LongArrays.grow(occurrenceCounts, getPairCount());
        int[] changedGroups = new int[pairIds.length];
        for (int index = 0; index < pairIds.length; index++) {
            boolean wasPresent = occurrenceCounts[pairIds[index]] > 0;
            occurrenceCounts[pairIds[index]] += occurrenceCount.applyAsLong(index);
            changedGroups[index] = wasPresent == (occurrenceCounts[pairIds[index]] > 0) ? -1 : groupIds[index];
        }
        return changedGroups;
    }
}
