package io.wharf.table.run;

import io.wharf.table.encoding.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Encodes one leaf of a part, which {@link LeafCursor} reads. */
final class LeafWriter {
    /** The size of each leaf but the last in a part without pages. */
    static final int BLOCK_LEAF_BYTES = 16 << 10;

    /** Each entry at a multiple of this index depends on no earlier one. */
    static final int RESTART_INTERVAL = 32;

    /** A length of at least this is continued in a varint. */
    static final int MAX_NIBBLE = 15;

    /** The bits of a row id from this one select its space, and the id is stored as a difference within the space. */
    static final int SPACE_SHIFT = 61;

    static final int SPACE_BITS = 2;

    /** The lengths, the row id and a restart offset. */
    private static final int MAX_ENTRY_OVERHEAD_BYTES = 5 + 10 + Short.BYTES;

    private final int maxSizeBytes;
    private final ByteWriter entries;
    private final IntArrayList restartOffsets = new IntArrayList();
    private final long[] previousIds = new long[1 << SPACE_BITS];
    private int entryCount;

    LeafWriter(int maxSizeBytes) {
        this.maxSizeBytes = maxSizeBytes;
        entries = new ByteWriter(maxSizeBytes);
    }

    /** Adds the entry of {@code source}, whose key has {@code commonLength} bytes of the previous one, unless the leaf is full. */
    boolean tryAddEntry(EntryCursor source, int commonLength) {
        boolean restarts = entryCount % RESTART_INTERVAL == 0;
        int sharedLength = restarts ? 0 : commonLength;
        int suffixLength = source.getKeyLength() - sharedLength;
        if (getSizeBytes() + suffixLength + MAX_ENTRY_OVERHEAD_BYTES > maxSizeBytes) {
            return false;
        }
        if (restarts) {
            restartOffsets.add(entries.getSize());
            Arrays.fill(previousIds, 0);
        }
        entries.writeByte(Math.min(sharedLength, MAX_NIBBLE) << 4 | Math.min(suffixLength, MAX_NIBBLE));
        if (sharedLength >= MAX_NIBBLE) {
            entries.writeVarint(sharedLength - MAX_NIBBLE);
        }
        if (suffixLength >= MAX_NIBBLE) {
            entries.writeVarint(suffixLength - MAX_NIBBLE);
        }
        entries.reserveBytes(suffixLength).put(source.getKey(), sharedLength, suffixLength);
        int space = (int) (source.getRowId() >>> SPACE_SHIFT);
        long difference = (source.getRowId() & ~(-1L << SPACE_SHIFT)) - previousIds[space];
        previousIds[space] += difference;
        entries.writeVarint(((difference << 1) ^ (difference >> 63)) << SPACE_BITS | space);
        entryCount++;
        return true;
    }

    int getSizeBytes() {
        return Short.BYTES * (1 + restartOffsets.size()) + entries.getSize();
    }

    /** Returns the leaf, padded with zeros to its maximum size. */
    byte[] finishLeaf() {
        byte[] bytes = new byte[maxSizeBytes];
        ByteBuffer leaf = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        leaf.putShort((short) entryCount);
        restartOffsets.forEach((int offset) -> leaf.putShort((short) offset));
        leaf.put(entries.getContent());
        return bytes;
    }
}
