package io.wharf.table.encoding;

import com.google.protobuf.ByteString;
import io.wharf.common.ArrayLengths;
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
import io.wharf.data.vector.VectorBuilder;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The columnar encoding of rows in commits and checkpoints. The reader supplies the column types. */
public final class RowBatchEncoding {
    private static final int UNCOMPRESSED_VERSION = 1;

    /** The heap size of arrays is several times their encoded size. The buffer grows if necessary. */
    private static final int MAX_INITIAL_BUFFER_BYTES = 16 << 20;

    private interface ColumnReader<T> {
        T readColumn(ByteReader reader, SqlType type, int size, int version);
    }

    private RowBatchEncoding() {}

    /** Compresses strings, since a commit's rows are sent and written about ten times. */
    public static ByteString encodeRows(RowBatch rows) {
        return encodeRows(rows, FormatVersions.ROW_BATCH);
    }

    /** For rows that stay on this machine. */
    public static ByteString encodeUncompressedRows(RowBatch rows) {
        return encodeRows(rows, UNCOMPRESSED_VERSION);
    }

    private static ByteString encodeRows(RowBatch rows, int version) {
        long sizeBytes = 32;
        for (ColumnVector column : rows.columns()) {
            sizeBytes += 16
                    + (column instanceof ObjectVector
                            ? Math.min(MAX_INITIAL_BUFFER_BYTES, column.getSizeBytes())
                            : column.getSizeBytes());
        }
        ByteWriter writer = new ByteWriter(ArrayLengths.chooseLength(
                0,
                version == UNCOMPRESSED_VERSION || sizeBytes > MAX_INITIAL_BUFFER_BYTES ? sizeBytes : sizeBytes / 2));
        writer.writeByte(version);
        writer.writeVarint(rows.rowCount());
        writer.writeVarint(rows.columns().size());
        for (ColumnVector column : rows.columns()) {
            writeVector(writer, column, version);
        }
        return writer.finishBytes();
    }

    public static RowBatch decodeRows(ByteString bytes, List<SqlType> types) {
        return new RowBatch(readColumns(bytes, types, types.size(), RowBatchEncoding::readVector), readRowCount(bytes));
    }

    public static int readRowCount(ByteString bytes) {
        return createReader(bytes).readCount();
    }

    /** Finds the bytes of each column, which have {@code types}. Only arrays must be decoded for that. */
    public static List<EncodedVector> splitColumns(ByteString bytes, List<SqlType> types) {
        return readColumns(bytes, types, types.size(), RowBatchEncoding::sliceVector);
    }

    /** Decodes the columns at {@code columnIndexes}, without reading those after the last of them. */
    public static RowBatch decodeColumns(ByteString bytes, List<SqlType> types, List<Integer> columnIndexes) {
        List<EncodedVector> columns =
                readColumns(bytes, types, Collections.max(columnIndexes) + 1, RowBatchEncoding::sliceVector);
        return new RowBatch(
                columnIndexes.stream()
                        .map(index -> columns.get(index).decodeVector())
                        .toList(),
                readRowCount(bytes));
    }

    /** Returns the batch of the columns at {@code columnIndexes}, without encoding them again. It shares no memory with {@code bytes}. */
    public static ByteString copyColumns(ByteString bytes, List<SqlType> types, List<Integer> columnIndexes) {
        List<EncodedVector> columns =
                readColumns(bytes, types, Collections.max(columnIndexes) + 1, RowBatchEncoding::sliceVector);
        List<ByteBuffer> slices = columnIndexes.stream()
                .map(index -> columns.get(index).getBytes())
                .toList();
        ByteWriter writer = new ByteWriter(
                32 + slices.stream().mapToInt(ByteBuffer::remaining).sum());
        writer.writeByte(bytes.byteAt(0));
        writer.writeVarint(readRowCount(bytes));
        writer.writeVarint(slices.size());
        slices.forEach(slice -> writer.reserveBytes(slice.remaining()).put(slice));
        return writer.finishBytes();
    }

    private static <T> List<T> readColumns(
            ByteString bytes, List<SqlType> types, int readCount, ColumnReader<T> columnReader) {
        ByteReader reader = createReader(bytes);
        int version = bytes.byteAt(0);
        int rowCount = reader.readCount();
        int columnCount = reader.readCount();
        if (columnCount != types.size()) {
            throw new WharfException(
                    SqlState.DATA_CORRUPTED,
                    "row batch has %d columns, but %d were expected".formatted(columnCount, types.size()));
        }
        List<T> columns = new ArrayList<>(columnCount);
        for (SqlType type : types.subList(0, readCount)) {
            columns.add(columnReader.readColumn(reader, type, rowCount, version));
        }
        return columns;
    }

    private static EncodedVector sliceVector(ByteReader reader, SqlType type, int size, int version) {
        ByteBuffer input = reader.getBuffer();
        int start = input.position();
        ColumnVector arrays = null;
        int[] stringOffsets = null;
        if (type.elementType() != null) {
            arrays = readVector(reader, type, size, version);
        } else {
            boolean[] nulls = readNulls(reader, size);
            switch (type.getVectorKind()) {
                case LONG -> IntegerEncoding.skipLongs(reader, size, version);
                case DOUBLE -> reader.skipBytes(size * Double.BYTES);
                case BYTES -> stringOffsets = StringEncoding.skipStrings(reader, size, version);
                case OBJECT -> {
                    for (int index = 0; index < size; index++) {
                        if (nulls == null || !nulls[index]) {
                            skipObject(reader, type);
                        }
                    }
                }
            }
        }
        return new EncodedVector(
                type, size, version, input.slice(start, input.position() - start), stringOffsets, arrays);
    }

    private static ByteReader createReader(ByteString bytes) {
        return new ByteReader(bytes, "row batch", FormatVersions.ROW_BATCH);
    }

    private static void skipObject(ByteReader reader, SqlType type) {
        if (type.kind() == TypeKind.INTERVAL) {
            var _ = readInterval(reader);
        } else {
            var _ = reader.readSignedVarint();
            reader.skipBytes(reader.readCount());
        }
    }

    private static void writeVector(ByteWriter writer, ColumnVector vector, int version) {
        int size = vector.size();
        writeNulls(writer, vector.getNulls(), size);
        switch (vector) {
            case LongVector longs -> IntegerEncoding.writeLongs(writer, longs.getValues(), size, version);
            case DoubleVector doubles -> {
                ByteBuffer output = writer.reserveBytes(size * Double.BYTES);
                output.asDoubleBuffer().put(doubles.getValues(), 0, size);
                output.position(output.position() + size * Double.BYTES);
            }
            case BytesVector strings -> StringEncoding.writeStrings(writer, strings, version);
            case ObjectVector objects -> {
                long[] decimalSlots = objects.findDecimalSlots();
                for (int index = 0; index < size; index++) {
                    if (objects.isNull(index)) {
                        continue;
                    }
                    if (decimalSlots != null) {
                        NumericEncoding.writeDecimalSlot(writer, decimalSlots[index]);
                    } else {
                        writeObject(
                                writer, objects.getType(), Objects.requireNonNull(objects.getValue(index)), version);
                    }
                }
            }
        }
    }

    static ColumnVector readVector(ByteReader reader, SqlType type, int size, int version) {
        boolean[] nulls = readNulls(reader, size);
        return switch (type.getVectorKind()) {
            case LONG -> new LongVector(type, size, nulls, IntegerEncoding.readLongs(reader, size, version));
            case DOUBLE -> {
                double[] values = new double[size];
                ByteBuffer input = reader.getBuffer();
                input.asDoubleBuffer().get(values);
                input.position(input.position() + size * Double.BYTES);
                yield new DoubleVector(type, size, nulls, values);
            }
            case BYTES -> StringEncoding.readStrings(reader, type, size, nulls, version);
            case OBJECT -> {
                VectorBuilder builder = new VectorBuilder(type, size);
                for (int index = 0; index < size; index++) {
                    if (nulls != null && nulls[index]) {
                        builder.appendNull();
                    } else if (type.kind() == TypeKind.NUMERIC) {
                        NumericEncoding.readNumeric(reader, builder);
                    } else {
                        builder.appendValue(readObject(reader, type, version));
                    }
                }
                yield builder.build();
            }
        };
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

    private static void writeObject(ByteWriter writer, SqlType type, Object value, int version) {
        switch (value) {
            case BigDecimal decimal -> NumericEncoding.writeNumeric(writer, decimal);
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
        return readInterval(reader);
    }
}
