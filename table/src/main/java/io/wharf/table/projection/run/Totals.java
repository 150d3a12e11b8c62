package io.wharf.table.projection.run;

import com.google.common.collect.Iterables;
import io.wharf.common.CancellationPoints;
import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.Indexes;
import io.wharf.data.vector.RowBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;

/**
 * Row counts and aggregates by tag and group. As a batch, and as a stored page, totals have the group columns, the row count, and the
 * states of each aggregate. One thread uses it.
 */
final class Totals {
    private final RunLayout layout;
    private final List<Integer> groupColumns;
    private final List<Aggregate> aggregates;
    private final GroupIndex groups;
    private final Accumulator[] accumulators;
    private final List<GroupFilter> filters;
    private long[] rowCounts = new long[0];
    private long addedRowCount;

    Totals(RunLayout layout, List<Integer> groupColumns, List<Aggregate> aggregates) {
        this(layout, groupColumns, aggregates, List.of());
    }

    /** Entries and stored totals count only if {@code filters} accept them. */
    Totals(RunLayout layout, List<Integer> groupColumns, List<Aggregate> aggregates, List<GroupFilter> filters) {
        this.filters = filters;
        this.layout = layout;
        this.groupColumns = groupColumns;
        this.aggregates = aggregates;
        groups = new GroupIndex(layout.selectTypes(groupColumns));
        accumulators = new Accumulator[aggregates.size()];
        for (int index = 0; index < accumulators.length; index++) {
            Aggregate aggregate = aggregates.get(index);
            accumulators[index] = aggregate.createAccumulator(layout.getTypes().get(aggregate.columnIndex()));
        }
    }

    /** Where the totals of one grouping and some aggregates have the columns of those of another, which has no more of either. */
    @SuppressWarnings("ArrayRecordComponent")
    record Mapping(List<SqlType> types, int[] groupColumns, int countColumn, int[] stateColumns) {}

    /** Returns the mapping from totals with {@code sourceGroupColumns}. A prefix column that those lack is mapped to -1. */
    Mapping createMapping(List<Integer> sourceGroupColumns, List<Aggregate> sourceAggregates) {
        List<SqlType> types = new ArrayList<>(layout.selectTypes(sourceGroupColumns));
        types.add(SqlType.BIGINT);
        int[] stateColumns = new int[aggregates.size()];
        for (Aggregate aggregate : sourceAggregates) {
            int index = aggregates.indexOf(aggregate);
            if (index >= 0) {
                stateColumns[index] = types.size();
            }
            types.addAll(aggregate.listStateTypes(layout.getTypes().get(aggregate.columnIndex())));
        }
        int[] sourceIndexes = new int[groupColumns.size()];
        Arrays.setAll(sourceIndexes, index -> sourceGroupColumns.indexOf(groupColumns.get(index)));
        return new Mapping(types, sourceIndexes, sourceGroupColumns.size(), stateColumns);
    }

    Totals createEmptyCopy() {
        return new Totals(layout, groupColumns, aggregates, filters);
    }

    /** Returns a value that is equal for two totals of one layout if they compute the same from an entry. */
    List<Object> describeContent() {
        return List.of(
                groupColumns,
                aggregates,
                filters.stream().map(GroupFilter::describeValues).toList());
    }

    /** Returns how many entries and totals were offered so far. */
    long getAddedRowCount() {
        return addedRowCount;
    }

    List<Integer> getGroupColumns() {
        return groupColumns;
    }

    List<Aggregate> getAggregates() {
        return aggregates;
    }

    int getGroupCount() {
        return groups.getSize();
    }

    long getSizeBytes() {
        return groups.getSizeBytes() + (8L + 24L * accumulators.length) * rowCounts.length;
    }

    long getRowCount(int group) {
        return rowCounts[group];
    }

    Accumulator getAccumulator(Aggregate.Kind kind, int columnIndex) {
        return accumulators[aggregates.indexOf(new Aggregate(kind, columnIndex))];
    }

    /** Returns the number of the group's rows in which a column that has an aggregate is not NULL. */
    long countValues(int group, int columnIndex) {
        return rowCounts[group]
                - ((Accumulator.NullCount) getAccumulator(Aggregate.Kind.NULL_COUNT, columnIndex)).getNullCount(group);
    }

    /** Adds the entries at the first {@code offeredCount} of {@code rows}. It overwrites {@code tags}, which has the tag of each, and with a filter also {@code rows}. */
    void addEntries(ColumnSource columns, long[] counts, int[] rows, int[] tags, int offeredCount) {
        int count = filterRows(columns, column -> column, rows, tags, offeredCount);
        if (count == 0) {
            return;
        }
        numberGroups(index -> columns.selectRows(groupColumns.get(index), rows, count), tags, count);
        addRowCounts(counts, rows, tags, count);
        for (int index = 0; index < accumulators.length; index++) {
            accumulators[index].addValues(
                    columns.apply(aggregates.get(index).columnIndex()), counts, rows, tags, count);
        }
    }

    /** Adds the totals from row {@code start} to before {@code end}, whose prefix is row {@code prefixRow} of {@code prefixes}. */
    void addTotals(
            ColumnSource columns, Mapping mapping, int start, int end, int tag, RowBatch prefixes, int prefixRow) {
        int[] rows = Indexes.createRange(start, end);
        int[] numbers = repeatValue(tag, rows.length);
        int[] sources = mapping.groupColumns;
        int count = filterRows(columns, column -> sources[groupColumns.indexOf(column)], rows, numbers, rows.length);
        numberGroups(
                index -> sources[index] < 0
                        ? new ColumnSource.Selected(
                                prefixes.getColumn(groupColumns.get(index)), repeatValue(prefixRow, count))
                        : columns.selectRows(sources[index], rows, count),
                numbers,
                count);
        addStates(columns, mapping, count == rows.length ? rows : Arrays.copyOf(rows, count), numbers);
    }

    /** Adds a result of {@link #buildBatch} of an {@link #createEmptyCopy empty copy}. */
    void addBatch(RowBatch batch, int tag) {
        CancellationPoints.reportSteps(batch.rowCount());
        addTotals(batch::getColumn, createMapping(groupColumns, aggregates), 0, batch.rowCount(), tag, batch, 0);
    }

    private int filterRows(
            ColumnSource columns, IntUnaryOperator findSourceColumn, int[] rows, int[] tags, int offeredCount) {
        addedRowCount += offeredCount;
        int count = offeredCount;
        for (GroupFilter filter : filters) {
            ColumnSource.Selected selected =
                    columns.selectRows(findSourceColumn.applyAsInt(filter.getColumnIndex()), rows, count);
            count = filter.retainRows(selected.values(), selected.rows(), rows, tags, count);
        }
        return count;
    }

    /** Adds each of {@code rows} of some totals to the group at the same index of {@code groupNumbers}. */
    void addStates(IntFunction<ColumnVector> columns, Mapping mapping, int[] rows, int[] groupNumbers) {
        addRowCounts(Accumulator.getLongs(columns, mapping.countColumn), rows, groupNumbers, rows.length);
        for (int index = 0; index < accumulators.length; index++) {
            accumulators[index].addStates(columns, mapping.stateColumns[index], rows, groupNumbers, rows.length);
        }
    }

    /** Replaces the tags in {@code numbers} with groups, which it adds if they are new. The functions take the index of a group column. */
    void findGroups(IntFunction<ColumnVector> columns, IntFunction<int[]> rows, int[] numbers, int count) {
        numberGroups(index -> new ColumnSource.Selected(columns.apply(index), rows.apply(index)), numbers, count);
    }

    private void numberGroups(IntFunction<ColumnSource.Selected> columns, int[] numbers, int count) {
        if (groupColumns.isEmpty()) {
            groups.applyNoColumns(numbers, count);
        }
        for (int index = 0; index < groupColumns.size(); index++) {
            ColumnSource.Selected selected = columns.apply(index);
            groups.applyColumn(index, selected.values(), selected.rows(), numbers, count);
        }
        if (groups.getSize() > rowCounts.length) {
            int capacity = Math.max(groups.getSize(), 2 * rowCounts.length);
            rowCounts = Arrays.copyOf(rowCounts, capacity);
            for (Accumulator accumulator : accumulators) {
                accumulator.resizeStates(capacity);
            }
        }
    }

    boolean hasExtremes() {
        return Iterables.any(aggregates, Aggregate::isExtreme);
    }

    /** Subtracts {@code other}, an {@link #createEmptyCopy empty copy} without extremes that was added to, and negates that. */
    void subtractTotals(Totals other) {
        int groupCount = other.getGroupCount();
        addedRowCount += other.addedRowCount;
        for (int group = 0; group < groupCount; group++) {
            other.rowCounts[group] = -other.rowCounts[group];
        }
        for (Accumulator accumulator : other.accumulators) {
            accumulator.negateStates(groupCount);
        }
        RowBatch negated = other.buildBatch();
        int[] rows = Indexes.createRange(0, groupCount);
        int[] numbers = other.listTags();
        findGroups(negated::getColumn, _ -> rows, numbers, groupCount);
        addStates(negated::getColumn, createMapping(groupColumns, aggregates), rows, numbers);
    }

    int[] listTags() {
        return groups.buildColumns(new ColumnVector[0]);
    }

    RowBatch buildGroups() {
        ColumnVector[] columns = new ColumnVector[groupColumns.size()];
        groups.buildColumns(columns);
        return new RowBatch(List.of(columns), getGroupCount());
    }

    /** Returns a copy of the totals, without their tags. */
    RowBatch buildBatch() {
        int groupCount = getGroupCount();
        List<ColumnVector> columns = new ArrayList<>(buildGroups().columns());
        columns.add(Entries.createVector(Arrays.copyOf(rowCounts, groupCount), groupCount));
        for (Accumulator accumulator : accumulators) {
            accumulator.appendStates(columns, groupCount);
        }
        return new RowBatch(columns, groupCount);
    }

    private void addRowCounts(long[] counts, int[] rows, int[] groupNumbers, int count) {
        for (int index = 0; index < count; index++) {
            rowCounts[groupNumbers[index]] = Math.addExact(rowCounts[groupNumbers[index]], counts[rows[index]]);
        }
    }

    private static int[] repeatValue(int value, int count) {
        int[] values = new int[count];
        Arrays.fill(values, value);
        return values;
    }
}
