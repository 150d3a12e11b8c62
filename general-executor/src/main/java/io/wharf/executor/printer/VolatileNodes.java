package io.wharf.executor.printer;

import io.wharf.data.SqlType;
import io.wharf.data.Values;
import io.wharf.optimizer.rewrite.IntegerSeries;
import io.wharf.sql.function.Volatility;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Finds the nodes of one plan whose SQL is volatile to DuckDB. That includes the SQL that checks an argument with {@code error()}. */
final class VolatileNodes {
    private static final Set<String> CHECKED_WINDOW_FUNCTIONS = Set.of("ntile", "nth_value");

    /** {@link ExpressionPrinter} makes an interval constant volatile if the plan has an equal one with other fields. */
    private final Map<SqlType, Map<Object, Set<Object>>> intervalForms = new HashMap<>();

    VolatileNodes(Plan root) {
        Plans.forEachNode(
                root,
                node -> Plans.getExpressions(node)
                        .forEach(expression -> Expressions.forEachNode(expression, part -> {
                            if (part instanceof Expression.Constant(SqlType type, Object value)
                                    && value != null
                                    && CorrelatedValues.holdsIntervals(type)) {
                                getEqualIntervals(type, value).add(value);
                            }
                        })));
    }

    boolean containsVolatileNode(Plan plan) {
        return Plans.containsNode(
                plan,
                node -> checksArguments(node)
                        || Plans.getExpressions(node).stream().anyMatch(this::isVolatile));
    }

    private boolean isVolatile(Expression expression) {
        return Expressions.getVolatility(expression) == Volatility.VOLATILE
                || Expressions.anyMatch(
                        expression,
                        part -> part instanceof Expression.Constant(SqlType type, Object value)
                                && value != null
                                && CorrelatedValues.holdsIntervals(type)
                                && getEqualIntervals(type, value).size() > 1);
    }

    private Set<Object> getEqualIntervals(SqlType type, Object value) {
        return intervalForms
                .computeIfAbsent(type, _ -> new TreeMap<>(Values::compareValues))
                .computeIfAbsent(value, _ -> new HashSet<>());
    }

    private static boolean checksArguments(Plan node) {
        return switch (node) {
            case Plan.Window window ->
                window.calls().stream()
                                .anyMatch(call -> CHECKED_WINDOW_FUNCTIONS.contains(
                                        call.function().name()))
                        || !Plans.getExpressions(window).stream().allMatch(Expression.Constant.class::isInstance);
            case Plan.TableFunction function ->
                function.name().equals("generate_series")
                        && function.arguments().size() == 3
                        && IntegerSeries.countRows(function).isEmpty();
            default -> false;
        };
    }
}
