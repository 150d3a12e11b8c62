package io.wharf.table.cache;

import io.wharf.common.MemoryLimiter;
import io.wharf.common.memory.MemoryUse;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.Indexes;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.table.ColumnLists;
import io.wharf.table.ColumnSource;
import io.wharf.table.DataFileCache;
import io.wharf.table.encoding.ByteRange;
import io.wharf.table.parquet.PageIndex;
import io.wharf.table.parquet.ParquetReader;
import io.wharf.table.parquet.ParquetWriter;
import io.wharf.table.partial.SliceSizer;
import io.wharf.table.state.StoredFile;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads columns that a paged file stores, through the block cache. Thread-safe. */
final class PagedRowReader {
    /** A read of more is divided, to bound its memory. */
    private static final int MAX_FETCH_BYTES = 8 << 20;

    /** Keeps a buffer among the small objects of the garbage collector. */
    private static final int MAX_RUN_BYTES = 128 << 10;

    /** The pages of a larger column are fetched to the disk instead of the heap. */
    private static final int MAX_FETCHED_COLUMN_BYTES = 24 << 20;

    /** A read of more rows belongs to a bulk statement, whose blocks must not evict those of lookups. */
    private static final int MAX_LOOKUP_ROW_COUNT = 10_000;

    private final BlockCache cache;
    private final MemoryLimiter memory = new MemoryLimiter(MemoryUse.PAGE_READS);

    /** Many more threads than cores may wait for the store. */
    private final Semaphore decoderPermits = new Semaphore(Runtime.getRuntime().availableProcessors());

    PagedRowReader(BlockCache cache) {
        this.cache = cache;
    }

    /** See {@link DataFileCache#startRowRead}. */
    Supplier<RowBatch> startRowRead(StoredFile file, List<ColumnDefinition> columns, int[] positions) {
        return cache.startAfterMetadata(file.getHead().getObject(), PageIndex.class, () -> {
            PagedFile pagedFile = PagedFile.openFile(
                    cache, file, positions.length > MAX_LOOKUP_ROW_COUNT ? ReadKind.SCAN : ReadKind.LOOKUP);
            PageIndex.Selection selection = selectPages(pagedFile.index(), columns, positions);
            if (pagedFile.kind() == ReadKind.SCAN
                    || Math.max(selection.getStoredBytes(), selection.maxPageBytes())
                            > DataFileCache.MAX_STARTED_READ_BYTES) {
                return () -> readManyPages(pagedFile, columns, positions, selection);
            }
            Supplier<BlockContents> pages = pagedFile.startLookup(selection.pages());
            return () -> decodeRows(pagedFile.index(), pages.get(), columns, positions);
        });
    }

    private RowBatch readManyPages(
            PagedFile pagedFile, List<ColumnDefinition> columns, int[] positions, PageIndex.Selection selection) {
        PageIndex index = pagedFile.index();
        if (pagedFile.kind() == ReadKind.SCAN || selection.getStoredBytes() > MAX_FETCH_BYTES) {
            // Through the disk, all pages are fetched in parallel, and the wait holds none of the memory for decoding.
            pagedFile.fetchRanges(selection.pages());
        }
        return (pagedFile.kind() == ReadKind.LOOKUP && selection.getStoredBytes() <= MAX_FETCH_BYTES)
                        || pagedFile.countMissingBytes(selection.pages()) > 0
                ? fetchRows(pagedFile, index, columns, positions, selection)
                : memory.runTask(
                        selection.maxPageBytes(),
                        () -> decodeWithPermit(
                                index, new CoalescedPages(pagedFile, selection.pages()), columns, positions));
    }

    /** See {@link DataFileCache#openColumn}. */
    ColumnSource openColumn(StoredFile file, ColumnDefinition column) {
        PagedFile pagedFile = PagedFile.openFile(cache, file, ReadKind.SCAN);
        PageIndex.Selection selection =
                pagedFile.index().selectColumn(ParquetFileCache.getColumnName(column), column.type());
        ParquetReader.PageSource pages;
        if (selection.getStoredBytes() <= MAX_FETCHED_COLUMN_BYTES
                && pagedFile.countMissingBytes(selection.pages()) > 0) {
            pages = fetchPages(pagedFile, selection);
        } else {
            pagedFile.fetchChunks(List.of(column), 0, PagedFile.countRowGroups(file));
            pages = pagedFile;
        }
        return consumer -> new ParquetReader(pagedFile.index(), pages)
                .streamColumn(ParquetFileCache.getColumnName(column), column.type(), file.getRowCount(), consumer);
    }

    /** Reads all rows. The next row group is fetched while one is decoded. */
    RowStream streamRows(StoredFile file, List<ColumnDefinition> columns) {
        PagedFile pagedFile = PagedFile.openFile(cache, file, ReadKind.SCAN);
        ParquetReader reader = new ParquetReader(pagedFile.index(), pagedFile);
        long largeValueBytes = file.getHead().getLargeValueBytesMap().values().stream()
                .mapToLong(Integer::longValue)
                .sum();
        int batchRowCount = Math.clamp(MAX_FETCH_BYTES / (largeValueBytes + 1), 1, ParquetWriter.PAGE_ROW_COUNT);
        return new RowStream() {
            private final Iterator<RowBatch> batches =
                    SliceSizer.iterateSlices(file.getRowCount(), batchRowCount, this::readRange);
            private int fetchedGroupCount;

            @Override
            public @Nullable RowBatch readBatch() {
                return batches.hasNext() ? batches.next() : null;
            }

            private RowBatch readRange(int start, int end) {
                for (; (long) fetchedGroupCount * ParquetWriter.ROW_GROUP_ROW_COUNT < end; fetchedGroupCount++) {
                    pagedFile.fetchChunks(columns, fetchedGroupCount, fetchedGroupCount + 1);
                    var _ = pagedFile.prefetchChunks(
                            columns, fetchedGroupCount + 1, fetchedGroupCount + 2, ReadWaiters.getCurrentWaiter());
                }
                return readColumns(reader, columns, Indexes.createRange(start, end));
            }

            @Override
            public void close() {}
        };
    }

    private RowBatch fetchRows(
            PagedFile file,
            PageIndex index,
            List<ColumnDefinition> columns,
            int[] positions,
            PageIndex.Selection selection) {
        if (selection.getStoredBytes() > MAX_FETCH_BYTES && positions.length > 1) {
            int[] firstHalf = Arrays.copyOf(positions, findSplitIndex(positions));
            int[] secondHalf = Arrays.copyOfRange(positions, firstHalf.length, positions.length);
            PageIndex.Selection first = selectPages(index, columns, firstHalf);
            PageIndex.Selection second = selectPages(index, columns, secondHalf);
            // Pages that both halves need are fetched twice.
            if (first.getStoredBytes() + second.getStoredBytes() < selection.getStoredBytes() * 5 / 4) {
                return RowBatch.concatenate(
                        ColumnLists.listColumnTypes(columns),
                        List.of(
                                fetchRows(file, index, columns, firstHalf, first),
                                fetchRows(file, index, columns, secondHalf, second)));
            }
        }
        return memory.runTask(
                selection.getStoredBytes() + selection.maxPageBytes(),
                () -> decodeWithPermit(index, fetchPages(file, selection), columns, positions));
    }

    /** Adjacent pages are read as one range, so that the blocks that they share are verified once. */
    private static ParquetReader.PageSource fetchPages(PagedFile file, PageIndex.Selection selection) {
        if (file.kind() == ReadKind.LOOKUP) {
            return file.startLookup(selection.pages()).get();
        }
        List<ByteRange> runs = new ArrayList<>();
        for (ByteRange page : selection.pages()) {
            boolean isAdjacent = !runs.isEmpty()
                    && runs.getLast().getEndOffset() == page.offset()
                    && runs.getLast().length() < MAX_RUN_BYTES;
            runs.add(isAdjacent ? ByteRange.createRange(runs.removeLast().offset(), page.getEndOffset()) : page);
        }
        NavigableMap<Long, ByteBuffer> contents = new TreeMap<>();
        for (ByteBuffer content : file.readRanges(runs)) {
            contents.put(runs.get(contents.size()).offset(), content);
        }
        return (range, target) -> {
            Map.Entry<Long, ByteBuffer> run = Objects.requireNonNull(contents.floorEntry(range.offset()));
            run.getValue().get((int) (range.offset() - run.getKey()), target, 0, range.length());
        };
    }

    /** Returns an index near the middle of {@code positions}, at the start of a page if they have several. */
    private static int findSplitIndex(int[] positions) {
        int middlePage = (positions[0] / ParquetWriter.PAGE_ROW_COUNT
                        + positions[positions.length - 1] / ParquetWriter.PAGE_ROW_COUNT)
                / 2;
        int count = (int) Arrays.stream(positions)
                .takeWhile(position -> position / ParquetWriter.PAGE_ROW_COUNT <= middlePage)
                .count();
        return count < positions.length ? count : count / 2;
    }

    private RowBatch decodeWithPermit(
            PageIndex index, ParquetReader.PageSource source, List<ColumnDefinition> columns, int[] positions) {
        return MemoryLimiter.runWithPermits(decoderPermits, 1, () -> decodeRows(index, source, columns, positions));
    }

    private static RowBatch decodeRows(
            PageIndex index, ParquetReader.PageSource source, List<ColumnDefinition> columns, int[] positions) {
        return readColumns(new ParquetReader(index, source), columns, positions);
    }

    private static PageIndex.Selection selectPages(PageIndex index, List<ColumnDefinition> columns, int[] positions) {
        return index.selectPages(
                ParquetFileCache.listColumnNames(columns), ColumnLists.listColumnTypes(columns), positions);
    }

    private static RowBatch readColumns(ParquetReader reader, List<ColumnDefinition> columns, int[] positions) {
        List<String> names = ParquetFileCache.listColumnNames(columns);
        List<ColumnVector> vectors = new ArrayList<>(columns.size());
        for (int index = 0; index < columns.size(); index++) {
            vectors.add(reader.readColumn(names.get(index), columns.get(index).type(), positions));
        }
        return new RowBatch(vectors, positions.length);
    }
}
