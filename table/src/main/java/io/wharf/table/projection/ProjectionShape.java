package io.wharf.table.projection;

import io.wharf.data.SqlType;
import java.util.List;

/**
 * The columns of a projection's entries, and the totals that its runs store. It has no names and no expressions.
 *
 * @param columnTypes the prefix columns, then the time column, then all others. The time column is a {@code LongVector}: a timestamp,
 *     a date or an integer. Any column may have NULLs
 * @param groupings the sets of columns, as indexes in {@code columnTypes}, by which totals are stored for each prefix
 * @param measures what each total holds beside its row count
 */
public record ProjectionShape(
        List<SqlType> columnTypes, int prefixColumnCount, List<List<Integer>> groupings, List<Measure> measures) {
    public enum MeasureKind {
        /** The number of values that are not NULL. */
        COUNT,
        /** The exact sum of an integer or numeric column, as a numeric. It is NULL if all values are. */
        SUM,
        MIN,
        MAX
    }

    public record Measure(MeasureKind kind, int columnIndex) {}

    public int getTimeColumnIndex() {
        return prefixColumnCount;
    }
}
