package io.wharf.executor.local.runtime;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.executor.vector.Vectors;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Evaluates scalar, EXISTS and ARRAY subqueries: once if they are uncorrelated, otherwise once for each row. */
final class Subqueries {

    /** The first result of each subquery for its outer values. The binder and the planner copy subqueries, and the copies must agree. */
    private record Choices(Map<Expression, Map<List<Expression>, Optional<Object>>> valuesBySubquery) {}

    private Subqueries() {}

    static ColumnVector evaluateSubquery(Expression expression, Plan query, Rows rows, Execution execution) {
        Subquery subquery = execution.getSubquery(query);
        Map<List<Expression>, Optional<Object>> firstValues = subquery.breaksTies()
                ? execution
                        .memoize(Choices.class, Choices.class, () -> new Choices(new HashMap<>()))
                        .valuesBySubquery()
                        .computeIfAbsent(expression, _ -> new HashMap<>())
                : null;
        if (subquery.outerSymbols().isEmpty()) {
            return execution.memoize(
                    expression,
                    ColumnVector.class,
                    () -> Vectors.createSingleton(
                            expression.type(),
                            keepFirstValue(
                                    computeValue(
                                            expression,
                                            query,
                                            subquery.operator().execute(execution)),
                                    firstValues,
                                    List::of)));
        }
        VectorBuilder builder = new VectorBuilder(expression.type(), rows.getRowCount());
        subquery.executeForEachRow(
                rows,
                execution,
                (result, index) -> builder.appendValue(keepFirstValue(
                        computeValue(expression, query, result),
                        firstValues,
                        () -> subquery.listOuterValues(rows, index, execution))));
        return builder.build();
    }

    private static @Nullable Object keepFirstValue(
            @Nullable Object value,
            @Nullable Map<List<Expression>, Optional<Object>> firstValues,
            Supplier<List<Expression>> outerValues) {
        return firstValues == null
                ? value
                : firstValues
                        .computeIfAbsent(outerValues.get(), _ -> Optional.ofNullable(value))
                        .orElse(null);
    }

    private static @Nullable Object computeValue(Expression expression, Plan query, Rows result) {
        if (expression instanceof Expression.Exists) {
            return result.getRowCount() > 0;
        }
        ColumnVector values = result.getColumns(query.outputs()).getColumn(0);
        if (expression instanceof Expression.ArraySubquery) {
            return IntStream.range(0, values.size()).mapToObj(values::getValue).toList();
        }
        if (values.size() > 1) {
            throw new WharfException(
                    SqlState.CARDINALITY_VIOLATION, "more than one row returned by a subquery used as an expression");
        }
        return values.size() == 0 ? null : values.getValue(0);
    }
}
