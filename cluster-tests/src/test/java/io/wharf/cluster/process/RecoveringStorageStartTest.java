package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.wharf.cluster.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecoveringStorageStartTest {
    @Test
    void theOtherNodesKeepRunningIfOneStorageNodeExits(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, "ingest")) {
            cluster.executeSql("ingest-0", "CREATE TABLE intact AS SELECT 7 AS id");
            cluster.stopCluster();
            Path dataPath = cluster.getDirectory().resolve("storage-1/data");
            MoreFiles.deleteRecursively(dataPath, RecursiveDeleteOption.ALLOW_INSECURE);
            Files.createFile(dataPath);

            assertThatThrownBy(cluster::startCluster).hasMessageContaining("storage-1 exited");

            assertThat(cluster.queryLong("ingest-0", "SELECT id FROM intact")).isEqualTo(7);
        }
    }

    /** No copy of one table's blob remains, so the storage nodes never become up. */
    @Test
    void startsAClusterThatServesWhileStorageNodesRecover(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, "ingest")) {
            cluster.executeSql(
                    "ingest-0", "CREATE TABLE damaged AS SELECT md5(id::text) FROM generate_series(1, 300000) id");
            cluster.executeSql("ingest-0", "CREATE TABLE intact AS SELECT 7 AS id");
            cluster.stopCluster();
            for (int index = 0; index < 3; index++) {
                MoreFiles.deleteRecursively(
                        cluster.getDirectory().resolve("storage-" + index + "/data/blobs"),
                        RecursiveDeleteOption.ALLOW_INSECURE);
            }

            cluster.startCluster();

            assertThat(cluster.queryLong("ingest-0", "SELECT id FROM intact")).isEqualTo(7);
            assertThat(cluster.readNodeStatus("storage-0").get("state").asText())
                    .isEqualTo("recovering");
        }
    }
}
