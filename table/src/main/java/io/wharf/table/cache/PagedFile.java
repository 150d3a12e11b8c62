package io.wharf.table.cache;

import io.wharf.common.WharfException;
import io.wharf.table.DataFileCache;
import io.wharf.table.TableStorage;
import io.wharf.table.encoding.ByteRange;
import io.wharf.table.encoding.RangeReader;
import io.wharf.table.parquet.FileRangeReader;
import io.wharf.table.parquet.ParquetReader;
import io.wharf.table.proto.ObjectReference;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A cached data file in the paged layout, which stays pinned and open until it is closed. Each read is verified, and a damaged
 * file is downloaded again. One thread uses it.
 */
final class PagedFile implements RangeReader, ParquetReader.PageSource, AutoCloseable {
    private final TableStorage storage;
    private final ObjectReference object;
    private DataFileCache.LocalFile localFile;
    private @Nullable FileChannel channel;
    private @Nullable ObjectTrailer trailer;
    private byte[] blocks = new byte[0];

    PagedFile(TableStorage storage, ObjectReference object) {
        this.storage = storage;
        this.object = object;
        localFile = storage.openObject(object);
    }

    @Override
    public List<ByteBuffer> readRanges(List<ByteRange> ranges) {
        return ranges.stream()
                .map(range -> {
                    byte[] content = new byte[range.length()];
                    copyRange(range, content);
                    return ByteBuffer.wrap(content).order(ByteOrder.LITTLE_ENDIAN);
                })
                .toList();
    }

    @Override
    public void copyRange(ByteRange range, byte[] target) {
        try {
            copyVerifiedRange(range, target);
        } catch (WharfException _) {
            storage.getObjectCache().requireVerification(object.getKey());
            close();
            localFile = storage.openObject(object);
            copyVerifiedRange(range, target);
        }
    }

    @Override
    public void close() {
        try (DataFileCache.LocalFile _ = localFile;
                FileChannel _ = channel) {
            channel = null;
        } catch (IOException exception) {
            throw convertError(exception);
        }
    }

    private void copyVerifiedRange(ByteRange range, byte[] target) {
        if (trailer == null) {
            trailer = storage.getRangeCache()
                    .loadMetadata(object, ObjectTrailer.class, this::readTrailer, ObjectTrailer::getSizeBytes);
        }
        if (ObjectTrailer.hasTrailer(object) && range.offset() >= object.getTrailerOffset()) {
            trailer.sliceRange(range).get(0, target, 0, range.length());
            return;
        }
        ByteRange blockRange = trailer.alignToBlocks(range);
        blocks = ByteArrays.grow(blocks, blockRange.length(), 0);
        copyUnverifiedRange(blockRange, blocks);
        trailer.verifyBlocks(blockRange, ByteBuffer.wrap(blocks));
        System.arraycopy(blocks, (int) (range.offset() - blockRange.offset()), target, 0, range.length());
    }

    private ObjectTrailer readTrailer() {
        if (ObjectTrailer.hasTrailer(object)) {
            ByteRange range = ObjectTrailer.getRange(object);
            byte[] content = new byte[range.length()];
            copyUnverifiedRange(range, content);
            return new ObjectTrailer(object, ByteBuffer.wrap(content));
        }
        try {
            return ObjectTrailer.computeTrailer(object, localFile.getPath());
        } catch (IOException exception) {
            throw convertError(exception);
        }
    }

    private void copyUnverifiedRange(ByteRange range, byte[] target) {
        try {
            if (channel == null) {
                channel = FileChannel.open(localFile.getPath());
            }
            new FileRangeReader(channel).copyRange(range, target);
        } catch (IOException exception) {
            throw convertError(exception);
        } catch (UncheckedIOException exception) {
            throw convertError(Objects.requireNonNull(exception.getCause()));
        }
    }

    private WharfException convertError(IOException exception) {
        return LocalObjectCache.createIoError(localFile.getPath(), exception);
    }
}
