package io.wharf.optimizer.rewrite;

import io.wharf.data.SqlType;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Fallibility;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import java.util.List;

/** Removes the parts of a condition that a comparison with the constant NULL decides, as in {@code x BETWEEN NULL AND y}. PostgreSQL raises none of their errors. */
public final class NullComparisons {
    private NullComparisons() {}

    public static Plan simplifyConditions(Plan plan) {
        return Plans.containsNode(plan, NullComparisons::needsRewrite)
                ? Plans.rewrite(plan, node -> needsRewrite(node) ? simplifyNode(node) : node)
                : plan;
    }

    private static Plan simplifyNode(Plan node) {
        return Plans.mapExpressions(
                node,
                expression -> Expressions.rewrite(
                        node instanceof Plan.Project ? expression : simplifyCondition(expression, true),
                        part -> isAlwaysNull(part) && Expressions.isRepeatable(part)
                                ? new Expression.Constant(SqlType.BOOLEAN, null)
                                : part));
    }

    private static boolean needsRewrite(Plan node) {
        return (node instanceof Plan.Project || node instanceof Plan.Filter || node instanceof Plan.Join)
                && Plans.getExpressions(node).stream()
                        .anyMatch(condition -> Expressions.anyMatch(condition, NullComparisons::isAlwaysNull)
                                && Fallibility.canFail(condition));
    }

    /** Returns an expression that has the value {@code testedValue} exactly where {@code condition} has. */
    private static Expression simplifyCondition(Expression condition, boolean testedValue) {
        Expression otherValue = testedValue ? Expressions.FALSE : Expressions.TRUE;
        if (isAlwaysNull(condition)) {
            return otherValue;
        } else if (condition instanceof Expression.Not(Expression operand)) {
            Expression simplified = simplifyCondition(operand, !testedValue);
            return simplified.equals(testedValue ? Expressions.TRUE : Expressions.FALSE)
                    ? otherValue
                    : new Expression.Not(simplified);
        } else if (!(condition instanceof Expression.And || condition instanceof Expression.Or)) {
            return condition;
        }
        Expression simplified = Expressions.mapOperands(condition, operand -> simplifyCondition(operand, testedValue));
        List<Expression> operands = Expressions.getOperands(simplified);
        boolean needsAllOperands = (condition instanceof Expression.And) == testedValue;
        boolean isDecided = needsAllOperands
                ? operands.contains(otherValue)
                : operands.stream().allMatch(otherValue::equals);
        return isDecided && !simplified.equals(condition) ? otherValue : simplified;
    }

    private static boolean isAlwaysNull(Expression node) {
        return node instanceof Expression.Comparison(ComparisonOperator operator, Expression left, Expression right)
                && operator != ComparisonOperator.DISTINCT
                && operator != ComparisonOperator.NOT_DISTINCT
                && (isNullConstant(left) || isNullConstant(right));
    }

    private static boolean isNullConstant(Expression operand) {
        return operand instanceof Expression.Cast cast
                ? isNullConstant(cast.operand())
                : operand instanceof Expression.Constant constant && constant.value() == null;
    }
}
