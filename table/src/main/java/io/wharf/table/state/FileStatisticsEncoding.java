package io.wharf.table.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.table.ColumnStatistics;
import io.wharf.table.encoding.DefinitionEncoding;
import io.wharf.table.encoding.RowBatchEncoding;
import io.wharf.table.parquet.ColumnBounds;
import io.wharf.table.proto.FileStatistics;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Computes, stores and reads the column statistics of a data file. */
public final class FileStatisticsEncoding {

    private FileStatisticsEncoding() {}

    public static ByteString computeStatistics(List<ColumnDefinition> columns, List<RowBatch> batches) {
        return computeStatistics(columns, batches, batches, _ -> null);
    }

    /** {@code extremeRows} has the same bounds as {@code batches}, and may be much smaller. */
    public static ByteString computeStatistics(
            List<ColumnDefinition> columns,
            List<RowBatch> batches,
            List<RowBatch> extremeRows,
            IntFunction<@Nullable SqlType> shortDecimalTypes) {
        FileStatistics.Builder statistics = FileStatistics.newBuilder();
        for (int columnIndex = 0; columnIndex < columns.size(); columnIndex++) {
            SqlType type = columns.get(columnIndex).type();
            VectorBuilder batchBounds = new VectorBuilder(type, 2 * extremeRows.size());
            for (RowBatch batch : extremeRows) {
                batchBounds.appendRange(ColumnBounds.findBounds(batch.getColumn(columnIndex)), 0, 2);
            }
            ColumnVector bounds = ColumnBounds.removeLongStrings(ColumnBounds.findBounds(batchBounds.build()));
            FileStatistics.Column.Builder column = statistics
                    .addColumnsBuilder()
                    .setColumnId(columns.get(columnIndex).id())
                    .setType(DefinitionEncoding.encodeType(type))
                    .setNullCount(ColumnBounds.countNulls(batches, columnIndex))
                    .setBounds(RowBatchEncoding.encodeRows(new RowBatch(List.of(bounds), 2)));
            SqlType shortDecimalType = shortDecimalTypes.apply(columnIndex);
            if (shortDecimalType != null) {
                column.setShortDecimalType(DefinitionEncoding.encodeType(shortDecimalType));
            }
        }
        return statistics.build().toByteString();
    }

    /** Returns {@code bytes} with only the id and the type of each column. */
    public static ByteString selectColumnTypes(ByteString bytes) {
        try {
            FileStatistics.Builder types = FileStatistics.newBuilder();
            FileStatistics.parseFrom(bytes)
                    .getColumnsList()
                    .forEach(column -> types.addColumnsBuilder()
                            .setColumnId(column.getColumnId())
                            .setType(column.getType()));
            return types.build().toByteString();
        } catch (IOException exception) {
            throw new WharfException(SqlState.DATA_CORRUPTED, "file statistics cannot be parsed", exception);
        }
    }

    /** Returns the statistics by column id. */
    public static Map<Integer, ColumnStatistics> decodeStatistics(ByteString bytes) {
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
        if (column.getBounds().isEmpty()) {
            return new ColumnStatistics(null, null, Integer.MAX_VALUE, type, null);
        }
        ColumnVector bounds =
                RowBatchEncoding.decodeRows(column.getBounds(), List.of(type)).getColumn(0);
        return new ColumnStatistics(
                bounds.getValue(0),
                bounds.getValue(1),
                column.getNullCount(),
                type,
                column.hasShortDecimalType() ? DefinitionEncoding.decodeType(column.getShortDecimalType()) : null);
    }
}
