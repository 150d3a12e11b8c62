package io.wharf.store;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.zip.Checksum;

/** Passes the memory of a {@link ByteString} to a checksum. A read-only view of it would be copied in small steps. */
public final class ChecksumOutput extends ByteOutput {
    private final Checksum checksum;

    private ChecksumOutput(Checksum checksum) {
        this.checksum = checksum;
    }

    public static void updateChecksum(Checksum checksum, ByteString bytes) {
        try {
            UnsafeByteOperations.unsafeWriteTo(bytes, new ChecksumOutput(checksum));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void write(byte value) {
        checksum.update(value);
    }

    @Override
    public void write(byte[] value, int offset, int length) {
        checksum.update(value, offset, length);
    }

    @Override
    public void write(ByteBuffer value) {
        checksum.update(value);
    }

    @Override
    public void writeLazy(byte[] value, int offset, int length) {
        write(value, offset, length);
    }

    @Override
    public void writeLazy(ByteBuffer value) {
        write(value);
    }
}
