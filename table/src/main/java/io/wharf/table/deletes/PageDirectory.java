package io.wharf.table.deletes;

import com.google.protobuf.ByteString;
import io.wharf.table.encoding.ByteReader;
import io.wharf.table.encoding.ByteWriter;
import io.wharf.table.encoding.FormatVersions;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** The decoded directory of a stored set. Immutable. */
final class PageDirectory {
    private static final int FIELD_COUNT = 3;

    /** Encodes a directory. The pages of a set are similar, so most differences take one byte of every node's heap. */
    static final class Writer {
        private final ByteWriter output = new ByteWriter(Long.SIZE);
        private long[] previousFields = new long[FIELD_COUNT];

        Writer() {
            output.writeByte(FormatVersions.STORED_SET);
        }

        /** {@code valueDistance} is the page's first value minus that of the previous page. */
        void addPage(long valueDistance, int valueCount, int sizeBytes) {
            long[] fields = {valueDistance, valueCount, sizeBytes};
            for (int index = 0; index < FIELD_COUNT; index++) {
                output.writeSignedVarint(fields[index] - previousFields[index]);
            }
            previousFields = fields;
        }

        ByteString finishBytes() {
            return output.finishBytes();
        }
    }

    private final long[] firstValues;

    // These two have an element for the end of the last page.
    private final int[] firstRanks;
    private final int[] offsets;

    PageDirectory(byte[] bytes, long firstValue) {
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        int version = buffer.get();
        FormatVersions.checkVersion("stored set", version, FormatVersions.STORED_SET);
        ByteReader reader = new ByteReader(buffer);
        LongArrayList valueList = new LongArrayList();
        IntArrayList rankList = IntArrayList.of(0);
        IntArrayList offsetList = IntArrayList.of(0);
        long[] fields = new long[FIELD_COUNT];
        for (long value = firstValue; buffer.hasRemaining(); ) {
            Arrays.setAll(
                    fields, index -> version == 1 ? reader.readVarint() : fields[index] + reader.readSignedVarint());
            value += fields[0];
            valueList.add(value);
            rankList.add(rankList.topInt() + (int) fields[1]);
            offsetList.add(offsetList.topInt() + (int) fields[2]);
        }
        firstValues = valueList.toLongArray();
        firstRanks = rankList.toIntArray();
        offsets = offsetList.toIntArray();
    }

    int getPageCount() {
        return firstValues.length;
    }

    long getFirstValue(int pageIndex) {
        return firstValues[pageIndex];
    }

    int getFirstRank(int pageIndex) {
        return firstRanks[pageIndex];
    }

    /** Returns the distance from the first page. {@code pageIndex} may be the page count. */
    int getOffset(int pageIndex) {
        return offsets[pageIndex];
    }

    /** Returns the last page that starts in or before the word of {@code value}, or else the first one. */
    int findPageOfValue(long value) {
        int index = Arrays.binarySearch(firstValues, value | (Long.SIZE - 1));
        return index >= 0 ? index : Math.max(0, -index - 2);
    }

    int findPageOfRank(int rank) {
        int index = Arrays.binarySearch(firstRanks, rank);
        return index >= 0 ? index : -index - 2;
    }
}
