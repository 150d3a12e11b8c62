package io.wharf.server.load;

import com.google.common.io.ByteStreams;
import com.google.common.io.LittleEndianDataInputStream;
import io.wharf.server.TransferResources;
import io.wharf.server.UsageException;
import io.wharf.store.s3.ExternalBucket;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;

/** Copies some row groups of a Parquet object to a sparse local file, at their offsets and with a footer that lists only them. */
final class ParquetDownload {
    private static final int SUFFIX_BYTES = 8;
    private static final int MAX_FOOTER_BYTES = 64 << 20;

    private ParquetDownload() {}

    /** Copies the row groups that start from {@code startOffset} to {@code endOffset}. Returns the number of rows before them, or empty if there are none. */
    static OptionalLong copyRowGroups(
            ExternalBucket bucket, ExternalBucket.Entry object, long startOffset, long endOffset, Path target)
            throws IOException {
        FileMetaData metadata = readFooter(bucket, object);
        writeFooter(metadata, target, Integer.BYTES);
        ParquetFooter footer = new ParquetFooter(target);
        // The values of a range index are derived from the positions in the whole file.
        boolean isIndivisible = footer.isRangeIndex(footer.getColumnNames().size() - 1);
        List<RowGroup> selected = new ArrayList<>();
        long precedingRowCount = 0;
        for (RowGroup group : metadata.getRow_groups()) {
            long offset = isIndivisible
                    ? 0
                    : Math.clamp(
                            streamChunks(List.of(group))
                                    .mapToLong(ParquetDownload::getStartOffset)
                                    .min()
                                    .orElse(0),
                            0,
                            object.sizeBytes() - 1);
            if (offset < startOffset) {
                precedingRowCount += group.getNum_rows();
            } else if (offset < endOffset && group.getNum_rows() > 0) {
                selected.add(group);
            }
        }
        if (selected.isEmpty()) {
            return OptionalLong.empty();
        }
        long firstOffset = streamChunks(selected)
                .mapToLong(ParquetDownload::getStartOffset)
                .min()
                .orElse(0);
        long lastOffset = streamChunks(selected)
                .mapToLong(chunk -> getStartOffset(chunk) + chunk.getTotal_compressed_size())
                .max()
                .orElse(0);
        if (firstOffset < 0 || lastOffset < firstOffset || lastOffset > object.sizeBytes()) {
            throw createFooterError();
        }
        try (InputStream input = bucket.openRange(object, firstOffset, lastOffset)) {
            copyBytes(input, target, firstOffset, lastOffset - firstOffset);
        }
        writeFooter(
                metadata.setRow_groups(selected)
                        .setNum_rows(selected.stream()
                                .mapToLong(RowGroup::getNum_rows)
                                .sum()),
                target,
                lastOffset);
        return OptionalLong.of(precedingRowCount);
    }

    /** Replaces {@code target} with a file that has up to {@code length} bytes of {@code input} at {@code offset}. */
    static void copyBytes(InputStream input, Path target, long offset, long length) throws IOException {
        TransferResources.requireDiskSpace(Objects.requireNonNull(target.getParent()), length);
        Files.deleteIfExists(target);
        try (FileChannel channel = FileChannel.open(target, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            ByteStreams.limit(input, length).transferTo(Channels.newOutputStream(channel.position(offset)));
        }
    }

    private static FileMetaData readFooter(ExternalBucket bucket, ExternalBucket.Entry object) throws IOException {
        long suffixOffset = object.sizeBytes() - SUFFIX_BYTES;
        int length;
        try (LittleEndianDataInputStream input =
                new LittleEndianDataInputStream(bucket.openRange(object, suffixOffset, suffixOffset + Integer.BYTES))) {
            length = input.readInt();
        }
        if (length <= 0 || length > Math.min(suffixOffset, MAX_FOOTER_BYTES)) {
            throw createFooterError();
        }
        try (InputStream input =
                new BufferedInputStream(bucket.openRange(object, suffixOffset - length, suffixOffset))) {
            return Util.readFileMetaData(input);
        }
    }

    private static void writeFooter(FileMetaData metadata, Path target, long offset) throws IOException {
        try (FileChannel channel = FileChannel.open(target, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            ParquetFooter.writeFooter(
                    metadata, Channels.newOutputStream(channel.truncate(offset).position(offset)));
        }
    }

    private static Stream<ColumnMetaData> streamChunks(List<RowGroup> groups) {
        return groups.stream()
                .flatMap(group -> group.getColumns().stream())
                .filter(ColumnChunk::isSetMeta_data)
                .map(ColumnChunk::getMeta_data);
    }

    static long getStartOffset(ColumnMetaData chunk) {
        return chunk.getDictionary_page_offset() > 0 ? chunk.getDictionary_page_offset() : chunk.getData_page_offset();
    }

    private static UsageException createFooterError() {
        return new UsageException(
                "the Parquet footer is missing, invalid or larger than " + MAX_FOOTER_BYTES + " bytes");
    }
}
