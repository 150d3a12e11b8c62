package io.wharf.table.encoding;

import io.wharf.data.vector.RowBatch;
import java.util.ArrayList;
import java.util.List;

/** Rows whose columns are decoded separately, on first use. */
public record LazyRows(List<LazyVector> columns, int rowCount) {
    public static LazyRows wrapRows(RowBatch rows) {
        List<LazyVector> columns = new ArrayList<>(rows.columns().size());
        rows.columns().forEach(vector -> columns.add(() -> vector));
        return new LazyRows(columns, rows.rowCount());
    }

    /** Returns the rows {@code [startIndex, endIndex)} of {@code vectors}. */
    public static LazyRows selectRows(List<EncodedVector> vectors, int startIndex, int endIndex) {
        List<LazyVector> columns = new ArrayList<>(vectors.size());
        vectors.forEach(vector -> columns.add(vector.selectRange(startIndex, endIndex)));
        return new LazyRows(columns, endIndex - startIndex);
    }
}
