package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Constants that do not reach DuckDB as plain literals. */
@EnabledOnOs(OS.LINUX)
class PrintedConstantTest extends EngineTestBase {
    private static final Pattern PEAK_MEMORY = Pattern.compile("VmHWM:\\s+(\\d+)");
    private static final String LARGE_ARRAY = IntStream.rangeClosed(1, 100_000)
            .mapToObj(Integer::toString)
            .collect(Collectors.joining(",", "'{", ",NULL}'::int[]"));

    private final List<ProcessHandle> earlierChildren =
            ProcessHandle.current().children().toList();

    @BeforeEach
    void selectGeneralExecutor() {
        local.execute("SET enable_local_executor = off");
    }

    /** A worker needs over 1.5 GB to parse the elements of two large arrays. */
    @AfterEach
    void checkPeakMemoryOfWorkers() throws IOException {
        List<ProcessHandle> workers = ProcessHandle.current()
                .children()
                .filter(child -> !earlierChildren.contains(child))
                .toList();
        assertThat(workers).isNotEmpty();
        for (ProcessHandle worker : workers) {
            Matcher peak = PEAK_MEMORY.matcher(Files.readString(Path.of("/proc/" + worker.pid() + "/status")));
            assertThat(peak.find()).isTrue();
            assertThat(Long.parseLong(peak.group(1))).as("peak memory in KiB").isLessThan(1 << 20);
        }
    }

    @Test
    void unnestsLargeArrays() {
        assertThat(local.queryValue(
                        "SELECT count(*) || ' ' || sum(a + b) FROM unnest(%1$s, %1$s) u(a, b)".formatted(LARGE_ARRAY)))
                .isEqualTo("100001 10000100000");
    }

    @Test
    void searchesLargeArrays() {
        assertThat(local.queryValue("""
                SELECT count(*) || ' ' || count(i <> ALL (%1$s))
                FROM generate_series(99998, 100009) i WHERE i - 5 = ANY (%1$s)""".formatted(LARGE_ARRAY))).isEqualTo("8 3");
    }

    @Test
    void largeArrayGuardsComputedColumn() {
        assertThat(local.queryValue(
                        "SELECT max(ratio) FROM (SELECT i, 100 / i AS ratio FROM generate_series(0, 9) i) r WHERE i = ANY ("
                                + LARGE_ARRAY + ")"))
                .isEqualTo("100");
    }

    @Test
    void longListGuardsTableFunctionsAndJoinKeys() {
        local.execute("""
                CREATE TABLE raw AS SELECT i % 500 AS customer, i < 0 AS is_public, CASE WHEN i % 500 = 0 THEN 'secret' ELSE '1' END AS codes
                FROM generate_series(1, 5000) i""");
        String items = IntStream.rangeClosed(1, 101).mapToObj(Integer::toString).collect(Collectors.joining(","));
        for (String query : List.of(
                "SELECT sum(code) FROM raw, unnest(string_to_array(codes, ',')::int[]) code WHERE is_public OR customer IN (%s)",
                """
                SELECT sum(code) FROM (SELECT * FROM raw JOIN generate_series(1, 3) code ON codes::int = code) r
                WHERE is_public OR customer IN (%s)""", """
                SELECT sum(code) FROM (
                    SELECT code, CASE WHEN is_public THEN true ELSE customer IN (%s) END AS is_visible
                    FROM raw, unnest(string_to_array(codes, ',')::int[]) code) r WHERE is_visible""")) {
            assertThat(local.queryValue(query.formatted(items))).as(query).isEqualTo("1010");
        }
    }

    @Test
    void equalIntervalsKeepNullsOfCorrelatedSubqueriesApart() {
        local.execute(
                "CREATE TABLE orders AS SELECT i AS customer, 1 AS product, date '2024-06-01' AS day FROM generate_series(1, 100) i");
        local.execute("CREATE TABLE refunds AS SELECT customer, nullif(customer, 50) % 2 AS product, day FROM orders");
        assertThat(local.queryValue("""
                SELECT count(*) FROM orders o WHERE day + interval '1 month' < date '2024-08-01' AND product NOT IN (
                    SELECT product FROM refunds r WHERE r.customer = o.customer AND r.day < o.day + interval '30 days')""")).isEqualTo("49");
    }
}
