package io.wharf.table.cache;

import io.wharf.common.MemoryLimiter;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.common.memory.MemoryUse;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.Indexes;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.table.ColumnLists;
import io.wharf.table.ColumnSource;
import io.wharf.table.TableStorage;
import io.wharf.table.cache.DownloadPolicy.ObjectKind;
import io.wharf.table.encoding.ByteRange;
import io.wharf.table.encoding.RangeReader;
import io.wharf.table.parquet.ColumnConsumer;
import io.wharf.table.parquet.PageIndex;
import io.wharf.table.parquet.ParquetReader;
import io.wharf.table.parquet.ParquetWriter;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.state.StoredFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Reads columns that a paged file stores, from its local copy or by range from the store. Thread-safe. */
final class PagedRowReader {
    /** A read of more is divided, to bound its memory. */
    private static final int MAX_FETCH_BYTES = 8 << 20;

    /** The file of a larger column is downloaded, to bound the memory of its pages. */
    private static final int MAX_FETCHED_COLUMN_BYTES = 24 << 20;

    /** A read of more rows belongs to a bulk statement, which is likely to read the rest of the file too. */
    private static final int MAX_LOOKUP_ROW_COUNT = 10_000;

    private final TableStorage storage;
    private final MemoryLimiter memory = new MemoryLimiter(MemoryUse.PAGE_READS.getLimitBytes());

    /** Many more threads than cores may wait for the store. */
    private final Semaphore decoderPermits = new Semaphore(Runtime.getRuntime().availableProcessors());

    PagedRowReader(TableStorage storage) {
        this.storage = storage;
    }

    /** {@code positions} ascend and may repeat. */
    RowBatch readRows(StoredFile file, List<ColumnDefinition> columns, int[] positions) {
        ObjectReference object = file.getDescriptor().getObject();
        if (readsByRange(object)) {
            RangeReader remoteFile = ranges -> storage.getRangeCache().readRanges(object, ranges);
            PageIndex index = loadPageIndex(object, remoteFile);
            PageIndex.Selection selection = selectPages(index, columns, positions);
            DownloadPolicy policy = storage.getDownloadPolicy();
            if (!policy.admitDownload(
                    ObjectKind.DATA_FILE,
                    object.getKey(),
                    object.getSizeBytes(),
                    positions.length > MAX_LOOKUP_ROW_COUNT ? object.getSizeBytes() : selection.getStoredBytes())) {
                policy.recordRead(
                        ObjectKind.DATA_FILE,
                        object,
                        selection.getStoredBytes(),
                        () -> storage.openObject(object).close());
                return fetchRows(remoteFile, index, columns, positions, selection);
            }
        }
        try (PagedFile localFile = new PagedFile(storage, object)) {
            PageIndex index = loadPageIndex(object, localFile);
            return memory.runTask(
                    selectPages(index, columns, positions).maxPageBytes(),
                    () -> decodeRows(index, localFile, columns, positions));
        }
    }

    /** See {@link DataFileCache#openColumn}. */
    ColumnSource openColumn(StoredFile file, ColumnDefinition column) {
        ObjectReference object = file.getDescriptor().getObject();
        if (readsByRange(object)) {
            PageIndex index =
                    loadPageIndex(object, ranges -> storage.getRangeCache().readRanges(object, ranges));
            PageIndex.Selection selection = index.selectColumn(ParquetFileCache.getColumnName(column), column.type());
            if (selection.getStoredBytes() <= MAX_FETCHED_COLUMN_BYTES) {
                ParquetReader.PageSource pages =
                        fetchPages(ranges -> storage.getRangeCache().readRangesOnce(object, ranges), selection);
                return consumer -> streamColumn(index, pages, file, column, consumer);
            }
        }
        storage.openObject(object).close();
        return consumer -> {
            try (PagedFile localFile = new PagedFile(storage, object)) {
                return streamColumn(loadPageIndex(object, localFile), localFile, file, column, consumer);
            }
        };
    }

    private static boolean streamColumn(
            PageIndex index,
            ParquetReader.PageSource pages,
            StoredFile file,
            ColumnDefinition column,
            ColumnConsumer consumer) {
        try (ParquetReader reader = new ParquetReader(index, pages)) {
            return reader.streamColumn(
                    ParquetFileCache.getColumnName(column), column.type(), file.getRowCount(), consumer);
        }
    }

    /** Reads all rows from the local copy. */
    RowStream streamRows(StoredFile file, List<ColumnDefinition> columns) {
        ObjectReference object = file.getDescriptor().getObject();
        PagedFile localFile = new PagedFile(storage, object);
        ParquetReader reader;
        try {
            reader = new ParquetReader(loadPageIndex(object, localFile), localFile);
        } catch (RuntimeException exception) {
            localFile.close();
            throw exception;
        }
        long largeValueBytes = file.getDescriptor().getLargeValueBytesMap().values().stream()
                .mapToLong(Integer::longValue)
                .sum();
        int batchRowCount = Math.clamp(MAX_FETCH_BYTES / (largeValueBytes + 1), 1, ParquetWriter.PAGE_ROW_COUNT);
        return new RowStream() {
            private int position;

            @Override
            public @Nullable RowBatch readBatch() {
                int start = position;
                position = Math.min(file.getRowCount(), start + batchRowCount);
                return start == position ? null : readColumns(reader, columns, Indexes.createRange(start, position));
            }

            @Override
            public void close() {
                reader.close();
                localFile.close();
            }
        };
    }

    private RowBatch fetchRows(
            RangeReader file,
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
                () -> decodeRows(index, fetchPages(file, selection), columns, positions));
    }

    private static ParquetReader.PageSource fetchPages(RangeReader file, PageIndex.Selection selection) {
        Map<ByteRange, ByteBuffer> pages = new HashMap<>();
        for (ByteBuffer page : file.readRanges(selection.pages())) {
            pages.put(selection.pages().get(pages.size()), page);
        }
        return (range, target) -> Objects.requireNonNull(pages.get(range)).get(0, target, 0, range.length());
    }

    private boolean readsByRange(ObjectReference object) {
        return storage.getTransfers().allowsRangeReads(object)
                && !storage.getObjectCache().isLoaded(object.getKey());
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

    private RowBatch decodeRows(
            PageIndex index, ParquetReader.PageSource source, List<ColumnDefinition> columns, int[] positions) {
        return MemoryLimiter.runWithPermits(decoderPermits, 1, () -> {
            try (ParquetReader reader = new ParquetReader(index, source)) {
                return readColumns(reader, columns, positions);
            }
        });
    }

    private PageIndex loadPageIndex(ObjectReference object, RangeReader file) {
        return storage.getRangeCache()
                .loadMetadata(
                        object,
                        PageIndex.class,
                        () -> {
                            try {
                                return new PageIndex(file, object.getSizeBytes());
                            } catch (IOException exception) {
                                throw new WharfException(
                                        SqlState.DATA_CORRUPTED,
                                        "the footer of object %s cannot be parsed".formatted(object.getKey()),
                                        exception);
                            }
                        },
                        PageIndex::estimateHeapBytes);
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
