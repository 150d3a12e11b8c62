package io.wharf.executor.rowwise;

import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;

/** Finds the calls that use the session's settings, in subqueries too. */
enum SettingAccess {
    READ("current_setting"),
    CHANGE("set_config");

    private final String functionName;

    SettingAccess(String functionName) {
        this.functionName = functionName;
    }

    static boolean usesSettings(Expression expression) {
        return READ.occursIn(expression) || CHANGE.occursIn(expression);
    }

    boolean occursIn(Plan plan) {
        return occursInNode(plan) || Plans.getInputs(plan).stream().anyMatch(this::occursIn);
    }

    boolean occursIn(Expression expression) {
        return Expressions.anyMatch(expression, node -> {
            Plan query = Expressions.getSubquery(node);
            return query != null
                    ? occursIn(query)
                    : (node instanceof Expression.Call call
                            && call.function().name().equals(functionName));
        });
    }

    boolean occursInNode(Plan node) {
        return Plans.getExpressions(node).stream().anyMatch(this::occursIn);
    }
}
