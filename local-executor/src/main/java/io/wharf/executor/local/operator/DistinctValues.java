package io.wharf.executor.local.operator;

import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.local.vector.GroupTable;
import io.wharf.executor.vector.Vectors;
import java.util.Arrays;
import java.util.List;

/** The values of a DISTINCT aggregate's argument that have occurred in each group. */
final class DistinctValues {
    private final SqlType valueType;
    private final GroupTable pairs;

    DistinctValues(SqlType valueType) {
        this.valueType = valueType;
        this.pairs = new GroupTable(List.of(SqlType.BIGINT, valueType));
    }

    int getPairCount() {
        return pairs.getGroupCount();
    }

    /** Adds to {@code accumulator} those of {@code values} that are new in their group. */
    void addNewValues(int[] groupIds, ColumnVector values, Accumulator accumulator) {
        long[] groups = new long[groupIds.length];
        Arrays.setAll(groups, index -> groupIds[index]);
        int knownCount = pairs.getGroupCount();
        int[] pairIds = pairs.addGroups(new RowBatch(
                List.of(
                        new LongVector(SqlType.BIGINT, groups.length, null, groups),
                        Vectors.convertExactly(values, valueType)),
                groups.length));
        int[] newIndexes = new int[pairs.getGroupCount() - knownCount];
        int[] newGroupIds = new int[newIndexes.length];
        int newCount = 0;
        for (int index = 0; index < pairIds.length; index++) {
            if (pairIds[index] == knownCount + newCount) {
                newIndexes[newCount] = index;
                newGroupIds[newCount++] = groupIds[index];
            }
        }
        accumulator.addValues(newGroupIds, values.gather(newIndexes, newCount));
    }
}
