package io.wharf.table.run;

import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.Indexes;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.table.key.RadixSort;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** A growing list of index entries in the heap. */
public final class EntryBuffer {
    /** An entry's offset and row id, and the arrays that sort it. */
    public static final int ENTRY_OVERHEAD_BYTES = 48;

    private byte[] keyBytes = {};
    private final IntArrayList keyOffsets = IntArrayList.of(0);
    private final LongArrayList rowIds = new LongArrayList();

    /** Adds the first {@code keyLength} bytes of {@code key}, a stored key. */
    public void addEntry(byte[] key, int keyLength, long rowId) {
        int offset = keyOffsets.topInt();
        keyBytes = ByteArrays.grow(keyBytes, offset + keyLength, offset);
        System.arraycopy(key, 0, keyBytes, offset, keyLength);
        keyOffsets.add(offset + keyLength);
        rowIds.add(rowId);
    }

    public void addEntry(EntryCursor cursor) {
        addEntry(cursor.getKey(), cursor.getKeyLength(), cursor.getRowId());
    }

    public int size() {
        return rowIds.size();
    }

    /** Returns the heap size while the entries are being sorted. */
    public long estimateHeapBytes() {
        return keyOffsets.topInt() + (long) ENTRY_OVERHEAD_BYTES * size();
    }

    public long getRowId(int index) {
        return rowIds.getLong(index);
    }

    public byte[] copyKey(int index) {
        return Arrays.copyOfRange(keyBytes, keyOffsets.getInt(index), keyOffsets.getInt(index + 1));
    }

    public boolean hasKey(int index, byte[] key) {
        return Arrays.equals(keyBytes, keyOffsets.getInt(index), keyOffsets.getInt(index + 1), key, 0, key.length);
    }

    /** Returns whether the key at {@code index} has all of its fields. */
    public boolean isComplete(int index) {
        int offset = keyOffsets.getInt(index);
        return keyOffsets.getInt(index + 1) - offset < KeyFields.PREFIX_BYTES
                && keyBytes[offset] != (byte) KeyFields.FAILURE_TAG;
    }

    /** Returns the field {@code fieldIndex} of the complete keys at {@code indexes}. */
    public ColumnVector decodeField(int fieldIndex, SqlType type, int[] indexes) {
        VectorBuilder values = new VectorBuilder(type, indexes.length);
        byte[] keys = keyBytes;
        for (int index : indexes) {
            int offset = KeyFields.skipFields(keys, keyOffsets.getInt(index), keyOffsets.getInt(index + 1), fieldIndex);
            KeyFields.decodeField(keys, offset, values);
        }
        return values.build();
    }

    /** Returns the entries by key. Those with equal keys stay in the order in which they were added. */
    public EntryCursor sortEntries() {
        int[] order = Indexes.createRange(0, size());
        sortRange(new long[order.length], order, 0, order.length, 0);
        return openCursor(order);
    }

    /** Returns the entries in the order in which they were added. */
    public EntryCursor listEntries() {
        return openCursor(Indexes.createRange(0, size()));
    }

    /** Returns the entries from the last to the first. */
    public EntryCursor reverseEntries() {
        return openCursor(IntArrays.reverse(Indexes.createRange(0, size())));
    }

    /** Sorts keys that agree in their first {@code depth} bytes. No key is a prefix of another, so zeros can pad them. */
    private void sortRange(long[] words, int[] order, int fromIndex, int toIndex, int depth) {
        byte[] keys = keyBytes;
        int[] offsets = keyOffsets.elements();
        boolean hasMoreBytes = false;
        for (int index = fromIndex; index < toIndex; index++) {
            int start = offsets[order[index]] + depth;
            int end = offsets[order[index] + 1];
            long word = 0;
            for (int position = start; position < start + Long.BYTES; position++) {
                word = word << Byte.SIZE | (position < end ? Byte.toUnsignedLong(keys[position]) : 0);
            }
            words[index] = word ^ Long.MIN_VALUE;
            hasMoreBytes |= end - start > Long.BYTES;
        }
        RadixSort.sortPairs(words, order, fromIndex, toIndex);
        for (int tieStart = fromIndex, index = fromIndex + 1; hasMoreBytes && index <= toIndex; index++) {
            if (index == toIndex || words[index] != words[tieStart]) {
                if (index - tieStart > 1) {
                    sortRange(words, order, tieStart, index, depth + Long.BYTES);
                }
                tieStart = index;
            }
        }
    }

    private EntryCursor openCursor(int[] order) {
        return new EntryCursor() {
            private int rank;

            {
                key = new byte[KeyFields.MAX_KEY_BYTES];
            }

            @Override
            public boolean advanceEntry() {
                if (rank == order.length) {
                    return false;
                }
                int index = order[rank++];
                keyLength = keyOffsets.getInt(index + 1) - keyOffsets.getInt(index);
                System.arraycopy(keyBytes, keyOffsets.getInt(index), key, 0, keyLength);
                rowId = rowIds.getLong(index);
                return true;
            }
        };
    }
}
