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
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A growing list of index entries in the heap. */
public final class EntryBuffer {
    /** An entry's offset and row id, and the arrays that sort it. */
    public static final int ENTRY_OVERHEAD_BYTES = 48;

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final int CURSOR_BLOCK_SIZE = 256;

    /** A word can be read at the end of the last key. */
    private byte[] keyBytes = {};

    private final IntArrayList keyOffsets = IntArrayList.of(0);
    private final LongArrayList rowIds = new LongArrayList();

    /** Adds the first {@code keyLength} bytes of {@code key}, a stored key. */
    public void addEntry(byte[] key, int keyLength, long rowId) {
        int offset = keyOffsets.topInt();
        keyBytes = ByteArrays.grow(keyBytes, offset + keyLength + Long.BYTES, offset);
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
        long[] words = new long[order.length];
        loadWords(words, order, 0, order.length, 0);
        sortRange(words, order, 0, order.length, 0);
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

    /** Sorts keys that agree in their first {@code depth} bytes, whose next ones {@code words} has. */
    private void sortRange(long[] words, int[] order, int fromIndex, int toIndex, int depth) {
        RadixSort.sortPairs(words, order, fromIndex, toIndex);
        IntArrayList tieBounds = new IntArrayList(0);
        for (int tieStart = fromIndex, index = fromIndex + 1; index <= toIndex; index++) {
            if (index == toIndex || words[index] != words[tieStart]) {
                if (index - tieStart > 1) {
                    tieBounds.add(tieStart);
                    tieBounds.add(index);
                }
                tieStart = index;
            }
        }
        int nextDepth = depth + Long.BYTES;
        // Loads that no sort separates overlap their cache misses.
        for (int index = 0; index < tieBounds.size(); index += 2) {
            loadWords(words, order, tieBounds.getInt(index), tieBounds.getInt(index + 1), nextDepth);
        }
        for (int index = 0; index < tieBounds.size(); index += 2) {
            int entry = order[tieBounds.getInt(index)];
            // No key is a prefix of another, so the keys are equal if one has ended.
            if (keyOffsets.getInt(entry + 1) - keyOffsets.getInt(entry) > nextDepth) {
                sortRange(words, order, tieBounds.getInt(index), tieBounds.getInt(index + 1), nextDepth);
            }
        }
    }

    /** Sets {@code words} to the 8 bytes of each key from {@code depth} on, padded with zeros, in signed order. */
    private void loadWords(long[] words, int[] order, int fromIndex, int toIndex, int depth) {
        byte[] keys = keyBytes;
        int[] offsets = keyOffsets.elements();
        for (int index = fromIndex; index < toIndex; index++) {
            int end = offsets[order[index] + 1];
            int start = Math.min(end, offsets[order[index]] + depth);
            int halfBitCount = Math.min(end - start, Long.BYTES) * Byte.SIZE / 2;
            words[index] = ((long) WORDS.get(keys, start) & ~(-1L >>> halfBitCount >>> halfBitCount)) ^ Long.MIN_VALUE;
        }
    }

    private EntryCursor openCursor(int[] order) {
        return new EntryCursor() {
            private final int[] starts = new int[Math.min(order.length, CURSOR_BLOCK_SIZE)];
            private final int[] ends = new int[starts.length];
            private final long[] ids = new long[starts.length];
            private final byte[] firstBytes = new byte[starts.length];
            private int rank;

            {
                key = new byte[KeyFields.MAX_KEY_BYTES];
            }

            @Override
            public boolean advanceEntry() {
                if (rank == order.length) {
                    return false;
                }
                int index = rank % CURSOR_BLOCK_SIZE;
                if (index == 0) {
                    loadBlock();
                }
                rank++;
                keyLength = ends[index] - starts[index];
                System.arraycopy(keyBytes, starts[index], key, 0, keyLength);
                rowId = ids[index];
                return true;
            }

            // The entries are scattered, and these loops overlap their cache misses. The first bytes are read only for
            // that.
            private void loadBlock() {
                int count = Math.min(CURSOR_BLOCK_SIZE, order.length - rank);
                int[] offsets = keyOffsets.elements();
                long[] allIds = rowIds.elements();
                for (int index = 0; index < count; index++) {
                    int entry = order[rank + index];
                    starts[index] = offsets[entry];
                    ends[index] = offsets[entry + 1];
                    ids[index] = allIds[entry];
                }
                for (int index = 0; index < count; index++) {
                    firstBytes[index] = keyBytes[starts[index]];
                }
            }
        };
    }
}
