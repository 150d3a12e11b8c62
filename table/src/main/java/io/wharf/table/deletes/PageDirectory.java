package io.wharf.table.deletes;

import io.wharf.table.encoding.ByteReader;
import io.wharf.table.encoding.FormatVersions;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** The decoded directory of a stored set. Immutable. */
final class PageDirectory {
    private final long[] firstValues;

    // These two have an element for the end of the last page.
    private final int[] firstRanks;
    private final int[] offsets;

    PageDirectory(byte[] bytes, long firstValue) {
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        FormatVersions.checkVersion("stored set", buffer.get(), FormatVersions.STORED_SET);
        ByteReader reader = new ByteReader(buffer);
        LongArrayList valueList = new LongArrayList();
        IntArrayList rankList = IntArrayList.of(0);
        IntArrayList offsetList = IntArrayList.of(0);
        for (long value = firstValue; buffer.hasRemaining(); ) {
            value += reader.readVarint();
            valueList.add(value);
            rankList.add(rankList.topInt() + (int) reader.readVarint());
            offsetList.add(offsetList.topInt() + (int) reader.readVarint());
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
