package io.wharf.table.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.table.encoding.DefinitionEncoding;
import io.wharf.table.encoding.RowBatchEncoding;
import io.wharf.table.parquet.ColumnBounds;
import io.wharf.table.proto.FileStatistics;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Computes the column statistics of a data file, as commits have them. {@link PackedColumns} reads them. */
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

    static List<FileStatistics.Column> parseColumns(ByteString bytes) {
        try {
            return FileStatistics.parseFrom(bytes).getColumnsList();
        } catch (InvalidProtocolBufferException exception) {
            throw new WharfException(SqlState.DATA_CORRUPTED, "file statistics cannot be parsed", exception);
        }
    }

    /** Returns a serialized {@link FileStatistics} with only the id and the type of each of {@code columns}. */
    static ByteString selectColumnTypes(List<FileStatistics.Column> columns) {
        FileStatistics.Builder types = FileStatistics.newBuilder();
        columns.forEach(column -> types.addColumns(FileStatistics.Column.newBuilder()
                .setColumnId(column.getColumnId())
                .setType(column.getType())));
        return types.build().toByteString();
    }
}
