package io.wharf.optimizer.rewrite;

import io.wharf.data.SqlType;
import io.wharf.sql.function.LockFunctions;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.function.Volatility;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import java.util.List;
import java.util.Set;

/** DuckDB removes a column that nothing reads, even if it has a side effect. A volatile filter that is always TRUE reads each such column. */
public final class SideEffectColumns {

    private static final Set<String> FUNCTION_NAMES =
            Set.of("set_config", "setval", "pg_sleep", "pg_cancel_backend", "pg_terminate_backend");
    private static final ScalarFunction ALWAYS_TRUE = new ScalarFunction(
            "always true", List.of(SqlType.BOOLEAN), SqlType.BOOLEAN, Volatility.VOLATILE, false, null, (_, _) -> true);

    private SideEffectColumns() {}

    public static Plan rewritePlan(Plan plan) {
        return hasSideEffect(plan) ? rewriteNode(plan, true) : plan;
    }

    /** Applies a LIMIT without OFFSET before the side effects of its select list, which would run for a whole batch. */
    public static Plan applyLimitsFirst(Plan plan) {
        return hasSideEffect(plan) ? Plans.rewrite(plan, SideEffectColumns::applyLimitFirst) : plan;
    }

    private static Plan applyLimitFirst(Plan node) {
        return node instanceof Plan.Limit(Plan.Project project, Expression count, Expression.Constant offset)
                        && (offset.value() == null || offset.value().equals(0L))
                        && Plans.getExpressions(project).stream().anyMatch(SideEffectColumns::hasSideEffect)
                ? new Plan.Project(new Plan.Limit(project.input(), count, offset), project.assignments())
                : node;
    }

    /** The outputs of a query's root need no filter. Only EXISTS ignores them, as it does in PostgreSQL. */
    private static Plan rewriteNode(Plan original, boolean isQueryRoot) {
        Plan plan = Plans.mapExpressions(
                Plans.mapInputs(original, input -> rewriteNode(input, isQueryRoot && original instanceof Plan.Limit)),
                SideEffectColumns::rewriteSubqueries);
        if (!isQueryRoot && original instanceof Plan.Project project) {
            for (Plan.Assignment assignment : project.assignments()) {
                if (hasSideEffect(assignment.expression())) {
                    Expression isNull = new Expression.IsNull(new Expression.Column(assignment.symbol()));
                    plan = new Plan.Filter(plan, new Expression.Call(ALWAYS_TRUE, List.of(isNull)));
                }
            }
        }
        return plan;
    }

    private static Expression rewriteSubqueries(Expression expression) {
        return Expressions.mapSubquery(
                Expressions.mapOperands(expression, SideEffectColumns::rewriteSubqueries),
                SideEffectColumns::rewritePlan);
    }

    public static boolean hasSideEffect(Plan plan) {
        return Plans.getExpressions(plan).stream().anyMatch(SideEffectColumns::hasSideEffect)
                || Plans.getInputs(plan).stream().anyMatch(SideEffectColumns::hasSideEffect);
    }

    /** Returns whether {@code expression}, or one of its subqueries, calls a function with a side effect. */
    public static boolean hasSideEffect(Expression expression) {
        return Expressions.anyMatch(expression, node -> {
            if (node instanceof Expression.Call(ScalarFunction function, var _)) {
                return FUNCTION_NAMES.contains(function.name()) || LockFunctions.isLockFunction(function.name());
            }
            Plan subquery = Expressions.getSubquery(node);
            return subquery != null && hasSideEffect(subquery);
        });
    }
}
