package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.wharf.catalog.ClusterIdentity;
import io.wharf.cluster.harness.TestCluster;
import io.wharf.server.local.ClusterDirectory;
import io.wharf.server.node.StoreConnection;
import io.wharf.store.DataKeys;
import io.wharf.store.ObjectStore;
import io.wharf.store.s3.MinioServer;
import io.wharf.store.s3.S3ObjectStore;
import io.wharf.store.s3.S3ServiceProxy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/** The log on storage nodes, and the data on a real S3 server with the latency and throttling of a remote one. */
@EnabledIfEnvironmentVariable(named = "WHARF_MINIO_BIN", matches = ".+")
class DataBucketTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final String RETENTION = "[compute]\nretention_seconds = 5\n";
    private static final String CREATE_TABLE = "CREATE TABLE %s AS SELECT n FROM generate_series(1, 100000) AS n";
    private static final long EXPECTED_SUM = 5_000_050_000L;

    @TempDir
    Path directory;

    @Test
    void movesDataUnderLoadAndOutlastsAnOutage() throws Exception {
        try (MinioServer minio = new MinioServer(directory);
                S3ServiceProxy proxy = new S3ServiceProxy(minio.getConfig().endpoint(), 0);
                S3ObjectStore bucket = S3ObjectStore.createUnprobed(minio.getConfig(), "")) {
            proxy.setPolicy(S3ServiceProxy.createStandardPolicy());
            String configuration = S3FailoverTest.formatConfiguration(
                            proxy.redirectConfig(minio.getConfig()), directory)
                    .replace("[storage.s3]", "[storage.data_s3]\nkey_prefix = \"cluster\"");
            String location = directory.resolve("backup").toString();
            long rowCount;
            try (TestCluster cluster = TestCluster.start(directory, "ingest", "etl")) {
                cluster.executeSql("etl-0", CREATE_TABLE.formatted("moved"));
                cluster.restartConfigured(configuration + RETENTION, "ingest", "etl");
                try (InsertLoad load = new InsertLoad(cluster, "commits", "ingest-0", "etl-0")) {
                    assertThat(listDataKeys(bucket, "")).isEmpty();
                    cluster.runWharf("cluster", "move-data");
                    assertThat(listDataKeys(bucket, "")).anyMatch(key -> key.endsWith(".parquet"));
                    checkOutage(cluster, proxy, load);
                    load.verifyHistory("ingest-0", "etl-0");
                }
                assertThat(cluster.queryLong("ingest-0", "SELECT sum(n) FROM moved"))
                        .isEqualTo(EXPECTED_SUM);
                checkCollection(cluster, bucket);
                rowCount = cluster.queryLong("etl-0", "SELECT count(*) FROM commits");
                cluster.runWharf("verify");
                cluster.runWharf("backup", location);
                checkClaimOfAddedNode(cluster, bucket);
            }
            try (TestCluster restored = TestCluster.restoreConfigured(
                            Files.createDirectory(directory.resolve("restored")),
                            List.of(location),
                            configuration,
                            "etl");
                    StoreConnection connection =
                            new StoreConnection(new ClusterDirectory(restored.getDirectory()).readConfiguration())) {
                assertThat(restored.queryLong("etl-0", "SELECT sum(n) FROM moved"))
                        .isEqualTo(EXPECTED_SUM);
                assertThat(restored.queryLong("etl-0", "SELECT count(*) FROM commits"))
                        .isEqualTo(rowCount);
                assertThat(listDataKeys(connection.getStore(), "")).isEmpty();

                String prefix = "clusters/"
                        + ClusterIdentity.findIdentity(connection.getStore())
                                .orElseThrow()
                                .id();
                bucket.deleteObjects(listDataKeys(bucket, prefix).stream()
                        .filter(key -> key.endsWith(".parquet"))
                        .toList());
                assertThatThrownBy(() -> restored.runWharf("verify")).hasMessageContaining(".parquet");
            }
        }
    }

    private static void checkClaimOfAddedNode(TestCluster cluster, ObjectStore bucket) throws IOException {
        cluster.runWharf("cluster", "add-node", "storage");
        List<String> addresses = new ClusterDirectory(cluster.getDirectory())
                .readConfiguration()
                .storage()
                .nodes();
        assertThat(bucket.listAllObjects(""))
                .filteredOn(object -> object.key().endsWith("/claim"))
                .singleElement()
                .satisfies(object -> assertThat(bucket.getObject(object.key())
                                .orElseThrow()
                                .content()
                                .toStringUtf8())
                        .contains(addresses.get(3)));
    }

    private static void checkOutage(TestCluster cluster, S3ServiceProxy proxy, InsertLoad load) throws IOException {
        load.awaitCommits("etl-0", TIMEOUT);
        proxy.setPolicy(_ -> S3ServiceProxy.Treatment.DISCONNECT);
        assertThatThrownBy(() -> cluster.executeSql("etl-0", CREATE_TABLE.formatted("refused")))
                .isInstanceOfSatisfying(
                        SQLException.class,
                        error -> assertThat(error.getSQLState()).isEqualTo("57P03"));
        load.awaitCommits("ingest-0", TIMEOUT);
        cluster.killNode("ingest-0");
        load.awaitCommits("etl-0", Duration.ofSeconds(15));
        proxy.setPolicy(S3ServiceProxy.createStandardPolicy());
        cluster.startNode("ingest-0");
        load.awaitCommits("ingest-0", TIMEOUT);
    }

    private static void checkCollection(TestCluster cluster, ObjectStore bucket) throws SQLException {
        String firstKey = listDataKeys(bucket, "").getFirst();
        String keptPrefix = firstKey.replaceFirst("/(data|checkpoints)/.*", "");
        cluster.runPsql("etl-0", "CREATE DATABASE dropped;\n\\connect dropped\n" + CREATE_TABLE.formatted("dropped"));
        assertThat(listDataKeys(bucket, "")).anyMatch(key -> !key.startsWith(keptPrefix));
        cluster.executeSql("etl-0", "DROP DATABASE dropped");
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(listDataKeys(bucket, "")).allMatch(key -> key.startsWith(keptPrefix)));
    }

    private static List<String> listDataKeys(ObjectStore store, String prefix) {
        return store.listAllObjects(prefix).stream()
                .map(ObjectStore.ObjectSummary::key)
                .filter(DataKeys::isDataKey)
                .toList();
    }
}
