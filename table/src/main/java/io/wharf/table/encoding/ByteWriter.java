package io.wharf.table.encoding;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.wharf.common.ArrayLengths;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** A growing little-endian output buffer. */
public final class ByteWriter {
    private static final int MAX_VARINT_BYTES = 10;

    private ByteBuffer buffer;

    public ByteWriter(int expectedSizeBytes) {
        buffer = ByteBuffer.allocate(expectedSizeBytes).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Returns the buffer, with at least {@code byteCount} bytes remaining. It is valid until the next call. */
    public ByteBuffer reserveBytes(int byteCount) {
        if (buffer.remaining() < byteCount) {
            int capacity = ArrayLengths.chooseLength((long) buffer.position() + byteCount, buffer.capacity() * 2L);
            buffer =
                    ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN).put(buffer.flip());
        }
        return buffer;
    }

    public void writeByte(int value) {
        reserveBytes(1).put((byte) value);
    }

    public void writeVarint(long value) {
        ByteBuffer output = reserveBytes(MAX_VARINT_BYTES);
        long remainingBits = value;
        while ((remainingBits & ~0x7FL) != 0) {
            output.put((byte) (remainingBits | 0x80));
            remainingBits >>>= 7;
        }
        output.put((byte) remainingBits);
    }

    public void writeSignedVarint(long value) {
        writeVarint((value << 1) ^ (value >> 63));
    }

    /** Writes the size of {@code bytes}, and then them. */
    public void writeSizedBytes(ByteString bytes) {
        writeVarint(bytes.size());
        bytes.copyTo(reserveBytes(bytes.size()));
    }

    /** Returns the written bytes without a copy. The writer must not be used afterwards. */
    public ByteString finishBytes() {
        return UnsafeByteOperations.unsafeWrap(buffer.array(), 0, buffer.position());
    }

    public int getSize() {
        return buffer.position();
    }

    /** Returns a view of the written bytes. */
    public ByteBuffer getContent() {
        return buffer.duplicate().flip();
    }
}
