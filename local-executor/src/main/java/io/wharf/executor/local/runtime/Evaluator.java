package io.wharf.executor.local.runtime;

import io.wharf.common.AllocationBudget;
import io.wharf.common.WharfException;
import io.wharf.data.Casts;
import io.wharf.data.SqlType;
import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.executor.vector.JsonbMembers;
import io.wharf.executor.vector.Vectors;
import io.wharf.optimizer.placement.ErrorCapture;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.function.Volatility;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Call;
import io.wharf.sql.plan.Expression.Cast;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.LosslessCasts;
import io.wharf.sql.plan.Symbol;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates expressions a vector at a time. Internally, a result that is the same for all rows is a vector of size 1.
 * The planner has checked that each expression is supported.
 */
public final class Evaluator {
    /** One row with no column. */
    private static final Rows SINGLE_ROW_TEMPLATE = Rows.of(List.of(), new RowBatch(List.of(), 1));

    private Evaluator() {}

    /** Returns a vector of the expression's type with one value for each row. */
    public static ColumnVector evaluateVector(Expression expression, Rows rows, Execution execution) {
        int rowCount = rows.getRowCount();
        if (rowCount == 0) {
            return new VectorBuilder(expression.type(), 0).build();
        }
        // Arithmetic and comparisons allocate their results without a VectorBuilder.
        AllocationBudget.chargeBytes(
                expression instanceof Expression.Column ? 0 : (long) Long.BYTES * rowCount, rowCount);
        return expandVector(Vectors.convertExactly(evaluate(expression, rows, execution), expression.type()), rowCount);
    }

    public static RowBatch evaluateVectors(List<Expression> expressions, Rows rows, Execution execution) {
        List<ColumnVector> columns = new ArrayList<>(expressions.size());
        for (Expression expression : expressions) {
            columns.add(evaluateVector(expression, rows, execution));
        }
        return new RowBatch(columns, rows.getRowCount());
    }

    /** Returns the boxed value of an expression that refers to no column but those of outer queries. */
    public static @Nullable Object evaluateScalar(Expression expression, Execution execution) {
        return switch (expression) {
            case Expression.Constant constant -> constant.value();
            case Expression.Parameter parameter ->
                execution.getContext().parameters().get(parameter.index());
            case Cast cast -> castValue(cast, evaluateScalar(cast.operand(), execution), execution);
            default -> evaluate(expression, SINGLE_ROW_TEMPLATE, execution).getValue(0);
        };
    }

    /** As {@link #evaluateScalar}, before any row is known to need the value. If an outer value fails, the general executor decides whether one does. */
    public static @Nullable Object evaluateInAdvance(Expression expression, Execution execution) {
        try {
            return evaluateScalar(expression, execution);
        } catch (WharfException failure) {
            if (failure.getSqlState().isDataException()
                    && !Expressions.getReferencedSymbols(expression).isEmpty()) {
                throw new FallbackException("an expression of outer columns fails before a row needs it");
            }
            throw failure;
        }
    }

    /** Returns the ascending indexes of the rows for which {@code condition} is TRUE. */
    public static IntArrayList findMatches(Expression condition, Rows rows, Execution execution) {
        Membership membership = rows.getRowCount() == 0 ? null : Membership.findMembership(condition);
        ColumnVector flags = membership != null && membership.operands().size() > 1
                ? membership.evaluate(rows, true, execution)
                : evaluateVector(condition, rows, execution);
        return Booleans.findSlots(flags, 1);
    }

    public static Rows filterRows(Expression condition, Rows rows, Execution execution) {
        if (condition.equals(Expressions.TRUE)) {
            return rows;
        }
        IntArrayList indexes = findMatches(condition, rows, execution);
        return indexes.size() == rows.getRowCount() ? rows : rows.selectRows(indexes.elements(), indexes.size());
    }

    /** Returns the mask that maps a row index to an index in {@code vector}, which may hold one value for all rows. */
    static int getIndexMask(ColumnVector vector) {
        return vector.size() == 1 ? 0 : -1;
    }

    private static ColumnVector expandVector(ColumnVector vector, int rowCount) {
        return vector.size() == rowCount ? vector : vector.gather(new int[rowCount], rowCount);
    }

    /** {@code rows} is not empty. The result has one value, or one for each row. */
    static ColumnVector evaluate(Expression expression, Rows rows, Execution execution) {
        ColumnVector expanded = DictionaryEvaluation.tryEvaluate(expression, rows, execution);
        if (expanded != null) {
            return expanded;
        }
        return switch (expression) {
            case Expression.Column column -> getColumn(column.symbol(), rows, execution);
            case Expression.Constant _, Expression.Parameter _ ->
                Vectors.createSingleton(expression.type(), evaluateScalar(expression, execution));
            case Expression.Comparison comparison ->
                Comparisons.compareVectors(
                        comparison.operator(),
                        evaluate(comparison.left(), rows, execution),
                        evaluate(comparison.right(), rows, execution));
            case Cast cast -> evaluateCast(cast, evaluate(cast.operand(), rows, execution), execution);
            case Call call ->
                ErrorCapture.isRelaxedCondition(call)
                        ? evaluateLeniently(call.arguments().getFirst(), rows, execution)
                        : evaluateCall(call, rows, execution);
            case Expression.And and -> Conditionals.evaluateConnective(and.operands(), false, rows, execution);
            case Expression.Or or -> {
                Membership membership = Membership.findMembership(or);
                yield membership == null
                        ? Conditionals.evaluateConnective(or.operands(), true, rows, execution)
                        : membership.evaluate(rows, execution);
            }
            case Expression.Not not -> Booleans.negateVector(evaluate(not.operand(), rows, execution));
            case Expression.IsNull isNull -> Booleans.testNulls(evaluate(isNull.operand(), rows, execution));
            case Expression.Case caseExpression -> Conditionals.evaluateCase(caseExpression, rows, execution);
            case Expression.Let(Expression value, Expression body) -> {
                Rows values = Rows.of(
                        List.of(createLetSymbol(value.type())), evaluateVectors(List.of(value), rows, execution));
                yield evaluate(body, Rows.combineColumns(values, rows), execution);
            }
            case Expression.LetValue(SqlType type) -> rows.getColumn(createLetSymbol(type));
            case Expression.Coalesce coalesce -> Conditionals.evaluateCoalesce(coalesce, rows, execution);
            case Expression.ArrayConstructor array ->
                BoxedCalls.applyFunction(
                        (elements, _) -> Arrays.asList(elements.clone()),
                        false,
                        evaluateOperands(array.elements(), rows, execution),
                        array.type(),
                        rows.getRowCount(),
                        execution.getContext().session());
            case Expression.InList _, Expression.ArrayComparison _, Expression.SubqueryComparison _ ->
                Membership.of(expression).evaluate(rows, execution);
            case Expression.ScalarSubquery subquery ->
                Subqueries.evaluateSubquery(subquery, subquery.query(), rows, execution);
            case Expression.Exists exists -> Subqueries.evaluateSubquery(exists, exists.query(), rows, execution);
            case Expression.ArraySubquery subquery ->
                Subqueries.evaluateSubquery(subquery, subquery.query(), rows, execution);
        };
    }

    private static Symbol createLetSymbol(SqlType type) {
        return new Symbol(Integer.MIN_VALUE, type);
    }

    static ColumnVector getColumn(Symbol symbol, Rows rows, Execution execution) {
        ColumnVector column = rows.findColumn(symbol);
        return column == null ? execution.getOuterValue(symbol) : column;
    }

    private static ColumnVector evaluateLeniently(Expression condition, Rows rows, Execution execution) {
        try {
            return evaluate(condition, rows, execution);
        } catch (WharfException failure) {
            execution.getContext().cancellation().throwIfCancelled();
            return Vectors.createSingleton(SqlType.BOOLEAN, true);
        }
    }

    private static ColumnVector evaluateCast(Cast cast, ColumnVector operand, Execution execution) {
        if (LosslessCasts.isLossless(cast)) {
            return Vectors.convertExactly(operand, cast.type());
        }
        ColumnVector result = TimeArithmetic.isTemporal(cast.type())
                ? TimeArithmetic.tryCast(
                        operand, cast.type(), execution.getContext().session().getTimeZone())
                : Arithmetic.tryCast(operand, cast.type());
        return result != null
                ? result
                : BoxedCalls.applyFunction(
                        (values, _) -> castValue(cast, values[0], execution),
                        false,
                        new ColumnVector[] {operand},
                        cast.type(),
                        operand.size(),
                        execution.getContext().session());
    }

    private static @Nullable Object castValue(Cast cast, @Nullable Object value, Execution execution) {
        return value == null
                ? null
                : Casts.castValue(
                        value,
                        cast.operand().type(),
                        cast.type(),
                        cast.context(),
                        execution.getContext().session().getTimeZone());
    }

    private static ColumnVector evaluateCall(Call call, Rows rows, Execution execution) {
        ScalarFunction function = call.function();
        ColumnVector[] operands = evaluateOperands(call.arguments(), rows, execution);
        if (JsonbMembers.isAccessor(function)
                && operands[1].size() == 1
                && operands[1].getValue(0) instanceof String key) {
            return JsonbMembers.extractMembers(function, (BytesVector) operands[0], key);
        }
        ColumnVector result = TimeArithmetic.isTemporal(call.type())
                ? TimeArithmetic.tryCall(
                        function, operands, execution.getContext().session().getTimeZone())
                : Arithmetic.tryOperator(function, operands);
        return result != null
                ? result
                : BoxedCalls.applyFunction(
                        function::applyFunction,
                        function.volatility() == Volatility.VOLATILE,
                        operands,
                        call.type(),
                        rows.getRowCount(),
                        execution.getContext().session());
    }

    private static ColumnVector[] evaluateOperands(List<Expression> operands, Rows rows, Execution execution) {
        ColumnVector[] vectors = new ColumnVector[operands.size()];
        for (int index = 0; index < vectors.length; index++) {
            vectors[index] = evaluate(operands.get(index), rows, execution);
        }
        return vectors;
    }
}
