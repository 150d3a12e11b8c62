package io.wharf.table.partial;

import com.google.protobuf.InvalidProtocolBufferException;
import io.wharf.common.CancellationPoints;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.table.SegmentData;
import io.wharf.table.encoding.SpillFile;
import io.wharf.table.proto.PartialRowsRecord;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** Committed partial rows on the local disk. They are read back by page, and the garbage collector may drop a page at any time. Thread-safe. */
final class SpilledPartialRows {
    /** A commit reads the previous version of each row that it updates, so a page must be cheap to decode. */
    private static final int MAX_PAGE_ROW_COUNT = 128;

    /** Each reader holds one page without a charge. Only a page of one row is larger. */
    private static final long MAX_PAGE_BYTES = 512 << 10;

    /** The entry of the file, and the weak reference. */
    private static final long HEAP_BYTES_PER_PAGE = 100;

    /** The work of decoding a page, for {@link CancellationPoints}. */
    private static final int STEPS_PER_PAGE = 1024;

    private final TableDefinition table;
    private final List<SegmentData> bases;
    private final SpillFile file;

    /** The position of the first row of each page, followed by the number of rows. */
    private final int[] pageStartPositions;

    private final AtomicReferenceArray<@Nullable WeakReference<List<PartialRow>>> pages;

    /** Writes {@code rows}, which inherit from {@code bases}, to a file in {@code directory}, or throws UncheckedIOException. */
    SpilledPartialRows(Path directory, TableDefinition table, List<PartialRow> rows, List<SegmentData> bases) {
        this.table = table;
        this.bases = bases;
        Map<SegmentData, Integer> baseIndexes = new HashMap<>();
        bases.forEach(base -> baseIndexes.put(base, baseIndexes.size()));
        pageStartPositions = computePageStartPositions(rows);
        int pageCount = pageStartPositions.length - 1;
        file = new SpillFile(
                directory,
                pageCount,
                index -> PartialRowEncoding.encodePage(
                                rows.subList(pageStartPositions[index], pageStartPositions[index + 1]),
                                table,
                                baseIndexes)
                        .toByteString());
        pages = new AtomicReferenceArray<>(pageCount);
    }

    private static int[] computePageStartPositions(List<PartialRow> rows) {
        IntArrayList positions = new IntArrayList();
        long pageBytes = 0;
        for (int position = 0; position < rows.size(); position++) {
            long rowBytes = rows.get(position).estimateSizeBytes();
            pageBytes += rowBytes;
            if (position == 0 || pageBytes > MAX_PAGE_BYTES || position - positions.topInt() == MAX_PAGE_ROW_COUNT) {
                positions.add(position);
                pageBytes = rowBytes;
            }
        }
        positions.add(rows.size());
        return positions.toIntArray();
    }

    long estimateHeapBytes() {
        return HEAP_BYTES_PER_PAGE * pages.length();
    }

    int findPageIndex(int position) {
        int index = Arrays.binarySearch(pageStartPositions, position);
        return index >= 0 ? index : -index - 2;
    }

    int getStartPosition(int pageIndex) {
        return pageStartPositions[pageIndex];
    }

    /** Returns a copy of the row. After a race, two threads decode the same page. */
    PartialRow readRow(int position) {
        int pageIndex = findPageIndex(position);
        List<PartialRow> page = findCachedPage(pageIndex);
        if (page == null) {
            page = decodePage(pageIndex, table.columns());
            pages.set(pageIndex, new WeakReference<>(page));
        }
        return page.get(position - pageStartPositions[pageIndex]);
    }

    /** Returns the rows of a page. They may lack the stored values of columns other than {@code columns}. */
    List<PartialRow> readPage(int pageIndex, List<ColumnDefinition> columns) {
        List<PartialRow> page = findCachedPage(pageIndex);
        return page != null ? page : decodePage(pageIndex, columns);
    }

    private @Nullable List<PartialRow> findCachedPage(int pageIndex) {
        WeakReference<List<PartialRow>> reference = pages.get(pageIndex);
        return reference == null ? null : reference.get();
    }

    private List<PartialRow> decodePage(int pageIndex, List<ColumnDefinition> columns) {
        CancellationPoints.reportSteps(STEPS_PER_PAGE);
        try {
            return PartialRowEncoding.decodePage(
                    PartialRowsRecord.parseFrom(file.readBlock(pageIndex)), table, bases, columns);
        } catch (InvalidProtocolBufferException exception) {
            throw new IllegalStateException("spilled page %d cannot be parsed".formatted(pageIndex), exception);
        }
    }
}
