package io.wharf.executor.local.summary;

import io.wharf.data.ColumnDefinition;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.scan.ColumnRange;
import io.wharf.executor.local.scan.TableAccess;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Symbol;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.state.TableDifference;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Finds the differences of a summary whose scan requires one value of {@code column}, from the {@link KeyedChanges} of that column. */
record KeyedSource(RollupSource source, TableAccess access, ColumnDefinition column) {
    /** Returns null unless {@code access} has an equality that selects one slot value. */
    static @Nullable KeyedSource findSource(TableAccess access, @Nullable WindowColumn window, SummaryPlanner planner) {
        for (Expression condition : access.getConditions()) {
            ColumnDefinition column = condition instanceof Expression.Comparison comparison
                            && comparison.operator() == ComparisonOperator.EQUAL
                    ? access.findRangeColumn(condition)
                    : null;
            if (column != null) {
                return new KeyedSource(RollupSource.createSource(access.getScan(), window, planner), access, column);
            }
        }
        return null;
    }

    /** See {@link KeyedChanges#findDifference}. {@code isCurrent} is whether later queries are likely to have snapshots near the execution's. */
    @Nullable
    TableDifference findDifference(
            DatabaseSnapshot origin, long minValue, long rowCount, boolean isCurrent, Execution execution) {
        int minRowCount = source.cache().getMinDirectCost() / SummaryEntry.MIN_COST_RATIO;
        Symbol symbol =
                source.scan().columns().get(source.scan().table().columns().indexOf(column));
        KeyedChanges changes = source.cache()
                .getKeyedChanges(
                        List.of(
                                TableDifference.getLineage(access.getTable(execution)),
                                symbol,
                                Optional.ofNullable(source.windowSymbol())),
                        () -> new KeyedChanges(source, symbol, minRowCount));
        if (isCurrent) {
            changes.recordSnapshot(minValue, execution);
        }
        if (rowCount > minRowCount) {
            for (ColumnRange range : access.bindRanges(execution)) {
                if (range.column().id() == column.id() && range.minimum() == range.maximum()) {
                    return changes.findDifference(origin, range.minimum(), minValue, rowCount, execution);
                }
            }
        }
        return null;
    }
}
