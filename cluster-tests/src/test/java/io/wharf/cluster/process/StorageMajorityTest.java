package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.protobuf.ByteString;
import io.wharf.cluster.harness.KnownIssue;
import io.wharf.cluster.harness.TestCluster;
import io.wharf.store.ObjectStore;
import io.wharf.store.node.LocalStorageCluster;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Combined faults after which at least two storage nodes run. */
class StorageMajorityTest {
    private static final String WRITES_RESUME = "writes resume within 15 s";

    @Test
    @KnownIssue(isIntermittent = true, failurePattern = WRITES_RESUME)
    void servesWithoutTheOnlyWitnessAndOneNode(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, "ingest")) {
            cluster.killNode("witness");
            cluster.killNode("storage-0");

            assertWritesResume(cluster);
        }
    }

    @Test
    @KnownIssue(isIntermittent = true, failurePattern = WRITES_RESUME)
    void servesAfterTheExcludedNodeAndOneOtherRestart(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, "ingest")) {
            cluster.killNode("storage-0");
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> cluster.readMetric("storage-1", "wharf_storage_excluded_nodes") > 0);
            cluster.killNode("storage-1");
            cluster.killNode("storage-2");
            List.of("storage-0", "storage-1").forEach(cluster::startNode);

            assertWritesResume(cluster);
        }
    }

    @Test
    void servesWithOneUnreadableManifestAndOneEmptyDisk(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, "ingest")) {
            killAndDamageTwoNodes(cluster);
            List.of("storage-0", "storage-1").forEach(cluster::startNode);

            assertWritesResume(cluster);
        }
    }

    @Test
    void keepsCommitWhoseOnlyCopyIsBesideAnUnreadableManifest(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, "ingest")) {
            cluster.killNode("storage-2");
            cluster.executeSql("ingest-0", "CREATE TABLE missed AS SELECT 7 AS id");
            killAndDamageTwoNodes(cluster);
            cluster.killNode("ingest-0");
            List.of("storage-2", "storage-0", "storage-1", "ingest-0").forEach(cluster::startNode);

            assertWritesResume(cluster);
            assertThat(cluster.queryLong("ingest-0", "SELECT id FROM missed")).isEqualTo(7);
        }
    }

    @Test
    void servesWithOneUnreadableManifestAndOneEmptyDiskAfterAPowerLoss(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, "ingest")) {
            killAndDamageTwoNodes(cluster);
            Path mirror = cluster.getDirectory().resolve("storage-1/data/records.mirror");
            try (DirectoryStream<Path> markers = Files.newDirectoryStream(mirror, "BOOT-*")) {
                Files.move(markers.iterator().next(), mirror.resolve("BOOT-earlier"));
            }
            List.of("storage-0", "storage-1").forEach(cluster::startNode);

            assertWritesResume(cluster);
        }
    }

    @Test
    @KnownIssue(isIntermittent = true, failurePattern = "no storage majority completed the request for key missed")
    void readsKeyThatANodeWithoutAnyReserveMissed(@TempDir Path directory) throws Exception {
        try (LocalStorageCluster cluster = new LocalStorageCluster(directory, 3)) {
            cluster.stopNode(0);
            cluster.startNode(cluster.getConfig(0).withReservedBytes(Long.MAX_VALUE));
            cluster.awaitUp(0);
            cluster.createClient(Duration.ofSeconds(30)).putObject("missed", ByteString.copyFromUtf8("content"));
            cluster.stopNode(1);

            assertThat(cluster.createClient(Duration.ofSeconds(5)).getObject("missed"))
                    .isPresent();
        }
    }

    @Test
    void restoresNoWriteThatATrustedOldDiskHasLost(@TempDir Path directory) throws Exception {
        try (LocalStorageCluster cluster = new LocalStorageCluster(directory, 3)) {
            ObjectStore store = cluster.createClient(Duration.ofSeconds(30));
            Path nodeDirectory = cluster.getConfig(0).directory();
            Path snapshotDirectory = directory.resolve("snapshot");
            cluster.stopNode(0);
            try (Stream<Path> paths = Files.walk(nodeDirectory)) {
                for (Path path : paths.toList()) {
                    Files.copy(path, snapshotDirectory.resolve(nodeDirectory.relativize(path)));
                }
            }
            cluster.startNodeAndAwaitUp(0);
            cluster.stopNode(1);
            // The quorum of a repair decides for each key whether it reappears.
            for (int index = 0; index < 50; index++) {
                store.putObject("lost-" + index, ByteString.copyFromUtf8("content"));
            }
            List.of(0, 2).forEach(cluster::stopNode);
            MoreFiles.deleteRecursively(nodeDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
            Files.move(snapshotDirectory, nodeDirectory);
            List.of(0, 1)
                    .forEach(node -> cluster.startNode(cluster.getConfig(node).withTrustDisk(true)));
            List.of(0, 1).forEach(cluster::awaitUp);
            assertThat(store.listAllObjects("lost-")).isEmpty();

            cluster.startNodeAndAwaitUp(2);
            cluster.stopNode(0);

            assertThat(store.listAllObjects("lost-"))
                    .as("the lost writes stay absent")
                    .isEmpty();
        }
    }

    private static void killAndDamageTwoNodes(TestCluster cluster) throws IOException {
        cluster.killNode("storage-0");
        cluster.killNode("storage-1");
        MoreFiles.deleteRecursively(
                cluster.getDirectory().resolve("storage-0/data"), RecursiveDeleteOption.ALLOW_INSECURE);
        Files.writeString(cluster.getDirectory().resolve("storage-1/data/records/CURRENT"), "corrupt");
    }

    private static void assertWritesResume(TestCluster cluster) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + Duration.ofSeconds(15).toNanos();
        boolean isWritten = false;
        for (int attempt = 0; !isWritten && System.nanoTime() - deadlineNanos < 0; attempt++) {
            try {
                cluster.executeSql("ingest-0", "CREATE TABLE attempt_" + attempt + " (id int)");
                isWritten = true;
            } catch (SQLException e) {
                Thread.sleep(200);
            }
        }
        assertThat(isWritten).as(WRITES_RESUME).isTrue();
    }
}
