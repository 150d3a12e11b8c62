package io.wharf.executor.local.scan;

import com.google.common.collect.Iterables;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.vector.GroupTable;
import io.wharf.executor.vector.Vectors;
import io.wharf.sql.binder.BoundIndex;
import io.wharf.sql.binder.IndexZones;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import io.wharf.table.projection.ProjectionLayout;
import io.wharf.table.projection.ProjectionReader;
import io.wharf.table.projection.ProjectionShape;
import io.wharf.table.projection.state.ProjectionAccess;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** How one projection can supply the rows of one table scan. One instance serves all executions. */
public final class ProjectionScan {
    /** Further prefix columns are not searched once the combinations of values would exceed this. */
    private static final int MAX_PREFIX_COUNT = 10_000;

    /** A range of an integer prefix column with fewer values is searched as their list. */
    private static final int MAX_LISTED_RANGE_LENGTH = 1000;

    private static final int MAX_GROUP_VALUE_COUNT = 1000;

    /** Below the ids of plans, and above those that {@link KeyConditions} and the evaluator use. */
    private static final int FIRST_SYMBOL_ID = Integer.MIN_VALUE / 2;

    private static final RowBatch ALL_PREFIXES = new RowBatch(List.of(), 1);

    private final Plan.TableScan scan;
    private final List<Expression> conditions;
    private final ProjectionLayout layout;
    private final BoundIndex entries;
    private final KeyConditions keys;
    private final Predicate<ZoneId> sessionZoneTest;
    private final List<Symbol> symbols = new ArrayList<>();
    private final Map<Integer, ColumnDefinition> groupColumnsByIndex = new LinkedHashMap<>();

    ProjectionScan(Plan.TableScan scan, List<Expression> conditions, ProjectionLayout layout, BoundIndex entries) {
        this.scan = scan;
        this.conditions = conditions;
        this.layout = layout;
        this.entries = entries;
        this.keys = new KeyConditions(
                scan, conditions, entries.keys().subList(0, getShape().getTimeColumnIndex() + 1));
        this.sessionZoneTest = IndexZones.createMatchTest(entries);
        for (Expression value : entries.keys()) {
            symbols.add(
                    value instanceof Expression.Column(Symbol symbol)
                            ? symbol
                            : new Symbol(FIRST_SYMBOL_ID + symbols.size(), value.type()));
        }
        for (int columnIndex : Iterables.concat(getShape().groupings())) {
            if (entries.keys().get(columnIndex) instanceof Expression.Column(Symbol symbol)) {
                groupColumnsByIndex.put(columnIndex, Objects.requireNonNull(ScanColumns.findColumn(scan, symbol)));
            }
        }
    }

    public String getName() {
        return layout.getDefinition().name();
    }

    public ProjectionLayout getLayout() {
        return layout;
    }

    public ProjectionShape getShape() {
        return layout.getShape();
    }

    /** Returns the value of each column of the entries, and the predicate, in terms of the scan's symbols. */
    public BoundIndex getEntries() {
        return entries;
    }

    /** Returns a symbol for each of {@link #getEntries}' values. That of a table column is the scan's. */
    public List<Symbol> getSymbols() {
        return symbols;
    }

    public ColumnDefinition getTimeColumn() {
        return keys.getKeyColumns().getLast();
    }

    public boolean isPartial() {
        return !entries.predicate().equals(Expressions.TRUE);
    }

    /** Records for EXPLAIN why an execution does not use this projection. */
    public void recordRefusal(String reason, Execution execution) {
        execution.recordProjectionRefusal(getName(), reason);
    }

    /** Returns null if the projection may lack rows that the scan needs. */
    @Nullable
    ProjectionSelection bindSelection(ScanBounds columnBounds, Execution execution) {
        ProjectionReader reader = execution
                .callProjectionRead(() -> ProjectionAccess.findReader(
                        execution.getContext().snapshot(),
                        execution.getContext().snapshot().getTable(scan.table().id()),
                        layout))
                .orElse(null);
        if (reader == null) {
            recordRefusal("it is not complete in this snapshot", execution);
            return null;
        } else if (!sessionZoneTest.test(execution.getContext().session().getTimeZone())) {
            recordRefusal("the session's time zone gives its expressions another meaning", execution);
            return null;
        } else if (isPartial()
                && !new PredicateProver(scan, conditions, columnBounds, execution).isImplied(entries.predicate())) {
            recordRefusal("the conditions do not imply its predicate", execution);
            return null;
        }
        ColumnRange range = columnBounds.findRange(getTimeColumn());
        return new ProjectionSelection(
                this,
                reader,
                findPrefixes(keys.addExpressionBounds(columnBounds, execution)),
                findGroupValues(columnBounds),
                range == null ? Long.MIN_VALUE : range.minimum(),
                range == null ? Long.MAX_VALUE : range.maximum(),
                range == null && !getTimeColumn().notNull());
    }

    private List<ProjectionReader.GroupValues> findGroupValues(ScanBounds bounds) {
        List<ProjectionReader.GroupValues> groupValues = new ArrayList<>(0);
        groupColumnsByIndex.forEach((columnIndex, column) -> {
            RowBatch values = bounds.probes().isEmpty() ? null : bounds.findValues(List.of(column));
            if (values != null && values.rowCount() <= MAX_GROUP_VALUE_COUNT) {
                groupValues.add(new ProjectionReader.GroupValues(columnIndex, values.getColumn(0)));
            }
        });
        return groupValues;
    }

    private RowBatch findPrefixes(ScanBounds bounds) {
        int prefixColumnCount = getShape().prefixColumnCount();
        RowBatch prefixes = ALL_PREFIXES;
        while (prefixes.columns().size() < prefixColumnCount) {
            int columnIndex = prefixes.columns().size();
            RowBatch values = keys.findValues(columnIndex, prefixColumnCount, bounds);
            values = values == null
                    ? listRange(bounds.findRange(keys.getKeyColumns().get(columnIndex)))
                    : values;
            if (values == null
                    || (columnIndex > 0
                            && values.rowCount() > 1
                            && (long) prefixes.rowCount() * values.rowCount() > MAX_PREFIX_COUNT)) {
                break;
            }
            prefixes = columnIndex == 0 ? values : combineValues(prefixes, values);
        }
        if (prefixes.rowCount() <= 1) {
            return prefixes;
        }
        List<SqlType> types =
                getShape().columnTypes().subList(0, prefixes.columns().size());
        GroupTable distinctPrefixes = new GroupTable(types);
        distinctPrefixes.addGroups(prefixes);
        return distinctPrefixes.getKeys();
    }

    private static @Nullable RowBatch listRange(@Nullable ColumnRange range) {
        if (range == null
                || (!range.isEmpty()
                        && Long.compareUnsigned(range.maximum() - range.minimum(), MAX_LISTED_RANGE_LENGTH) >= 0)) {
            return null;
        }
        long[] values = LongStream.rangeClosed(range.minimum(), range.maximum()).toArray();
        return new RowBatch(List.of(new LongVector(range.column().type(), values.length, null, values)), values.length);
    }

    /** Returns each row of {@code left} with each row of {@code right}. */
    private static RowBatch combineValues(RowBatch left, RowBatch right) {
        int count = left.rowCount() * right.rowCount();
        int[] leftIndexes = Vectors.createIndexes(count);
        int[] rightIndexes = new int[count];
        Arrays.setAll(rightIndexes, index -> index % right.rowCount());
        Arrays.setAll(leftIndexes, index -> index / right.rowCount());
        List<ColumnVector> columns =
                new ArrayList<>(left.gather(leftIndexes, count).columns());
        columns.addAll(right.gather(rightIndexes, count).columns());
        return new RowBatch(columns, count);
    }
}
