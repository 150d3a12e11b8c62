package io.wharf.table.projection.run;

import io.wharf.data.SqlType;
import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.VectorBuilder;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Numbers the distinct representations of the values of one type, from 0. NULL is a value. One thread uses it. */
final class ValueCodes {
    private final VectorBuilder values;
    private final Map<Object, Integer> objectCodes = new TreeMap<>(ValueOrder::compareExactly);
    private int nullCode = -1;

    /** A hash table of byte strings, and their codes at the same indexes. */
    private byte[] @Nullable [] strings = new byte[32][];

    private int[] stringCodes = new int[32];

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
        long[] codes = new long[rowCount];
        for (int index = 0; index < rowCount; index++) {
            int row = rows[index];
            int code;
            if (column.isNull(row)) {
                nullCode = nullCode < 0 ? getSize() : nullCode;
                code = nullCode;
            } else if (column instanceof BytesVector bytes) {
                code = findStringCode(bytes.getBytes(), bytes.getOffsets()[row], bytes.getOffsets()[row + 1]);
            } else {
                code = objectCodes.computeIfAbsent(Objects.requireNonNull(column.getValue(row)), _ -> getSize());
            }
            if (code == getSize()) {
                values.appendFrom(column, row);
            }
            codes[index] = code;
        }
        return codes;
    }

    private int findStringCode(byte[] bytes, int start, int end) {
        int slot = findSlot(bytes, start, end);
        if (strings[slot] != null) {
            return stringCodes[slot];
        }
        strings[slot] = Arrays.copyOfRange(bytes, start, end);
        stringCodes[slot] = getSize();
        if (getSize() * 3 > strings.length) {
            growTable();
        }
        return getSize();
    }

    private int findSlot(byte[] bytes, int start, int end) {
        int hash = 0;
        for (int index = start; index < end; index++) {
            hash = 31 * hash + bytes[index];
        }
        int mask = strings.length - 1;
        int slot = (hash * 0x9E3779B9) >>> Integer.numberOfLeadingZeros(mask);
        for (byte[] string = strings[slot];
                string != null && !Arrays.equals(string, 0, string.length, bytes, start, end);
                string = strings[slot]) {
            slot = (slot + 1) & mask;
        }
        return slot;
    }

    private void growTable() {
        byte[] @Nullable [] oldStrings = strings;
        int[] oldCodes = stringCodes;
        strings = new byte[oldStrings.length * 4][];
        stringCodes = new int[strings.length];
        for (int oldSlot = 0; oldSlot < oldStrings.length; oldSlot++) {
            byte[] string = oldStrings[oldSlot];
            if (string != null) {
                int slot = findSlot(string, 0, string.length);
                strings[slot] = string;
                stringCodes[slot] = oldCodes[oldSlot];
            }
        }
    }
}
