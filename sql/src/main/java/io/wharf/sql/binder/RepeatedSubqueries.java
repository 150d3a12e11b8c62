package io.wharf.sql.binder;

import io.wharf.sql.function.Volatility;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.SubqueryMatcher;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Supplier;

/**
 * Makes the occurrences of a subquery in one SELECT equal, so that DISTINCT, GROUP BY and ORDER BY can match them. Each binding
 * of it has its own symbols.
 */
final class RepeatedSubqueries {
    /** As in PostgreSQL, subqueries with different {@code relationNames} are different grouping keys. */
    private record Binding(Expression subquery, List<String> relationNames) {}

    private final IdentityHashMap<Scope, List<Binding>> bindingsByScope = new IdentityHashMap<>(0);
    private final List<String> relationNames = new ArrayList<>();

    /** Must be called for the FROM clause of each SELECT. */
    void recordRelationNames(Namespace namespace) {
        namespace.relations().forEach(relation -> relationNames.add(relation.name()));
    }

    /** Binds a subquery, or the call of a function that may have some. Unless it is volatile, returns the first equivalent one of {@code scope}. */
    Expression internSubquery(Scope scope, Supplier<Expression> bindSubquery) {
        int firstNameIndex = relationNames.size();
        Expression subquery = bindSubquery.get();
        if (!Expressions.anyMatch(subquery, node -> Expressions.getSubquery(node) != null)
                || Expressions.getVolatility(subquery) == Volatility.VOLATILE) {
            return subquery;
        }
        List<String> names = List.copyOf(relationNames.subList(firstNameIndex, relationNames.size()));
        List<Binding> bindings = bindingsByScope.computeIfAbsent(scope, _ -> new ArrayList<>());
        for (Binding earlier : bindings) {
            if (earlier.relationNames.equals(names) && SubqueryMatcher.areEquivalent(earlier.subquery, subquery)) {
                return earlier.subquery;
            }
        }
        bindings.add(new Binding(subquery, names));
        return subquery;
    }
}
