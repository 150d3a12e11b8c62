package io.wharf.store;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/** Positional file I/O that transfers a whole buffer. */
public final class FileChannels {
    private FileChannels() {}

    public static void readFully(FileChannel file, long offset, ByteBuffer target) {
        try {
            long position = offset;
            while (target.hasRemaining()) {
                int byteCount = file.read(target, position);
                if (byteCount < 0) {
                    throw new EOFException(
                            "the file ends at offset " + position + ", " + target.remaining() + " bytes early");
                }
                position += byteCount;
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static void writeFully(FileChannel file, long offset, ByteBuffer source) {
        try {
            long position = offset;
            while (source.hasRemaining()) {
                position += file.write(source, position);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
