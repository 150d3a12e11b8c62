package io.wharf.table.parquet;

import io.wharf.data.SqlType;
import io.wharf.data.VectorKind;
import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.table.encoding.BitPacking;
import io.wharf.table.encoding.ByteReader;
import io.wharf.table.encoding.ByteWriter;
import java.nio.ByteBuffer;
import org.apache.parquet.format.Type;

/** Parquet's PLAIN encoding, for vectors in the form of {@link ParquetTypes#convertToPhysical} that have no NULL. */
final class PlainEncoding {
    private PlainEncoding() {}

    static void encodeValues(Type type, ColumnVector values, int start, int end, ByteWriter writer) {
        if (values instanceof LongVector longs) {
            BitPacking.packValues(longs.getValues(), start, end, ParquetTypes.getWidth(type), end - start, writer);
            return;
        }
        BytesVector strings = (BytesVector) values;
        for (int index = start; index < end; index++) {
            int length = strings.getLength(index);
            ByteBuffer output = writer.reserveBytes(Integer.BYTES + length);
            if (type == Type.BYTE_ARRAY) {
                output.putInt(length);
            }
            output.put(strings.getBytes(), strings.getOffsets()[index], length);
        }
    }

    /** Decodes the values at the first {@code count} of {@code indexes}, which ascend and may repeat. */
    static ColumnVector decodeValues(SqlType sqlType, ByteReader reader, int[] indexes, int count) {
        Type type = ParquetTypes.getPhysicalType(sqlType);
        ByteBuffer input = reader.getBuffer();
        if (sqlType.getVectorKind() == VectorKind.BYTES) {
            return decodeStrings(sqlType, type == Type.BYTE_ARRAY, input, indexes, count);
        }
        int width = ParquetTypes.getWidth(type);
        int offset = input.position();
        long[] values = new long[count];
        for (int index = 0; index < count; index++) {
            long bits = BitPacking.unpackValue(input, offset, indexes[index], width);
            values[index] = width == Integer.SIZE ? (int) bits : bits;
        }
        return ParquetTypes.convertFromPhysical(sqlType, values);
    }

    private static ColumnVector decodeStrings(
            SqlType type, boolean hasLengths, ByteBuffer input, int[] indexes, int count) {
        VectorBuilder builder = new VectorBuilder(type, count);
        int offset = input.position();
        for (int valueIndex = 0; builder.size() < count; valueIndex++) {
            int length = hasLengths ? input.getInt(offset) : ParquetTypes.UUID_BYTES;
            offset += hasLengths ? Integer.BYTES : 0;
            while (builder.size() < count && indexes[builder.size()] == valueIndex) {
                builder.appendBytes(input, offset, length);
            }
            offset += length;
        }
        return builder.build();
    }
}
