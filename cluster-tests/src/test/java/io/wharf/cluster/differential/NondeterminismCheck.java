package io.wharf.cluster.differential;

import com.google.common.base.Splitter;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;

/** Decides whether a query's differing result is valid, by running equivalent queries on PostgreSQL. */
record NondeterminismCheck(Oracle oracle, QueryText query, Outcome expected, Outcome actual) {
    private static final Splitter COLUMN_SPLITTER = Splitter.onPattern("(?<='|NULL) \\| (?='|NULL)");
    private static final Pattern DECIMAL_NUMBER = Pattern.compile("\\d+(\\.\\d+)?(e[+-]\\d+)?");
    private static final int REPEATED_RUN_COUNT = 20;
    private static final MathContext FLOAT_PRECISION = new MathContext(12);
    private static final List<String> PLANNER_SETTINGS = List.of(
            "SET enable_hashagg = off; SET enable_hashjoin = off; SET enable_nestloop = off",
            "SET enable_sort = off; SET enable_mergejoin = off; SET enable_nestloop = off; SET enable_indexscan = off",
            "SET enable_hashjoin = off; SET enable_mergejoin = off; SET join_collapse_limit = 1");

    @FunctionalInterface
    interface Oracle {
        /** Runs {@code setupSql}, then {@code sql} in read-only mode, and rolls both back. */
        Outcome runQuery(String setupSql, String sql) throws SQLException, IOException;
    }

    /** Returns the verdict that explains the difference, or {@code verdict} if there is none. */
    Verdict refineVerdict(Verdict verdict) throws SQLException, IOException {
        if (query.callsRandomFunction() && (verdict == Verdict.OTHER_ROWS || verdict == Verdict.OTHER_ORDER)) {
            // The oracle is read-only, so it cannot repeat a write.
            if (!query.isQuery()) {
                return Verdict.SERVER_SPECIFIC;
            }
            if (matchesRepeatedRuns()) {
                return Verdict.UNSPECIFIED;
            }
        }
        if (!query.isQuery()) {
            return verdict;
        }
        return switch (verdict) {
            case ACCEPTED -> matchesAnotherPlan() ? Verdict.PLAN_DEPENDENT_ERROR : verdict;
            case OTHER_ORDER, OTHER_ROWS -> refineRowVerdict(verdict);
            default -> verdict;
        };
    }

    private boolean matchesRepeatedRuns() throws SQLException, IOException {
        List<Outcome> outcomes = new ArrayList<>();
        for (int run = 0; run < REPEATED_RUN_COUNT; run++) {
            outcomes.add(oracle.runQuery("", query.sql()));
        }
        outcomes.removeIf(Outcome::isError);
        return !isInvariant(outcomes, Outcome::lines) && matchesInvariants(outcomes);
    }

    private boolean matchesAnotherPlan() throws SQLException, IOException {
        // Only cardinality violations and data exceptions depend on the order of evaluation.
        if (!expected.sqlState().matches("2[12]...")) {
            return false;
        }
        List<Outcome> outcomes = runWithOtherPlansAndInputOrders(query.sql());
        outcomes.addAll(runWithOtherPlansAndInputOrders(query.addOptimizationFences()));
        return outcomes.contains(actual);
    }

    private Verdict refineRowVerdict(Verdict verdict) throws SQLException, IOException {
        QueryText unlimited = query.removeRowLimit();
        int columnCount = getColumns().size();
        Outcome ascending = oracle.runQuery("", unlimited.appendSortKeys(columnCount, "ASC"));
        Outcome descending = oracle.runQuery("", unlimited.appendSortKeys(columnCount, "DESC"));
        if (!ascending.isError()
                && !descending.isError()
                && matchesExceptForTies(getRows(ascending), getRows(descending))) {
            return Verdict.TIED_ROWS;
        }
        List<Outcome> outcomes = runWithOtherPlansAndInputOrders(unlimited.sql());
        outcomes.addAll(List.of(ascending, descending));
        outcomes.removeIf(Outcome::isError);
        boolean isUnspecified = !isInvariant(outcomes, outcome -> ImmutableMultiset.copyOf(getRows(outcome)));
        return isUnspecified && matchesInvariants(outcomes) ? Verdict.UNSPECIFIED : verdict;
    }

    /**
     * Returns whether each actual row belongs to the group of tied rows at its index. The arguments are the unlimited
     * result with ties broken in opposite directions, so a group ends wherever their prefixes hold the same rows.
     */
    private boolean matchesExceptForTies(List<String> ascending, List<String> descending)
            throws SQLException, IOException {
        List<String> actualRows = getRows(actual);
        if (actualRows.size() != getRows(expected).size()
                || !HashMultiset.create(ascending).equals(HashMultiset.create(descending))) {
            return false;
        }
        int offset = ascending.size()
                - getRows(oracle.runQuery(
                                "",
                                "SELECT generate_series(1, %d) OFFSET %s"
                                        .formatted(ascending.size(), query.getOffsetSql())))
                        .size();
        Map<String, Integer> countDifferences = new HashMap<>();
        int matchedRowCount = 0;
        for (int index = 0, groupStart = 0; index < ascending.size(); index++) {
            countDifferences.merge(ascending.get(index), 1, Integer::sum);
            countDifferences.merge(descending.get(index), -1, Integer::sum);
            countDifferences.remove(ascending.get(index), 0);
            countDifferences.remove(descending.get(index), 0);
            if (countDifferences.isEmpty()) {
                Multiset<String> group = HashMultiset.create(ascending.subList(groupStart, index + 1));
                for (; matchedRowCount < Math.min(actualRows.size(), index + 1 - offset); matchedRowCount++) {
                    if (!group.remove(actualRows.get(matchedRowCount))) {
                        return false;
                    }
                }
                groupStart = index + 1;
            }
        }
        return matchedRowCount == actualRows.size();
    }

    /** Checks the actual row count and the values of each column, unless they vary among {@code outcomes}. */
    private boolean matchesInvariants(List<Outcome> outcomes) {
        List<String> columns = getColumns();
        for (int index = 0; index < columns.size(); index++) {
            int columnIndex = index;
            boolean isFloat = columns.get(index).matches(".* _?float[48]");
            Function<Outcome, List<String>> getValues = outcome -> getRows(outcome).stream()
                    .map(row -> COLUMN_SPLITTER.splitToList(row).get(columnIndex))
                    .map(value -> isFloat ? roundNumbers(value) : value)
                    .toList();
            Function<Outcome, Multiset<String>> countValues = getValues.andThen(ImmutableMultiset::copyOf);
            if (isInvariant(outcomes, countValues)
                    && !Multisets.containsOccurrences(
                            countValues.apply(outcomes.getFirst()), countValues.apply(actual))) {
                return false;
            }
            if (query.isOrdered()
                    && isInvariant(outcomes, getValues)
                    && !isInvariant(List.of(expected, actual), getValues)) {
                return false;
            }
        }
        return actual.lines().size() == expected.lines().size()
                || !isInvariant(outcomes, outcome -> outcome.lines().size());
    }

    private List<String> getColumns() {
        return Splitter.on(" | ").splitToList(expected.lines().getFirst());
    }

    private List<Outcome> runWithOtherPlansAndInputOrders(String sql) throws SQLException, IOException {
        List<Outcome> outcomes = new ArrayList<>(List.of(oracle.runQuery("", sql)));
        for (String settings : PLANNER_SETTINGS) {
            outcomes.add(oracle.runQuery(settings, sql));
        }
        for (String sortKey : List.of("id DESC", "md5(id::text)", "sha256(id::text::bytea)")) {
            outcomes.add(oracle.runQuery(createReorderingSql(sql, sortKey), sql));
        }
        return outcomes;
    }

    /** Returns statements that rewrite the tables of {@code sql}, which EXPLAIN locks, in the order of {@code sortKey}. */
    private static String createReorderingSql(String sql, String sortKey) {
        return """
            EXPLAIN %s;
            DO $$ DECLARE name regclass; BEGIN
              FOR name IN SELECT oid FROM pg_class WHERE relkind = 'r' AND relnamespace <> 'pg_catalog'::regnamespace
                  AND oid IN (SELECT relation FROM pg_locks WHERE pid = pg_backend_pid()) LOOP
                EXECUTE format('WITH deleted (content, id) AS (DELETE FROM %%s old_row RETURNING old_row, ctid)
                    INSERT INTO %%1$s OVERRIDING SYSTEM VALUE SELECT (content).* FROM deleted ORDER BY %s', name);
              END LOOP;
            END $$;
            SET enable_indexscan = off""".formatted(sql, sortKey);
    }

    private static boolean isInvariant(List<Outcome> outcomes, Function<Outcome, ?> getProperty) {
        return outcomes.stream().map(getProperty).distinct().count() <= 1;
    }

    private static String roundNumbers(String value) {
        return DECIMAL_NUMBER
                .matcher(value)
                .replaceAll(number -> new BigDecimal(number.group(), FLOAT_PRECISION)
                        .stripTrailingZeros()
                        .toString());
    }

    private static List<String> getRows(Outcome outcome) {
        return outcome.lines().subList(1, outcome.lines().size());
    }
}
