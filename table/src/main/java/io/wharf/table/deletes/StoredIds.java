package io.wharf.table.deletes;

import io.wharf.table.encoding.RowIdSet;
import io.wharf.table.encoding.RowIds;
import io.wharf.table.proto.StoredSetRecord;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** The stored id set of one file. An operation reads only the pages that it needs, in one round trip. */
public final class StoredIds extends StoredSet implements RowIds {
    public StoredIds(StoredSetCache cache, StoredSetRecord record) {
        super(cache, record);
    }

    @Override
    public long getFirstId() {
        return firstValue;
    }

    @Override
    public long getEndId() {
        return endValue;
    }

    @Override
    public int getRank(long id) {
        if (id <= firstValue || id >= endValue) {
            return id <= firstValue ? 0 : size();
        }
        DecodedSet decoded = openSet();
        int pageIndex = decoded.directory.findPageOfValue(id);
        return decoded.directory.getFirstRank(pageIndex)
                + loadPage(decoded, pageIndex).getRank(id);
    }

    @Override
    public int findRank(long id) {
        if (id < firstValue || id >= endValue) {
            return -1;
        }
        DecodedSet decoded = openSet();
        int pageIndex = decoded.directory.findPageOfValue(id);
        int rank = loadPage(decoded, pageIndex).findRank(id);
        return rank < 0 ? -1 : decoded.directory.getFirstRank(pageIndex) + rank;
    }

    @Override
    public long getId(int rank) {
        DecodedSet decoded = openSet();
        int pageIndex = decoded.directory.findPageOfRank(rank);
        return loadPage(decoded, pageIndex).getId(rank - decoded.directory.getFirstRank(pageIndex));
    }

    @Override
    public void selectIds(int[] selectedRanks, RowIdSet.Builder output) {
        DecodedSet decoded = openSet();
        PageLoads loads = new PageLoads();
        IntArrayList startIndexes = new IntArrayList();
        for (int index = 0; index < selectedRanks.length; ) {
            int pageIndex = decoded.directory.findPageOfRank(selectedRanks[index]);
            loads.addPage(decoded, pageIndex);
            startIndexes.add(index);
            int found = Arrays.binarySearch(selectedRanks, decoded.directory.getFirstRank(pageIndex + 1));
            index = found >= 0 ? found : -found - 1;
        }
        loads.loadPages();
        startIndexes.add(selectedRanks.length);
        for (int part = 0; part + 1 < startIndexes.size(); part++) {
            int[] ranks = Arrays.copyOfRange(selectedRanks, startIndexes.getInt(part), startIndexes.getInt(part + 1));
            int pageIndex = decoded.directory.findPageOfRank(ranks[0]);
            int firstRank = decoded.directory.getFirstRank(pageIndex);
            Arrays.setAll(ranks, index -> ranks[index] - firstRank);
            loadPage(decoded, pageIndex).selectIds(ranks, output);
        }
    }

    @Override
    public void visitParts(RangeFilter filter, PartVisitor visitor) {
        DecodedSet decoded = openSet();
        PageDirectory directory = decoded.directory;
        PageLoads loads = new PageLoads();
        IntArrayList pageIndexes = new IntArrayList();
        for (int pageIndex = 0; pageIndex < directory.getPageCount(); pageIndex++) {
            long endId = pageIndex + 1 < directory.getPageCount() ? directory.getFirstValue(pageIndex + 1) : endValue;
            if (filter.acceptsRange(directory.getFirstValue(pageIndex), endId)) {
                loads.addPage(decoded, pageIndex);
                pageIndexes.add(pageIndex);
            }
        }
        loads.loadPages();
        pageIndexes.forEach(
                (int pageIndex) -> visitor.visitPart(loadPage(decoded, pageIndex), directory.getFirstRank(pageIndex)));
    }

    @Override
    public StoredIds shiftByWords(long wordCount) {
        return new StoredIds(
                getCache(),
                encodeRecord().toBuilder()
                        .setFirstValue(firstValue + wordCount * Long.SIZE)
                        .build());
    }

    /** Adds the page that {@link #findRank} needs to {@code loads}. */
    public void requestId(long id, PageLoads loads) {
        if (id >= firstValue && id < endValue) {
            DecodedSet decoded = openSet();
            loads.addPage(decoded, decoded.directory.findPageOfValue(id));
        }
    }

    /** Adds the page that {@link #getId} needs to {@code loads}. */
    public void requestRank(int rank, PageLoads loads) {
        DecodedSet decoded = openSet();
        loads.addPage(decoded, decoded.directory.findPageOfRank(rank));
    }

    @Override
    public long estimateDecodedBytes() {
        return 20 * Math.min(size(), (endValue - firstValue) / Long.SIZE + 2);
    }

    @Override
    int getBitmapPageCount() {
        return 0;
    }

    @Override
    long decodePage(DecodedSet decoded, int pageIndex, ByteBuffer content) {
        RowIdSet.Builder builder = new RowIdSet.Builder();
        SetPageEncoding.readPage(content, decoded.directory.getFirstValue(pageIndex) >>> 6, builder::addWord);
        RowIdSet page = builder.build();
        decoded.pages[pageIndex] = page;
        return page.getHeapBytes();
    }

    private static RowIdSet loadPage(DecodedSet decoded, int pageIndex) {
        return (RowIdSet) decoded.loadPage(pageIndex);
    }
}
