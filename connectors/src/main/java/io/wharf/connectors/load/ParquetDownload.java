package io.wharf.connectors.load;

import com.google.common.io.ByteStreams;
import com.google.common.io.LittleEndianDataInputStream;
import io.wharf.common.Cancellation;
import io.wharf.common.UsageException;
import io.wharf.connectors.TransferResources;
import io.wharf.store.s3.ExternalBucket;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.OptionalLong;

/** Copies a Parquet object, or some of its row groups, to a local file. It parses nothing but the footer's length. */
final class ParquetDownload {
    static final String FILE_NAME = "download.parquet";

    private static final int SUFFIX_BYTES = 8;
    private static final int MAX_FOOTER_BYTES = 64 << 20;

    /** The free disk space is checked before each chunk of this size. */
    private static final int CHUNK_BYTES = 8 << 20;

    private ParquetDownload() {}

    /** Copies the row groups that start from {@code startOffset} to {@code endOffset}. Returns the number of rows before them, or empty if there are none. */
    static OptionalLong copyRowGroups(
            ExternalBucket bucket,
            ExternalBucket.Entry object,
            long startOffset,
            long endOffset,
            Path target,
            ParquetWorkerProcess worker)
            throws IOException {
        try (InputStream input = bucket.openRange(object, readFooterOffset(bucket, object), object.sizeBytes())) {
            replaceFile(input, target);
        }
        ParquetMessage.Selection selection = worker.sendRequest(
                new ParquetMessage.SelectRowGroups(object.sizeBytes(), startOffset, endOffset),
                ParquetMessage.Selection.class);
        if (selection.startOffset() == selection.endOffset()) {
            return OptionalLong.empty();
        }
        try (InputStream input = bucket.openRange(object, selection.startOffset(), selection.endOffset())) {
            writeBytes(input, target, selection.startOffset());
        }
        return OptionalLong.of(selection.precedingRowCount());
    }

    static void replaceFile(InputStream input, Path target) throws IOException {
        Files.deleteIfExists(target);
        writeBytes(input, target, 0);
    }

    private static void writeBytes(InputStream input, Path target, long offset) throws IOException {
        try (FileChannel channel = FileChannel.open(target, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            OutputStream output = Channels.newOutputStream(channel.position(offset));
            do {
                Cancellation.checkWait();
                TransferResources.requireDiskSpace(Objects.requireNonNull(target.getParent()), CHUNK_BYTES);
            } while (ByteStreams.limit(input, CHUNK_BYTES).transferTo(output) == CHUNK_BYTES);
        }
    }

    private static long readFooterOffset(ExternalBucket bucket, ExternalBucket.Entry object) throws IOException {
        long suffixOffset = object.sizeBytes() - SUFFIX_BYTES;
        int length;
        try (LittleEndianDataInputStream input =
                new LittleEndianDataInputStream(bucket.openRange(object, suffixOffset, suffixOffset + Integer.BYTES))) {
            length = input.readInt();
        }
        if (length <= 0 || length > Math.min(suffixOffset, MAX_FOOTER_BYTES)) {
            throw createFooterError();
        }
        return suffixOffset - length;
    }

    static UsageException createFooterError() {
        return new UsageException(
                "the Parquet footer is missing, invalid or larger than " + MAX_FOOTER_BYTES + " bytes");
    }
}
