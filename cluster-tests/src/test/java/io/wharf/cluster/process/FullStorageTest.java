package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.wharf.cluster.harness.TestCluster;
import io.wharf.server.local.ClusterDirectory;
import io.wharf.server.node.StoreConnection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Storage processes whose reserve exceeds the free disk space, which to them is the same as a full disk. */
class FullStorageTest {
    private static final String[] GROUPS = {"ingest", "etl"};
    private static final String BULK_INSERT =
            "INSERT INTO events SELECT id, md5(id::text) FROM generate_series(1001, 201000) id";
    private static final String SMALL_INSERT =
            "INSERT INTO events SELECT id, md5(id::text) FROM generate_series(101, 200) id";

    @Test
    void refusesWritesButServesReadsAndFailsOver(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, GROUPS)) {
            cluster.executeSql("etl-0", "CREATE TABLE events (id bigint PRIMARY KEY, digest text)");
            cluster.executeSql("etl-0", "INSERT INTO events VALUES (1, 'before')");
            cluster.executeSql("etl-0", "CREATE DATABASE obsolete");

            // The limit of log entries is then twice the free space, and that of metadata is half of it.
            long reservedMb = 8 * (Files.getFileStore(directory).getUsableSpace() >> 20);
            cluster.restartConfigured("[storage]\nreserved_mb = " + reservedMb + "\n", GROUPS);
            assertDiskFull(cluster, "etl-0", BULK_INSERT);
            assertDiskFull(cluster, "etl-0", SMALL_INSERT);
            assertDiskFull(cluster, "ingest-0", SMALL_INSERT);
            assertThat(countEvents(cluster)).isEqualTo(1);
            assertThat(cluster.readPage("storage-0", "/health")).contains("storage.reserved_mb");
            await().atMost(Duration.ofSeconds(60)).untilAsserted(() -> {
                assertThat(cluster.runWharf("cluster", "status")).contains("storage-0 is full");
                assertThat(cluster.readPage("etl-0", "/")).contains("storage-0 is full");
            });

            cluster.killNode("ingest-0");
            await("takeover").atMost(Duration.ofSeconds(30)).until(() -> isOwnedByEtl(cluster));
            assertDiskFull(cluster, "etl-0", SMALL_INSERT);
            cluster.executeSql("etl-0", "DROP DATABASE obsolete");

            cluster.restartConfigured("", GROUPS);
            assertThat(countEvents(cluster)).isEqualTo(1);
            cluster.executeSql("etl-0", BULK_INSERT);
            cluster.executeSql("etl-0", SMALL_INSERT);
            assertThat(countEvents(cluster)).isEqualTo(200_101);
            cluster.runWharf("verify");
        }
    }

    @Test
    void truncateFreesSpaceBesideUnflushedRows(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, "ingest")) {
            cluster.executeSql("ingest-0", "CREATE TABLE events (id bigint PRIMARY KEY, digest text); " + BULK_INSERT);
            // Storage then refuses data files, but accepts log entries.
            long reservedMb = 2 * (Files.getFileStore(directory).getUsableSpace() >> 20);
            cluster.restartConfigured(
                    "[storage]\nreserved_mb = " + reservedMb + "\n[compute]\nretention_seconds = 1\n", "ingest");
            cluster.executeSql(
                    "ingest-0", "CREATE TABLE recent AS SELECT md5(id::text) FROM generate_series(1, 8000) id");

            cluster.executeSql("ingest-0", "TRUNCATE events");

            try (StoreConnection storage =
                    new StoreConnection(new ClusterDirectory(cluster.getDirectory()).readConfiguration())) {
                await("the deletion of the data files")
                        .atMost(Duration.ofMinutes(2))
                        .until(() -> {
                            // Enough entries cause an early checkpoint.
                            cluster.executeSql("ingest-0", "BEGIN; INSERT INTO recent VALUES (''); COMMIT;".repeat(20));
                            return storage.getStore().listAllObjects("databases/").stream()
                                    .noneMatch(object -> object.key().endsWith(".parquet"));
                        });
            }
        }
    }

    private static boolean isOwnedByEtl(TestCluster cluster) throws IOException {
        JsonNode database = cluster.readDatabaseStatus("wharf");
        return database.get("owner_node").asText().equals("etl-0")
                && database.get("writable").asBoolean();
    }

    private static long countEvents(TestCluster cluster) throws SQLException {
        return cluster.queryLong("etl-0", "SELECT count(*) FROM events");
    }

    private static void assertDiskFull(TestCluster cluster, String nodeId, String sql) {
        assertThatThrownBy(() -> cluster.executeSql(nodeId, sql))
                .isInstanceOfSatisfying(
                        SQLException.class,
                        error -> assertThat(error.getSQLState())
                                .as(error.getMessage())
                                .isEqualTo("53100"));
    }
}
