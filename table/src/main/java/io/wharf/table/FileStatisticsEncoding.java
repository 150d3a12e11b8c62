package io.wharf.table;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.DoubleVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.table.encoding.DefinitionEncoding;
import io.wharf.table.encoding.RowBatchEncoding;
import io.wharf.table.proto.FileStatistics;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntBinaryOperator;
import java.util.function.IntPredicate;

/** Computes, stores and reads the column statistics of a data file. */
final class FileStatisticsEncoding {
    /** A longer string is not stored as a bound. */
    private static final int MAX_BOUND_BYTES = 128;

    private FileStatisticsEncoding() {}

    static ByteString computeStatistics(List<ColumnDefinition> columns, List<RowBatch> batches) {
        FileStatistics.Builder statistics = FileStatistics.newBuilder();
        for (int columnIndex = 0; columnIndex < columns.size(); columnIndex++) {
            SqlType type = columns.get(columnIndex).type();
            VectorBuilder batchBounds = new VectorBuilder(type, 2 * batches.size());
            int nullCount = 0;
            for (RowBatch batch : batches) {
                ColumnVector vector = batch.getColumn(columnIndex);
                nullCount += countNulls(vector);
                batchBounds.appendRange(findBounds(vector), 0, 2);
            }
            ColumnVector bounds = findBounds(batchBounds.build());
            if (bounds instanceof BytesVector strings) {
                bounds = strings.gather(
                        new int[] {
                            strings.getLength(0) > MAX_BOUND_BYTES ? -1 : 0,
                            strings.getLength(1) > MAX_BOUND_BYTES ? -1 : 1
                        },
                        2);
            }
            statistics
                    .addColumnsBuilder()
                    .setColumnId(columns.get(columnIndex).id())
                    .setType(DefinitionEncoding.encodeType(type))
                    .setNullCount(nullCount)
                    .setBounds(RowBatchEncoding.encodeRows(new RowBatch(List.of(bounds), 2)));
        }
        return statistics.build().toByteString();
    }

    /** Returns the statistics by column id. */
    static Map<Integer, ColumnStatistics> decodeStatistics(ByteString bytes) {
        return decodeStatistics(bytes, _ -> true);
    }

    /** Returns the statistics of the columns whose id {@code isSelected} accepts, and skips the others unparsed. */
    static Map<Integer, ColumnStatistics> decodeStatistics(ByteString bytes, IntPredicate isSelected) {
        Map<Integer, ColumnStatistics> statistics = new HashMap<>();
        try {
            CodedInputStream input = bytes.newCodedInput();
            input.enableAliasing(true);
            while (input.readTag() != 0) {
                ByteString encoded = input.readBytes();
                if (isSelected.test(peekColumnId(encoded))) {
                    FileStatistics.Column column = FileStatistics.Column.parseFrom(encoded);
                    statistics.put(column.getColumnId(), decodeColumn(column));
                }
            }
        } catch (IOException exception) {
            throw new WharfException(SqlState.DATA_CORRUPTED, "file statistics cannot be parsed", exception);
        }
        return Map.copyOf(statistics);
    }

    /** The id is the first field, and absent if it is 0. */
    private static int peekColumnId(ByteString column) throws IOException {
        CodedInputStream input = column.newCodedInput();
        return WireFormat.getTagFieldNumber(input.readTag()) == FileStatistics.Column.COLUMN_ID_FIELD_NUMBER
                ? input.readInt32()
                : 0;
    }

    private static ColumnStatistics decodeColumn(FileStatistics.Column column) {
        SqlType type = DefinitionEncoding.decodeType(column.getType());
        ColumnVector bounds =
                RowBatchEncoding.decodeRows(column.getBounds(), List.of(type)).getColumn(0);
        return new ColumnStatistics(bounds.getValue(0), bounds.getValue(1), column.getNullCount());
    }

    private static int countNulls(ColumnVector vector) {
        boolean[] nulls = vector.getNulls();
        int nullCount = 0;
        for (int index = 0; nulls != null && index < vector.size(); index++) {
            nullCount += nulls[index] ? 1 : 0;
        }
        return nullCount;
    }

    /** Returns the least and the greatest value, or two NULLs if there is none or the type has no bounds. */
    private static ColumnVector findBounds(ColumnVector vector) {
        int[] boundIndexes = {-1, -1};
        if (vector instanceof LongVector longs) {
            findLongBounds(longs, boundIndexes);
        } else if (vector instanceof BytesVector strings && hasBytewiseOrder(vector.getType())) {
            findStringBounds(strings, boundIndexes);
        } else if (vector instanceof DoubleVector doubles) {
            findBoundIndexes(
                    vector,
                    (left, right) -> Double.compare(doubles.getDouble(left), doubles.getDouble(right)),
                    boundIndexes);
        } else if (vector.getType().kind() == TypeKind.NUMERIC) {
            findBoundIndexes(
                    vector,
                    (left, right) -> getDecimal(vector, left).compareTo(getDecimal(vector, right)),
                    boundIndexes);
        }
        return vector.gather(boundIndexes, 2);
    }

    private static boolean hasBytewiseOrder(SqlType type) {
        return type.kind() != TypeKind.JSON && type.kind() != TypeKind.JSONB;
    }

    private static BigDecimal getDecimal(ColumnVector vector, int index) {
        return (BigDecimal) Objects.requireNonNull(vector.getValue(index));
    }

    private static void findLongBounds(LongVector vector, int[] boundIndexes) {
        long[] values = vector.getValues();
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        for (int index = 0; index < vector.size(); index++) {
            if ((values[index] < minimum || boundIndexes[0] < 0) && !vector.isNull(index)) {
                minimum = values[index];
                boundIndexes[0] = index;
            }
            if ((values[index] > maximum || boundIndexes[1] < 0) && !vector.isNull(index)) {
                maximum = values[index];
                boundIndexes[1] = index;
            }
        }
    }

    private static void findStringBounds(BytesVector vector, int[] boundIndexes) {
        byte[] bytes = vector.getBytes();
        int[] offsets = vector.getOffsets();
        findBoundIndexes(
                vector,
                (left, right) -> Arrays.compareUnsigned(
                        bytes, offsets[left], offsets[left + 1], bytes, offsets[right], offsets[right + 1]),
                boundIndexes);
    }

    private static void findBoundIndexes(ColumnVector vector, IntBinaryOperator comparator, int[] boundIndexes) {
        for (int index = 0; index < vector.size(); index++) {
            if (vector.isNull(index)) {
                continue;
            }
            if (boundIndexes[0] < 0) {
                Arrays.fill(boundIndexes, index);
            } else if (comparator.applyAsInt(index, boundIndexes[1]) > 0) {
                boundIndexes[1] = index;
            } else if (comparator.applyAsInt(index, boundIndexes[0]) < 0) {
                boundIndexes[0] = index;
            }
        }
    }
}
