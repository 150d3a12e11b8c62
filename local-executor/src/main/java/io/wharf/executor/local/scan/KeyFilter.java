package io.wharf.executor.local.scan;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.vector.Vectors;
import java.util.ArrayList;
import java.util.List;

/** A hint that only rows whose {@code columns} equal a row of {@code keys} are needed. A scan may return further rows. */
public record KeyFilter(List<ColumnDefinition> columns, RowBatch keys) {
    /** Converts {@code keys} to the columns' types. */
    public static KeyFilter createFilter(List<ColumnDefinition> columns, RowBatch keys) {
        List<SqlType> types = new ArrayList<>(columns.size());
        columns.forEach(column -> types.add(column.type()));
        return new KeyFilter(columns, Vectors.convertExactly(keys, types));
    }
}
