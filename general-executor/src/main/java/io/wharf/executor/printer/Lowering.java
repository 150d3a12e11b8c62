package io.wharf.executor.printer;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.Values;
import io.wharf.sql.function.FunctionCatalog;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.function.Volatility;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.plan.WindowCall;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Rewrites the constructs that DuckDB lacks, or evaluates differently from PostgreSQL, into simpler ones. */
final class Lowering {
    /** Stands for no limit. DuckDB rejects a limit or an offset of 2^62 or more. */
    private static final long MAX_ROW_COUNT = 1L << 60;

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

    /** Returns a binary search in the items of {@code in}, which are constants. */
    static Expression lowerInList(Expression.InList in) {
        List<Object> values = new ArrayList<>();
        for (Expression item : in.items()) {
            Optional.ofNullable(((Expression.Constant) item).value()).ifPresent(values::add);
        }
        values.sort(Values::compareValues);
        Boolean resultIfAbsent = values.size() < in.items().size() ? null : Boolean.FALSE;
        ScalarFunction function = new ScalarFunction(
                "in list",
                List.of(in.operand().type()),
                SqlType.BOOLEAN,
                Volatility.IMMUTABLE,
                true,
                null,
                (arguments, _) -> Collections.binarySearch(values, arguments[0], Values::compareValues) >= 0
                        ? Boolean.TRUE
                        : resultIfAbsent);
        return new Expression.Call(function, List.of(in.operand()));
    }

    /** Returns a Java call that yields {@code constant}, so that its value is not part of the SQL text. */
    static Expression lowerLargeConstant(Expression.Constant constant) {
        ScalarFunction function = new ScalarFunction(
                "large constant",
                List.of(constant.type()),
                constant.type(),
                Volatility.IMMUTABLE,
                true,
                null,
                (arguments, _) -> arguments[0]);
        return new Expression.Call(function, List.of(constant));
    }

    /** Returns 1, the index of the only row of a scalar subquery, or fails with 21000 if {@code rowCount} is greater. */
    static Expression lowerOnlyIndex(Expression rowCount) {
        ScalarFunction function = new ScalarFunction(
                "only index",
                List.of(SqlType.BIGINT),
                SqlType.BIGINT,
                Volatility.IMMUTABLE,
                true,
                "CASE WHEN {0} > 1 THEN {java} ELSE 1 END",
                (_, _) -> {
                    throw new WharfException(
                            SqlState.CARDINALITY_VIOLATION,
                            "more than one row returned by a subquery used as an expression");
                });
        return new Expression.Call(function, List.of(rowCount));
    }

    /** Returns {@code key} shifted by {@code offset} in the session's time zone. */
    static Expression lowerCalendarLimit(SortKey key, WindowCall.BoundKind kind, Expression offset) {
        return applyOperator(subtractsOffset(key, kind) ? "-" : "+", new Expression.Column(key.symbol()), offset);
    }

    /** Returns the elapsed time between {@code key} and {@code limit}. */
    static Expression lowerCalendarOffset(SortKey key, WindowCall.BoundKind kind, Expression limit) {
        Expression timestamp = new Expression.Column(key.symbol());
        return subtractsOffset(key, kind) ? applyOperator("-", timestamp, limit) : applyOperator("-", limit, timestamp);
    }

    static boolean subtractsOffset(SortKey key, WindowCall.BoundKind kind) {
        return (kind == WindowCall.BoundKind.PRECEDING) != key.descending();
    }

    static Expression applyOperator(String symbol, Expression left, Expression right) {
        return new Expression.Call(
                FunctionCatalog.resolveOperator(symbol, List.of(left.type(), right.type())), List.of(left, right));
    }

    /** Returns the row count of {@code limit} as a value that is not NULL and that DuckDB accepts. */
    static Expression lowerCount(Plan.Limit limit) {
        return lowerRowCount(limit.count(), SqlState.INVALID_ROW_COUNT_IN_LIMIT_CLAUSE, "LIMIT", MAX_ROW_COUNT);
    }

    static Expression lowerOffset(Plan.Limit limit) {
        return lowerRowCount(limit.offset(), SqlState.INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE, "OFFSET", 0);
    }

    private static Expression lowerRowCount(
            Expression count, SqlState negativeState, String keyword, long defaultCount) {
        if (count instanceof Expression.Constant constant) {
            return new Expression.Constant(
                    SqlType.BIGINT, convertRowCount(constant.value(), negativeState, keyword, defaultCount));
        }
        ScalarFunction function = new ScalarFunction(
                keyword,
                List.of(SqlType.BIGINT),
                SqlType.BIGINT,
                Volatility.IMMUTABLE,
                false,
                null,
                (values, _) -> convertRowCount(values[0], negativeState, keyword, defaultCount));
        return new Expression.Call(function, List.of(count));
    }

    private static long convertRowCount(
            @Nullable Object value, SqlState negativeState, String keyword, long defaultCount) {
        long rowCount = value == null ? defaultCount : (Long) value;
        if (rowCount < 0) {
            throw new WharfException(negativeState, keyword + " must not be negative");
        }
        return Math.min(rowCount, MAX_ROW_COUNT);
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

    static Expression compareColumns(ComparisonOperator operator, List<Expression> operands, Plan query) {
        List<Symbol> columns = query.outputs();
        return new Expression.And(IntStream.range(0, operands.size())
                .<Expression>mapToObj(index -> new Expression.Comparison(
                        operator, operands.get(index), new Expression.Column(columns.get(index))))
                .toList());
    }

    private static @Nullable Boolean compareWithElements(
            Expression.ArrayComparison comparison, @Nullable Object operand, List<?> elements) {
        SqlType type = comparison.operand().type();
        boolean hasUnknown = false;
        for (Object element : elements) {
            if (operand == null || element == null) {
                hasUnknown = true;
            } else if (comparison
                            .operator()
                            .acceptsOrder(Values.compareValues(
                                    FunctionCatalog.toEqualityKey(operand, type),
                                    FunctionCatalog.toEqualityKey(element, type)))
                    != comparison.all()) {
                return !comparison.all();
            }
        }
        return hasUnknown ? null : comparison.all();
    }
}
