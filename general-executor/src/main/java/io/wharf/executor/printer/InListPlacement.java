package io.wharf.executor.printer;

import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Fallibility;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import java.util.function.Predicate;

/**
 * Decides where a Java call may replace a long IN list. DuckDB pushes a printed list below a projection, but not a Java call.
 * So no join and nothing fallible may be below a projection under the call.
 */
final class InListPlacement {
    private InListPlacement() {}

    /** Returns whether the lists in {@code condition}, which filters the rows of {@code input}, may be Java calls. */
    static boolean allowsCallInCondition(Expression condition, Plan input) {
        return Expressions.anyMatch(condition, Expression.InList.class::isInstance)
                && !Expressions.anyMatch(condition, InListPlacement::isSubquery)
                && input.outputs().containsAll(Expressions.getReferencedSymbols(condition))
                && isJoinOfScans(input)
                && Plans.getFreeSymbols(input).isEmpty();
    }

    /** Returns whether the lists outside conditions may be Java calls, which requires that no condition can read their results. */
    static boolean allowsCallsInOutputs(Plan root) {
        return !Plans.containsNode(
                root,
                node -> node instanceof Plan.With with
                        ? with.tables().stream().anyMatch(table -> hasListInOutput(table.query()))
                        : (hasCondition(node) || hasExpression(node, InListPlacement::isSubquery))
                                && hasListInOutput(node));
    }

    private static boolean hasListInOutput(Plan plan) {
        return Plans.containsNode(
                plan, node -> !hasCondition(node) && hasExpression(node, Expression.InList.class::isInstance));
    }

    /** Accepts one scan too. A left-deep tree of joins is printed without projections between them. */
    private static boolean isJoinOfScans(Plan plan) {
        return plan instanceof Plan.Join join
                ? !join.lateral() && isInfallible(join) && isJoinOfScans(join.left()) && isInfallibleScan(join.right())
                : isInfallibleScan(plan);
    }

    private static boolean isInfallibleScan(Plan plan) {
        return switch (plan) {
            case Plan.TableScan _, Plan.InputRelation _ -> true;
            case Plan.TableFunction _ -> Plans.getReferencedSymbols(plan).isEmpty();
            case Plan.Filter filter -> isInfallible(filter) && isInfallibleScan(filter.input());
            case Plan.Project project -> isInfallible(project) && isInfallibleScan(project.input());
            default -> false;
        };
    }

    private static boolean isInfallible(Plan node) {
        return !hasExpression(node, part -> Fallibility.isFallibleNode(part) || isSubquery(part));
    }

    private static boolean hasCondition(Plan node) {
        return node instanceof Plan.Filter || node instanceof Plan.Join;
    }

    private static boolean hasExpression(Plan node, Predicate<Expression> predicate) {
        return Plans.getExpressions(node).stream().anyMatch(expression -> Expressions.anyMatch(expression, predicate));
    }

    private static boolean isSubquery(Expression expression) {
        return Expressions.getSubquery(expression) != null;
    }
}
