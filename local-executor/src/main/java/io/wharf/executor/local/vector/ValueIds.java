package io.wharf.executor.local.vector;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.executor.vector.Vectors;

/**
 * Computes value ids: a number for each row, such as a dictionary code. Rows with equal ids have identical values, so a
 * function or a hash lookup of the value is needed once for each id. Identical values may have different ids.
 */
public final class ValueIds {

    private ValueIds() {}

    /** The result may be the vector's own array. */
    public static long[] computeIds(ColumnVector vector) {
        if (vector instanceof LongVector longs && vector.getNulls() == null) {
            return longs.getValues();
        }
        long[] ids = new long[vector.size()];
        if (!(vector instanceof LongVector longs && tryAppendNullFlags(longs, ids))) {
            gatherIds(vector, Vectors.createIndexes(ids.length), 0, ids.length, 0, ids);
        }
        return ids;
    }

    /**
     * Stores in {@code ids[i]} an id of the value at {@code positions[i]}, for {@code i} from {@code start} up to {@code end}.
     * The ids are from {@code firstId} up to the result.
     */
    @CanIgnoreReturnValue
    public static long gatherIds(ColumnVector vector, int[] positions, int start, int end, long firstId, long[] ids) {
        if (!(vector instanceof BytesVector bytes)) {
            return usePositions(positions, start, end, firstId, vector.size(), ids);
        }
        BytesIdAssigner assigner = new BytesIdAssigner(end - start);
        for (int index = start; index < end; index++) {
            ids[index] = firstId + assigner.assignId(bytes, positions[index]);
        }
        return firstId + assigner.getIdCount();
    }

    /** Like {@link #gatherIds} for a column of {@code size} values, without reading them. */
    public static long usePositions(int[] positions, int start, int end, long firstId, int size, long[] ids) {
        for (int index = start; index < end; index++) {
            ids[index] = firstId + positions[index];
        }
        return firstId + size;
    }

    /** Returns false if a value needs all 64 bits. */
    private static boolean tryAppendNullFlags(LongVector vector, long[] ids) {
        long[] values = vector.getValues();
        long lostBits = 0;
        for (int index = 0; index < ids.length; index++) {
            ids[index] = values[index] << 1 | (vector.isNull(index) ? 1 : 0);
            lostBits |= (ids[index] >> 1) ^ values[index];
        }
        return lostBits == 0;
    }
}
