package io.wharf.sql.function;

import io.wharf.data.SqlType;
import java.util.List;

/**
 * How DuckDB computes an aggregate or window function: native aggregates, and a scalar function of their results.
 *
 * @param finisher takes one argument for each part
 */
public record AggregateForm(List<Part> parts, ScalarFunction finisher) {
    /**
     * One native aggregate call.
     *
     * @param sqlTemplate as in {@link ScalarFunction}; {@code {key0}} is argument 0 in a form that compares as in
     *     PostgreSQL. DISTINCT belongs after the first parenthesis, and ORDER BY before the last. If a part reads
     *     {@code {descending}}, the direction of the sort key, the finisher orders the values and no part gets ORDER BY
     */
    public record Part(String sqlTemplate, SqlType type) {}
}
