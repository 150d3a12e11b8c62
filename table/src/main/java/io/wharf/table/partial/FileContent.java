package io.wharf.table.partial;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.proto.BaseFilesRecord;
import io.wharf.table.state.StoredFile;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a complete or partial data file that is about to be written.
 *
 * @param batches the rows with {@code columns}, which the file stores
 * @param tableBatches the rows with the table's columns, of which only the key and the indexed ones need be right
 * @param bases null unless the file is partial
 */
public record FileContent(
        List<ColumnDefinition> columns,
        List<RowBatch> batches,
        List<RowBatch> tableBatches,
        @Nullable BaseFilesRecord bases) {
    public long measureColumn(int columnIndex) {
        return batches.stream()
                .mapToLong(batch -> batch.getColumn(columnIndex).getSizeBytes())
                .sum();
    }

    /** Returns the mean size of a value by column id, for the columns in which it is large. The largest base stands for inherited values. */
    public Map<Integer, Integer> measureLargeValues() {
        Map<Integer, Integer> meanBytesById = new TreeMap<>();
        if (bases != null) {
            bases.getFilesList()
                    .forEach(base -> base.getFile()
                            .getLargeValueBytesMap()
                            .forEach((id, bytes) -> meanBytesById.merge(id, bytes, Math::max)));
        }
        int rowCount = batches.stream().mapToInt(RowBatch::rowCount).sum();
        for (int index = 0; index < columns.size(); index++) {
            long meanBytes = measureColumn(index) / rowCount;
            if (meanBytes >= StoredFile.MIN_LARGE_VALUE_BYTES) {
                meanBytesById.merge(
                        PartialFile.getTableColumnId(columns.get(index).id()), (int) meanBytes, Integer::sum);
            }
        }
        return meanBytesById;
    }
}
