package io.wharf.table;

import io.wharf.common.WharfException;
import io.wharf.table.encoding.ByteRange;
import io.wharf.table.encoding.RangeReader;
import io.wharf.table.parquet.FileRangeReader;
import io.wharf.table.parquet.ParquetReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.List;
import java.util.Objects;

/** A cached data file in the paged layout, which stays pinned and open until it is closed. One thread uses it. */
final class PagedFile implements RangeReader, ParquetReader.PageSource, AutoCloseable {
    private final DataFileCache.LocalFile localFile;
    private final FileChannel channel;

    /** A failure closes {@code localFile}. */
    PagedFile(DataFileCache.LocalFile localFile) {
        this.localFile = localFile;
        try {
            channel = FileChannel.open(localFile.getPath());
        } catch (IOException exception) {
            localFile.close();
            throw LocalObjectCache.createIoError(localFile.getPath(), exception);
        }
    }

    @Override
    public List<ByteBuffer> readRanges(List<ByteRange> ranges) {
        try {
            return new FileRangeReader(channel).readRanges(ranges);
        } catch (UncheckedIOException exception) {
            throw convertError(exception);
        }
    }

    @Override
    public void copyRange(ByteRange range, byte[] target) {
        try {
            new FileRangeReader(channel).copyRange(range, target);
        } catch (UncheckedIOException exception) {
            throw convertError(exception);
        }
    }

    @Override
    public void close() {
        try (localFile) {
            channel.close();
        } catch (IOException exception) {
            throw LocalObjectCache.createIoError(localFile.getPath(), exception);
        }
    }

    private WharfException convertError(UncheckedIOException exception) {
        return LocalObjectCache.createIoError(localFile.getPath(), Objects.requireNonNull(exception.getCause()));
    }
}
