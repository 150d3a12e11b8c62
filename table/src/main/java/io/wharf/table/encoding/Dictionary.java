package io.wharf.table.encoding;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.wharf.data.format.ByteWords;
import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;

/** The distinct values of a column chunk, and for each value of the chunk its index among them. */
public final class Dictionary {
    private static final Hasher64 HASHER = Hashing.komihash5_0();
    private static final int MIN_VALUES_PER_ENTRY = 8;
    private static final int SLOTS_PER_ENTRY = 4;

    /** Each holds an entry's number plus 1, or 0. */
    private final char[] slots;

    /** For each entry: its value, its packed string, or the negative hash of its longer string. */
    private final long[] codes;

    /** For each entry: the index of its first occurrence. */
    private final int[] firstIndexes;

    private final char[] entryNumbers;
    private long[] pageEntryNumbers = {};
    private int entryCount;

    private Dictionary(int valueCount) {
        int maxEntryCount = Math.min(valueCount / MIN_VALUES_PER_ENTRY, Character.MAX_VALUE);
        slots = new char[HashCommon.nextPowerOfTwo(SLOTS_PER_ENTRY * maxEntryCount)];
        codes = new long[maxEntryCount];
        firstIndexes = new int[maxEntryCount];
        entryNumbers = new char[valueCount];
    }

    /** Returns null if too many of {@code values}, a LONG or BYTES vector without NULLs, are distinct. */
    public static @Nullable Dictionary buildDictionary(ColumnVector values) {
        if (values.size() < MIN_VALUES_PER_ENTRY) {
            return null;
        }
        Dictionary dictionary = new Dictionary(values.size());
        boolean fits = values instanceof LongVector longs
                ? dictionary.addLongs(longs.getValues())
                : dictionary.addStrings((BytesVector) values);
        return fits ? dictionary : null;
    }

    /** Returns the entries, from a vector with the same order and duplicates as the one that built this dictionary. */
    public ColumnVector gatherEntries(ColumnVector values) {
        return values.gather(firstIndexes, entryCount);
    }

    public int getEntryCount() {
        return entryCount;
    }

    public int getWidth() {
        return Math.max(1, BitPacking.computeWidth(entryCount - 1));
    }

    /** Writes the values in {@code [start, end)} in the RLE_DICTIONARY encoding. */
    public void encodeValues(int start, int end, ByteWriter writer) {
        writer.writeByte(getWidth());
        BitPacking.writeRun(getEntryNumbers(start, end), 0, end - start, getWidth(), writer);
    }

    /** Returns an array that begins with the entry numbers of the values in {@code [start, end)}. The next call reuses it. */
    public long[] getEntryNumbers(int start, int end) {
        if (pageEntryNumbers.length < end - start) {
            pageEntryNumbers = new long[end - start];
        }
        for (int index = start; index < end; index++) {
            pageEntryNumbers[index - start] = entryNumbers[index];
        }
        return pageEntryNumbers;
    }

    private boolean addLongs(long[] values) {
        int slotMask = slots.length - 1;
        for (int index = 0; index < entryNumbers.length; index++) {
            long code = values[index];
            int slot = (int) HashCommon.mix(code) & slotMask;
            while (slots[slot] != 0 && codes[slots[slot] - 1] != code) {
                slot = (slot + 1) & slotMask;
            }
            if (slots[slot] == 0 && !addEntry(slot, code, index)) {
                return false;
            }
            entryNumbers[index] = (char) (slots[slot] - 1);
        }
        return true;
    }

    private boolean addStrings(BytesVector values) {
        int slotMask = slots.length - 1;
        byte[] bytes = values.getBytes();
        int[] offsets = values.getOffsets();
        for (int index = 0; index < entryNumbers.length; index++) {
            int length = offsets[index + 1] - offsets[index];
            boolean isPacked = length < Long.BYTES;
            long code = isPacked
                    ? packString(bytes, offsets[index], length)
                    : HASHER.hashBytesToLong(bytes, offsets[index], length) | Long.MIN_VALUE;
            int slot = (int) HashCommon.mix(code) & slotMask;
            while (slots[slot] != 0
                    && !(codes[slots[slot] - 1] == code
                            && (isPacked || areEqual(bytes, offsets, index, firstIndexes[slots[slot] - 1])))) {
                slot = (slot + 1) & slotMask;
            }
            if (slots[slot] == 0 && !addEntry(slot, code, index)) {
                return false;
            }
            entryNumbers[index] = (char) (slots[slot] - 1);
        }
        return true;
    }

    /** Returns a number that is not negative and identifies a string of under 8 bytes. */
    private static long packString(byte[] bytes, int offset, int length) {
        long word = 0;
        if (offset <= bytes.length - Long.BYTES) {
            word = ByteWords.readWord(bytes, offset);
        } else {
            for (int index = length - 1; index >= 0; index--) {
                word = word << Byte.SIZE | (bytes[offset + index] & 0xFF);
            }
        }
        long endBit = 1L << (Byte.SIZE * length);
        return (word & (endBit - 1)) | endBit;
    }

    /** The string at {@code left} has at least 8 bytes. */
    private static boolean areEqual(byte[] bytes, int[] offsets, int left, int right) {
        int length = offsets[left + 1] - offsets[left];
        if (length != offsets[right + 1] - offsets[right]) {
            return false;
        }
        long difference = 0;
        for (int index = 0; index < length; index += Long.BYTES) {
            int distance = Math.min(index, length - Long.BYTES);
            difference |= ByteWords.readWord(bytes, offsets[left] + distance)
                    ^ ByteWords.readWord(bytes, offsets[right] + distance);
        }
        return difference == 0;
    }

    /** Returns false if the dictionary is full. */
    private boolean addEntry(int slot, long code, int index) {
        if (entryCount == codes.length) {
            return false;
        }
        codes[entryCount] = code;
        firstIndexes[entryCount] = index;
        slots[slot] = (char) ++entryCount;
        return true;
    }
}
