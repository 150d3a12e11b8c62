package io.wharf.server.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HistorySummaryTest {
    @Test
    void ranksTextsByTheTotalOfTheirExecutionsAmongManyOthers() {
        HistorySummary summary = new HistorySummary();
        for (long index = 0; index < 100_000; index++) {
            summary.addRow(createRow("rare " + index, index % 1000 == 0 ? 2000 : 1, index));
            if (index % 500 == 0) {
                summary.addRow(createRow("frequent", 150, index));
            }
        }

        assertThat(summary.listCostliestStatements()).hasSize(20);
        assertThat(summary.listCostliestStatements().getFirst())
                .containsAllEntriesOf(Map.of(
                        "query",
                        "frequent",
                        "calls",
                        200L,
                        "total_ms",
                        30_000.0,
                        "max_ms",
                        150.0,
                        "last_end",
                        99_500L));
    }

    @Test
    void ranksDefinitionsWithOtherStatements() {
        HistorySummary summary = new HistorySummary();
        Map<String, Object> definition = new HashMap<>(createRow("CREATE TABLE copy AS TABLE source", 900, 1));
        definition.put("kind", "definition");
        summary.addRow(createRow("SELECT ?", 5, 2));
        summary.addRow(definition);

        assertThat(summary.listCostliestStatements())
                .extracting(row -> row.get("query"))
                .containsExactly("CREATE TABLE copy AS TABLE source", "SELECT ?");
        assertThat(summary.listRecentDefinitions()).containsExactly(definition);
    }

    @Test
    void keepsTheNewestErrors() {
        HistorySummary summary = new HistorySummary();
        for (long index = 0; index < 100; index++) {
            Map<String, Object> row = new HashMap<>(createRow("failing", 1, index * 37 % 100));
            row.put("error_code", "22012");
            summary.addRow(row);
        }

        assertThat(summary.listRecentErrors())
                .extracting(row -> row.get("last_end"))
                .hasSize(20)
                .startsWith(99L)
                .endsWith(80L);
    }

    private static Map<String, Object> createRow(String text, double millis, long endMicros) {
        return Map.of(
                "kind",
                "statement",
                "query",
                text,
                "calls",
                1L,
                "total_ms",
                millis,
                "max_ms",
                millis,
                "last_end",
                endMicros);
    }
}
