package io.wharf.optimizer.pruning;

import io.wharf.common.AllocationBudget;
import io.wharf.common.Cancellation;
import io.wharf.common.CancellationPoints;
import io.wharf.common.WharfException;
import io.wharf.data.SessionContext;
import io.wharf.data.SqlType;
import io.wharf.data.Values;
import io.wharf.executor.ExecutionContext;
import io.wharf.sql.function.CastFunctions;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.function.Volatility;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Replaces parameters by their values, and operations on constants by their results, for one execution. */
public final class ConstantFolder {
    private final List<@Nullable Object> parameters;
    private final SessionContext session;
    private final Cancellation cancellation;

    public ConstantFolder(ExecutionContext context) {
        this.parameters = context.parameters();
        this.session = context.session();
        this.cancellation = context.cancellation();
    }

    public Plan foldPlan(Plan plan) {
        return CancellationPoints.runCancellable(
                cancellation::throwIfCancelled,
                () -> AllocationBudget.NODE.runWithinBudget(() -> Plans.rewriteExpressions(plan, this::foldNode)));
    }

    /** {@code expression} has no subquery, and its calls take little time and memory. */
    Expression foldExpression(Expression expression) {
        return Expressions.rewrite(expression, this::foldNode);
    }

    private Expression foldNode(Expression expression) {
        return switch (expression) {
            case Expression.Parameter parameter ->
                new Expression.Constant(parameter.type(), parameters.get(parameter.index()));
            case Expression.Cast cast
            when cast.operand() instanceof Expression.Constant ->
                foldCall(cast, CastFunctions.createFunction(cast.operand().type(), cast.type(), cast.context()));
            case Expression.Call call
            when call.function().volatility() != Volatility.VOLATILE -> foldCall(call, call.function());
            case Expression.ArrayConstructor array
            when areConstants(array.elements()) ->
                new Expression.Constant(array.type(), Arrays.asList(getValues(array.elements())));
            case Expression.ArrayComparison comparison -> foldArrayComparison(comparison);
            case Expression.Comparison(ComparisonOperator operator, Expression.Constant left, Expression.Constant right)
            when left.value() != null
                    && right.value() != null
                    && left.type().elementType() == null
                    && !left.type().equals(SqlType.JSONB) ->
                createBoolean(operator.acceptsOrder(Values.compareValues(left.value(), right.value())));
            case Expression.IsNull(Expression.Constant operand) -> createBoolean(operand.value() == null);
            case Expression.Coalesce coalesce -> removeNullOperands(coalesce);
            // DuckDB raises the errors of some constant expressions while it plans, even in an unreachable branch.
            default -> foldConditional(expression);
        };
    }

    /** Simplifies {@code node} if it is a NOT, AND, OR or CASE with constant conditions. */
    public static Expression foldConditional(Expression node) {
        return switch (node) {
            case Expression.Not(Expression.Constant(var _, Boolean value)) -> createBoolean(!value);
            case Expression.And and when and.operands().contains(Expressions.FALSE) -> Expressions.FALSE;
            case Expression.And and when and.operands().stream().allMatch(Expressions.TRUE::equals) -> Expressions.TRUE;
            // An operand after the first may raise an error on purpose, as the test of a CHECK constraint does.
            case Expression.Or or ->
                or.operands().stream()
                        .dropWhile(Expressions.FALSE::equals)
                        .findFirst()
                        .map(operand -> operand.equals(Expressions.TRUE) ? operand : node)
                        .orElse(Expressions.FALSE);
            case Expression.Case choice -> simplifyCase(choice);
            default -> node;
        };
    }

    private static Expression simplifyCase(Expression.Case choice) {
        List<Expression.When> whens = new ArrayList<>();
        Expression otherwise = choice.otherwise();
        for (Expression.When when : choice.whens()) {
            if (when.condition().equals(Expressions.TRUE)) {
                otherwise = when.result();
                break;
            }
            if (!(when.condition() instanceof Expression.Constant)) {
                whens.add(when);
            }
        }
        return whens.isEmpty() ? otherwise : new Expression.Case(choice.type(), whens, otherwise);
    }

    private static Expression removeNullOperands(Expression.Coalesce coalesce) {
        Expression nullConstant = new Expression.Constant(coalesce.type(), null);
        List<Expression> operands = coalesce.operands().stream()
                .filter(operand -> !operand.equals(nullConstant))
                .toList();
        return operands.isEmpty() ? nullConstant : new Expression.Coalesce(coalesce.type(), operands);
    }

    private static Expression createBoolean(boolean value) {
        return new Expression.Constant(SqlType.BOOLEAN, value);
    }

    /** A call that fails stays in the plan, because it may be in a branch that no row takes, or need a worker's memory. */
    private Expression foldCall(Expression expression, ScalarFunction function) {
        List<Expression> operands = Expressions.getOperands(expression);
        if (function.implementation() == null || !areConstants(operands)) {
            return expression;
        }
        try {
            return new Expression.Constant(
                    function.resultType(), function.computeConstant(getValues(operands), session));
        } catch (WharfException failure) {
            cancellation.throwIfCancelled();
            return expression;
        }
    }

    /** Turns {@code = ANY} and {@code <> ALL} of a constant array into an IN list. */
    private static Expression foldArrayComparison(Expression.ArrayComparison comparison) {
        ComparisonOperator membershipOperator =
                comparison.all() ? ComparisonOperator.NOT_EQUAL : ComparisonOperator.EQUAL;
        if (comparison.operator() != membershipOperator
                || !(comparison.array() instanceof Expression.Constant(SqlType type, List<?> elements))
                || elements.isEmpty()) {
            return comparison;
        }
        SqlType elementType = Objects.requireNonNull(type.elementType());
        Expression inList = new Expression.InList(
                comparison.operand(),
                elements.stream()
                        .<Expression>map(element -> new Expression.Constant(elementType, element))
                        .toList());
        return comparison.all() ? new Expression.Not(inList) : inList;
    }

    private static boolean areConstants(List<Expression> expressions) {
        return expressions.stream().allMatch(Expression.Constant.class::isInstance);
    }

    private static @Nullable Object[] getValues(List<Expression> constants) {
        return constants.stream()
                .map(constant -> ((Expression.Constant) constant).value())
                .toArray();
    }
}
