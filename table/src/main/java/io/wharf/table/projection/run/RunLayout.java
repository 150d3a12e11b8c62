package io.wharf.table.projection.run;

import io.wharf.data.SqlType;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.projection.ProjectionShape;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What the runs of one shape store, and the order of their entries: by prefix, then by time, then by the other columns. A key is a prefix
 * and a time. A series is the entries of one prefix, either those with or those without a time.
 */
final class RunLayout {
    private final ProjectionShape shape;
    private final List<List<Integer>> groupings;
    private final List<Aggregate> aggregates;
    private final boolean hasEqualPrefixes;

    RunLayout(ProjectionShape shape) {
        this.shape = shape;
        groupings = Stream.concat(Stream.of(List.<Integer>of()), shape.groupings().stream())
                .distinct()
                .toList();
        aggregates = Aggregate.listAggregates(shape.measures(), shape.columnTypes());
        hasEqualPrefixes = getKeyTypes().stream().anyMatch(ValueOrder::hasEqualRepresentations);
    }

    /** Returns the layout of entries that have only {@code columnIndexes}, which start with the key columns. */
    RunLayout selectColumns(List<Integer> columnIndexes) {
        return new RunLayout(new ProjectionShape(selectTypes(columnIndexes), getPrefixCount(), List.of(), List.of()));
    }

    List<Integer> listColumns() {
        return IntStream.range(0, getTypes().size()).boxed().toList();
    }

    ProjectionShape getShape() {
        return shape;
    }

    /** Returns the number of prefix columns, which is also the index of the time column. */
    int getPrefixCount() {
        return shape.prefixColumnCount();
    }

    List<SqlType> getTypes() {
        return shape.columnTypes();
    }

    List<SqlType> getKeyTypes() {
        return getTypes().subList(0, getPrefixCount() + 1);
    }

    /** Returns the types of a leaf's columns: those of the entries, and their counts. */
    List<SqlType> listLeafTypes() {
        List<SqlType> types = new ArrayList<>(getTypes());
        types.add(SqlType.BIGINT);
        return types;
    }

    /** Returns the empty grouping, and then those of the shape. */
    List<List<Integer>> getGroupings() {
        return groupings;
    }

    List<Aggregate> getAggregates() {
        return aggregates;
    }

    List<SqlType> selectTypes(List<Integer> columnIndexes) {
        return columnIndexes.stream().map(getTypes()::get).toList();
    }

    /** Returns whether the entries that equal {@code columnCount} prefix values in SQL are sorted by time. */
    boolean isSortedByTime(int columnCount) {
        return columnCount == getPrefixCount() && !hasEqualPrefixes;
    }

    /** Compares the first {@code columnCount} columns in the SQL order. */
    static int compareLeadingColumns(RowBatch left, int leftRow, RowBatch right, int rightRow, int columnCount) {
        for (int index = 0; index < columnCount; index++) {
            int order = ValueOrder.compareInSql(left.getColumn(index), leftRow, right.getColumn(index), rightRow);
            if (order != 0) {
                return order;
            }
        }
        return 0;
    }

    /** The representations count after all values, so that the entries that a SQL condition selects are adjacent. */
    int comparePrefixes(RowBatch left, int leftRow, RowBatch right, int rightRow) {
        int order = compareLeadingColumns(left, leftRow, right, rightRow, getPrefixCount());
        return order != 0 || !hasEqualPrefixes
                ? order
                : compareExactly(left, leftRow, right, rightRow, 0, getPrefixCount());
    }

    int compareKeys(RowBatch left, int leftRow, RowBatch right, int rightRow) {
        int order = comparePrefixes(left, leftRow, right, rightRow);
        return order != 0
                ? order
                : compareExactly(left, leftRow, right, rightRow, getPrefixCount(), getPrefixCount() + 1);
    }

    int compareEntries(RowBatch left, int leftRow, RowBatch right, int rightRow) {
        int order = compareKeys(left, leftRow, right, rightRow);
        return order != 0 ? order : compareOtherColumns(left, leftRow, right, rightRow);
    }

    int compareOtherColumns(RowBatch left, int leftRow, RowBatch right, int rightRow) {
        return compareExactly(
                left, leftRow, right, rightRow, getPrefixCount() + 1, getTypes().size());
    }

    LongVector getTimes(RowBatch rows) {
        return (LongVector) rows.getColumn(getPrefixCount());
    }

    private static int compareExactly(
            RowBatch left, int leftRow, RowBatch right, int rightRow, int startColumn, int endColumn) {
        for (int index = startColumn; index < endColumn; index++) {
            int order = ValueOrder.compareExactly(left.getColumn(index), leftRow, right.getColumn(index), rightRow);
            if (order != 0) {
                return order;
            }
        }
        return 0;
    }
}
