package io.wharf.table.projection.run;

import io.wharf.data.vector.ColumnVector;
import java.util.function.IntFunction;

/** The columns of some entries or totals. */
@FunctionalInterface
interface ColumnSource extends IntFunction<ColumnVector> {
    /** The values of a column, and the indexes of some rows among them. */
    @SuppressWarnings("ArrayRecordComponent")
    record Selected(ColumnVector values, int[] rows) {}

    /** Returns the first {@code count} of {@code rows} of a column. A page need not expand its dictionary for that. */
    default Selected selectRows(int columnIndex, int[] rows, int count) {
        return new Selected(apply(columnIndex), rows);
    }
}
