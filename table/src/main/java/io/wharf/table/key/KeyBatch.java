package io.wharf.table.key;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.VectorKind;
import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.RowBatch;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Primary keys in a form in which SQL equality is binary equality. Each key has a 64-bit code. For a key of one integer,
 * float or short numeric column the code is the key. Any other key is a byte string, and its code is a hash.
 */
public final class KeyBatch {
    private final int size;
    private final long[] codes;
    private final @Nullable BytesVector strings;
    private final boolean @Nullable [] nulls;

    KeyBatch(int size, long[] codes, @Nullable BytesVector strings, boolean @Nullable [] nulls) {
        this.size = size;
        this.codes = codes;
        this.strings = strings;
        this.nulls = nulls;
    }

    /** Encodes the rows of {@code keyColumns}, which has at least one column. */
    public static KeyBatch encodeKeys(RowBatch keyColumns) {
        return KeyEncoder.encodeKeys(keyColumns);
    }

    /** Returns the keys that are their own {@code codes}. */
    public static KeyBatch wrapCodes(long[] codes) {
        return new KeyBatch(codes.length, codes, null, null);
    }

    public int size() {
        return size;
    }

    /** Returns the range of the prefixes of all keys. */
    public KeyRange computeRange() {
        long lowerHigh = Long.MAX_VALUE;
        long lowerLow = Long.MAX_VALUE;
        long upperHigh = Long.MIN_VALUE;
        long upperLow = Long.MIN_VALUE;
        for (int index = 0; index < size; index++) {
            long high = getPrefixHigh(index);
            long low = getPrefixLow(index);
            if (KeyRange.isLess(high, low, lowerHigh, lowerLow)) {
                lowerHigh = high;
                lowerLow = low;
            }
            if (KeyRange.isLess(upperHigh, upperLow, high, low)) {
                upperHigh = high;
                upperLow = low;
            }
        }
        return new KeyRange(lowerHigh, lowerLow, upperHigh, upperLow);
    }

    /** Returns the indexes of the keys that equal an earlier key of this batch. */
    public BitSet findRepeatedKeys() {
        BitSet repeated = new BitSet();
        if (size > 1) {
            int[] slots = new int[HashCommon.nextPowerOfTwo(size * 2)];
            int slotMask = slots.length - 1;
            for (int index = 0; index < size; index++) {
                int slot = (int) HashCommon.mix(codes[index]) & slotMask;
                while (slots[slot] != 0 && !hasSameKey(index, this, slots[slot] - 1)) {
                    slot = (slot + 1) & slotMask;
                }
                if (slots[slot] != 0) {
                    repeated.set(index);
                }
                slots[slot] = index + 1;
            }
        }
        return repeated;
    }

    /** Returns whether the codes of keys with {@code keyColumns} are hashes. */
    public static boolean hasHashedCodes(List<ColumnDefinition> keyColumns) {
        VectorKind kind = keyColumns.getFirst().type().getVectorKind();
        return keyColumns.size() > 1 || kind == VectorKind.BYTES || kind == VectorKind.OBJECT;
    }

    public boolean hasHashedCodes() {
        return strings != null;
    }

    /** Returns an array that starts with the codes. */
    public long[] getCodes() {
        return codes;
    }

    /** Returns the byte strings, or null if the codes are the keys. */
    @Nullable
    BytesVector getStrings() {
        return strings;
    }

    public boolean isNull(int index) {
        return nulls != null && nulls[index];
    }

    boolean hasSameKey(int index, KeyBatch other, int otherIndex) {
        if (codes[index] != other.codes[otherIndex]) {
            return false;
        }
        if (strings == null || other.strings == null) {
            return true;
        }
        int[] offsets = strings.getOffsets();
        int[] otherOffsets = other.strings.getOffsets();
        return Arrays.equals(
                strings.getBytes(),
                offsets[index],
                offsets[index + 1],
                other.strings.getBytes(),
                otherOffsets[otherIndex],
                otherOffsets[otherIndex + 1]);
    }

    long getPrefixHigh(int index) {
        return strings == null ? codes[index] : readPrefixWord(strings, index, 0);
    }

    long getPrefixLow(int index) {
        return strings == null ? 0 : readPrefixWord(strings, index, Long.BYTES);
    }

    /** Returns 8 bytes, padded with zeros, as a long whose signed order is their unsigned order. */
    private static long readPrefixWord(BytesVector strings, int index, int byteOffset) {
        byte[] bytes = strings.getBytes();
        int start = strings.getOffsets()[index] + byteOffset;
        int availableCount = strings.getLength(index) - byteOffset;
        long word = 0;
        if (availableCount >= Long.BYTES) {
            word = ByteBuffer.wrap(bytes).getLong(start);
        } else {
            for (int byteIndex = 0; byteIndex < availableCount; byteIndex++) {
                word |= Byte.toUnsignedLong(bytes[start + byteIndex]) << (56 - Byte.SIZE * byteIndex);
            }
        }
        return word ^ Long.MIN_VALUE;
    }
}
