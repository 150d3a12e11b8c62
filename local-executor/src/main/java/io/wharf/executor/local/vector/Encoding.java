package io.wharf.executor.local.vector;

import io.wharf.executor.vector.Vectors;
import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the distinct value ids of some rows from 0, in order of first appearance. See {@link ValueIds}.
 *
 * @param codes the number of each row
 * @param firstIndexes for each of the {@code codeCount} numbers, the first row that has it
 */
@SuppressWarnings("ArrayRecordComponent") // Encodings are never compared.
public record Encoding(int[] codes, int[] firstIndexes, int codeCount) {
    /** Clearing this many slots of a direct table costs less than hashing one row. */
    private static final int MAX_DIRECT_SLOTS_PER_ROW = 8;

    /** Encodes the first {@code rowCount} of {@code ids}; there is at least one. */
    public static Encoding encodeIds(long[] ids, int rowCount) {
        Encoding direct = tryEncodeDirectly(ids, rowCount);
        return direct != null ? direct : encodeByHash(ids, rowCount);
    }

    /** Like {@link #encodeIds}, but returns null if the ids differ in too many bits for a direct table. */
    static @Nullable Encoding tryEncodeDirectly(long[] ids, int rowCount) {
        long varyingBits = findVaryingBits(ids, rowCount);
        return varyingBits >= 0 && varyingBits < Math.min(1 << 30, (long) MAX_DIRECT_SLOTS_PER_ROW * rowCount)
                ? encodeDirectly(ids, rowCount, (int) varyingBits)
                : null;
    }

    /** Returns ids that are equal only where both {@code left} and {@code right} are. */
    public static long[] combineIds(long[] left, long[] right, int rowCount) {
        long leftBits = findVaryingBits(left, rowCount);
        long rightBits = findVaryingBits(right, rowCount);
        int shift = Long.SIZE - Long.numberOfLeadingZeros(rightBits);
        long[] ids = new long[rowCount];
        if (shift <= Long.numberOfLeadingZeros(leftBits)) {
            for (int index = 0; index < rowCount; index++) {
                ids[index] = (left[index] & leftBits) << shift | (right[index] & rightBits);
            }
        } else {
            int[] leftCodes = encodeIds(left, rowCount).codes;
            int[] rightCodes = encodeIds(right, rowCount).codes;
            for (int index = 0; index < rowCount; index++) {
                ids[index] = (long) leftCodes[index] << Integer.SIZE | rightCodes[index];
            }
        }
        return ids;
    }

    /** Returns whether work on one row of each code, and its expansion, costs less than work on all rows. */
    public boolean isCompact() {
        return codeCount <= codes.length / 2;
    }

    private static long findVaryingBits(long[] ids, int rowCount) {
        long first = ids[0];
        long bits = 0;
        for (int index = 0; index < rowCount; index++) {
            bits |= ids[index] ^ first;
        }
        return bits;
    }

    private static Encoding encodeDirectly(long[] ids, int rowCount, int varyingBits) {
        int[] slots = new int[varyingBits + 1];
        int[] codes = new int[rowCount];
        int[] firstIndexes = new int[Math.min(rowCount, slots.length)];
        int codeCount = 0;
        for (int index = 0; index < codes.length; index++) {
            int slot = (int) ids[index] & varyingBits;
            if (slots[slot] == 0) {
                firstIndexes[codeCount++] = index;
                slots[slot] = codeCount;
            }
            codes[index] = slots[slot] - 1;
        }
        return new Encoding(codes, firstIndexes, codeCount);
    }

    private static Encoding encodeByHash(long[] ids, int rowCount) {
        int[] slots = new int[HashCommon.arraySize(rowCount, 0.5f)];
        int[] codes = new int[rowCount];
        int[] firstIndexes = new int[rowCount];
        int mask = slots.length - 1;
        int codeCount = 0;
        for (int index = 0; index < codes.length; index++) {
            long id = ids[index];
            int slot = Vectors.hashLong(id) & mask;
            while (slots[slot] != 0 && ids[firstIndexes[slots[slot] - 1]] != id) {
                slot = (slot + 1) & mask;
            }
            if (slots[slot] == 0) {
                firstIndexes[codeCount++] = index;
                slots[slot] = codeCount;
            }
            codes[index] = slots[slot] - 1;
        }
        return new Encoding(codes, firstIndexes, codeCount);
    }
}
