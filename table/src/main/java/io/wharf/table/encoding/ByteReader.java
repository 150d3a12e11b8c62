package io.wharf.table.encoding;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Reads what {@link ByteWriter} wrote. */
public final class ByteReader {
    private final ByteBuffer buffer;

    /** Reads from the position of {@code buffer}, and advances it. */
    public ByteReader(ByteBuffer buffer) {
        this.buffer = buffer.order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Reads and checks the leading version byte. */
    ByteReader(ByteString bytes, String formatName, int supportedVersion) {
        this(bytes.asReadOnlyByteBuffer());
        FormatVersions.checkVersion(formatName, readByte(), supportedVersion);
    }

    public ByteBuffer getBuffer() {
        return buffer;
    }

    int readByte() {
        return Byte.toUnsignedInt(buffer.get());
    }

    byte[] readBytes(int byteCount) {
        byte[] bytes = new byte[byteCount];
        buffer.get(bytes);
        return bytes;
    }

    public long readVarint() {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = buffer.get();
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return value;
            }
        }
    }

    public long readSignedVarint() {
        long zigzag = readVarint();
        return (zigzag >>> 1) ^ -(zigzag & 1);
    }

    /** Reads what {@link ByteWriter#writeSizedBytes} wrote. */
    public byte[] readSizedBytes() {
        return readBytes(readCount());
    }

    public int readCount() {
        return Math.toIntExact(readVarint());
    }

    /** Returns the offset of the first skipped byte. */
    @CanIgnoreReturnValue
    public int skipBytes(int byteCount) {
        int offset = buffer.position();
        buffer.position(offset + byteCount);
        return offset;
    }
}
