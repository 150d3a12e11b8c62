package io.wharf.table.partial;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.DataFile;
import java.util.List;

/** Reads the values that partial rows store in a file, or inherit from one. Thread-safe. */
@FunctionalInterface
public interface BaseRowReader {
    /** Has the contract of {@link DataFileCache#readRows}. {@code base} may lack its row ids and the bounds of its columns. */
    RowBatch readRows(DataFile base, List<ColumnDefinition> columns, int[] positions);
}
