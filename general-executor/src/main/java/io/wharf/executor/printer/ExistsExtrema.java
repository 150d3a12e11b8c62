package io.wharf.executor.printer;

import io.wharf.data.CastContext;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.sql.function.FunctionCatalog;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Fallibility;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Decides whether any row of a subquery satisfies an inequality from the minimum or maximum of its inner operand. DuckDB
 * would enumerate all matching pairs. The aggregate stays correlated, so it has one group for each distinct outer key.
 */
record ExistsExtrema(Function<SqlType, Symbol> createSymbol) {
    private static final Map<ComparisonOperator, List<String>> AGGREGATES_BY_OPERATOR = Map.of(
            ComparisonOperator.NOT_EQUAL, List.of("wharf_min", "wharf_max"),
            ComparisonOperator.LESS, List.of("wharf_min"),
            ComparisonOperator.LESS_OR_EQUAL, List.of("wharf_min"),
            ComparisonOperator.GREATER, List.of("wharf_max"),
            ComparisonOperator.GREATER_OR_EQUAL, List.of("wharf_max"));

    static boolean isSupported(Expression.Comparison inequality) {
        SqlType type = inequality.left().type();
        return AGGREGATES_BY_OPERATOR.containsKey(inequality.operator())
                && type.kind() != TypeKind.JSONB
                && type.elementType() == null
                && !Fallibility.canFail(inequality);
    }

    /** Returns whether one of {@code rows} satisfies {@code inequality}, of which only the left operand reads them. */
    Expression testRows(Plan rows, Expression.Comparison inequality) {
        boolean isNotEqual = inequality.operator() == ComparisonOperator.NOT_EQUAL;
        Expression operand = isNotEqual ? inequality.left() : ComparisonPrinter.narrowNumeric(inequality.left());
        Symbol value = createSymbol.apply(operand.type());
        List<Plan.AggregateCall> calls = AGGREGATES_BY_OPERATOR.getOrDefault(inequality.operator(), List.of()).stream()
                .map(name -> new Plan.AggregateCall(
                        createSymbol.apply(value.type()),
                        FunctionCatalog.resolveAggregate(name, List.of(value.type())),
                        List.of(value),
                        false,
                        null,
                        List.of()))
                .toList();
        // Without the join with the outer keys, DuckDB would aggregate every key of the inner table.
        Plan values = new Plan.Project(OuterReferences.wrapAll(rows), List.of(new Plan.Assignment(value, operand)));
        Plan aggregate = new Plan.Aggregate(values, List.of(), List.of(List.of()), calls);
        Expression isSatisfied = isNotEqual
                ? compareExtrema(aggregate, inequality)
                : compareExtremum(new Expression.ScalarSubquery(value.type(), aggregate), inequality);
        return new Expression.Comparison(ComparisonOperator.NOT_DISTINCT, isSatisfied, Expressions.TRUE);
    }

    /** Reads the outputs of {@code aggregate} as one array, so that its input is scanned once. */
    private Expression compareExtrema(Plan aggregate, Expression.Comparison inequality) {
        SqlType type = SqlType.createArray(aggregate.outputs().getFirst().type());
        Expression array = new Expression.ArrayConstructor(
                type,
                aggregate.outputs().stream()
                        .<Expression>map(Expression.Column::new)
                        .toList());
        Plan query = new Plan.Project(aggregate, List.of(new Plan.Assignment(createSymbol.apply(type), array)));
        return new Expression.ArrayComparison(
                ComparisonOperator.NOT_EQUAL, false, inequality.right(), new Expression.ScalarSubquery(type, query));
    }

    private static Expression compareExtremum(Expression extremum, Expression.Comparison inequality) {
        SqlType type = inequality.left().type();
        return new Expression.Comparison(
                inequality.operator(),
                type.equals(extremum.type()) ? extremum : new Expression.Cast(type, extremum, CastContext.IMPLICIT),
                inequality.right());
    }
}
