package io.wharf.table.encoding;

import io.wharf.data.vector.DecimalSlots;
import io.wharf.data.vector.VectorBuilder;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;

/** Encodes a numeric as its scale, and the length and big-endian bytes of its unscaled value. */
final class NumericEncoding {
    private NumericEncoding() {}

    static void writeNumeric(ByteWriter writer, BigDecimal decimal) {
        byte[] unscaledBytes = decimal.unscaledValue().toByteArray();
        writer.writeSignedVarint(decimal.scale());
        writer.writeVarint(unscaledBytes.length);
        writer.reserveBytes(unscaledBytes.length).put(unscaledBytes);
    }

    static void writeDecimalSlot(ByteWriter writer, long slot) {
        long unscaledValue = DecimalSlots.getUnscaledValue(slot);
        int bitCount = Long.SIZE - Long.numberOfLeadingZeros(unscaledValue < 0 ? ~unscaledValue : unscaledValue);
        int byteCount = bitCount / Byte.SIZE + 1;
        writer.writeSignedVarint(DecimalSlots.getScale(slot));
        writer.writeVarint(byteCount);
        ByteBuffer output = writer.reserveBytes(Long.BYTES);
        output.putLong(output.position(), Long.reverseBytes(unscaledValue << (Long.SIZE - Byte.SIZE * byteCount)))
                .position(output.position() + byteCount);
    }

    static void readNumeric(ByteReader reader, VectorBuilder builder) {
        int scale = (int) reader.readSignedVarint();
        int byteCount = reader.readCount();
        if (byteCount > Long.BYTES) {
            builder.appendValue(new BigDecimal(new BigInteger(reader.readBytes(byteCount)), scale));
            return;
        }
        long unscaledValue = (byte) reader.readByte();
        for (int index = 1; index < byteCount; index++) {
            unscaledValue = unscaledValue << Byte.SIZE | reader.readByte();
        }
        builder.appendDecimal(unscaledValue, scale);
    }
}
