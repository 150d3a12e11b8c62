package io.wharf.sql.binder;

import io.wharf.common.WharfException;
import io.wharf.data.CastContext;
import io.wharf.data.SqlType;
import io.wharf.sql.function.FunctionCatalog;
import io.wharf.sql.plan.Determinism;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import java.util.List;
import java.util.stream.IntStream;

/** Turns the columns of a subquery that yields one row into scalar expressions. */
final class RowSubqueries {
    private static final SqlType TEXT_ARRAY = SqlType.createArray(SqlType.TEXT);

    private RowSubqueries() {}

    /** Returns whether one subquery for each column of {@code query} could choose different rows, or orders of them. */
    static boolean mayMixRows(BoundQuery query) {
        if (query.outputs().size() > 1 && Plans.isVolatile(query.input())) {
            throw WharfException.createUnsupported("a volatile function in a subquery that yields a row");
        }
        return query.outputs().size() > 1 && !Determinism.isRepeatable(query.input());
    }

    /** Returns the columns as elements of one subquery of their text forms. The executors give all its copies the same value. */
    static List<Expression> splitColumns(BindContext context, BoundQuery query) {
        List<Expression> outputs = query.outputs().stream()
                .map(context.getCoercions()::resolveUnknown)
                .toList();
        Expression texts = createSubquery(
                context,
                query.input(),
                new Expression.ArrayConstructor(
                        TEXT_ARRAY,
                        outputs.stream()
                                .map(output -> convertValue(output, SqlType.TEXT))
                                .toList()));
        return IntStream.range(0, outputs.size())
                .mapToObj(index -> convertValue(
                        selectElement(texts, index), outputs.get(index).type()))
                .toList();
    }

    /** {@code index} is 0 for the first element. */
    static Expression selectElement(Expression array, int index) {
        return new Expression.Call(
                FunctionCatalog.resolveScalar("array_subscript", List.of(array.type(), SqlType.INTEGER)),
                List.of(array, new Expression.Constant(SqlType.INTEGER, index + 1L)));
    }

    static Expression createSubquery(BindContext context, Plan input, Expression output) {
        return new Expression.ScalarSubquery(output.type(), Projection.projectOutputs(context, input, List.of(output)));
    }

    private static Expression convertValue(Expression value, SqlType type) {
        return value.type().equals(type) ? value : new Expression.Cast(type, value, CastContext.EXPLICIT);
    }
}
