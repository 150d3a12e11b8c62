package io.wharf.server.console;

import com.google.common.collect.MinMaxPriorityQueue;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.Stream;

/** Reduces any number of rows of {@code wharf_query_history} to those of the console, in bounded memory. */
final class HistorySummary {
    private static final int MAX_ROW_COUNT = 20;

    /** Above this number of statements, the half with the least time is forgotten. */
    private static final int MAX_STATEMENT_COUNT = 10_000;

    private static final Comparator<Map<String, Object>> BY_RECENCY =
            Comparator.comparingLong(row -> -getLong(row, "last_end"));

    private final Map<List<Object>, Map<String, Object>> totalsByStatement = new HashMap<>();
    private final Queue<Map<String, Object>> errors = createRecentQueue();
    private final Queue<Map<String, Object>> definitions = createRecentQueue();

    void addRow(Map<String, Object> row) {
        if (row.containsKey("error_code")) {
            errors.add(row);
        }
        if ("definition".equals(row.get("kind"))) {
            definitions.add(row);
        }
        if (!"login".equals(row.get("kind"))) {
            totalsByStatement.merge(selectKey(row), row, HistorySummary::addTotals);
            if (totalsByStatement.size() > MAX_STATEMENT_COUNT) {
                sortStatements()
                        .skip(MAX_STATEMENT_COUNT / 2)
                        .toList()
                        .forEach(total -> totalsByStatement.remove(selectKey(total)));
            }
        }
    }

    /** Each row has all executions of one text by one user, in one group and database. */
    List<Map<String, Object>> listCostliestStatements() {
        return sortStatements().limit(MAX_ROW_COUNT).toList();
    }

    List<Map<String, Object>> listRecentErrors() {
        return errors.stream().sorted(BY_RECENCY).toList();
    }

    List<Map<String, Object>> listRecentDefinitions() {
        return definitions.stream().sorted(BY_RECENCY).toList();
    }

    private Stream<Map<String, Object>> sortStatements() {
        return totalsByStatement.values().stream()
                .sorted(Comparator.comparingDouble(row -> -getDouble(row, "total_ms")));
    }

    private static Queue<Map<String, Object>> createRecentQueue() {
        return MinMaxPriorityQueue.orderedBy(BY_RECENCY)
                .maximumSize(MAX_ROW_COUNT)
                .create();
    }

    private static List<Object> selectKey(Map<String, Object> row) {
        return Stream.of("group_name", "datname", "usename", "query")
                .map(name -> row.getOrDefault(name, ""))
                .toList();
    }

    private static Map<String, Object> addTotals(Map<String, Object> first, Map<String, Object> second) {
        Map<String, Object> total = new HashMap<>(first);
        total.put("calls", getLong(first, "calls") + getLong(second, "calls"));
        total.put("rows", getLong(first, "rows") + getLong(second, "rows"));
        total.put("total_ms", getDouble(first, "total_ms") + getDouble(second, "total_ms"));
        total.put("max_ms", Math.max(getDouble(first, "max_ms"), getDouble(second, "max_ms")));
        total.put("last_end", Math.max(getLong(first, "last_end"), getLong(second, "last_end")));
        return total;
    }

    private static long getLong(Map<String, Object> row, String name) {
        return (Long) row.getOrDefault(name, 0L);
    }

    private static double getDouble(Map<String, Object> row, String name) {
        return (Double) row.getOrDefault(name, 0.0);
    }
}
