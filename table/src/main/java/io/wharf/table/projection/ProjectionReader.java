package io.wharf.table.projection;

import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One projection in one snapshot. Results are net: they equal those of a scan of the live rows, whichever runs hold the entries and
 * their cancellations. Methods may read storage, and are cancellable. Thread-safe.
 */
public interface ProjectionReader {
    /**
     * Some of the entries.
     *
     * @param prefixes distinct values of the leading prefix columns, of which an entry must have one. A NULL selects NULLs. One row
     *     without columns selects all prefixes
     * @param timeBounds at least two, ascending. Interval n has the times from bound n to before bound n + 1, and includes a last
     *     bound of {@code Long.MAX_VALUE}
     * @param includesNullTimes whether entries without a time are selected. They form one more interval, after the last
     */
    @SuppressWarnings("ArrayRecordComponent")
    record Selection(RowBatch prefixes, long[] timeBounds, boolean includesNullTimes) {}

    /** The only values, none of them NULL, that a query needs of a column with a {@link io.wharf.data.ProjectionColumns#isKeyType key type}. */
    record GroupValues(int columnIndex, ColumnVector values) {}

    enum TimeOrder {
        UNORDERED,
        ASCENDING,
        DESCENDING
    }

    ProjectionShape getShape();

    /** Returns the ascending starts of some dozen intervals, from {@code first} to {@code last}, whose totals are cheap. With several times, each that has rows is shorter than the whole. */
    long[] splitTimes(long first, long last);

    /**
     * Returns one row for each interval and group that has rows: the interval's index as an integer, the group's values, its row count
     * as a bigint, and {@code measures}. Stored totals serve it if those are among the shape's, and each group column is a prefix column
     * or in one grouping. Otherwise it aggregates the entries.
     */
    default RowBatch readTotals(
            Selection selection, List<Integer> groupColumnIndexes, List<ProjectionShape.Measure> measures) {
        return readTotals(selection, groupColumnIndexes, measures, List.of());
    }

    /** The same, for the groups that have {@code groupValues}. Those are of {@code groupColumnIndexes} after the time column. */
    RowBatch readTotals(
            Selection selection,
            List<Integer> groupColumnIndexes,
            List<ProjectionShape.Measure> measures,
            List<GroupValues> groupValues);

    /**
     * Streams {@code columnIndexes} of the selected rows, each as often as the table has it. An ordered stream reads on demand, so that a
     * limit bounds its cost, and sorts NULL times above all others.
     *
     * @param expectedRowCount how many rows the caller will probably read, or null for all
     */
    RowStream readRows(
            Selection selection, List<Integer> columnIndexes, TimeOrder order, @Nullable Integer expectedRowCount);
}
