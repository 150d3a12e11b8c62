package io.wharf.table.run;

import io.wharf.table.encoding.ByteRange;
import io.wharf.table.encoding.ByteReader;
import io.wharf.table.encoding.ByteWriter;
import io.wharf.table.encoding.FormatVersions;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Maps keys to consecutive ranges of a part, its children: leaves, or the pages of a lower directory. Immutable. */
public final class PartDirectory {
    private final byte[] content;

    /** For each child but the first, the start and the end in {@link #content} of a string from the last key before it to its first key. */
    private final IntArrayList separatorBounds = new IntArrayList();

    /** The offset of each child, and then the end of the last. */
    private final LongArrayList offsets = new LongArrayList();

    private PartDirectory(ByteBuffer source) {
        content = new byte[source.remaining()];
        source.get(source.position(), content);
    }

    /** Parses the only directory of a part without pages. */
    public static PartDirectory parseFooter(ByteBuffer footer) {
        PartDirectory directory = new PartDirectory(footer);
        ByteReader reader = new ByteReader(ByteBuffer.wrap(directory.content));
        FormatVersions.checkVersion("index part", (int) reader.readVarint(), FormatVersions.INDEX_PART);
        long leafBytes = reader.readVarint();
        directory.offsets.add(0);
        while (reader.getBuffer().hasRemaining()) {
            directory.offsets.add((long) directory.offsets.size() * LeafWriter.BLOCK_LEAF_BYTES);
            directory.addSeparator(reader);
        }
        directory.offsets.add(leafBytes);
        return directory;
    }

    /** Parses the result of {@link #writeDirectory}. */
    public static PartDirectory parseDirectory(ByteBuffer source) {
        PartDirectory directory = new PartDirectory(source);
        ByteReader reader = new ByteReader(ByteBuffer.wrap(directory.content));
        long offset = reader.readVarint();
        directory.offsets.add(offset);
        while (true) {
            offset += reader.readVarint();
            directory.offsets.add(offset);
            if (!reader.getBuffer().hasRemaining()) {
                return directory;
            }
            directory.addSeparator(reader);
        }
    }

    /** {@code offsets} has that of each child, and then the end of the last. The first of the children's {@code separators} is omitted. */
    static void writeDirectory(List<Long> offsets, List<byte[]> separators, ByteWriter output) {
        output.writeVarint(offsets.getFirst());
        for (int index = 0; index < separators.size(); index++) {
            if (index > 0) {
                output.writeVarint(separators.get(index).length);
                output.reserveBytes(separators.get(index).length).put(separators.get(index));
            }
            output.writeVarint(offsets.get(index + 1) - offsets.get(index));
        }
    }

    private void addSeparator(ByteReader reader) {
        separatorBounds.add(reader.skipBytes((int) reader.readVarint()));
        separatorBounds.add(reader.getBuffer().position());
    }

    /** Returns the index of the first child that may have a key of {@code span}. */
    public int findFirstChild(KeySpan span) {
        return countSeparatorsBelow(span.start());
    }

    /** Returns the index of the last child that may have a key of {@code span}. */
    public int findLastChild(KeySpan span) {
        return countSeparatorsBelow(span.end());
    }

    private int countSeparatorsBelow(byte[] key) {
        int low = 0;
        int high = separatorBounds.size() / 2;
        while (low < high) {
            int middle = (low + high) >>> 1;
            int start = separatorBounds.getInt(2 * middle);
            if (Arrays.compareUnsigned(content, start, separatorBounds.getInt(2 * middle + 1), key, 0, key.length)
                    < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Returns for each child a string from the last key before it to its first key. That of the first is empty. */
    public List<byte[]> listSeparators() {
        List<byte[]> separators = new ArrayList<>(List.of(new byte[0]));
        for (int index = 0; index < separatorBounds.size(); index += 2) {
            separators.add(
                    Arrays.copyOfRange(content, separatorBounds.getInt(index), separatorBounds.getInt(index + 1)));
        }
        return separators;
    }

    public int getChildCount() {
        return offsets.size() - 1;
    }

    public ByteRange getChildRange(int index) {
        return ByteRange.createRange(offsets.getLong(index), offsets.getLong(index + 1));
    }

    public int estimateHeapBytes() {
        return content.length + 3 * Long.BYTES * offsets.size();
    }
}
