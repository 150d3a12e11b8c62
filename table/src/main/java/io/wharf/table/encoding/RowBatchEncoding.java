package io.wharf.table.encoding;

import com.google.protobuf.ByteString;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.Interval;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.DoubleVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.ObjectVector;
import io.wharf.data.vector.RowBatch;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The columnar encoding of rows in commits and checkpoints. The reader supplies the column types. */
public final class RowBatchEncoding {
    private static final int FIRST_COMPRESSED_VERSION = 2;
    private static final int MIN_COMPRESSED_BYTES = 1024;

    private RowBatchEncoding() {}

    /** Compresses strings, since a commit's rows are sent and written about ten times. */
    public static ByteString encodeRows(RowBatch rows) {
        return encodeRows(rows, FormatVersions.ROW_BATCH);
    }

    /** For rows that stay on this machine. */
    public static ByteString encodeUncompressedRows(RowBatch rows) {
        return encodeRows(rows, FIRST_COMPRESSED_VERSION - 1);
    }

    private static ByteString encodeRows(RowBatch rows, int version) {
        ByteWriter writer = new ByteWriter(
                Math.toIntExact(rows.getSizeBytes() + 16L * rows.columns().size() + 32));
        writer.writeByte(version);
        writer.writeVarint(rows.rowCount());
        writer.writeVarint(rows.columns().size());
        for (ColumnVector column : rows.columns()) {
            writeVector(writer, column, version);
        }
        return writer.finishBytes();
    }

    public static RowBatch decodeRows(ByteString bytes, List<SqlType> types) {
        return new RowBatch(
                splitColumns(bytes, types).stream()
                        .map(EncodedVector::decodeVector)
                        .toList(),
                readRowCount(bytes));
    }

    public static int readRowCount(ByteString bytes) {
        return createReader(bytes).readCount();
    }

    /** Finds the bytes of each column, which have {@code types}. Only arrays must be decoded for that. */
    public static List<EncodedVector> splitColumns(ByteString bytes, List<SqlType> types) {
        ByteReader reader = createReader(bytes);
        int version = bytes.byteAt(0);
        int rowCount = reader.readCount();
        int columnCount = reader.readCount();
        if (columnCount != types.size()) {
            throw new WharfException(
                    SqlState.DATA_CORRUPTED,
                    "row batch has %d columns, but %d were expected".formatted(columnCount, types.size()));
        }
        ByteBuffer input = reader.getBuffer();
        List<EncodedVector> columns = new ArrayList<>(columnCount);
        for (SqlType type : types) {
            int start = input.position();
            ColumnVector arrays = null;
            if (type.elementType() == null) {
                skipVector(reader, type, rowCount, version);
            } else {
                arrays = readVector(reader, type, rowCount, version);
            }
            columns.add(
                    new EncodedVector(type, rowCount, version, input.slice(start, input.position() - start), arrays));
        }
        return columns;
    }

    private static ByteReader createReader(ByteString bytes) {
        return new ByteReader(bytes, "row batch", FormatVersions.ROW_BATCH);
    }

    private static void skipVector(ByteReader reader, SqlType type, int size, int version) {
        switch (type.getVectorKind()) {
            case LONG -> {
                skipNulls(reader, size);
                var _ = sumLongs(reader, size, 0, 0);
            }
            case DOUBLE -> {
                skipNulls(reader, size);
                reader.skipBytes(size * Double.BYTES);
            }
            case BYTES -> {
                skipNulls(reader, size);
                int byteCount = Math.toIntExact(sumLongs(reader, size, 0, size));
                reader.skipBytes(
                        isCompressed(byteCount, version) ? reader.getBuffer().getInt() : byteCount);
            }
            case OBJECT -> {
                boolean[] nulls = readNulls(reader, size);
                for (int index = 0; index < size; index++) {
                    if (nulls == null || !nulls[index]) {
                        skipObject(reader, type);
                    }
                }
            }
        }
    }

    private static void skipNulls(ByteReader reader, int size) {
        reader.skipBytes(reader.readByte() == 0 ? 0 : Math.ceilDiv(size, Byte.SIZE));
    }

    private static void skipObject(ByteReader reader, SqlType type) {
        if (type.kind() == TypeKind.INTERVAL) {
            var _ = readInterval(reader);
        } else {
            var _ = reader.readSignedVarint();
            reader.skipBytes(reader.readCount());
        }
    }

    /** Returns {@link ColumnVector#getSizeBytes} of the values {@code [startIndex, endIndex)}, which are not arrays. */
    static long measureRange(ByteReader reader, SqlType type, int size, int startIndex, int endIndex) {
        long count = (long) endIndex - startIndex;
        return switch (type.getVectorKind()) {
            case LONG, DOUBLE -> count * Long.BYTES;
            case BYTES -> {
                skipNulls(reader, size);
                yield count * Integer.BYTES + sumLongs(reader, size, startIndex, endIndex);
            }
            case OBJECT -> count * ObjectVector.ESTIMATED_VALUE_BYTES;
        };
    }

    /** Skips {@code size} values, and returns the sum of those in {@code [startIndex, endIndex)}. */
    private static long sumLongs(ByteReader reader, int size, int startIndex, int endIndex) {
        long sum = reader.readSignedVarint() * (endIndex - startIndex);
        int width = reader.readByte();
        int start = reader.skipBytes(size * width);
        ByteBuffer input = reader.getBuffer();
        for (int byteIndex = 0; byteIndex < width; byteIndex++) {
            long byteSum = 0;
            for (int index = startIndex; index < endIndex; index++) {
                byteSum += Byte.toUnsignedInt(input.get(start + index * width + byteIndex));
            }
            sum += byteSum << (byteIndex * Byte.SIZE);
        }
        return sum;
    }

    private static void writeVector(ByteWriter writer, ColumnVector vector, int version) {
        int size = vector.size();
        writeNulls(writer, vector.getNulls(), size);
        switch (vector) {
            case LongVector longs -> writeLongs(writer, longs.getValues(), size);
            case DoubleVector doubles -> {
                ByteBuffer output = writer.reserveBytes(size * Double.BYTES);
                output.asDoubleBuffer().put(doubles.getValues(), 0, size);
                output.position(output.position() + size * Double.BYTES);
            }
            case BytesVector strings -> {
                long[] lengths = new long[size];
                for (int index = 0; index < size; index++) {
                    lengths[index] = strings.getLength(index);
                }
                writeLongs(writer, lengths, size);
                int[] offsets = strings.getOffsets();
                writeStringBytes(writer, strings.getBytes(), offsets[0], offsets[size] - offsets[0], version);
            }
            case ObjectVector objects -> {
                for (int index = 0; index < size; index++) {
                    Object value = objects.getValue(index);
                    if (value != null) {
                        writeObject(writer, objects.getType(), value, version);
                    }
                }
            }
        }
    }

    static ColumnVector readVector(ByteReader reader, SqlType type, int size, int version) {
        boolean[] nulls = readNulls(reader, size);
        return switch (type.getVectorKind()) {
            case LONG -> new LongVector(type, size, nulls, readLongs(reader, size));
            case DOUBLE -> {
                double[] values = new double[size];
                ByteBuffer input = reader.getBuffer();
                input.asDoubleBuffer().get(values);
                input.position(input.position() + size * Double.BYTES);
                yield new DoubleVector(type, size, nulls, values);
            }
            case BYTES -> {
                long[] lengths = readLongs(reader, size);
                int[] offsets = new int[size + 1];
                for (int index = 0; index < size; index++) {
                    offsets[index + 1] = offsets[index] + (int) lengths[index];
                }
                yield new BytesVector(type, size, nulls, offsets, readStringBytes(reader, offsets[size], version));
            }
            case OBJECT -> {
                @Nullable Object[] values = new Object[size];
                for (int index = 0; index < size; index++) {
                    values[index] = nulls != null && nulls[index] ? null : readObject(reader, type, version);
                }
                yield new ObjectVector(type, size, nulls, values);
            }
        };
    }

    private static boolean isCompressed(int byteCount, int version) {
        return version >= FIRST_COMPRESSED_VERSION && byteCount >= MIN_COMPRESSED_BYTES;
    }

    private static void writeStringBytes(ByteWriter writer, byte[] bytes, int offset, int byteCount, int version) {
        if (isCompressed(byteCount, version)) {
            ZstdFrames.writeFrame(writer, bytes, offset, byteCount);
        } else {
            writer.reserveBytes(byteCount).put(bytes, offset, byteCount);
        }
    }

    private static byte[] readStringBytes(ByteReader reader, int byteCount, int version) {
        return isCompressed(byteCount, version)
                ? ZstdFrames.readFrame(reader, byteCount)
                : reader.readBytes(byteCount);
    }

    private static void writeNulls(ByteWriter writer, boolean @Nullable [] nulls, int size) {
        writer.writeByte(nulls == null ? 0 : 1);
        if (nulls != null) {
            byte[] bitmap = new byte[Math.ceilDiv(size, Byte.SIZE)];
            for (int index = 0; index < size; index++) {
                bitmap[index >>> 3] |= (byte) ((nulls[index] ? 1 : 0) << (index & 7));
            }
            writer.reserveBytes(bitmap.length).put(bitmap);
        }
    }

    private static boolean @Nullable [] readNulls(ByteReader reader, int size) {
        if (reader.readByte() == 0) {
            return null;
        }
        byte[] bitmap = reader.readBytes(Math.ceilDiv(size, Byte.SIZE));
        boolean[] nulls = new boolean[size];
        for (int index = 0; index < size; index++) {
            nulls[index] = (bitmap[index >>> 3] >> (index & 7) & 1) != 0;
        }
        return nulls;
    }

    /** Writes the minimum, and each value's distance from it in the fewest whole bytes that hold the greatest. */
    private static void writeLongs(ByteWriter writer, long[] values, int size) {
        long minimum = size == 0 ? 0 : values[0];
        long maximum = minimum;
        for (int index = 1; index < size; index++) {
            minimum = Math.min(minimum, values[index]);
            maximum = Math.max(maximum, values[index]);
        }
        int width = Long.BYTES - Long.numberOfLeadingZeros(maximum - minimum) / Byte.SIZE;
        writer.writeSignedVarint(minimum);
        writer.writeByte(width);
        if (width > 0) {
            ByteBuffer output = writer.reserveBytes(size * width + Long.BYTES);
            int start = output.position();
            // Each store overwrites the zero bytes that the previous one wrote past its width.
            for (int index = 0; index < size; index++) {
                output.putLong(start + index * width, values[index] - minimum);
            }
            output.position(start + size * width);
        }
    }

    private static long[] readLongs(ByteReader reader, int size) {
        long minimum = reader.readSignedVarint();
        int width = reader.readByte();
        long[] values = new long[size];
        if (width == 0) {
            Arrays.fill(values, minimum);
            return values;
        }
        ByteBuffer input = reader.getBuffer();
        int start = input.position();
        long valueMask = -1L >>> (Long.SIZE - width * Byte.SIZE);
        // An 8-byte load must not pass the end of the input, so the last values may be read byte by byte.
        int wideLoadCount = Math.clamp((input.remaining() - Long.BYTES) / width, 0, size);
        for (int index = 0; index < wideLoadCount; index++) {
            values[index] = minimum + (input.getLong(start + index * width) & valueMask);
        }
        input.position(start + wideLoadCount * width);
        for (int index = wideLoadCount; index < size; index++) {
            long distance = 0;
            for (int shift = 0; shift < width * Byte.SIZE; shift += Byte.SIZE) {
                distance |= (long) reader.readByte() << shift;
            }
            values[index] = minimum + distance;
        }
        return values;
    }

    private static void writeObject(ByteWriter writer, SqlType type, Object value, int version) {
        switch (value) {
            case BigDecimal decimal -> {
                byte[] unscaledBytes = decimal.unscaledValue().toByteArray();
                writer.writeSignedVarint(decimal.scale());
                writer.writeVarint(unscaledBytes.length);
                writer.reserveBytes(unscaledBytes.length).put(unscaledBytes);
            }
            case Interval interval -> {
                writer.writeSignedVarint(interval.months());
                writer.writeSignedVarint(interval.days());
                writer.writeSignedVarint(interval.microseconds());
            }
            default -> {
                List<?> elements = (List<?>) value;
                writer.writeVarint(elements.size());
                writeVector(writer, ColumnVector.of(Objects.requireNonNull(type.elementType()), elements), version);
            }
        }
    }

    private static Interval readInterval(ByteReader reader) {
        return new Interval(
                (int) reader.readSignedVarint(), (int) reader.readSignedVarint(), reader.readSignedVarint());
    }

    private static Object readObject(ByteReader reader, SqlType type, int version) {
        SqlType elementType = type.elementType();
        if (elementType != null) {
            ColumnVector vector = readVector(reader, elementType, reader.readCount(), version);
            List<@Nullable Object> elements = new ArrayList<>(vector.size());
            for (int index = 0; index < vector.size(); index++) {
                elements.add(vector.getValue(index));
            }
            return elements;
        }
        if (type.kind() == TypeKind.INTERVAL) {
            return readInterval(reader);
        }
        int scale = (int) reader.readSignedVarint();
        return new BigDecimal(new BigInteger(reader.readBytes(reader.readCount())), scale);
    }
}
