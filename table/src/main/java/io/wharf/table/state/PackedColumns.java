package io.wharf.table.state;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import io.wharf.data.SqlType;
import io.wharf.data.VectorKind;
import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.ColumnStatistics;
import io.wharf.table.encoding.ByteReader;
import io.wharf.table.encoding.ByteWriter;
import io.wharf.table.encoding.DefinitionEncoding;
import io.wharf.table.encoding.RowBatchEncoding;
import io.wharf.table.proto.FileStatistics;
import io.wharf.table.proto.TypeRecord;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The statistics of one column in a {@link PackedDescriptor}. Its id and its type are in the {@link FileShape}. */
final class PackedColumns {
    // The forms of the bounds, which the lowest two bits of the first varint name.
    private static final int ROW_BATCH = 0;
    private static final int INTEGERS = 1;
    private static final int STRINGS = 2;
    private static final int FORM_MASK = 3;

    private static final int SHORT_DECIMAL_FLAG = 4;
    private static final int NULL_COUNT_SHIFT = 3;

    private PackedColumns() {}

    static void writeColumn(FileStatistics.Column column, SqlType type, ByteWriter output) {
        ColumnVector bounds = type.getVectorKind() == VectorKind.OBJECT ? null : decodeBounds(column.getBounds(), type);
        long flags = Integer.toUnsignedLong(column.getNullCount()) << NULL_COUNT_SHIFT
                | (column.hasShortDecimalType() ? SHORT_DECIMAL_FLAG : 0);
        switch (bounds == null || bounds.isNull(0) || bounds.isNull(1) ? null : bounds) {
            case LongVector integers -> {
                output.writeVarint(flags | INTEGERS);
                output.writeSignedVarint(integers.getLong(0));
                output.writeVarint(integers.getLong(1) - integers.getLong(0));
            }
            case BytesVector strings -> {
                ByteString lower =
                        ByteString.copyFrom(strings.getBytes(), strings.getOffsets()[0], strings.getLength(0));
                ByteString upper =
                        ByteString.copyFrom(strings.getBytes(), strings.getOffsets()[1], strings.getLength(1));
                int mismatch = lower.asReadOnlyByteBuffer().mismatch(upper.asReadOnlyByteBuffer());
                int commonLength = mismatch < 0 ? lower.size() : mismatch;
                output.writeVarint(flags | STRINGS);
                output.writeSizedBytes(lower);
                output.writeVarint(commonLength);
                output.writeSizedBytes(upper.substring(commonLength));
            }
            case null, default -> {
                output.writeVarint(flags | ROW_BATCH);
                output.writeSizedBytes(column.getBounds());
            }
        }
        if (column.hasShortDecimalType()) {
            output.writeSizedBytes(column.getShortDecimalType().toByteString());
        }
    }

    static void skipColumn(ByteReader input) {
        long flags = input.readVarint();
        if ((flags & FORM_MASK) == INTEGERS) {
            var _ = input.readVarint();
            var _ = input.readVarint();
        } else {
            input.skipBytes(input.readCount());
        }
        if ((flags & FORM_MASK) == STRINGS) {
            var _ = input.readVarint();
            input.skipBytes(input.readCount());
        }
        if ((flags & SHORT_DECIMAL_FLAG) != 0) {
            input.skipBytes(input.readCount());
        }
    }

    static ColumnStatistics readStatistics(ByteReader input, SqlType type) throws InvalidProtocolBufferException {
        long flags = input.readVarint();
        ColumnVector bounds = (flags & FORM_MASK) == ROW_BATCH
                ? decodeBounds(UnsafeByteOperations.unsafeWrap(input.readSizedBytes()), type)
                : readBounds(input, flags, type);
        SqlType shortDecimalType = (flags & SHORT_DECIMAL_FLAG) == 0
                ? null
                : DefinitionEncoding.decodeType(TypeRecord.parseFrom(input.readSizedBytes()));
        return bounds == null
                ? new ColumnStatistics(null, null, Integer.MAX_VALUE, type, null)
                : new ColumnStatistics(
                        bounds.getValue(0),
                        bounds.getValue(1),
                        (int) (flags >>> NULL_COUNT_SHIFT),
                        type,
                        shortDecimalType);
    }

    /** Sets the fields that {@link #writeColumn} has written. */
    static void readColumn(ByteReader input, SqlType type, FileStatistics.Column.Builder column)
            throws InvalidProtocolBufferException {
        long flags = input.readVarint();
        column.setNullCount((int) (flags >>> NULL_COUNT_SHIFT))
                .setBounds(
                        (flags & FORM_MASK) == ROW_BATCH
                                ? UnsafeByteOperations.unsafeWrap(input.readSizedBytes())
                                : RowBatchEncoding.encodeRows(
                                        new RowBatch(List.of(readBounds(input, flags, type)), 2)));
        if ((flags & SHORT_DECIMAL_FLAG) != 0) {
            column.setShortDecimalType(TypeRecord.parseFrom(input.readSizedBytes()));
        }
    }

    private static ColumnVector readBounds(ByteReader input, long flags, SqlType type) {
        if ((flags & FORM_MASK) == INTEGERS) {
            long lower = input.readSignedVarint();
            return new LongVector(type, 2, null, new long[] {lower, lower + input.readVarint()});
        }
        byte[] lower = input.readSizedBytes();
        byte[] bytes = Bytes.concat(lower, Arrays.copyOf(lower, input.readCount()), input.readSizedBytes());
        return new BytesVector(type, 2, null, new int[] {0, lower.length, bytes.length}, bytes);
    }

    /** The descriptor of a base file has no bounds. */
    private static @Nullable ColumnVector decodeBounds(ByteString bounds, SqlType type) {
        return bounds.isEmpty()
                ? null
                : RowBatchEncoding.decodeRows(bounds, List.of(type)).getColumn(0);
    }
}
