package io.wharf.table;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.ColumnVector;
import java.util.Collections;

/** The values of a column in rows that were written before it was added. */
final class MissingValues {
    private MissingValues() {}

    static ColumnVector createVector(ColumnDefinition column, int size) {
        Object value = column.parseMissingValue();
        return ColumnVector.of(column.type(), Collections.singletonList(value)).gather(new int[size], size);
    }
}
