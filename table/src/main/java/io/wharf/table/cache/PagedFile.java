package io.wharf.table.cache;

import io.wharf.common.Cancellation;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.table.DataFile;
import io.wharf.table.encoding.ByteRange;
import io.wharf.table.encoding.RangeReader;
import io.wharf.table.parquet.PageIndex;
import io.wharf.table.parquet.ParquetReader;
import io.wharf.table.parquet.ParquetWriter;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.state.StoredFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** A data file in the paged layout with its page index, read through the block cache. Thread-safe. */
record PagedFile(BlockCache cache, StoredFile file, PageIndex index, ReadKind kind)
        implements RangeReader, ParquetReader.PageSource {
    static PagedFile openFile(BlockCache cache, StoredFile file, ReadKind kind) {
        ObjectReference object = file.getHead().getObject();
        PageIndex index = cache.loadMetadata(
                object,
                PageIndex.class,
                () -> {
                    try {
                        return new PageIndex(ranges -> cache.readRanges(object, ranges, kind), object.getSizeBytes());
                    } catch (IOException exception) {
                        throw new WharfException(
                                SqlState.DATA_CORRUPTED,
                                "the footer of object %s cannot be parsed".formatted(object.getKey()),
                                exception);
                    }
                },
                PageIndex::estimateHeapBytes);
        return new PagedFile(cache, file, index, kind);
    }

    static int countRowGroups(DataFile file) {
        return Math.ceilDiv(file.getRowCount(), ParquetWriter.ROW_GROUP_ROW_COUNT);
    }

    @Override
    public List<ByteBuffer> readRanges(List<ByteRange> ranges) {
        return cache.readRanges(getObject(), ranges, kind);
    }

    @Override
    public void copyRange(ByteRange range, byte[] target) {
        cache.copyRanges(getObject(), List.of(range), List.of(ByteBuffer.wrap(target, 0, range.length())));
    }

    /** See {@link BlockCache#startLookup}. */
    Supplier<BlockContents> startLookup(List<ByteRange> ranges) {
        return cache.startLookup(getObject(), ranges, ReadKind.LOOKUP);
    }

    /** See {@link PageIndex#retainPagesInRange}. */
    void retainPagesInRange(ColumnDefinition column, long minimum, long maximum, BitSet positions) {
        try {
            index.retainPagesInRange(this, ParquetFileCache.getColumnName(column), minimum, maximum, positions);
        } catch (IOException exception) {
            throw new WharfException(
                    SqlState.DATA_CORRUPTED,
                    "the page bounds of object %s cannot be parsed".formatted(file.getObjectKey()),
                    exception);
        }
    }

    long countMissingBytes(List<ByteRange> ranges) {
        return Blocks.countBytes(cache.selectMissingBlocks(getObject(), ranges));
    }

    /** Returns the chunks of those of {@code columns} that the file has, in the row groups before {@code endGroup}. */
    List<ByteRange> listChunks(List<ColumnDefinition> columns, int startGroup, int endGroup) {
        return ParquetFileCache.listStoredColumns(file, columns).stream()
                .flatMap(
                        column -> index
                                .listChunks(ParquetFileCache.getColumnName(column), column.type(), startGroup, endGroup)
                                .stream())
                .toList();
    }

    /** See {@link BlockCache#prefetchRanges}. */
    CompletableFuture<Void> prefetchChunks(
            List<ColumnDefinition> columns, int startGroup, int endGroup, BooleanSupplier isAbandoned) {
        return cache.prefetchRanges(getObject(), listChunks(columns, startGroup, endGroup), isAbandoned);
    }

    /** Like {@link #prefetchChunks}, but waits for the blocks. The wait is cancellable. */
    void fetchChunks(List<ColumnDefinition> columns, int startGroup, int endGroup) {
        fetchRanges(listChunks(columns, startGroup, endGroup));
    }

    void fetchRanges(List<ByteRange> ranges) {
        var _ = Cancellation.awaitCancellably(
                cache.prefetchRanges(getObject(), ranges, ReadWaiters.getCurrentWaiter()));
    }

    private ObjectReference getObject() {
        return file.getHead().getObject();
    }
}
