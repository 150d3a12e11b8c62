package io.wharf.table.key;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.wharf.data.Interval;
import io.wharf.data.SqlType;
import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.DoubleVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.ObjectVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.VectorBuilder;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** Builds a {@link KeyBatch} from key columns. The encoding and the hash function are part of the key index format. */
final class KeyEncoder {
    private static final Hasher64 HASHER = Hashing.komihash5_0();
    private static final BigInteger MICROSECONDS_PER_DAY = BigInteger.valueOf(86_400_000_000L);
    private static final long DAYS_PER_MONTH = 30;

    private ByteBuffer buffer = ByteBuffer.allocate(64);

    private KeyEncoder() {}

    static KeyBatch encodeKeys(RowBatch keyColumns) {
        int size = keyColumns.rowCount();
        ColumnVector single = keyColumns.columns().size() == 1 ? keyColumns.getColumn(0) : null;
        if (single instanceof LongVector longs) {
            return new KeyBatch(size, longs.getValues(), null, longs.getNulls());
        }
        long[] codes = new long[size];
        if (single instanceof DoubleVector doubles) {
            Arrays.setAll(codes, index -> encodeDouble(doubles.getDouble(index)));
            return new KeyBatch(size, codes, null, doubles.getNulls());
        }
        BytesVector strings =
                single instanceof BytesVector bytes ? bytes : new KeyEncoder().concatenateColumns(keyColumns);
        for (int index = 0; index < size; index++) {
            codes[index] =
                    HASHER.hashBytesToLong(strings.getBytes(), strings.getOffsets()[index], strings.getLength(index));
        }
        return new KeyBatch(size, codes, strings, strings.getNulls());
    }

    /** Returns a long that orders like {@code value}, with one code for both zeros and one for all NaNs. */
    private static long encodeDouble(double value) {
        long bits = Double.doubleToLongBits(value + 0.0);
        return bits < 0 ? bits ^ Long.MAX_VALUE : bits;
    }

    private BytesVector concatenateColumns(RowBatch keyColumns) {
        ColumnVector[] columns = keyColumns.columns().toArray(ColumnVector[]::new);
        VectorBuilder builder = new VectorBuilder(SqlType.BYTEA, keyColumns.rowCount());
        for (int index = 0; index < keyColumns.rowCount(); index++) {
            buffer.clear();
            int columnIndex = 0;
            while (columnIndex < columns.length && !columns[columnIndex].isNull(index)) {
                writeValue(columns[columnIndex++], index);
            }
            if (columnIndex < columns.length) {
                builder.appendNull();
            } else {
                builder.appendBytes(buffer.array(), 0, buffer.position());
            }
        }
        return (BytesVector) builder.build();
    }

    /** Writes a non-NULL value so that no encoding is a prefix of another of the same type. */
    private void writeValue(ColumnVector column, int index) {
        switch (column) {
            case LongVector longs -> writeLong(longs.getLong(index));
            case DoubleVector doubles -> writeLong(encodeDouble(doubles.getDouble(index)));
            case BytesVector strings ->
                writeBytes(strings.getBytes(), strings.getOffsets()[index], strings.getLength(index));
            case ObjectVector objects ->
                writeObject(objects.getType(), Objects.requireNonNull(objects.getValue(index)));
        }
    }

    private void writeObject(SqlType type, Object value) {
        switch (value) {
            case BigDecimal decimal -> {
                BigDecimal normalized = decimal.stripTrailingZeros();
                writeInteger(normalized.unscaledValue());
                writeLong(normalized.scale());
            }
            case Interval interval ->
                writeInteger(BigInteger.valueOf(interval.months() * DAYS_PER_MONTH + interval.days())
                        .multiply(MICROSECONDS_PER_DAY)
                        .add(BigInteger.valueOf(interval.microseconds())));
            default -> {
                ColumnVector elements = ColumnVector.of(Objects.requireNonNull(type.elementType()), (List<?>) value);
                for (int index = 0; index < elements.size(); index++) {
                    reserveBytes(1).put((byte) (elements.isNull(index) ? 2 : 1));
                    if (!elements.isNull(index)) {
                        writeValue(elements, index);
                    }
                }
                reserveBytes(1).put((byte) 0);
            }
        }
    }

    private void writeInteger(BigInteger value) {
        byte[] bytes = value.toByteArray();
        writeBytes(bytes, 0, bytes.length);
    }

    private void writeLong(long value) {
        reserveBytes(Long.BYTES).putLong(value ^ Long.MIN_VALUE);
    }

    /** Writes the bytes with 0 escaped as 1 1 and 1 as 1 2, and a terminating 0. */
    private void writeBytes(byte[] bytes, int offset, int length) {
        ByteBuffer output = reserveBytes(2 * length + 1);
        for (int index = offset; index < offset + length; index++) {
            if ((bytes[index] & 0xFE) == 0) {
                output.put((byte) 1).put((byte) (bytes[index] + 1));
            } else {
                output.put(bytes[index]);
            }
        }
        output.put((byte) 0);
    }

    private ByteBuffer reserveBytes(int byteCount) {
        if (buffer.remaining() < byteCount) {
            buffer = ByteBuffer.allocate(2 * (buffer.position() + byteCount)).put(buffer.flip());
        }
        return buffer;
    }
}
