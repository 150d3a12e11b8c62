package io.wharf.table.run;

import io.wharf.table.encoding.ByteRange;
import io.wharf.table.encoding.ByteReader;
import io.wharf.table.encoding.FormatVersions;
import java.nio.ByteBuffer;

/** The footer of a part, which maps keys to leaves. Immutable. */
public final class PartDirectory {
    public static final int LEAF_BYTES = LeafWriter.LEAF_BYTES;

    /** For each leaf but the first, a string from the last key before the leaf to its first key. */
    private final EntryBuffer separators = new EntryBuffer();

    private final long leafBytes;

    public PartDirectory(ByteBuffer content) {
        ByteReader reader = new ByteReader(content.slice());
        FormatVersions.checkVersion("index part", (int) reader.readVarint(), FormatVersions.INDEX_PART);
        leafBytes = reader.readVarint();
        byte[] separator = new byte[KeyFields.MAX_KEY_BYTES];
        while (reader.getBuffer().hasRemaining()) {
            int length = (int) reader.readVarint();
            reader.getBuffer().get(separator, 0, length);
            separators.addEntry(separator, length, 0);
        }
    }

    /** Returns the index of the first leaf that may have a key of {@code span}. */
    public int findFirstLeaf(KeySpan span) {
        return separators.countKeysBelow(span.start());
    }

    /** Returns the index of the last leaf that may have a key of {@code span}. */
    public int findLastLeaf(KeySpan span) {
        return separators.countKeysBelow(span.end());
    }

    public int getLeafCount() {
        return separators.size() + 1;
    }

    public ByteRange getLeafRange(int leafIndex) {
        long offset = (long) leafIndex * LeafWriter.LEAF_BYTES;
        return ByteRange.createRange(offset, Math.min(leafBytes, offset + LeafWriter.LEAF_BYTES));
    }

    public int estimateHeapBytes() {
        return (int) separators.estimateHeapBytes();
    }
}
