package io.wharf.table.projection;

import io.wharf.data.SqlType;
import io.wharf.data.VectorKind;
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
        /** The exact sum of an integer or numeric column, as a numeric, or that of a float column, rounded once. It is NULL if all values are, and NaN if totals cannot hold one of the floats. */
        SUM,
        MIN,
        MAX;

        public SqlType getResultType(SqlType columnType) {
            return switch (this) {
                case COUNT -> SqlType.BIGINT;
                case SUM -> columnType.getVectorKind() == VectorKind.DOUBLE ? SqlType.DOUBLE : SqlType.NUMERIC;
                case MIN, MAX -> columnType;
            };
        }
    }

    public record Measure(MeasureKind kind, int columnIndex) {}

    public int getTimeColumnIndex() {
        return prefixColumnCount;
    }
}
