package io.wharf.store.node;

import static io.wharf.store.ObjectStoreContract.createRandomContent;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.wharf.store.ObjectStore;
import io.wharf.store.StorageNodeStatus.State;
import io.wharf.store.StoreFullException;
import io.wharf.store.StoreUnavailableException;
import io.wharf.store.protocol.PaxosObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Faults of real nodes and disks. The simulation covers the interleavings. */
@Tag("slow")
class StorageFaultTest extends StorageClusterFixture {

    private void assertStaysRecovering(int node) {
        AWAIT.during(Duration.ofSeconds(1)).until(() -> cluster.getStatus(node).state() == State.RECOVERING);
    }

    private static void corruptFile(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length / 2] ^= 1;
        Files.write(file, bytes);
    }

    @Test
    void commitsLogEntriesWithoutPreparingThem() {
        putLogAndBlob("warm");
        long prepareCount = cluster.getStatus(0).getCounter("prepare");
        IntStream.range(20, 120).forEach(slot -> putObject("warm/log/%020d".formatted(slot), 100_000));
        assertThat(cluster.getStatus(0).getCounter("prepare") - prepareCount).isLessThan(20);
    }

    @Test
    void copiesOnlyWhatRestartedNodeMissed() {
        IntStream.range(0, 300).forEach(index -> putObject("old/" + index, 10));
        cluster.stopNode(2);
        putObject("missed", 10);
        cluster.startNodeAndAwaitUp(2);
        // A request scans 32 buckets, so comparing all keys with one peer would take at least 9.
        assertThat(cluster.getStatus(2).getCounter("scan_buckets")).isBetween(1L, 4L);
        cluster.stopNode(0);
        verifyObjects();
    }

    @Test
    void survivesLossOfEachDiskInTurn() throws IOException {
        for (int node = 0; node < 3; node++) {
            cluster.stopNode(node);
            putLogAndBlob("without-" + node);
            NodeDirectory.deleteTree(getNodePath(node));
            cluster.startNodeAndAwaitUp(node);
        }
        verifyObjects();
    }

    @Test
    void reclaimsDeletedObjectsAndKeepsOldDiskFromRestoringThem() throws IOException {
        putLogAndBlob("deleted");
        awaitBlobCount(1);
        cluster.stopNode(2);
        copyTree(getNodePath(2), directory.resolve("backup"));
        cluster.startNodeAndAwaitUp(2);
        expectedObjects.keySet().forEach(store::deleteObject);
        expectedObjects.clear();
        awaitBlobCount(0);
        AWAIT.until(() -> cluster.getStatus(2).getCounter("purge") > 0);
        putLogAndBlob("kept");

        cluster.stopNode(2);
        NodeDirectory.deleteTree(getNodePath(2));
        copyTree(directory.resolve("backup"), getNodePath(2));
        cluster.startNodeAndAwaitUp(2);
        awaitBlobCount(1);
        cluster.stopNode(0);
        verifyObjects();
    }

    @Test
    void restartsTwoNodesInTurnWhileThirdIsDead() throws IOException {
        putLogAndBlob("before");
        awaitBlobCount(1);
        cluster.stopNode(0);
        putLogAndBlob("degraded");
        AWAIT.until(() -> cluster.getStatus(1).excludedNodes().contains(0)
                && cluster.getStatus(2).excludedNodes().contains(0));
        for (int node = 1; node < 3; node++) {
            cluster.stopNode(node);
            NodeDirectory.deleteTree(getNodePath(node));
            cluster.startNodeAndAwaitUp(node);
            verifyObjects();
        }
        cluster.startNodeAndAwaitUp(0);
        cluster.stopNode(1);
        verifyObjects();
    }

    @Test
    void waitsForThirdNodeUnlessDiskIsTrusted() {
        putLogAndBlob("before");
        awaitBlobCount(1);
        cluster.stopNode(0);
        cluster.stopNode(1);
        cluster.startNode(cluster.getConfig(1));
        assertStaysRecovering(1);
        ObjectStore shortTimeoutStore = cluster.createClient(Duration.ofMillis(200));
        assertThatThrownBy(() -> shortTimeoutStore.getObject("before/blob"))
                .isInstanceOf(StoreUnavailableException.class);

        cluster.stopNode(1);
        cluster.startNode(cluster.getConfig(1).withTrustDisk(true));
        cluster.awaitUp(1);
        verifyObjects();
    }

    @Test
    void refusesTwoEmptyDisksEvenIfTrusted() throws IOException {
        cluster.stopNode(0);
        cluster.stopNode(1);
        for (int node = 0; node < 2; node++) {
            NodeDirectory.deleteTree(getNodePath(node));
            cluster.startNode(cluster.getConfig(node).withTrustDisk(true));
            assertStaysRecovering(node);
        }
        assertStaysRecovering(0);
    }

    @Test
    void refusesToFormatOrReassignUsedDirectory() {
        cluster.stopNode(0);
        StorageNodeConfig config = cluster.getConfig(0);
        assertThatThrownBy(() -> StorageNode.formatDirectory(config)).hasMessageContaining("already holds");
        assertThatThrownBy(
                        () -> cluster.startNode(new StorageNodeConfig(config.directory(), 1, config.nodeAddresses())))
                .hasMessageContaining("node 0 of 3");
    }

    @Test
    void repairsCorruptAndMissingBlobsAndRemovesUnreferencedOnes() throws IOException {
        putObject("blob", BLOB_BYTES);
        awaitBlobCount(1);
        Path goodCopy = listFiles(0, "blobs").getFirst();
        Path corruptCopy = listFiles(1, "blobs").getFirst();
        Path missingCopy = listFiles(2, "blobs").getFirst();
        corruptFile(corruptCopy);
        Files.delete(missingCopy);
        verifyObjects();
        AWAIT.until(() -> Files.mismatch(goodCopy, corruptCopy) == -1 && Files.exists(missingCopy));

        Files.copy(goodCopy, goodCopy.resolveSibling("ab".repeat(16)));
        assertThat(store.putObjectIfAbsent("blob", createRandomContent(BLOB_BYTES + 1)))
                .isEmpty();
        awaitBlobCount(1);
        verifyObjects();
    }

    @Test
    void removesSupersededBlobsWhileKeyIsOverwritten() throws IOException {
        ByteString content = createRandomContent(PaxosObjectStore.MAX_INLINE_BYTES + 1);
        IntStream.range(0, 100).forEach(_ -> store.putObject("overwritten", content));
        List<Path> earlyBlobs = listFiles(0, "blobs");
        AWAIT.pollInterval(Duration.ofNanos(1)).until(() -> {
            store.putObject("overwritten", content);
            return earlyBlobs.stream().noneMatch(Files::exists);
        });
        expectedObjects.put("overwritten", content);
        verifyObjects();
    }

    @Test
    void rebuildsCorruptRecords() throws IOException {
        putLogAndBlob("before");
        // Opening the database moves its log into table and blob files.
        cluster.stopNode(0);
        cluster.startNodeAndAwaitUp(0);
        cluster.stopNode(0);
        Path contentFile = listFiles(0, "records").stream()
                .filter(file -> file.toString().endsWith(".blob"))
                .findFirst()
                .orElseThrow();
        corruptFile(contentFile);
        byte[] corruptBytes = Files.readAllBytes(contentFile);
        cluster.startNode(cluster.getConfig(0));
        AWAIT.until(() -> !Files.exists(contentFile) || !Arrays.equals(Files.readAllBytes(contentFile), corruptBytes));
        cluster.awaitUp(0);
        cluster.stopNode(1);
        verifyObjects();
    }

    @Test
    void treatsCorruptWriteAheadLogAsBadDisk() throws IOException {
        putLogAndBlob("before");
        awaitBlobCount(1);
        cluster.stopNode(0);
        cluster.stopNode(1);
        corruptFile(findWriteAheadLog(0));
        cluster.startNode(cluster.getConfig(0).withTrustDisk(true));
        assertThat(getNodePath(0).resolve("records.corrupt")).exists();
        assertStaysRecovering(0);
        cluster.startNodeAndAwaitUp(1);
        cluster.awaitUp(0);
        cluster.stopNode(2);
        verifyObjects();
    }

    @Test
    void keepsRecordsIfOnlyUnsyncedTailOfWriteAheadLogIsTorn() throws IOException {
        cluster.stopNode(0);
        NodeDirectory nodeDirectory = new NodeDirectory(cluster.getConfig(0));
        Path sequenceFile = nodeDirectory.getRecordsPath().resolve(SequenceFile.FILE_NAME);
        ByteString syncedKey = ByteString.copyFromUtf8("synced");
        ByteString tornKey = ByteString.copyFromUtf8("torn");
        byte[] sequenceBeforeTornWrite;
        try (RocksRowStore rows = new RocksRowStore(nodeDirectory)) {
            rows.writeRows(Map.of(syncedKey, Optional.of(syncedKey)));
            sequenceBeforeTornWrite = Files.readAllBytes(sequenceFile);
            rows.writeRows(Map.of(tornKey, Optional.of(createRandomContent(100_000))));
        }
        Files.write(sequenceFile, sequenceBeforeTornWrite);
        corruptFile(findWriteAheadLog(0));
        try (RocksRowStore rows = new RocksRowStore(nodeDirectory)) {
            assertThat(rows.getRow(syncedKey)).isEqualTo(syncedKey);
            assertThat(rows.getRow(tornKey)).isNull();
        }
    }

    private Path findWriteAheadLog(int node) throws IOException {
        return listFiles(node, "records").stream()
                .filter(file -> file.toString().endsWith(".log"))
                .max(Path::compareTo)
                .orElseThrow();
    }

    @Test
    void failsWithoutAQuorumInsteadOfReportingAbsence() {
        cluster.stopNode(0);
        putObject("slot", 40);
        cluster.stopNode(1);
        cluster.stopNode(2);
        cluster.startNode(cluster.getConfig(0));
        ObjectStore shortTimeoutStore = cluster.createClient(Duration.ofMillis(200));
        assertThatThrownBy(() -> shortTimeoutStore.putObjectIfAbsent("slot", createRandomContent(40)))
                .isInstanceOf(StoreUnavailableException.class);
        assertThatThrownBy(() -> shortTimeoutStore.getObject("slot")).isInstanceOf(StoreUnavailableException.class);
    }

    @Test
    void keepsASlotOccupiedAcrossARestartOfAllNodes() {
        String logKey = "log/%020d".formatted(2);
        putObject("log/%020d".formatted(1), 40);
        expectedObjects.put(logKey, createRandomContent(40));
        assertThat(cluster.createClient(Duration.ofSeconds(30)).putObjectIfAbsent(logKey, expectedObjects.get(logKey)))
                .isPresent();
        IntStream.range(0, 3).forEach(cluster::stopNode);
        IntStream.range(0, 3).forEach(node -> cluster.startNode(cluster.getConfig(node)));
        IntStream.range(0, 3).forEach(cluster::awaitUp);
        assertThat(store.putObjectIfAbsent(logKey, createRandomContent(100))).isEmpty();
        verifyObjects();
    }

    @Test
    void acceptsMetadataAndSmallLogEntriesInTheReserve() throws IOException {
        long usableBytes = Files.getFileStore(cluster.getConfig(0).directory()).getUsableSpace();
        for (int node = 0; node < 3; node++) {
            cluster.stopNode(node);
            cluster.startNode(cluster.getConfig(node).withReservedBytes(8 * usableBytes));
            cluster.awaitUp(node);
        }
        String logKey = "log/%020d".formatted(1);
        assertThatThrownBy(() -> store.putObjectIfAbsent(logKey, createRandomContent(1000)))
                .isInstanceOf(StoreFullException.class);
        putObject(logKey, 40);
        putObject("metadata", 10_000);
        for (String key :
                List.of("catalog/bases/1", "catalog/access-policy", "restored/1/catalog/pins/1", "databases/1/root")) {
            putObject(key, 100_000);
        }
        for (String key : List.of("databases/1/data/1", "catalog/write-probe", "catalog/cache-usage/1")) {
            assertThatThrownBy(() -> store.putObject(key, createRandomContent(100_000)))
                    .isInstanceOf(StoreFullException.class);
        }
        verifyObjects();
    }

    @Test
    void refusesWritesOnFullDisksButReadsAndDeletes() {
        putLogAndBlob("before");
        awaitBlobCount(1);
        for (int node = 0; node < 2; node++) {
            cluster.stopNode(node);
            cluster.startNode(cluster.getConfig(node).withReservedBytes(Long.MAX_VALUE));
            cluster.awaitUp(node);
            if (node == 0) {
                // One full disk costs no availability.
                putLogAndBlob("one-full");
            }
        }
        for (int sizeBytes : new int[] {10, BLOB_BYTES}) {
            assertThatThrownBy(() -> store.putObject("refused", createRandomContent(sizeBytes)))
                    .isInstanceOf(StoreFullException.class);
        }
        store.deleteObject("before/blob");
        assertThat(store.getObject("before/blob")).isEmpty();
        assertThat(store.getObject("one-full/blob")).isPresent();
    }
}
