package io.wharf.cluster.compatibility;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.wharf.catalog.Catalog;
import io.wharf.cluster.harness.KnownIssue;
import io.wharf.cluster.harness.Programs;
import io.wharf.cluster.harness.TestCluster;
import io.wharf.common.ClusterFormat;
import io.wharf.data.LargeNumerics;
import io.wharf.server.local.ClusterDirectory;
import io.wharf.server.node.StoreConnection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens the clusters that {@code releases/create-fixture} archived with each released build. The database {@code wharf} must
 * equal the database {@code expected}, in which this build runs the same scripts.
 */
class ReleasedDataTest {
    private static final Path FIXTURE_DIRECTORY =
            Path.of("src/test/resources/releases").toAbsolutePath();
    private static final String NODE_ID = "ingest-0";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "72a5b8e",
                "9e5e6f6",
                "9d61dbd5",
                "e493ee98",
                "2d38bc9f",
                "13aa3cd3",
                "e86d9ad0",
                "6df2cec6",
                "b697452f",
                "7c4e80ac"
            })
    void readsWritesAndRestartsReleasedData(String commitId, @TempDir Path directory) throws Exception {
        unpackFixture(commitId, Files.createDirectory(directory.resolve("cluster")));
        try (TestCluster cluster = TestCluster.start(directory, "ingest", "maintenance")) {
            // This precedes the first flush and compaction, which replace the segments that the release wrote.
            List<String> initialRows = readAllRows(cluster, "wharf");
            checkPrivileges(cluster);
            cluster.executeSql(NODE_ID, "CREATE DATABASE expected");
            runScript(cluster, "expected", "checkpointed.sql");
            runScript(cluster, "expected", "unflushed.sql");
            checkRows(cluster, initialRows);
            checkConstraints(cluster);
            assertThat(cluster.queryLong(NODE_ID, "SELECT count(*) FROM all_types"))
                    .isEqualTo(8921);

            runScript(cluster, "wharf", "write.sql");
            runScript(cluster, "expected", "write.sql");
            checkRows(cluster, readAllRows(cluster, "wharf"));
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> cluster.queryLong(
                                    NODE_ID, "SELECT sum(unflushed_rows) FROM wharf_table_storage WHERE live_rows > 50")
                            == 0);
            awaitAccessMigration(cluster);
            finalizeUpgrade(cluster);
            cluster.stopCluster();
            cluster.startCluster();
            checkRows(cluster, readAllRows(cluster, "wharf"));
            checkConstraints(cluster);
            checkPrivileges(cluster);
            cluster.runWharf("verify");
        }
    }

    @Test
    void usesReleasedObjectsAndPartialRows(@TempDir Path directory) throws Exception {
        unpackFixture("2d38bc9f-objects", Files.createDirectory(directory.resolve("cluster")));
        try (TestCluster cluster = TestCluster.start(directory, "ingest")) {
            cluster.executeSql(NODE_ID, "CREATE ROLE visitor");
            String actualOutput = runScript(cluster, "wharf", "use-objects.sql");
            cluster.executeSql(NODE_ID, "CREATE DATABASE expected");
            runScript(cluster, "expected", "objects.sql");
            assertThat(actualOutput)
                    .contains("1|d1|10.1.0.0/16|empty")
                    .isEqualTo(runScript(cluster, "expected", "use-objects.sql"));
            cluster.runWharf("verify");
        }
    }

    @Test
    void evaluatesStoredExpressionsOfFirstRelease(@TempDir Path directory) throws Exception {
        unpackFixture("72a5b8e-expressions", Files.createDirectory(directory.resolve("cluster")));
        try (TestCluster cluster = TestCluster.start(directory, "ingest")) {
            for (String setting : List.of("on", "off")) {
                String setup = "SET enable_local_executor = " + setting + ";";
                assertThat(cluster.runPsql(NODE_ID, "\\set QUIET on\n" + setup + """
                        TABLE branched; TABLE asserted; TABLE unpadded; TABLE nested; TABLE compared ORDER BY weight; TABLE aggregated; TABLE ungrouped;
                        BEGIN; INSERT INTO parcels VALUES (3, '1') RETURNING priority, codes; ROLLBACK;
                        """)
                                .lines())
                        .containsExactly(
                                "7",
                                "8",
                                "1kg|t",
                                "3",
                                "1|10|{9}|{9,10}|{9}|9",
                                "2|11|{10}|{10,11}|{11}|11",
                                "{9}|{11,NULL}|",
                                "1",
                                "1|{9,11}");
                for (String sql :
                        List.of("INSERT INTO parcels VALUES (-1)", "SELECT coalesce(weight, 2 / 0) FROM guarded")) {
                    assertThatThrownBy(() -> cluster.executeSql(NODE_ID, setup + sql))
                            .hasMessageContaining("division by zero");
                }
                assertThatThrownBy(() -> cluster.executeSql(NODE_ID, setup + "INSERT INTO parcels VALUES (100)"))
                        .hasMessageContaining("violates check constraint");
            }
        }
    }

    @Test
    void evaluatesFormerlyInexactViewsOfFirstRelease(@TempDir Path directory) throws Exception {
        unpackFixture("72a5b8e-inexact-views", Files.createDirectory(directory.resolve("cluster")));
        try (TestCluster cluster = TestCluster.start(directory, "ingest")) {
            for (String setting : List.of("on", "off")) {
                assertThat(cluster.runPsql(NODE_ID, """
                        \\set QUIET on
                        SET enable_local_executor = %s;
                        TABLE relations; TABLE types; SELECT * FROM initials WHERE id < 3 ORDER BY id;
                        SELECT array_agg(count ORDER BY id) FROM neighbors; SELECT sum(count) FROM peers;
                        SELECT code, pg_typeof(code) FROM codes""".formatted(setting)).lines())
                        .containsExactly(
                                "{pg_class,NULL}|{cities}",
                                "{integer,text,numeric}",
                                "1|\\303|t|\\303|{\"\\\\303\"}",
                                "2|O|f|\\303|{O}",
                                "{1,2,2,2}",
                                "4",
                                "1|text");
            }
        }
    }

    @Test
    void comparesTheFormerlyLeastNumeric(@TempDir Path directory) throws Exception {
        unpackFixture("e493ee98-least-numeric", Files.createDirectory(directory.resolve("cluster")));
        try (TestCluster cluster = TestCluster.start(directory, "ingest")) {
            finalizeUpgrade(cluster);
            cluster.stopCluster();
            cluster.startCluster();
            assertThat(cluster.runPsql(NODE_ID, """
                    \\set QUIET on
                    INSERT INTO extremes VALUES ('-%1$s', '{-%1$s,NULL}'), (-1e19, NULL);
                    SET enable_local_executor = off;
                    SELECT count(DISTINCT amount), count(DISTINCT amounts), min(amount) FROM extremes""".formatted(LargeNumerics.LIMIT))
                            .strip())
                    .isEqualTo("3|3|-10000000000000000000");
        }
    }

    @Test
    void separatesGeneratorOfUnprivilegedCopy(@TempDir Path directory) throws Exception {
        unpackFixture("72a5b8e-shared-generators", Files.createDirectory(directory.resolve("cluster")));
        Properties login = new Properties();
        login.putAll(Map.of("user", "reader", "password", "secret"));
        try (TestCluster cluster = TestCluster.start(directory, "ingest");
                Connection reader = cluster.openConnection(NODE_ID, "wharf", login)) {
            TestCluster.executeSql(reader, "CREATE TABLE later CLONE copied");
            for (String table : List.of("later", "copied", "staged")) {
                TestCluster.executeSql(
                        reader, "INSERT INTO %s (quantity) SELECT generate_series(1, 1000)".formatted(table));
            }
            assertThat(cluster.queryLong(
                            NODE_ID, "SELECT count(DISTINCT id) FROM (TABLE copied UNION ALL TABLE staged) c"))
                    .isEqualTo(2001);
            assertThat(cluster.queryLong(NODE_ID, "INSERT INTO orders DEFAULT VALUES RETURNING id"))
                    .isBetween(3L, 100L);
            cluster.runWharf("verify");
        }
    }

    @Test
    @KnownIssue(failurePattern = "ids in both tables")
    void separatedGeneratorsYieldDifferentValues(@TempDir Path directory) throws Exception {
        unpackFixture("72a5b8e-shared-generators", Files.createDirectory(directory.resolve("cluster")));
        Properties login = new Properties();
        login.putAll(Map.of("user", "reader", "password", "secret"));
        try (TestCluster cluster = TestCluster.start(directory, "ingest");
                Connection reader = cluster.openConnection(NODE_ID, "wharf", login)) {
            String insertSql = "INSERT INTO %s (quantity) SELECT -1 FROM generate_series(1, 1000)";
            TestCluster.executeSql(reader, insertSql.formatted("copied"));
            cluster.executeSql(NODE_ID, insertSql.formatted("orders"));

            assertThat(cluster.queryLong(
                            NODE_ID,
                            "SELECT count(*) FROM orders JOIN copied USING (id, quantity) WHERE quantity = -1"))
                    .as("ids in both tables")
                    .isZero();
        }
    }

    static void unpackFixture(String commitId, Path outputDirectory) {
        Path archive = FIXTURE_DIRECTORY.resolve(commitId + ".tar.gz");
        Programs.runProgram(List.of("tar", "-xzf", archive.toString(), "-C", outputDirectory.toString()), Map.of(), "")
                .getCheckedOutput();
    }

    static String runScript(TestCluster cluster, String databaseName, String fileName) throws IOException {
        return cluster.runPsql(
                NODE_ID,
                "\\set QUIET on\n\\connect " + databaseName + "\n"
                        + Files.readString(FIXTURE_DIRECTORY.resolve(fileName)));
    }

    static List<String> readAllRows(TestCluster cluster, String databaseName) throws IOException {
        String queries = Files.readString(FIXTURE_DIRECTORY.resolve("read.sql"));
        String script = "\\set QUIET on\n\\connect %s\n%s SET enable_local_executor = off; %s"
                .formatted(databaseName, queries, queries);
        return cluster.runPsql(NODE_ID, script).lines().toList();
    }

    static void checkRows(TestCluster cluster, List<String> actualRows) throws IOException {
        List<String> expectedRows = readAllRows(cluster, "expected");
        for (int index = 0; index < Math.min(actualRows.size(), expectedRows.size()); index++) {
            assertThat(actualRows.get(index)).as("output line %d", index + 1).isEqualTo(expectedRows.get(index));
        }
        assertThat(actualRows.size()).isEqualTo(expectedRows.size());
    }

    static void finalizeUpgrade(TestCluster cluster) {
        List<Path> formatFiles = Stream.of("storage-0", "storage-1", "storage-2", "witness")
                .map(nodeId -> cluster.getDirectory().resolve(nodeId, "data", "CLUSTER_FORMAT"))
                .toList();
        String latestVersion = Integer.toString(ClusterFormat.LATEST_VERSION);
        assertThat(formatFiles).noneSatisfy(file -> assertThat(file).content().startsWith(latestVersion));
        assertThat(cluster.runWharf("cluster", "finalize-upgrade")).contains("version is now");
        await().untilAsserted(() -> assertThat(formatFiles)
                .allSatisfy(file -> assertThat(file).content().startsWith(latestVersion)));
    }

    private static void checkConstraints(TestCluster cluster) throws SQLException {
        try (Connection connection = cluster.openConnection(NODE_ID)) {
            for (String tableName : List.of("all_types", "integer_keys", "uuid_keys", "composite_keys", "recent")) {
                String insert = "INSERT INTO %1$s SELECT * FROM %1$s".formatted(tableName);
                expectError(connection, insert, "23505");
                assertThat(cluster.runPsql(NODE_ID, insert + " ON CONFLICT DO NOTHING")
                                .strip())
                        .isEqualTo("INSERT 0 0");
            }
            expectError(connection, "INSERT INTO integer_keys VALUES (1000, -1)", "23514");
            expectError(connection, "INSERT INTO integer_keys VALUES (1000, NULL)", "23502");
            expectError(connection, "DROP TABLE all_types", "2BP01");
            expectError(connection, "DROP ROLE analysts", "2BP01");
        }
    }

    private static void checkPrivileges(TestCluster cluster) throws SQLException {
        try (Connection maria = openUserConnection(cluster, NODE_ID, "maria");
                Connection loader = openUserConnection(cluster, NODE_ID, "loader")) {
            assertThat(TestCluster.queryLong(maria, "SELECT count(*) FROM totals, staging.quantities"))
                    .isEqualTo(3);
            for (String tableName : List.of("all_types", "uuid_keys", "integer_keys", "staging.batches")) {
                expectError(maria, "SELECT * FROM " + tableName, "42501");
            }
            expectError(loader, "DELETE FROM integer_keys", "42501");
            TestCluster.executeSql(
                    loader,
                    "BEGIN; INSERT INTO integer_keys VALUES (1000); DROP SCHEMA staging CASCADE; CREATE SCHEMA other; ROLLBACK");
        }
        assertThatThrownBy(() ->
                        openUserConnection(cluster, "maintenance-0", "maria").close())
                .hasMessageContaining("permission denied for compute group");
    }

    private static void awaitAccessMigration(TestCluster cluster) throws IOException {
        try (StoreConnection connection =
                new StoreConnection(new ClusterDirectory(cluster.getDirectory()).readConfiguration())) {
            Catalog catalog = new Catalog(connection.getStore());
            await().untilAsserted(() -> assertThat(
                            catalog.readAccessPolicy().accessLists().keySet())
                    .noneMatch(key -> key.contains("/relation/") || key.contains("/schema/")));
        }
    }

    private static Connection openUserConnection(TestCluster cluster, String nodeId, String userName)
            throws SQLException {
        Properties properties = new Properties();
        properties.putAll(Map.of("user", userName, "password", userName));
        return cluster.openConnection(nodeId, "wharf", properties);
    }

    private static void expectError(Connection connection, String sql, String sqlState) {
        assertThatThrownBy(() -> TestCluster.executeSql(connection, sql), "%s", sql)
                .isInstanceOfSatisfying(
                        SQLException.class,
                        error -> assertThat(error.getSQLState()).as(sql).isEqualTo(sqlState));
    }
}
