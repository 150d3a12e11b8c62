package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.commit.PinnedSnapshot;
import io.wharf.table.state.StoredFile;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares writes that join through the key index with the same writes on the general executor. */
@Tag("slow")
class KeyJoinTest extends EngineTestBase {
    /** {@code value} derives the key columns from an integer {@code n}. */
    record Key(String targetColumns, String sourceColumns, String value, String equality, String names) {}

    private static final List<Key> KEYS = List.of(
            new Key("k bigint", "k int", "n", "t.k = s.k", "k"),
            new Key("k bigint", "k bigint", "n * 2654435761::bigint % 4294967311", "s.k = t.k", "k"),
            new Key("k numeric", "k numeric(20,3)", "n * 0.5", "t.k = s.k", "k"),
            new Key("k numeric(20)", "k numeric(12,2)", "n", "t.k = s.k", "k"),
            new Key("k text", "k varchar(40)", "'a common prefix of keys ' || n", "t.k = s.k", "k"),
            new Key(
                    "k text, l numeric(9,1)",
                    "k text, l numeric(12,3)",
                    "'r' || n % 7, n / 7",
                    "t.l = s.l AND t.k = s.k",
                    "k, l"));

    /** The placeholders stand for the key equality, the names of the key columns, and those of the source. */
    private static final List<String> STATEMENTS = List.of(
            "MERGE INTO t USING s ON @ON WHEN MATCHED THEN UPDATE SET amount = t.amount + s.amount, label = s.label"
                    + " WHEN NOT MATCHED AND s.n IS NOT NULL THEN INSERT (@KEY, n, amount, label) VALUES (@SKEY, s.n, s.amount, s.label)",
            "MERGE INTO t USING (SELECT * FROM s WHERE n % 2 = 0 AND n IN (SELECT n FROM s)) s ON @ON AND t.flag AND s.amount > 1"
                    + " WHEN MATCHED AND t.label IS NULL THEN DELETE WHEN MATCHED AND t.n % 3 = 0 THEN DO NOTHING WHEN MATCHED THEN UPDATE SET ratio = t.ratio / 2"
                    + " WHEN NOT MATCHED AND s.n >= 30000 THEN INSERT (@KEY, n) VALUES (@SKEY, s.n) RETURNING merge_action(), old.n, new.ratio, s.label",
            "WITH c AS MATERIALIZED (SELECT * FROM s) MERGE INTO t USING (SELECT * FROM c WHERE n > (SELECT min(n) FROM c)) s ON @ON WHEN MATCHED THEN DELETE",
            "UPDATE t SET label = t.label || s.label, added = t.added + 1 FROM s WHERE @ON AND s.n % 5 <> 0 AND t.amount <> s.amount AND t.label <> 'v3'",
            "DELETE FROM t USING s, generate_series(1, 2) g WHERE @ON AND s.n % 4 < g RETURNING t.*",
            "UPDATE t SET n = n + 1 WHERE (@KEY) IN (SELECT @KEY FROM s, generate_series(1, 40)) AND n <> 4",
            "INSERT INTO t (@KEY, n, amount) SELECT @KEY, n, amount FROM s WHERE n IS NOT NULL"
                    + " ON CONFLICT (@KEY) DO UPDATE SET amount = excluded.amount + t.amount WHERE t.flag",
            "INSERT INTO t (@KEY, n) SELECT @KEY, n FROM s, generate_series(1, 2) WHERE n IS NOT NULL ON CONFLICT DO NOTHING");

    static Stream<Key> listKeys() {
        return KEYS.stream();
    }

    @ParameterizedTest
    @MethodSource("listKeys")
    void changesTheSameRowsAsTheGeneralExecutor(Key key) {
        createTables(key);
        for (String template : STATEMENTS) {
            String sql = template.replace("@ON", key.equality)
                    .replace("@KEY", key.names)
                    .replace("@SKEY", key.names.replaceAll("\\w", "s.$0"));
            assertThat(local.query("EXPLAIN " + sql)).as(sql).anyMatch(line -> line.contains("Key join on t"));
            assertThat(observeWrite(sql, true)).as(sql).isEqualTo(observeWrite(sql, false));
        }
    }

    @Test
    void readsRowSlotsForSparseKeysAndPagesForDenseOnes() {
        local.execute("CREATE TABLE t (k int PRIMARY KEY, n int, label text); CREATE TABLE s (k int)");
        for (int file = 0; file < 8; file++) {
            local.execute("INSERT INTO t SELECT 2 * n, n, md5(n::text) FROM generate_series(%d, %d) n"
                    .formatted(file * 25_000, file * 25_000 + 24_999));
        }
        local.execute("INSERT INTO s SELECT 3001 * n FROM generate_series(0, 150) n");
        String sql = "UPDATE t SET n = t.n + 1 FROM (SELECT k FROM s UNION ALL"
                + " SELECT 2 * n + 1 FROM generate_series(1, 20000) n) s WHERE t.k = s.k";
        assertThat(remote.query("EXPLAIN " + sql)).anyMatch(line -> line.contains("Key join on t"));
        long fetchedBytes = cluster.countFetchedBytes();
        remote.execute("BEGIN; " + sql + "; ROLLBACK");
        assertThat(cluster.countFetchedBytes() - fetchedBytes).isBetween(100_000L, 1_500_000L);
        assertThat(observeWrite(sql, true)).isEqualTo(observeWrite(sql, false));

        local.execute("INSERT INTO s SELECT k FROM t WHERE k BETWEEN 70000 AND 120000 AND k % 3001 <> 0");
        assertThat(observeWrite(sql, true)).isEqualTo(observeWrite(sql, false));
    }

    @Test
    void sparseWritesRemoveTheValuesOfRowSlotsFromProjections() {
        local.execute("CREATE TABLE t (k int PRIMARY KEY, created timestamp, n int, label text)");
        local.execute("CREATE INDEX ON t USING projection (created) INCLUDE (k) WITH (measures = 'sum(n)')");
        String rows =
                "SELECT 2 * n, timestamp '2026-01-01' + n * interval '1 s', n, md5(n::text) FROM generate_series(%d, %d) n";
        for (int file = 0; file < 6; file++) {
            local.execute("INSERT INTO t " + rows.formatted(file * 25_000, file * 25_000 + 24_999));
        }
        String update = " ON CONFLICT (k) DO UPDATE SET n = -1";
        long fetchedBytes = cluster.countFetchedBytes();

        remote.execute("INSERT INTO t (" + rows.formatted(0, 150_000) + " WHERE n % 5003 = 0 UNION ALL "
                + rows.formatted(200_000, 220_000) + ")" + update);
        remote.execute("BEGIN");
        for (int first : new int[] {8, 10}) {
            remote.execute("INSERT INTO t (k) VALUES "
                    + IntStream.range(0, 20)
                            .mapToObj(index -> "(" + (first + 14_000 * (index % 10) + first * 100 * (index / 10)) + ")")
                            .collect(Collectors.joining(", "))
                    + update);
        }
        remote.execute("COMMIT");

        assertThat(cluster.countFetchedBytes() - fetchedBytes).isBetween(100_000L, 1_500_000L);
        assertThat(remote.queryValue("SELECT count(*) FROM t WHERE n = -1")).isEqualTo("70");
        try (PinnedSnapshot pin = cluster.openDatabase(databaseName).acquireSnapshot(0, true)) {
            assertThat(ProjectionContents.assertEqualToScans(pin.getState())).isEqualTo(1);
        }
    }

    @Test
    void vacuumFullAddsSlotsToTheFilesThatPrecedeThePrimaryKey() {
        local.execute("CREATE TABLE t AS SELECT 2 * n AS k, md5(n::text) AS label FROM generate_series(1, 40000) n");
        local.execute("ALTER TABLE t ADD PRIMARY KEY (k)");
        assertThat(listFiles()).singleElement().matches(file -> !file.hasRowSlots() && !file.hasKeySlots());

        local.execute("VACUUM FULL t");

        List<StoredFile> files = listFiles();
        assertThat(files).singleElement().matches(file -> file.hasRowSlots() && file.hasKeySlots());
        assertThat(remote.queryValue("SELECT label = md5('7') FROM t WHERE k = 14"))
                .isEqualTo("true");
        local.execute("VACUUM FULL t");
        assertThat(listFiles().getFirst().getObjectKey())
                .isEqualTo(files.getFirst().getObjectKey());
    }

    private List<StoredFile> listFiles() {
        try (PinnedSnapshot pin = cluster.openDatabase(databaseName).acquireSnapshot(0, true)) {
            return pin.getState().getCatalog().getRelations().stream()
                    .filter(relation -> relation.name().equals("t"))
                    .flatMap(relation -> pin.getState().getTable(relation.id()).getSegments().stream())
                    .map(segment -> (StoredFile) segment.data())
                    .toList();
        }
    }

    @Test
    void joinsByKeyIfAConditionOnTheTargetIsNotSelective() {
        local.execute("CREATE TABLE t (k int PRIMARY KEY, status int, n int); CREATE TABLE s (k int)");
        local.execute(
                "INSERT INTO t SELECT n, n % 10 / 9, 0 FROM generate_series(1, 300000) n; INSERT INTO s SELECT k FROM t");
        String sql = "UPDATE t SET n = s.k FROM s WHERE t.k = s.k AND t.status = 0";
        assertThat(local.query("EXPLAIN " + sql)).anyMatch(line -> line.contains("Key join on t"));
        assertThat(observeWrite(sql, true)).isEqualTo(observeWrite(sql, false));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void upsertsRepeatedKeysInSourceOrder(boolean usesKeyJoin) {
        local.execute(
                "CREATE TABLE t (k int PRIMARY KEY, n int); INSERT INTO t SELECT k, 0 FROM generate_series(0, 14999) k");
        local.execute("CREATE TABLE s AS SELECT i % 15000 AS k, i / 15000 AS n FROM generate_series(0, 29999) i");
        local.execute("SET enable_local_executor = " + usesKeyJoin);
        String upsert =
                "INSERT INTO t SELECT * FROM s ORDER BY %s ON CONFLICT (k) DO UPDATE SET n = 1 / excluded.n WHERE t.n <> excluded.n";
        assertThat(local.query("EXPLAIN " + upsert.formatted("n")).toString().contains("Key join on t"))
                .isEqualTo(usesKeyJoin);
        local.expectError(upsert.formatted("CASE WHEN k = 7000 THEN -n ELSE n END"), "21000");
        // The second row is inserted, because the first one changes the key.
        local.execute(
                "BEGIN; INSERT INTO t VALUES (0, 1), (0, 0) ON CONFLICT (k) DO UPDATE SET k = 20000 WHERE excluded.n > 0");
        assertThat(local.query("SELECT k FROM t WHERE k IN (0, 20000)")).containsExactlyInAnyOrder("0", "20000");
        local.execute("ROLLBACK");
        assertThat(local.execute(upsert.formatted("n")).tag()).isEqualTo("INSERT 0 15000");
        local.execute("INSERT INTO t SELECT -1 - k, n FROM s ORDER BY (k + n) % 2 ON CONFLICT DO NOTHING");
        assertThat(local.queryValue("SELECT count(*) FROM t WHERE k < 0 AND n = (-1 - k) % 2"))
                .isEqualTo("15000");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE t SET n = v.n FROM parsed v WHERE t.k = v.k",
                "MERGE INTO t USING parsed v ON t.k = v.k WHEN MATCHED THEN UPDATE SET n = v.n WHEN NOT MATCHED AND v.k < 0 THEN INSERT VALUES (v.k, v.n)"
            })
    void skipsConversionOfUnusedSourceRow(String sql) {
        local.execute("""
                CREATE TABLE t (k int PRIMARY KEY, n int);
                INSERT INTO t SELECT 2 * k FROM generate_series(1, 10000) k;
                CREATE TABLE s AS SELECT k, CASE WHEN k % 2 = 0 THEN '3' ELSE 'none' END AS content FROM generate_series(1, 20000) k;
                CREATE VIEW parsed AS SELECT k, content::int AS n FROM s WHERE k > 0""");

        assertThat(local.query("EXPLAIN " + sql)).anyMatch(line -> line.contains("Key join on t"));
        local.execute(sql);
        assertThat(local.queryValue("SELECT sum(n) FROM t")).isEqualTo("30000");
    }

    @Test
    void reportsErrorsAndReleasesItsPermit() {
        createTables(KEYS.getFirst());
        String duplicates = "(SELECT * FROM s UNION ALL SELECT * FROM s WHERE n = 3001) s";
        for (int round = 0; round < 2; round++) {
            local.expectError("MERGE INTO t USING " + duplicates + " ON t.k = s.k WHEN MATCHED THEN DELETE", "21000");
            local.expectError(
                    "MERGE INTO t USING s ON t.k = s.k AND t.flag WHEN NOT MATCHED AND s.k > 0 THEN INSERT (k, n) VALUES (s.k, 1)",
                    "23505");
            local.expectError(
                    "MERGE INTO t USING s ON t.k = s.k WHEN NOT MATCHED THEN INSERT (k, n) VALUES (s.k, 1)", "23502");
            local.expectError(
                    "MERGE INTO t USING (SELECT * FROM s UNION ALL SELECT * FROM s WHERE n = 33001) s ON t.k = s.k WHEN MATCHED THEN UPDATE SET n = 1 WHEN NOT MATCHED AND s.k > 0 THEN INSERT (k, n) VALUES (s.k, 1)",
                    "23505");
            local.expectError(
                    "MERGE INTO t USING s ON t.k = s.k AND t.k <> 3001 WHEN MATCHED THEN UPDATE SET n = 1 WHEN NOT MATCHED AND s.k > 0 THEN INSERT (k, n) VALUES (s.k, 1)",
                    "23505");
            local.expectError("UPDATE t SET n = 1 / (s.n - 3001) FROM s WHERE t.k = s.k", "22012");
            local.expectError("UPDATE t SET n = -1 FROM s WHERE t.k = s.k", "23514");
        }
        assertThat(local.queryValue("SELECT count(*) FROM t WHERE n < 0")).isEqualTo("0");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE accounts t SET balance = 0 FROM accounts s WHERE t.balance = s.id",
                "UPDATE accounts t SET balance = 0 FROM accounts s WHERE t.id = s.id AND t.id = 1",
                "UPDATE accounts t SET balance = (SELECT max(id) FROM accounts) FROM accounts s WHERE t.id = s.id",
                "MERGE INTO accounts t USING accounts s ON t.id = s.id WHEN NOT MATCHED BY SOURCE THEN DELETE",
                "INSERT INTO accounts VALUES (1, 1) ON CONFLICT DO NOTHING"
            })
    void passesOtherWritesOn(String sql) {
        local.execute("INSERT INTO accounts SELECT n, 0 FROM generate_series(3, 20000) n");
        assertThat(local.query("EXPLAIN " + sql)).noneMatch(line -> line.contains("Key join"));
    }

    /** Both tables get files with deleted rows and a tail. The target also gets a column that its first file lacks. */
    private void createTables(Key key) {
        local.execute(
                "CREATE TABLE t (%s, n int NOT NULL CHECK (n >= 0), amount numeric(12,2), label text, flag boolean, ratio float8, PRIMARY KEY (%s))"
                        .formatted(key.targetColumns, key.names));
        local.execute("CREATE TABLE s (%s, n int, amount numeric(12,2), label text)".formatted(key.sourceColumns));
        String rows =
                "INSERT INTO t SELECT %s, n, n %% 1000 / 4.0, CASE WHEN n %% 11 > 0 THEN 'v' || n %% 9 END, nullif(n %% 5, 4) > 0, n / 3.0"
                        .formatted(key.value);
        local.execute(rows + " FROM generate_series(0, 20999) n");
        local.execute("ALTER TABLE t ADD COLUMN added int DEFAULT 5");
        local.execute(rows + ", n FROM generate_series(29999, 21000, -1) n");
        local.execute("DELETE FROM t WHERE n % 13 = 0; UPDATE t SET amount = 7 WHERE n % 50 = 1");
        String sourceRows =
                "INSERT INTO s SELECT %s, n, n %% 17, 'new ' || n FROM (SELECT 1 + i * 7919 %% 12000 * 3 AS n FROM generate_series(%d, %d) i) numbers";
        local.execute(sourceRows.formatted(key.value, 0, 10999));
        local.execute(sourceRows.formatted(key.value, 11000, 11999));
        local.execute("INSERT INTO s (label) VALUES ('no key'); DELETE FROM s WHERE n % 19 = 0");
    }

    /** Returns the command tag, the sorted RETURNING rows and a digest of the table, and rolls the write back. */
    private List<Object> observeWrite(String sql, boolean usesKeyJoin) {
        local.execute("BEGIN; SET LOCAL enable_local_executor = " + usesKeyJoin);
        TestSession.Result result = local.execute(sql);
        List<String> rows = local.query("SELECT * FROM t");
        local.execute("ROLLBACK");
        assertThat(result.tag()).doesNotEndWith(" 0");
        return List.of(
                result.tag(),
                result.rows().stream().sorted().toList().hashCode(),
                rows.stream().sorted().toList().hashCode());
    }

    @Test
    void writesByListedNumericKeysOfTwentyDigits() {
        local.execute("CREATE TABLE hashes (id numeric(20) PRIMARY KEY, hit_count int DEFAULT 0);"
                + "INSERT INTO hashes VALUES (18446744073709551615), (5), (6)");
        for (String setting : List.of("on", "off")) {
            local.execute("SET enable_local_executor = " + setting);
            for (String keys : List.of(
                    "18446744073709551615, 5",
                    "'18446744073709551615', '5'",
                    "18446744073709551615, NULL, 5",
                    "18446744073709551615, 5.0, 5.5")) {
                assertThat(local.execute("UPDATE hashes SET hit_count = hit_count + 1 WHERE id IN (" + keys + ")")
                                .tag())
                        .isEqualTo("UPDATE 2");
            }
            assertThat(local.execute("DELETE FROM hashes WHERE id IN (5.5, 1844674407370955161500)")
                            .tag())
                    .isEqualTo("DELETE 0");
            assertThat(local.execute("UPDATE hashes SET hit_count = 1 WHERE id = 1844674407370955161500")
                            .tag())
                    .isEqualTo("UPDATE 0");
        }
        assertThat(local.query("SELECT hit_count FROM hashes ORDER BY id")).containsExactly("8", "0", "8");
    }
}
