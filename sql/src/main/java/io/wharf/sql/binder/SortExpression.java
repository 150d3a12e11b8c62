package io.wharf.sql.binder;

import io.wharf.sql.plan.Expression;
import java.util.List;
import java.util.function.UnaryOperator;

/** A sort key whose expression has no symbol yet. */
record SortExpression(Expression expression, boolean descending, boolean nullsFirst) {
    static List<SortExpression> mapAll(List<SortExpression> keys, UnaryOperator<Expression> mapper) {
        return keys.stream()
                .map(key -> new SortExpression(mapper.apply(key.expression), key.descending, key.nullsFirst))
                .toList();
    }
}
