package io.wharf.executor.printer;

import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.Values;
import io.wharf.duckdb.DuckDbTypes;
import io.wharf.sql.function.FunctionCatalog;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.function.Volatility;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.plan.WindowCall;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Rewrites the constructs that DuckDB lacks, or evaluates differently from PostgreSQL, into simpler ones. */
final class Lowering {
    private Lowering() {}

    static Expression lowerArrayComparison(Expression.ArrayComparison comparison) {
        List<Expression> arguments = List.of(comparison.operand(), comparison.array());
        ScalarFunction function = new ScalarFunction(
                "array comparison",
                arguments.stream().map(Expression::type).toList(),
                SqlType.BOOLEAN,
                Volatility.IMMUTABLE,
                false,
                null,
                (values, _) -> values[1] instanceof List<?> elements
                        ? compareWithElements(comparison, values[0], elements)
                        : null);
        return new Expression.Call(function, arguments);
    }

    /** Converts an unconstrained numeric to a static scale, or fails with 0A000 if that would round it. */
    static Expression lowerRangeValue(Expression numeric) {
        ScalarFunction function = new ScalarFunction(
                "range value",
                List.of(numeric.type()),
                DuckDbTypes.UNCONSTRAINED_NUMERIC_VALUE,
                Volatility.IMMUTABLE,
                true,
                "CASE WHEN struct_extract({0}, 'excess') <> '' THEN {java} ELSE struct_extract({0}, 'value') END",
                (_, _) -> {
                    throw WharfException.createUnsupported(
                            "a RANGE offset on numerics with more than 20 fractional digits");
                });
        return new Expression.Call(function, List.of(numeric));
    }

    /** Returns, for each row, the elapsed time that {@code offset} spans from {@code key} in the session's time zone. */
    static Expression lowerCalendarOffset(SortKey key, WindowCall.BoundKind kind, Expression offset) {
        Expression timestamp = new Expression.Column(key.symbol());
        return (kind == WindowCall.BoundKind.PRECEDING) != key.descending()
                ? applyOperator("-", timestamp, applyOperator("-", timestamp, offset))
                : applyOperator("-", applyOperator("+", timestamp, offset), timestamp);
    }

    private static Expression applyOperator(String symbol, Expression left, Expression right) {
        return new Expression.Call(
                FunctionCatalog.resolveOperator(symbol, List.of(left.type(), right.type())), List.of(left, right));
    }

    /** Lowers {@code (a, b) IN (query)} and its negation to EXISTS tests with the same three-valued result. */
    static Expression lowerRowMembership(Expression.SubqueryComparison comparison) {
        Plan query = comparison.query();
        Expression equality = compareColumns(ComparisonOperator.EQUAL, comparison.operands(), query);
        List<Expression.When> whens = List.of(
                new Expression.When(
                        new Expression.Exists(new Plan.Filter(query, equality)),
                        new Expression.Constant(SqlType.BOOLEAN, !comparison.all())),
                new Expression.When(
                        new Expression.Exists(new Plan.Filter(query, new Expression.IsNull(equality))),
                        new Expression.Constant(SqlType.BOOLEAN, null)));
        return new Expression.Case(SqlType.BOOLEAN, whens, new Expression.Constant(SqlType.BOOLEAN, comparison.all()));
    }

    /** Lowers a set operation on unconstrained numerics or jsonb, in which 1.0 and 1.00 are duplicates. */
    static Plan lowerSetOperation(Plan.SetOperation operation) {
        List<Symbol> outputs = operation.outputs();
        if (operation.operator() == Plan.SetOperator.UNION) {
            return new Plan.DistinctOn(
                    new Plan.SetOperation(Plan.SetOperator.UNION, true, operation.left(), operation.right(), outputs),
                    outputs,
                    List.of());
        }
        if (operation.all()) {
            throw WharfException.createUnsupported(
                    operation.operator() + " ALL on jsonb or on numerics of varying scale");
        }
        List<Expression> leftColumns = operation.left().outputs().stream()
                .<Expression>map(Expression.Column::new)
                .toList();
        Expression match = new Expression.Exists(new Plan.Filter(
                operation.right(), compareColumns(ComparisonOperator.NOT_DISTINCT, leftColumns, operation.right())));
        Plan filtered = new Plan.Filter(
                operation.left(),
                operation.operator() == Plan.SetOperator.INTERSECT ? match : new Expression.Not(match));
        List<Plan.Assignment> assignments = IntStream.range(0, outputs.size())
                .mapToObj(index -> new Plan.Assignment(outputs.get(index), leftColumns.get(index)))
                .toList();
        return new Plan.DistinctOn(new Plan.Project(filtered, assignments), outputs, List.of());
    }

    private static Expression compareColumns(ComparisonOperator operator, List<Expression> operands, Plan query) {
        List<Symbol> columns = query.outputs();
        return new Expression.And(IntStream.range(0, operands.size())
                .<Expression>mapToObj(index -> new Expression.Comparison(
                        operator, operands.get(index), new Expression.Column(columns.get(index))))
                .toList());
    }

    private static @Nullable Boolean compareWithElements(
            Expression.ArrayComparison comparison, @Nullable Object operand, List<?> elements) {
        boolean hasUnknown = false;
        for (Object element : elements) {
            if (operand == null || element == null) {
                hasUnknown = true;
            } else if (comparison.operator().acceptsOrder(Values.compareValues(operand, element)) != comparison.all()) {
                return !comparison.all();
            }
        }
        return hasUnknown ? null : comparison.all();
    }
}
