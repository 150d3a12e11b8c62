package io.wharf.table;

import io.wharf.table.parquet.ColumnConsumer;

/** All values of one column, which can be read several times. One thread uses it. */
@FunctionalInterface
public interface ColumnSource {
    /** Passes the values to {@code consumer} in order, and returns whether it accepted all of them. */
    boolean readValues(ColumnConsumer consumer);
}
