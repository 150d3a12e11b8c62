package io.wharf.executor;

import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import java.util.List;

/** The lines that EXPLAIN ANALYZE prints for one run of a query, and the number of rows that the run returned. */
public record QueryProfile(List<String> lines, long rowCount) {
    /** Reads and closes {@code rows}. */
    public static long countRows(RowStream rows) {
        try (rows) {
            long rowCount = 0;
            for (RowBatch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
                rowCount += batch.rowCount();
            }
            return rowCount;
        }
    }
}
