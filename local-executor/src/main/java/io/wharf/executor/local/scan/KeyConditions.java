package io.wharf.executor.local.scan;

import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.NullVectors;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the conditions of a scan say about the keys of an index or a projection. One instance serves all executions. */
final class KeyConditions {
    private final List<Expression> conditions;
    private final List<Expression> keys;

    /** An expression is a column with a negative id. */
    private final List<ColumnDefinition> keyColumns = new ArrayList<>();

    /** The conditions on the expressions, in terms of their columns. */
    private final ScanFilter expressionFilter;

    /** The parameter values for which {@link #expressionFilter} holds. */
    private final ConstantMatches constantMatches = new ConstantMatches();

    KeyConditions(Plan.TableScan scan, List<Expression> conditions, List<Expression> keys) {
        this.conditions = conditions;
        this.keys = keys;
        List<ColumnDefinition> columns = new ArrayList<>(scan.table().columns());
        List<Symbol> symbols = new ArrayList<>(scan.columns());
        Map<Expression, Expression> replacements = new HashMap<>();
        for (Expression key : keys) {
            if (key instanceof Expression.Column(Symbol symbol)) {
                keyColumns.add(Objects.requireNonNull(ScanColumns.findColumn(scan, symbol)));
            } else {
                // Neither a table nor a plan has a negative id.
                columns.add(new ColumnDefinition(-columns.size(), "", key.type(), false));
                symbols.add(new Symbol(Integer.MIN_VALUE + symbols.size(), key.type()));
                keyColumns.add(columns.getLast());
                replacements.putIfAbsent(key, new Expression.Column(symbols.getLast()));
            }
        }
        expressionFilter = ScanFilter.analyzeConditions(
                new Plan.TableScan(new TableDefinition(0, "", "", columns, List.of(), 0), symbols, scan.rowAddress()),
                replacements.isEmpty()
                        ? List.of()
                        : conditions.stream()
                                .flatMap(condition -> Stream.of(replaceKeys(condition, replacements))
                                        .filter(replaced -> !replaced.equals(condition)))
                                .toList());
    }

    private Expression replaceKeys(Expression expression, Map<Expression, Expression> columnsByKey) {
        for (Map.Entry<Expression, Expression> key : columnsByKey.entrySet()) {
            if (constantMatches.tryMatch(expression, key.getKey())) {
                return key.getValue();
            }
        }
        return Expressions.mapOperands(expression, operand -> replaceKeys(operand, columnsByKey));
    }

    List<ColumnDefinition> getKeyColumns() {
        return keyColumns;
    }

    boolean narrowsByExpression() {
        return !expressionFilter.ranges().isEmpty()
                || !expressionFilter.probes().isEmpty();
    }

    ScanBounds addExpressionBounds(ScanBounds bounds, Execution execution) {
        if (!narrowsByExpression() || !constantMatches.holdIn(execution)) {
            return bounds;
        }
        try {
            List<ColumnRange> ranges = expressionFilter.bindRanges(execution);
            return bounds.addBounds(ranges, expressionFilter.bindProbes(ranges, null, execution));
        } catch (WharfException _) {
            // No row may need the value that fails.
            execution.getContext().cancellation().throwIfCancelled();
            return bounds;
        }
    }

    /** Returns the values of as many keys from {@code firstIndex} up to {@code endIndex} as one condition lists, or null if none does. */
    @Nullable
    RowBatch findValues(int firstIndex, int endIndex, ScanBounds bounds) {
        Expression key = keys.get(firstIndex);
        return conditions.contains(new Expression.IsNull(key))
                ? new RowBatch(List.of(NullVectors.createVector(key.type(), 1)), 1)
                : bounds.findValues(keyColumns.subList(firstIndex, endIndex));
    }
}
