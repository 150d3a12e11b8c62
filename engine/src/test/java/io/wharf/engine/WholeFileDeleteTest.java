package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A DELETE takes a file without reading it if the file's statistics satisfy the condition. */
@Tag("slow")
class WholeFileDeleteTest extends EngineTestBase {
    private static final int FILE_COUNT = 6;
    private static final int ROWS_PER_FILE = 10_000;

    @BeforeEach
    void createTable() {
        local.execute(
                "CREATE TABLE events (id bigint PRIMARY KEY, at timestamptz, day date, kind text, part smallint)");
        for (int file = 0; file < FILE_COUNT; file++) {
            // File 3 has late rows, and file 4 has NULLs.
            local.execute("""
                    INSERT INTO events SELECT id, at, at::date, 'kind' || %1$d, %1$d FROM (
                        SELECT n AS id, CASE WHEN %1$d = 4 AND n %% 999 = 0 THEN NULL
                            ELSE timestamptz '2026-01-01' + (n - CASE WHEN %1$d = 3 AND n %% 999 = 0 THEN 25000 ELSE 0 END) * interval '1 minute' END AS at
                        FROM generate_series(%2$d, %3$d) n) AS rows""".formatted(file, file * ROWS_PER_FILE, (file + 1) * ROWS_PER_FILE - 1));
        }
        local.execute(
                "DELETE FROM events WHERE id % 7 = 0; UPDATE events SET kind = 'updated' WHERE id IN (1, 10001, 50002)");
    }

    @Test
    void readsNoCoveredFile() {
        assertThat(listReadFiles("DELETE FROM events WHERE id < 45000")).hasSize(1);

        assertThat(local.query("SELECT min(id), count(*) FROM events")).containsExactly("45000|12857");
    }

    @Test
    void matchesTheCountOfAQuery() {
        Random random = new Random(1);
        for (int index = 0; index < 40; index++) {
            String condition = createCondition(random)
                    + (random.nextBoolean() ? "" : (random.nextBoolean() ? " AND " : " OR ") + createCondition(random));
            remote.execute("BEGIN");
            List<String> expectedRows =
                    remote.query("SELECT count(*), sum(id) FROM events WHERE (%s) IS NOT TRUE".formatted(condition));
            String expectedTag = "DELETE " + remote.queryValue("SELECT count(*) FROM events WHERE " + condition);
            assertThat(remote.execute("DELETE FROM events WHERE " + condition).tag())
                    .as(condition)
                    .isEqualTo(expectedTag);
            assertThat(remote.query("SELECT count(*), sum(id) FROM events"))
                    .as(condition)
                    .isEqualTo(expectedRows);
            remote.execute("ROLLBACK");
        }
    }

    @Test
    void catchesUpWithConcurrentUpdatesAndCompaction() {
        remote.execute("BEGIN; DELETE FROM events WHERE part < 3");
        local.execute("UPDATE events SET kind = 'late' WHERE id IN (2, 20000)");
        cluster.compactTables(databaseName);
        local.execute("UPDATE events SET kind = 'later' WHERE id IN (3, 40000)");
        remote.execute("COMMIT");
        assertThat(local.query("SELECT min(id), count(*), count(*) FILTER (WHERE kind LIKE 'late%') FROM events"))
                .containsExactly("30000|25714|1");
    }

    @Test
    void dropsAPartitionWithoutReadingIt() {
        local.execute("""
                CREATE TABLE days (id int PRIMARY KEY) PARTITION BY RANGE (id);
                CREATE TABLE low PARTITION OF days FOR VALUES FROM (0) TO (20000);
                CREATE TABLE high PARTITION OF days FOR VALUES FROM (20000) TO (MAXVALUE)""");
        local.execute("INSERT INTO days SELECT generate_series(0, 19999)");
        local.execute("INSERT INTO days SELECT generate_series(20000, 39999)");
        local.execute("DELETE FROM days WHERE id = 7; INSERT INTO days VALUES (7)");
        assertThat(listReadFiles("DROP TABLE low")).isEmpty();
        assertThat(local.query("SELECT min(id), count(*) FROM days")).containsExactly("20000|20000");
    }

    @Test
    void checksForeignKeys() {
        local.execute("CREATE TABLE notes (event_id bigint REFERENCES events); INSERT INTO notes VALUES (5)");
        remote.expectError("DELETE FROM events WHERE part = 0", "23503");
    }

    private static String createCondition(Random random) {
        String operator = List.of("<", "<=", ">", ">=", "=", "<>").get(random.nextInt(6));
        int id = random.nextInt(FILE_COUNT + 1) * ROWS_PER_FILE + random.nextInt(-2, 2);
        return switch (random.nextInt(7)) {
            case 0 -> "id %s %d".formatted(operator, id);
            case 1, 2 -> "at %s timestamptz '2026-01-01' + %d * interval '1 minute'".formatted(operator, id);
            case 3 -> "day %s timestamp '2026-01-01' + %d * interval '1 minute'".formatted(operator, id);
            case 4 -> "kind %s 'kind%d'".formatted(operator, random.nextInt(FILE_COUNT));
            case 5 -> "part IN (%d, %d, NULL)".formatted(random.nextInt(FILE_COUNT), random.nextInt(FILE_COUNT));
            default -> "at IS NOT NULL";
        };
    }

    /** Runs {@code sql} on the node that has not written the files. */
    private Set<String> listReadFiles(String sql) {
        Set<String> keys = ConcurrentHashMap.newKeySet();
        cluster.beforeRead = keys::add;
        try {
            remote.execute(sql);
        } finally {
            cluster.beforeRead = _ -> {};
        }
        keys.removeIf(key -> !key.endsWith(".parquet"));
        return keys;
    }
}
