package io.wharf.duckdb;

import io.wharf.data.SqlType;
import io.wharf.data.vector.RowBatch;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;

/**
 * The allow-list of DuckDB's optimizer rules. Several other rules give wrong answers, and a rule that a new version adds
 * stays disabled. {@code journal/duckdb-allow-lists.md} and {@code journal/bugs/queries/distinct-on-join-filter.md} have the faults and the cost.
 */
final class OptimizerRules {
    static final Set<String> ENABLED_RULES = Set.of(
            "build_side_probe_side",
            "column_lifetime",
            "cte_filter_pusher",
            "cte_inlining",
            "deliminator",
            "empty_result_pullup",
            "expression_rewriter",
            "filter_pushdown",
            "grouping_sets",
            "in_clause",
            // Sound from version 2.0.1 on, which stops at DISTINCT ON, limits and the nullable side of a join.
            "join_filter_pushdown",
            "join_order",
            // Sound only without its scan filter, which the printed sort keys prevent.
            "top_n",
            "unused_columns");

    private OptimizerRules() {}

    /** Disables all other rules in the instance of {@code connection}, whose configuration must not be locked yet. */
    static void restrictRules(DuckDbConnection connection) {
        StringJoiner disabledRules = new StringJoiner(",");
        for (RowBatch rules : connection
                .query("SELECT name FROM duckdb_optimizers()", List.of(SqlType.TEXT))
                .readAllBatches()) {
            for (int index = 0; index < rules.rowCount(); index++) {
                if (rules.getColumn(0).getValue(index) instanceof String name && !ENABLED_RULES.contains(name)) {
                    disabledRules.add(name);
                }
            }
        }
        // The operator cache fails an assertion if a CASE passes on a join's dictionary for only some chunks.
        connection.execute("SET GLOBAL enable_caching_operators = false");
        connection.execute("SET GLOBAL delim_join_as_cte = false; SET GLOBAL disabled_optimizers = "
                + DuckDbTypes.quoteString(disabledRules.toString()));
    }
}
