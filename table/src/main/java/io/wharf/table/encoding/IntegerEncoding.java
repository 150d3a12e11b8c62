package io.wharf.table.encoding;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** The integers of a row batch: their minimum, and each value's distance from it in the fewest bits that hold the greatest. */
final class IntegerEncoding {
    /** Earlier versions count the width in whole bytes. */
    private static final int FIRST_BIT_WIDTH_VERSION = 3;

    private IntegerEncoding() {}

    static void writeLongs(ByteWriter writer, long[] values, int size, int version) {
        long minimum = size == 0 ? 0 : values[0];
        long maximum = minimum;
        for (int index = 1; index < size; index++) {
            minimum = Math.min(minimum, values[index]);
            maximum = Math.max(maximum, values[index]);
        }
        int width = BitPacking.computeWidth(maximum - minimum);
        int storedWidth = Math.ceilDiv(width > Long.SIZE - Byte.SIZE ? Long.SIZE : width, getWidthUnit(version));
        writer.writeSignedVarint(minimum);
        writer.writeByte(storedWidth);
        if (width > 0) {
            BitPacking.packDistances(values, minimum, 0, size, storedWidth * getWidthUnit(version), size, writer);
        }
    }

    static long[] readLongs(ByteReader reader, int size, int version) {
        long minimum = reader.readSignedVarint();
        int width = reader.readByte() * getWidthUnit(version);
        long[] values = new long[size];
        if (width == 0) {
            Arrays.fill(values, minimum);
            return values;
        }
        int byteCount = BitPacking.computeByteCount(size, width);
        ByteBuffer padded =
                ByteBuffer.allocate(byteCount + BitPacking.PADDING_BYTES).order(ByteOrder.LITTLE_ENDIAN);
        reader.getBuffer().get(padded.array(), 0, byteCount);
        BitPacking.unpackValues(padded, 0, width, values, 0, size);
        for (int index = 0; minimum != 0 && index < size; index++) {
            values[index] += minimum;
        }
        return values;
    }

    static void skipLongs(ByteReader reader, int size, int version) {
        var _ = reader.readSignedVarint();
        reader.skipBytes(BitPacking.computeByteCount(size, reader.readByte() * getWidthUnit(version)));
    }

    private static int getWidthUnit(int version) {
        return version >= FIRST_BIT_WIDTH_VERSION ? 1 : Byte.SIZE;
    }
}
