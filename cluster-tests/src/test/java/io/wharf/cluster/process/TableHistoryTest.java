package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.wharf.cluster.harness.TestCluster;
import io.wharf.server.local.ClusterDirectory;
import io.wharf.server.node.StoreConnection;
import io.wharf.store.ObjectStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Clones and restores on real processes, while the collector runs without a retention of its own. */
class TableHistoryTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(3);
    private static final String DIGEST = "SELECT count(*) * 1000003 + sum(id * amount) FROM ";

    @Test
    void sharedFilesSurviveDropCompactionFailoverAndRestart(@TempDir Path directory) throws Exception {
        try (TestCluster cluster =
                        TestCluster.startConfigured(directory, "[compute]\nretention_seconds = 0\n", "ingest", "etl");
                StoreConnection storage =
                        new StoreConnection(new ClusterDirectory(cluster.getDirectory()).readConfiguration())) {
            cluster.runPsql("etl-0", """
                    ALTER DATABASE wharf SET history_retention = '1 hour';
                    CREATE TABLE source (id bigint PRIMARY KEY, amount bigint);
                    INSERT INTO source SELECT id, id % 97 FROM generate_series(1, 100000) id;
                    UPDATE source SET amount = -1 WHERE id <= 50;
                    """);
            Set<String> sourceKeys = listDataKeys(storage);
            long version = cluster.queryLong("etl-0", "SELECT current_version FROM wharf_history");
            long sourceDigest = cluster.queryLong("etl-0", DIGEST + "source");
            long sparseDigest = cluster.queryLong("etl-0", DIGEST + "source WHERE id % 10 = 0");
            long denseDigest = cluster.queryLong("etl-0", DIGEST + "source WHERE id % 1000 <> 7");
            cluster.runPsql("etl-0", """
                    CREATE TABLE sparse CLONE source;
                    CREATE TABLE dense CLONE source;
                    DELETE FROM sparse WHERE id % 10 <> 0;
                    DELETE FROM dense WHERE id % 1000 = 7;
                    DROP TABLE source;
                    """);
            await("compaction of the sparse clone")
                    .atMost(TIMEOUT)
                    .until(() -> cluster.queryLong(
                                    "etl-0", "SELECT deleted_rows FROM wharf_table_storage WHERE table_name = 'sparse'")
                            < 1000);

            cluster.killNode("ingest-0");
            await("failover")
                    .atMost(TIMEOUT)
                    .until(() -> cluster.getOwnerNode("wharf").equals("etl-0"));
            assertThat(cluster.queryLong("etl-0", DIGEST + "source FOR VERSION AS OF " + version))
                    .isEqualTo(sourceDigest);
            cluster.stopCluster();
            cluster.startCluster();
            cluster.executeSql("ingest-0", "RESTORE TABLE source TO VERSION AS OF " + version);
            cluster.runWharf("verify");

            cluster.executeSql("etl-0", "ALTER DATABASE wharf RESET history_retention");
            cluster.executeSql("etl-0", "CREATE TABLE unshared AS SELECT * FROM source");
            Set<String> keysWithUnshared = listDataKeys(storage);
            assertThat(cluster.queryLong("etl-0", DIGEST + "source")).isEqualTo(sourceDigest);
            cluster.executeSql("etl-0", "DROP TABLE source, unshared");
            await("collection").atMost(TIMEOUT).until(() -> {
                // Enough commits make a checkpoint due, which the floor needs in order to rise.
                cluster.runPsql("etl-0", "UPDATE dense SET amount = amount WHERE id = 1;\n".repeat(100));
                return !listDataKeys(storage).containsAll(keysWithUnshared)
                        && cluster.queryLong("etl-0", "SELECT oldest_version FROM wharf_history") > version;
            });

            assertThat(cluster.runClient("etl-0", "SELECT * FROM source FOR VERSION AS OF " + version, "psql")
                            .errors())
                    .contains("outside the history retention");
            assertThat(cluster.queryLong("ingest-0", DIGEST + "sparse")).isEqualTo(sparseDigest);
            assertThat(cluster.queryLong("ingest-0", DIGEST + "dense")).isEqualTo(denseDigest);
            assertThat(listDataKeys(storage)).containsAnyElementsOf(sourceKeys);
            cluster.runWharf("verify");
        }
    }

    private static Set<String> listDataKeys(StoreConnection storage) {
        return storage.getStore().listAllObjects("databases/").stream()
                .map(ObjectStore.ObjectSummary::key)
                .filter(key -> key.contains("/data/"))
                .collect(Collectors.toSet());
    }
}
