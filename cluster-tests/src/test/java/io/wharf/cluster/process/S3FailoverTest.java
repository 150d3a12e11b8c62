package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.cluster.harness.TestCluster;
import io.wharf.common.PrivateFiles;
import io.wharf.store.s3.MinioServer;
import io.wharf.store.s3.S3Config;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/** Compute nodes alone, on a real S3 server. */
@EnabledIfEnvironmentVariable(named = "WHARF_MINIO_BIN", matches = ".+")
class S3FailoverTest {
    private static final Duration PROMISED_TAKEOVER_TIME = Duration.ofSeconds(15);
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(90);

    @TempDir
    Path directory;

    @Test
    void pausedAndKilledOwnersLoseNoAcknowledgedCommit() throws Exception {
        try (MinioServer minio = new MinioServer(directory);
                TestCluster cluster = TestCluster.startConfigured(
                        directory, formatConfiguration(minio.getConfig(), directory), "ingest", "etl");
                InsertLoad load = new InsertLoad(cluster, "commits", "ingest-0", "etl-0")) {
            assertThat(cluster.readStatus().findValuesAsText("role")).containsOnly("compute");
            cluster.executeSql("etl-0", "CREATE TABLE bulk AS SELECT n FROM generate_series(1, 100000) AS n");
            load.awaitCommits("ingest-0", RECOVERY_TIMEOUT);

            cluster.pauseNode("ingest-0");
            load.awaitCommits("etl-0", PROMISED_TAKEOVER_TIME);
            cluster.resumeNode("ingest-0");
            load.awaitCommits("ingest-0", RECOVERY_TIMEOUT);

            String owner = cluster.getOwnerNode("wharf");
            cluster.killNode(owner);
            load.awaitCommits(owner.equals("etl-0") ? "ingest-0" : "etl-0", PROMISED_TAKEOVER_TIME);
            cluster.startNode(owner);

            load.verifyHistory("ingest-0", "etl-0");
            assertThat(cluster.queryLong(owner, "SELECT sum(n) FROM bulk")).isEqualTo(5_000_050_000L);
        }
    }

    static String formatConfiguration(S3Config config, Path directory) throws IOException {
        Path keyFile = directory.resolve("s3.secret");
        PrivateFiles.writeFile(keyFile, config.secretAccessKey());
        return """
                [storage.s3]
                bucket = "%s"
                region = "%s"
                endpoint = "%s"
                access_key_id = "%s"
                secret_access_key_file = "%s"
                """.formatted(config.bucket(), config.region(), config.endpoint(), config.accessKeyId(), keyFile);
    }
}
