package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.cluster.harness.Programs;
import io.wharf.cluster.harness.TestCluster;
import io.wharf.server.node.StoreConnection;
import io.wharf.store.s3.MinioServer;
import io.wharf.store.s3.S3ObjectStore;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/** A compute node that outlives the storage of its cluster. */
@EnabledIfEnvironmentVariable(named = "WHARF_MINIO_BIN", matches = ".+")
class SurvivingNodeTest {
    @Test
    void acknowledgesNoCommitAfterARestoreIntoItsBucket(@TempDir Path directory, @TempDir Path location)
            throws Exception {
        try (MinioServer minio = new MinioServer(directory);
                S3ObjectStore bucket = StoreConnection.openBucket(minio.getConfig());
                TestCluster cluster = TestCluster.startConfigured(
                        directory,
                        S3FailoverTest.formatConfiguration(minio.getConfig(), directory)
                                + "key_prefix = '%s'\n"
                                        .formatted(minio.getConfig().keyPrefix()),
                        "ingest")) {
            cluster.executeSql("ingest-0", "CREATE TABLE events (id int)");
            cluster.runWharf("backup", location.toString());
            try (var connection = cluster.openConnection("ingest-0")) {
                for (int id = 0; id < 30; id++) {
                    TestCluster.executeSql(connection, "INSERT INTO events VALUES (0)");
                }
                cluster.pauseNode("ingest-0");
                bucket.listAllObjects("").forEach(object -> bucket.deleteObject(object.key()));
                Programs.runWharf(List.of(
                                "restore",
                                location.toString(),
                                "--config=" + cluster.getDirectory().resolve("wharf.toml")))
                        .getCheckedOutput();
                cluster.resumeNode("ingest-0");

                assertThatThrownBy(() -> TestCluster.executeSql(connection, "INSERT INTO events VALUES (1)"))
                        .isInstanceOfSatisfying(
                                SQLException.class,
                                error -> assertThat(error.getSQLState()).isEqualTo("57P03"));
            }
            cluster.killNode("ingest-0");
            cluster.startNode("ingest-0");
            cluster.executeSql("ingest-0", "INSERT INTO events VALUES (2)");
            assertThat(cluster.runPsql("ingest-0", "TABLE events").strip()).isEqualTo("2");
        }
    }
}
