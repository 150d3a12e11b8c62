package io.wharf.table.projection.run;

import com.google.common.hash.Hashing;
import io.wharf.data.SqlType;
import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.Indexes;
import io.wharf.data.vector.VectorBuilder;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;

/** Numbers the distinct representations of the values of one type, from 0. NULL is a value. One thread uses it. */
final class ValueCodes {
    /** A string of up to this many bytes is identified by two words, which also hold its length. */
    private static final int MAX_SHORT_BYTES = 2 * Long.BYTES - 1;

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final VectorBuilder values;
    private final Map<Object, Integer> objectCodes = new TreeMap<>(ValueOrder::compareExactly);
    private int nullCode = -1;

    /** A hash table of byte strings. Each slot is a code plus one, or 0. */
    private int[] slots = new int[64];

    /** For each code, the two words that {@link #findStringCodes} makes of its string. */
    private long[] words = new long[32];

    ValueCodes(SqlType type) {
        values = new VectorBuilder(type, 8);
    }

    int getSize() {
        return values.size();
    }

    long getSizeBytes() {
        return values.build().getSizeBytes();
    }

    /** Returns the values, each at the index of its code. */
    ColumnVector buildValues() {
        return values.build();
    }

    /** Returns the codes of the values at the first {@code rowCount} of {@code rows}, and numbers the new ones. */
    long[] findCodes(ColumnVector column, int[] rows, int rowCount) {
        if (column.size() < rowCount) {
            // The column is a dictionary. Its unused values may get codes too.
            long[] dictionaryCodes = findCodes(column, Indexes.createRange(0, column.size()), column.size());
            long[] codes = new long[rowCount];
            for (int index = 0; index < rowCount; index++) {
                codes[index] = dictionaryCodes[rows[index]];
            }
            return codes;
        }
        if (column instanceof BytesVector strings) {
            return findStringCodes(strings, rows, rowCount);
        }
        long[] codes = new long[rowCount];
        for (int index = 0; index < rowCount; index++) {
            Object value = column.getValue(rows[index]);
            codes[index] = value == null ? findNullCode() : objectCodes.computeIfAbsent(value, this::addObject);
        }
        return codes;
    }

    private int findNullCode() {
        if (nullCode < 0) {
            nullCode = getSize();
            values.appendNull();
        }
        return nullCode;
    }

    private int addObject(Object value) {
        values.appendValue(value);
        return getSize() - 1;
    }

    private long[] findStringCodes(BytesVector column, int[] rows, int rowCount) {
        long[] codes = new long[rowCount];
        byte[] bytes = column.getBytes();
        int[] offsets = column.getOffsets();
        for (int index = 0; index < rowCount; index++) {
            int row = rows[index];
            int start = offsets[row];
            int length = offsets[row + 1] - start;
            if (column.isNull(row)) {
                codes[index] = findNullCode();
            } else if (length <= MAX_SHORT_BYTES) {
                long first = readWord(bytes, start, length);
                long second = readWord(bytes, start + Long.BYTES, length - Long.BYTES) | ((long) length << 56);
                codes[index] = findStringCode(first, second, column, row);
            } else {
                long hash = Hashing.farmHashFingerprint64()
                        .hashBytes(bytes, start, length)
                        .asLong();
                codes[index] = findStringCode(hash, -1, column, row);
            }
        }
        return codes;
    }

    /** Returns up to 8 of {@code length} bytes, which may be negative. It has no branch on the length, which would be mispredicted. */
    private static long readWord(byte[] bytes, int start, int length) {
        int byteCount = Math.max(0, Math.min(length, Long.BYTES));
        if (start + Long.BYTES <= bytes.length) {
            return (long) LONGS.get(bytes, start) & ~(-1L << (4 * byteCount) << (4 * byteCount));
        }
        long word = 0;
        for (int index = 0; index < byteCount; index++) {
            word |= (bytes[start + index] & 0xFFL) << (Byte.SIZE * index);
        }
        return word;
    }

    /** If {@code second} is negative, {@code first} is only a hash. */
    private int findStringCode(long first, long second, BytesVector column, int row) {
        for (int slot = computeSlot(first, second); ; slot = (slot + 1) & (slots.length - 1)) {
            int code = slots[slot] - 1;
            if (code < 0) {
                return addString(slot, first, second, column, row);
            }
            if (words[2 * code] == first
                    && words[2 * code + 1] == second
                    && (second >= 0 || ValueOrder.compareInSql(values.build(), code, column, row) == 0)) {
                return code;
            }
        }
    }

    private int computeSlot(long first, long second) {
        long hash = (first + second * 0xC2B2AE3D27D4EB4FL) * 0x9E3779B97F4A7C15L;
        return (int) (hash >>> Long.numberOfLeadingZeros(slots.length - 1L));
    }

    private int addString(int slot, long first, long second, BytesVector column, int row) {
        int code = getSize();
        values.appendFrom(column, row);
        if (2 * code >= words.length) {
            words = Arrays.copyOf(words, 4 * code);
        }
        words[2 * code] = first;
        words[2 * code + 1] = second;
        slots[slot] = code + 1;
        if (4 * code > slots.length) {
            int[] oldSlots = slots;
            slots = new int[4 * oldSlots.length];
            for (int entry : oldSlots) {
                if (entry != 0) {
                    int newSlot = computeSlot(words[2 * entry - 2], words[2 * entry - 1]);
                    while (slots[newSlot] != 0) {
                        newSlot = (newSlot + 1) & (slots.length - 1);
                    }
                    slots[newSlot] = entry;
                }
            }
        }
        return code;
    }
}
