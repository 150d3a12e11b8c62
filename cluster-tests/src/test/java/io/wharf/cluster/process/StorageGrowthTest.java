package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.wharf.cluster.harness.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Storage nodes join and leave while compute nodes, which are never restarted, commit. */
class StorageGrowthTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    @TempDir
    Path directory;

    @Test
    void addsAndReplacesStorageNodesWithoutAFailedCommit() throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, "storage", "storage", "storage", "ingest");
                InsertLoad load = new InsertLoad(cluster, "commits", "ingest-0")) {
            cluster.executeSql(
                    "ingest-0", "CREATE TABLE bulk AS SELECT n, md5(n::text) FROM generate_series(1, 100000) AS n");
            assertThat(cluster.tryWharf("cluster", "remove-node", "storage-0").errors())
                    .contains("add its replacement first");

            assertThat(cluster.runWharf("cluster", "add-node", "storage")).contains("storage-3");
            cluster.runWharf("cluster", "remove-node", "storage-0");
            load.awaitCommits("ingest-0", TIMEOUT);

            cluster.killNode("storage-1");
            assertThat(cluster.runWharf("cluster", "add-node", "storage")).contains("storage-4");
            cluster.runWharf("cluster", "remove-node", "storage-1");
            await().atMost(TIMEOUT)
                    .until(() -> cluster.runWharf("shards", "status").contains(": balanced"));

            // From here on, only the two added nodes hold the data.
            cluster.killNode("storage-2");
            load.awaitCommits("ingest-0", TIMEOUT);
            load.verifyHistory("ingest-0");
            assertThat(load.countFailedCommits()).isZero();
            assertThat(cluster.runWharf("verify")).contains("no problems");
        }
    }

    @Test
    void rebuildsReplicasOfASilentNodeWithoutAnOperator() throws Exception {
        try (TestCluster cluster = TestCluster.startConfigured(
                        directory,
                        "storage.replacement_delay_seconds = 1",
                        "storage",
                        "storage",
                        "storage",
                        "storage",
                        "ingest");
                InsertLoad load = new InsertLoad(cluster, "commits", "ingest-0")) {
            cluster.executeSql(
                    "ingest-0", "CREATE TABLE bulk AS SELECT n, md5(n::text) FROM generate_series(1, 100000) AS n");

            cluster.killNode("storage-1");
            await().atMost(TIMEOUT)
                    .until(() -> cluster.runWharf("shards", "status").contains("removed"));
            cluster.killNode("storage-2");

            load.awaitCommits("ingest-0", TIMEOUT);
            load.verifyHistory("ingest-0");
            assertThat(cluster.runWharf("verify")).contains("no problems");
        }
    }
}
