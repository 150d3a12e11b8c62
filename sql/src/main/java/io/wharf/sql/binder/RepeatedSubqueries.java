package io.wharf.sql.binder;

import com.google.common.hash.HashCode;
import io.wharf.sql.ast.ExpressionSyntax;
import io.wharf.sql.function.Volatility;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;

/**
 * Makes the occurrences of a subquery in one SELECT equal, so that DISTINCT, GROUP BY and ORDER BY can match them. Each binding
 * of it has its own symbols.
 */
final class RepeatedSubqueries {
    private record Key(ExpressionSyntax.SubqueryKind kind, HashCode tokenDigest) {}

    private final IdentityHashMap<Scope, Map<Key, Expression>> firstBindings = new IdentityHashMap<>(0);

    /** Returns the first binding in {@code scope} of a subquery that is spelled as {@code syntax}, which may be {@code bound}. */
    Expression internSubquery(ExpressionSyntax.Subquery syntax, Scope scope, Expression bound) {
        HashCode digest = syntax.tokenDigest();
        return digest == null || Expressions.getVolatility(bound) == Volatility.VOLATILE
                ? bound
                : firstBindings
                        .computeIfAbsent(scope, _ -> new HashMap<>())
                        .computeIfAbsent(new Key(syntax.kind(), digest), _ -> bound);
    }
}
