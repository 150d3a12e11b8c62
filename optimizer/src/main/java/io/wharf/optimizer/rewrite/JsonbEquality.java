package io.wharf.optimizer.rewrite;

import io.wharf.data.SqlType;
import io.wharf.sql.function.FunctionCatalog;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import java.util.List;

/** The local executor does not compare jsonb. It compares a text that is equal for equal values, which a function index can hold. */
public final class JsonbEquality {
    private static final String KEY_FUNCTION = "wharf_jsonb_equality_key";

    private JsonbEquality() {}

    public static Plan rewritePlan(Plan plan) {
        return Plans.rewriteExpressions(plan, JsonbEquality::rewriteComparison);
    }

    /** Returns {@code node}, as a comparison of texts if it compares jsonb. The binder allows no ordering of jsonb. */
    public static Expression rewriteComparison(Expression node) {
        boolean comparesJsonb = (node instanceof Expression.Comparison comparison
                        && comparison.left().type().equals(SqlType.JSONB))
                || (node instanceof Expression.InList list
                        && list.operand().type().equals(SqlType.JSONB));
        return comparesJsonb ? Expressions.mapOperands(node, JsonbEquality::createKey) : node;
    }

    public static Expression.Call createKey(Expression json) {
        return new Expression.Call(FunctionCatalog.resolveScalar(KEY_FUNCTION, List.of(SqlType.JSONB)), List.of(json));
    }
}
