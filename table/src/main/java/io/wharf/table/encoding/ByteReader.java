package io.wharf.table.encoding;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Reads what {@link ByteWriter} wrote. */
final class ByteReader {
    private final ByteBuffer buffer;

    /** Reads and checks the leading version byte. */
    ByteReader(ByteString bytes, String formatName, int supportedVersion) {
        buffer = bytes.asReadOnlyByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
        FormatVersions.checkVersion(formatName, readByte(), supportedVersion);
    }

    ByteBuffer getBuffer() {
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

    long readVarint() {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = buffer.get();
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return value;
            }
        }
    }

    long readSignedVarint() {
        long zigzag = readVarint();
        return (zigzag >>> 1) ^ -(zigzag & 1);
    }

    int readCount() {
        return Math.toIntExact(readVarint());
    }
}
