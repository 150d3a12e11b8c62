package io.wharf.executor.local.vector;

import io.wharf.data.format.ByteWords;
import io.wharf.data.vector.BytesVector;
import io.wharf.executor.vector.Vectors;
import it.unimi.dsi.fastutil.HashCommon;

/** Assigns {@link ValueIds} from 0 to the values of one BYTES vector, which may grow between calls. */
final class BytesIdAssigner {
    private static final int MAX_CACHE_SIZE = 256;
    private static final int ENTRY_SIZE = 4;

    /**
     * A two-way cache of earlier values. An entry has two words of a short value or the hash of a long one, its length, and
     * its position and id.
     */
    private final long[] cache;

    private final int cacheSize;
    private int idCount;

    BytesIdAssigner(int valueCount) {
        cacheSize = HashCommon.nextPowerOfTwo(Math.min(MAX_CACHE_SIZE, valueCount / 2 + 2));
        cache = new long[ENTRY_SIZE * cacheSize];
    }

    int getIdCount() {
        return idCount;
    }

    int assignId(BytesVector bytes, int position) {
        byte[] array = bytes.getBytes();
        int offset = bytes.getOffsets()[position];
        int length = bytes.getOffsets()[position + 1] - offset;
        boolean isShort = length <= 2 * Long.BYTES && offset <= array.length - 2 * Long.BYTES;
        long first = isShort ? readWord(array, offset, length) : Vectors.hashBytes(bytes, position);
        long second = isShort ? readWord(array, offset + Long.BYTES, length - Long.BYTES) : 0;
        long lengthTag = (isShort ? 1 : -1) * (bytes.isNull(position) ? 1 : length + 2L);
        int firstSlot = ENTRY_SIZE * ((int) HashCommon.murmurHash3(first + 31 * second) & (cacheSize - 2));
        int slot = cache[firstSlot + 2] == 0 || hasEntry(firstSlot, first, second, lengthTag)
                ? firstSlot
                : firstSlot + ENTRY_SIZE;
        if (!hasEntry(slot, first, second, lengthTag)
                || !(isShort || Vectors.areEqual(bytes, position, bytes, (int) (cache[slot + 3] >>> Integer.SIZE)))) {
            cache[slot] = first;
            cache[slot + 1] = second;
            cache[slot + 2] = lengthTag;
            cache[slot + 3] = (long) position << Integer.SIZE | idCount++;
        }
        return (int) cache[slot + 3];
    }

    private boolean hasEntry(int slot, long first, long second, long lengthTag) {
        return ((cache[slot] ^ first) | (cache[slot + 1] ^ second) | (cache[slot + 2] ^ lengthTag)) == 0;
    }

    /** Returns the eight bytes from {@code offset}, with zeros for those beyond {@code length}. */
    private static long readWord(byte[] array, int offset, int length) {
        // A shift by 64 bits needs two steps.
        int halfBitCount = Math.max(0, Math.min(length, Long.BYTES)) * Byte.SIZE / 2;
        return ByteWords.readWord(array, offset) & ~(-1L << halfBitCount << halfBitCount);
    }
}
