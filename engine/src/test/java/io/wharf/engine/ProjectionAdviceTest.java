package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.io.Resources;
import io.wharf.common.WharfException;
import io.wharf.executor.local.cache.ColumnCache;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Declares what {@code wharf_index_advice} prints for the queries of dashboard tools, and checks what each then reads. */
@Tag("slow")
class ProjectionAdviceTest extends ProjectionTestBase {
    private static final String ADVICE_SQL = "SELECT definition FROM wharf_index_advice ORDER BY 1";

    @Override
    boolean hasColumnCache() {
        return true;
    }

    @Test
    void advisesProjectionsThatServeEachDashboard() throws IOException {
        local.execute(readResource("freight-schema.sql"));
        ColumnCache cache = cluster.getLocalExecutor(0).getColumnCache();
        cache.setMinAdvisedRowCount(100);
        cluster.getEngine(0).supplySystemTable("wharf_index_advice", cache::listUnindexedScans);
        Map<String, String> expectedSourcesBySql = new LinkedHashMap<>();
        Pattern.compile("\\{(\\d+)}")
                .matcher(readResource("freight-dashboards.txt"))
                .replaceAll(days -> LocalDate.now(ZoneOffset.UTC)
                        .minusDays(Long.parseLong(days.group(1)))
                        .toString())
                .lines()
                .filter(line -> !line.startsWith("--"))
                .map(line -> line.split(" \\| ", 2))
                .forEach(fields -> expectedSourcesBySql.put(fields[1], fields[0]));
        for (int run = 0; run < 2; run++) {
            expectedSourcesBySql.keySet().forEach(local::query);
        }

        List<String> definitions = local.query(ADVICE_SQL);

        local.execute("CREATE ROLE advice_reader LOGIN");
        local.execute("GRANT SELECT ON legs TO advice_reader");
        assertThat(definitions).hasSizeBetween(1, 5).anyMatch(definition -> definition.contains("price < 100"));
        assertThat(openSession(0, "advice_reader").query(ADVICE_SQL))
                .isNotEmpty()
                .noneMatch(definition -> definition.contains("price < 100"));
        definitions.forEach(local::execute);
        assertThat(local.query(ADVICE_SQL)).isEmpty();
        assertThat(definitions)
                .anyMatch(definition -> definition.contains("(shipper_id, booked_at) INCLUDE (arrived_at, id)"));

        local.execute("UPDATE legs SET state = 'cancelled', price = price + 1, distance_km = 0.5 WHERE id % 50 = 0");
        // The transaction gives a query and its scan the same now().
        local.execute("BEGIN");
        SoftAssertions.assertSoftly(softly -> expectedSourcesBySql.forEach(
                (sql, source) -> softly.check(() -> assertAnswer(local, sql, "\\w+: " + source))));
        local.execute("COMMIT");
    }

    @Test
    void namesTheProjectionInARefusalUnlessAViewHidesRows() {
        local.execute("CREATE ROLE hint_reader LOGIN");
        local.execute("""
            CREATE TABLE events AS SELECT n AS amount, date '2024-01-01' + n % 90 AS day FROM generate_series(1, 5000) n;
            CREATE VIEW visible AS SELECT * FROM events WHERE amount > 1234;
            CREATE TABLE unread AS SELECT n AS id FROM generate_series(1, 5000) n;
            GRANT SELECT ON visible, unread TO hint_reader""");
        cluster.compactTables(databaseName);
        cluster.getLocalExecutor(1).getColumnCache().setMinAdvisedRowCount(100);
        TestSession reader = openSession(1, "hint_reader");
        reader.execute("SET read_consistency = strong");
        String sql =
                "SELECT (SELECT count(*) FROM visible WHERE day > '2024-01-02'), (SELECT id FROM unread WHERE id = $1)";
        for (TestSession session : List.of(remote, reader)) {
            session.execute(session.prepare(sql), -1L);
        }
        cluster.beforeRead = key -> {
            if (key.endsWith(".parquet")) {
                throw WharfException.createOverloaded("injected overload", Duration.ofSeconds(1));
            }
        };
        try {
            assertThat(getRefusalHint(remote, sql))
                    .startsWith("retry_after_ms=1000. To avoid the scan: CREATE INDEX")
                    .contains("1234");
            assertThat(getRefusalHint(reader, sql)).isEqualTo("retry_after_ms=1000");
        } finally {
            cluster.beforeRead = _ -> {};
        }
    }

    private static String getRefusalHint(TestSession session, String sql) {
        return String.valueOf(
                catchThrowableOfType(WharfException.class, () -> session.execute(session.prepare(sql), 7L))
                        .getHint());
    }

    private static String readResource(String name) throws IOException {
        return Resources.toString(Resources.getResource(ProjectionAdviceTest.class, name), StandardCharsets.UTF_8);
    }
}
