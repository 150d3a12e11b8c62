package io.wharf.store.node;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/**
 * A lower bound of the sequence number up to which RocksDB has synced its write-ahead log. RocksDB ends its recovery at
 * the first invalid record, whether that is a torn tail or corruption; only corruption ends below this bound. The file is
 * written after each sync of the log, so every version of it is a valid bound and a write need not sync it.
 * {@link MirroredRowStore} keeps a bound of its batches in the same format.
 */
final class SequenceFile implements AutoCloseable {
    static final String FILE_NAME = "SYNCED_SEQUENCE";

    private static final int SIZE_BYTES = 2 * Long.BYTES;

    // An interrupt would close a FileChannel.
    private final RandomAccessFile file;

    SequenceFile(Path path) throws IOException {
        file = new RandomAccessFile(path.toFile(), "rw");
    }

    /** Returns 0 if the file is new or torn. */
    long readSequenceNumber() throws IOException {
        if (file.length() < SIZE_BYTES) {
            return 0;
        }
        file.seek(0);
        long sequenceNumber = file.readLong();
        return file.readLong() == ~sequenceNumber ? sequenceNumber : 0;
    }

    void writeSequenceNumber(long sequenceNumber) throws IOException {
        file.seek(0);
        file.write(ByteBuffer.allocate(SIZE_BYTES)
                .putLong(sequenceNumber)
                .putLong(~sequenceNumber)
                .array());
    }

    void syncFile() throws IOException {
        file.getFD().sync();
    }

    @Override
    public void close() {
        try {
            file.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
