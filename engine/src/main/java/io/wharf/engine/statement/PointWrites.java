package io.wharf.engine.statement;

import io.wharf.sql.command.Write;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;

/**
 * Recognizes point writes: statements that take their rows from a VALUES list or name one primary key, and so run in
 * time independent of the table's size. The answer only chooses between two correct ways to commit.
 */
final class PointWrites {
    private PointWrites() {}

    /** Returns the most rows that {@code write} changes, or empty if it is not a point write. */
    static OptionalInt findMaxRowCount(Write write) {
        List<Plan> nodes = new ArrayList<>();
        Plans.forEachNode(write.changes(), nodes::add);
        int rowCount = 1;
        List<Plan.TableScan> scans = new ArrayList<>();
        List<Expression> conjuncts = new ArrayList<>();
        for (Plan node : nodes) {
            switch (node) {
                case Plan.Values values ->
                    rowCount = Math.max(rowCount, values.rows().size());
                case Plan.TableScan scan -> scans.add(scan);
                case Plan.Filter filter -> conjuncts.addAll(Expressions.splitConjuncts(filter.condition()));
                case Plan.Join join -> conjuncts.addAll(Expressions.splitConjuncts(join.condition()));
                case Plan.Project _ -> {}
                default -> {
                    return OptionalInt.empty();
                }
            }
        }
        boolean readsByKey = scans.isEmpty()
                || (scans.size() == 1
                        && scans.getFirst().table().id() == write.table().id()
                        && restrictsKey(scans.getFirst(), conjuncts));
        return readsByKey ? OptionalInt.of(rowCount) : OptionalInt.empty();
    }

    private static boolean restrictsKey(Plan.TableScan scan, List<Expression> conjuncts) {
        List<Integer> primaryKey = scan.table().primaryKey();
        return !primaryKey.isEmpty()
                && primaryKey.stream()
                        .map(columnIndex -> scan.columns().get(columnIndex))
                        .allMatch(key -> conjuncts.stream().anyMatch(conjunct -> restrictsColumn(conjunct, key)));
    }

    private static boolean restrictsColumn(Expression condition, Symbol column) {
        return switch (condition) {
            case Expression.Comparison comparison ->
                comparison.operator() == ComparisonOperator.EQUAL
                        && (isColumn(comparison.left(), column) || isColumn(comparison.right(), column));
            case Expression.InList list -> isColumn(list.operand(), column);
            default -> false;
        };
    }

    private static boolean isColumn(Expression expression, Symbol column) {
        return expression instanceof Expression.Column(Symbol symbol) && symbol.equals(column);
    }
}
