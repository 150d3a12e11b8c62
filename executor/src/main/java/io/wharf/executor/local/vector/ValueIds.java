package io.wharf.executor.local.vector;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import it.unimi.dsi.fastutil.HashCommon;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Computes value ids: a number for each row, such as a dictionary code. Rows with equal ids have identical values, so a
 * function or a hash lookup of the value is needed once for each id. Identical values may have different ids.
 */
public final class ValueIds {
    private static final int MAX_CACHE_SIZE = 256;
    private static final int ENTRY_SIZE = 4;
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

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
        int[] offsets = bytes.getOffsets();
        byte[] array = bytes.getBytes();
        // A two-way cache of earlier values. An entry has two words of a short value or the hash of a long one, its
        // length, and its index.
        int cacheSize = Math.min(MAX_CACHE_SIZE, HashCommon.nextPowerOfTwo((end - start) / 2 + 2));
        long[] cache = new long[ENTRY_SIZE * cacheSize];
        long nextId = firstId;
        for (int index = start; index < end; index++) {
            int position = positions[index];
            int offset = offsets[position];
            int length = offsets[position + 1] - offset;
            boolean isShort = length <= 2 * Long.BYTES && offset <= array.length - 2 * Long.BYTES;
            long first = isShort ? readWord(array, offset, length) : Vectors.hashBytes(bytes, position);
            long second = isShort ? readWord(array, offset + Long.BYTES, length - Long.BYTES) : 0;
            long lengthTag = (isShort ? 1 : -1) * (bytes.isNull(position) ? 1 : length + 2L);
            int firstSlot = ENTRY_SIZE * (Vectors.hashLong(first + 31 * second) & (cacheSize - 2));
            int slot = cache[firstSlot + 2] == 0 || hasEntry(cache, firstSlot, first, second, lengthTag)
                    ? firstSlot
                    : firstSlot + ENTRY_SIZE;
            int knownIndex = (int) cache[slot + 3];
            if (hasEntry(cache, slot, first, second, lengthTag)
                    && (isShort || Vectors.areEqual(bytes, position, bytes, positions[knownIndex]))) {
                ids[index] = ids[knownIndex];
            } else {
                cache[slot] = first;
                cache[slot + 1] = second;
                cache[slot + 2] = lengthTag;
                cache[slot + 3] = index;
                ids[index] = nextId++;
            }
        }
        return nextId;
    }

    /** Like {@link #gatherIds} for a column of {@code size} values, without reading them. */
    public static long usePositions(int[] positions, int start, int end, long firstId, int size, long[] ids) {
        for (int index = start; index < end; index++) {
            ids[index] = firstId + positions[index];
        }
        return firstId + size;
    }

    private static boolean hasEntry(long[] cache, int slot, long first, long second, long lengthTag) {
        return ((cache[slot] ^ first) | (cache[slot + 1] ^ second) | (cache[slot + 2] ^ lengthTag)) == 0;
    }

    /** Returns the eight bytes from {@code offset}, with zeros for those beyond {@code length}. */
    private static long readWord(byte[] array, int offset, int length) {
        // A shift by 64 bits needs two steps.
        int halfBitCount = Math.max(0, Math.min(length, Long.BYTES)) * Byte.SIZE / 2;
        return (long) LONGS.get(array, offset) & ~(-1L << halfBitCount << halfBitCount);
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
