package io.wharf.executor.general;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.data.SqlType;
import io.wharf.table.state.DatabaseState;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Scans a table of three files, with ids 1 to 30,000, and a tail with ids 30,001 to 30,100. */
@Tag("slow")
class TableScanTest {
    private static TestDatabase database;

    @BeforeAll
    static void openDatabase(@TempDir Path directory) {
        database = new TestDatabase(directory, settings -> settings);
    }

    @BeforeEach
    void createTable() {
        database.dropAllTables();
        database.setTimeZone("UTC");
        database.executeStatement("CREATE TABLE t (id int PRIMARY KEY, code text, day date)");
        for (int first = 1; first <= 30_001; first += TestDatabase.FILE_ROW_COUNT) {
            database.executeStatement(
                    "INSERT INTO t SELECT i, i, date '2020-01-01' + i / 1000 FROM generate_series(%d, least(%d + 9999, 30100)) i"
                            .formatted(first, first));
        }
    }

    @AfterAll
    static void closeDatabase() {
        database.close();
    }

    @Test
    void appliesDeletesAndUpdatesToFilesAndTail() {
        database.executeStatement("DELETE FROM t WHERE id % 10 = 0 AND id > 10000");
        database.executeStatement("UPDATE t SET code = 'new' WHERE id IN (1, 15001, 30001)");
        assertThat(database.runQuery("SELECT count(*) FROM t")).isEqualTo("28090");
        assertThat(database.runQuery(
                        "SELECT id, code FROM t WHERE id IN (1, 2, 10000, 10010, 15001, 30001, 30010) ORDER BY id"))
                .isEqualTo("1|new; 2|2; 10000|10000; 15001|new; 30001|new");
    }

    @Test
    void readsTailThatChangesAfterTheWorkerHasCachedIt() {
        String sql = "SELECT count(*), count(code), max(code) FROM t WHERE id > 30000";
        DatabaseState original = database.getState();
        assertThat(database.runQuery(sql)).isEqualTo("100|100|30100");
        database.executeStatement("INSERT INTO t VALUES (40000, 'b'), (40001, NULL)");
        assertThat(database.runQuery(sql)).isEqualTo("102|101|b");
        database.executeStatement("DELETE FROM t WHERE id = 40000");
        assertThat(database.runQuery(sql)).isEqualTo("101|100|30100");
        database.setState(original);
        assertThat(database.runQuery(sql)).isEqualTo("100|100|30100");
        database.executeStatement("INSERT INTO t VALUES (40000, 'a')");
        assertThat(database.runQuery(sql)).isEqualTo("101|101|a");
    }

    @Test
    void readsNoCachedValueOfRolledBackColumn() {
        DatabaseState original = database.getState();
        for (String missingValue : List.of("1", "2")) {
            database.setState(original);
            database.addColumn("t", "added", SqlType.INTEGER, missingValue);
            assertThat(database.runQuery("SELECT DISTINCT added FROM t")).isEqualTo(missingValue);
        }
    }

    @Test
    void sendsDeepestJavaExpressionFromVirtualThread() {
        String sql = "SELECT (id::numeric" + " / 1.0".repeat(480) + ")::int FROM t WHERE id = 7";
        assertThat(CompletableFuture.supplyAsync(() -> database.runQuery(sql), Thread::startVirtualThread)
                        .join())
                .isEqualTo("7");
    }

    @Test
    void readsEveryTypeFromFiles() {
        String values = """
                true, 1::int2, 1.5::real, 1.50::numeric, 2.5::numeric(4,1), 2.5::numeric(30,2), 'a'::char(2), time '10:00:00.5', \
                timestamp '1960-01-01 10:00', timestamptz 'infinity', interval '-1 mon 2 days 0.000001 s', '\\x00ff'::bytea, \
                'ffffffff-0000-4000-8000-00000000000a'::uuid, '{"a": 1}'::jsonb, '{1.0,NULL}'::numeric[], '{1 day}'::interval[]""";
        database.executeStatement("""
                CREATE TABLE wide (a bool, b int2, c real, d numeric, e numeric(4,1), f numeric(30,2), g char(2), h time,
                    i timestamp, j timestamptz, k interval, l bytea, m uuid, n jsonb, o numeric[], p interval[])""");
        database.executeStatement("INSERT INTO wide SELECT " + values + " FROM generate_series(1, 2000)");
        assertThat(database.runQuery("SELECT DISTINCT * FROM wide")).isEqualTo(database.runQuery("SELECT " + values));
    }

    @Test
    void refusesInlineNumericThatNoFileCanHold() {
        database.executeStatement("CREATE TABLE ratios (ratio numeric)");
        assertThatThrownBy(() -> database.executeStatement("INSERT INTO ratios SELECT 1e1000 / 1.0"))
                .hasMessageStartingWith("numeric value 1" + "0".repeat(1000) + ".0 is out of range");
    }

    @Test
    void readsMissingValueOfAddedColumn() {
        database.addColumn("t", "amount", SqlType.NUMERIC, "1.50");
        database.executeStatement("UPDATE t SET amount = 2 WHERE id <= 5000");
        assertThat(database.runQuery("SELECT amount, count(*) FROM t GROUP BY 1 ORDER BY 1"))
                .isEqualTo("1.50|25100; 2|5000");
    }

    @Test
    void evaluatesNoExpressionOnDeletedRows() {
        database.executeStatement(
                "INSERT INTO t SELECT i, CASE WHEN i = 40001 THEN 'bad' ELSE '1' END FROM generate_series(40000, 45000) i");
        database.executeStatement("INSERT INTO t VALUES (50000, 'bad')");
        database.executeStatement("DELETE FROM t WHERE code = 'bad' OR id IN (7, 30007)");
        assertThat(database.runQuery("SELECT count(*) FROM t WHERE code::int = 1"))
                .isEqualTo("5001");
        assertThat(database.runQuery("SELECT count(*) FROM t WHERE 1 / (id - 7) = 1"))
                .isEqualTo("1");
        assertThat(database.runQuery(
                        "SELECT count(*) FROM (SELECT 1 / (id - 30007) AS q FROM t) s WHERE q = 1 AND q < 5"))
                .isEqualTo("1");
        assertThat(database.runQuery("SELECT count(*) FROM t a JOIN t b ON a.id = b.code::int WHERE a.id = 1"))
                .isEqualTo("5001");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            t WHERE id = 10000;                                 2; 1
            t WHERE 10000 < id;                                 3; 20100
            t WHERE id BETWEEN 10000 AND 10001;                 3; 2
            t WHERE id IN (5, 25000) OR id < 0;                 3; 2
            t WHERE id > 20000.5;                               2; 10100
            t WHERE id = ANY ('{5,6}');                         2; 2
            t WHERE id IN (25000, -1, 40000);                   2; 1
            t WHERE id IN (5, NULL, id + 1);                    4; 1
            t WHERE code = '25000';                             3; 1
            t WHERE id <> 5;                                    4; 30099
            t WHERE code IS NULL;                               1; 0
            t WHERE day >= timestamptz '2020-01-30 12:00';      2; 101
            (SELECT id AS key FROM t) s WHERE key = 3;          2; 1
            (SELECT id FROM t ORDER BY id LIMIT 5) s WHERE id > 20000; 4; 0
            t LEFT JOIN (VALUES (1)) v (x) ON id = 5;           4; 30100
            (VALUES (1)) v (x) LEFT JOIN t ON id = 5;           2; 1
            (VALUES (1)) v (x) LEFT JOIN t ON id = x WHERE id IS NULL; 4; 0
            """)
    void prunesFilesByStatistics(String source, int expectedSegmentCount, String expectedRowCount) {
        String sql = "SELECT count(*) FROM " + source;
        assertThat(database.explainQuery(sql).get(1))
                .startsWith("Scan on t: " + expectedSegmentCount + " of 4 segments");
        assertThat(database.runQuery(sql)).isEqualTo(expectedRowCount);
    }

    @Test
    void prunesFilesByParameters() {
        assertThat(database.explainQuery("SELECT code FROM t WHERE id = $1 + 1", 14_999L)
                        .get(1))
                .startsWith("Scan on t: 2 of 4");
        assertThat(database.runQuery("SELECT code FROM t WHERE id = $1 + 1", 14_999L))
                .isEqualTo("15000");
    }
}
