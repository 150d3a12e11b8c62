package io.wharf.sql.ast;

import io.wharf.sql.plan.Plan;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A query as written. {@code limit} and {@code skip} are the LIMIT and OFFSET expressions. */
public record QuerySyntax(
        @Nullable WithClause with,
        Body body,
        List<SortItem> orderBy,
        @Nullable ExpressionSyntax limit,
        @Nullable ExpressionSyntax skip)
        implements StatementSyntax {
    public static QuerySyntax of(Body body) {
        return new QuerySyntax(null, body, List.of(), null, null);
    }

    /** Returns whether the query is only its body. */
    public boolean isBare() {
        return with == null && orderBy.isEmpty() && limit == null && skip == null;
    }

    public sealed interface Body {}

    /**
     * A SELECT up to its WINDOW clause.
     *
     * @param distinctOn null without DISTINCT, and empty for a plain DISTINCT
     * @param groupingSets null without GROUP BY; ROLLUP and CUBE are already expanded
     */
    public record Select(
            @Nullable List<ExpressionSyntax> distinctOn,
            List<SelectItem> items,
            List<TableSyntax> from,
            @Nullable ExpressionSyntax where,
            @Nullable List<List<ExpressionSyntax>> groupingSets,
            boolean distinctGroupingSets,
            @Nullable ExpressionSyntax having,
            Map<String, WindowSyntax> windows)
            implements Body {
        public Select withItems(List<SelectItem> newItems) {
            return new Select(distinctOn, newItems, from, where, groupingSets, distinctGroupingSets, having, windows);
        }
    }

    public record ValuesList(List<List<ExpressionSyntax>> rows) implements Body {}

    public record Combination(Plan.SetOperator operator, boolean all, QuerySyntax left, QuerySyntax right, int offset)
            implements Body {}

    public record SelectItem(
            ExpressionSyntax expression, @Nullable String alias) {}

    public record SortItem(ExpressionSyntax expression, boolean descending, boolean nullsFirst) {}

    public record WithClause(boolean recursive, List<NamedQuery> queries) {}

    /** {@code query} is a query or a write. */
    public record NamedQuery(
            Identifier name, List<Identifier> columnNames, boolean materialized, StatementSyntax query) {}
}
