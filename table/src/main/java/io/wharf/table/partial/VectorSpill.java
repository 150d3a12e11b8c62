package io.wharf.table.partial;

import com.google.protobuf.UnsafeByteOperations;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.encoding.RowBatchEncoding;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import java.util.zip.CRC32C;

/** A temporary file of vectors. It has no name, so its space is released when it is closed or the process ends. One thread at a time uses it. */
final class VectorSpill implements AutoCloseable {
    private record Entry(SqlType type, long offset, int length, int crc32c) {}

    private final RandomAccessFile file;
    private long sizeBytes;

    VectorSpill(Path directory) {
        try {
            Path path = Files.createTempFile(directory, "vectors", ".spill");
            file = new RandomAccessFile(path.toFile(), "rw");
            Files.delete(path);
        } catch (IOException exception) {
            throw createWriteError(exception);
        }
    }

    /** Returns the reader of {@code vector}. */
    Supplier<ColumnVector> writeVector(ColumnVector vector) {
        byte[] bytes = RowBatchEncoding.encodeUncompressedRows(new RowBatch(List.of(vector), vector.size()))
                .toByteArray();
        Entry entry = new Entry(vector.getType(), sizeBytes, bytes.length, computeChecksum(bytes));
        try {
            file.seek(sizeBytes);
            file.write(bytes);
        } catch (IOException exception) {
            throw createWriteError(exception);
        }
        sizeBytes += bytes.length;
        return () -> readVector(entry);
    }

    private ColumnVector readVector(Entry entry) {
        byte[] bytes = new byte[entry.length];
        try {
            file.seek(entry.offset);
            file.readFully(bytes);
        } catch (IOException exception) {
            throw new WharfException(
                    SqlState.DATA_CORRUPTED, "a temporary file of inherited values cannot be read", exception);
        }
        if (computeChecksum(bytes) != entry.crc32c) {
            throw new WharfException(
                    SqlState.DATA_CORRUPTED,
                    "a temporary file of inherited values has a wrong CRC-32C at offset " + entry.offset);
        }
        return RowBatchEncoding.decodeRows(UnsafeByteOperations.unsafeWrap(bytes), List.of(entry.type))
                .getColumn(0);
    }

    @Override
    public void close() {
        try {
            file.close();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static int computeChecksum(byte[] bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        return (int) checksum.getValue();
    }

    private static WharfException createWriteError(IOException cause) {
        return new WharfException(
                SqlState.DISK_FULL,
                "could not write a temporary file of inherited values: " + cause.getMessage(),
                cause);
    }
}
