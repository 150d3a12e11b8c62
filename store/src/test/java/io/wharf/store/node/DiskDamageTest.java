package io.wharf.store.node;

import static io.wharf.store.ObjectStoreContract.createRandomContent;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.wharf.store.ObjectStore;
import io.wharf.store.StorageNodeStatus;
import io.wharf.store.StoreUnavailableException;
import io.wharf.store.protocol.PaxosObjectStore;
import io.wharf.store.replica.CorruptRecordException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Partial damage to the files of real nodes. No scrubbing pass runs, so only a start or a read can find it. */
@Tag("slow")
class DiskDamageTest extends StorageClusterFixture {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void holdsMissingAndCorruptBlobsAgainWhenUp(boolean losesRecords) throws IOException {
        putObject("first", BLOB_BYTES);
        putObject("second", BLOB_BYTES);
        awaitBlobCount(2);
        cluster.stopNode(0);
        List<Path> blobFiles = listFiles(0, "blobs");
        Files.delete(blobFiles.getFirst());
        flipBit(blobFiles.getLast(), 100_000);
        if (losesRecords) {
            NodeDirectory.deleteTree(getNodePath(0).resolve("records"));
        }

        startWithoutScrubbing(0);
        cluster.awaitUp(0);

        for (Path file : blobFiles) {
            assertThat(file)
                    .hasSameBinaryContentAs(getNodePath(1).resolve("blobs").resolve(file.getFileName()));
        }
    }

    @Test
    void repairsMissingBlobsThatAReadMeets() throws IOException {
        putObject("blob", BLOB_BYTES);
        awaitBlobCount(1);
        cluster.stopNode(0);
        startWithoutScrubbing(0);
        cluster.awaitUp(0);
        Files.delete(listFiles(0, "blobs").getFirst());

        // A replica asks the first of its peers first.
        cluster.stopNode(1);
        NodeDirectory.deleteTree(getNodePath(1));
        cluster.startNodeAndAwaitUp(1);

        awaitBlobCount(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refillsEmptyDiskWhilePeerHasUnreadableContent(boolean deletesFile) throws IOException {
        putLogAndBlob("before");
        awaitBlobCount(1);
        flushAndStopNodes();
        Path contentFile = findLargestFile(1, ".blob");
        if (deletesFile) {
            Files.delete(contentFile);
        } else {
            flipBit(contentFile, 100_000);
        }
        NodeDirectory.deleteTree(getNodePath(0));

        verifyRecoveryOfFirstTwoNodes();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refillsEmptyDiskWhilePeerCannotOpenATableFileOfContent(boolean deletesFile) throws IOException {
        putLogAndBlob("before");
        awaitBlobCount(1);
        flushAndStopNodes();
        for (Path file : listFiles(1, "records")) {
            // A table file's properties name its column family.
            if (file.toString().endsWith(".sst")
                    && Files.readString(file, StandardCharsets.ISO_8859_1).contains("content")) {
                if (deletesFile) {
                    Files.delete(file);
                } else {
                    flipBit(file, (int) Files.size(file) - 1);
                }
            }
        }
        NodeDirectory.deleteTree(getNodePath(0));

        verifyRecoveryOfFirstTwoNodes();
    }

    @Test
    void isNotUpWhileItCannotWriteBlobs() throws IOException {
        Path uploadDirectory = getNodePath(0).resolve("uploads");
        Files.delete(uploadDirectory);

        putObject("blob", BLOB_BYTES);

        AWAIT.until(() -> cluster.getStatus(0).state() == StorageNodeStatus.State.RECOVERING);
        Files.createDirectory(uploadDirectory);
        cluster.awaitUp(0);
        assertThat(listFiles(0, "blobs")).hasSize(1);
    }

    @Test
    void refillsEmptyDiskWhilePeerHasUnreadableRecordRows() throws IOException {
        // A blob id cannot be compressed, so the record rows fill the second half of the table file.
        IntStream.range(0, 600).forEach(index -> putObject("k" + index, PaxosObjectStore.MAX_INLINE_BYTES + 1));
        awaitBlobCount(600);
        flushAndStopNodes();
        Path tableFile = findLargestFile(1, ".sst");
        flipBit(tableFile, (int) (Files.size(tableFile) * 0.65));
        NodeDirectory.deleteTree(getNodePath(0));

        verifyRecoveryOfFirstTwoNodes();
    }

    @Test
    void neverReportsAKeyAsAbsentWhoseOnlyCopyIsUnreadable() throws IOException {
        putObject("intact", 100);
        cluster.stopNode(2);
        putObject("unreadable", 30_000);
        List.of(0, 1).forEach(cluster::stopNode);
        new RocksRowStore(new NodeDirectory(cluster.getConfig(1))).close();
        flipBit(findLargestFile(1, ".blob"), 10_000);
        NodeDirectory.deleteTree(getNodePath(0));

        IntStream.range(0, 3).forEach(this::startWithoutScrubbing);

        assertThat(store.getObject("intact")).isPresent();
        ObjectStore shortTimeoutStore = cluster.createClient(Duration.ofSeconds(1));
        assertThatThrownBy(() -> shortTimeoutStore.getObject("unreadable"))
                .isInstanceOf(StoreUnavailableException.class);
        assertThatThrownBy(() -> shortTimeoutStore.putObjectIfAbsent("unreadable", ByteString.EMPTY))
                .isInstanceOf(StoreUnavailableException.class);
        assertThatThrownBy(() -> shortTimeoutStore.listAllObjects("")).isInstanceOf(StoreUnavailableException.class);
        assertThat(cluster.getStatus(1).state()).isEqualTo(StorageNodeStatus.State.RECOVERING);
    }

    @ParameterizedTest
    @ValueSource(strings = {"deleted", "emptied", "zeroed"})
    void detectsLossOfOlderWriteAheadLog(String damage) throws IOException {
        NodeDirectory nodeDirectory = new NodeDirectory(cluster.getConfig(3));
        try (RocksRowStore rows = new RocksRowStore(nodeDirectory)) {
            // The content fills its memtable once, which starts a new log. The other rows keep the first log alive.
            for (int index = 0; index < 20; index++) {
                rows.writeRows(Map.of(
                        ByteString.copyFromUtf8("C" + index), Optional.of(createRandomContent(1 << 20)),
                        ByteString.copyFromUtf8("R" + index), Optional.of(ByteString.EMPTY)));
            }
        }
        List<Path> logFiles = listFiles(3, "records").stream()
                .filter(file ->
                        file.toString().endsWith(".log") && file.toFile().length() > 1 << 20)
                .sorted()
                .toList();
        assertThat(logFiles).hasSize(2);
        Path olderLog = logFiles.getFirst();
        if (damage.equals("deleted")) {
            Files.delete(olderLog);
        } else {
            Files.write(olderLog, new byte[damage.equals("zeroed") ? (int) Files.size(olderLog) : 0]);
        }

        for (int attempt = 0; attempt < 2; attempt++) {
            assertThatThrownBy(() -> new RocksRowStore(nodeDirectory).close())
                    .isInstanceOf(CorruptRecordException.class);
        }
    }

    @Test
    void copiesRecordsThatOnlyItsDigestsStillInclude() throws IOException {
        putLogAndBlob("before");
        for (int node = 0; node < 3; node++) {
            cluster.stopNode(node);
            try (RocksRowStore rows = new RocksRowStore(new NodeDirectory(cluster.getConfig(node)))) {
                Map<ByteString, Optional<ByteString>> removals = new HashMap<>();
                for (ByteString prefix : List.of(ByteString.copyFromUtf8("B"), ByteString.copyFromUtf8("R"))) {
                    rows.scanRows(prefix, prefix, (key, _) -> {
                        removals.put(key, Optional.empty());
                        return true;
                    });
                }
                rows.writeRows(removals);
            }
            cluster.startNodeAndAwaitUp(node);
        }

        verifyObjects();
    }

    @Test
    void rejoinsAfterCorruptionWhenBothOriginalPeersWereReplaced() throws IOException {
        putLogAndBlob("before");
        Map<Integer, InetSocketAddress> addresses = new HashMap<>();
        for (int node : List.of(1, 2)) {
            cluster.addNode(node + 2);
            addresses.putAll(cluster.getConfig(node + 2).nodeAddresses());
            cluster.getMembership().removeNode(node, false);
            cluster.awaitBalance();
            cluster.stopNode(node);
        }
        verifyObjects();
        cluster.stopNode(0);
        flipBit(findLargestFile(0, ".log"), 1000);
        NodeDirectory.deleteTree(getNodePath(0).resolve("records.mirror"));

        cluster.startNode(new StorageNodeConfig(getNodePath(0), 0, addresses).withReservedBytes(1 << 20));
        cluster.awaitUp(0);

        cluster.stopNode(3);
        verifyObjects();
    }

    /** A rejoin copies all records, and opening RocksDB moves them from its log into table and blob files. */
    private void flushAndStopNodes() throws IOException {
        for (int node : List.of(1, 2)) {
            cluster.stopNode(node);
            cluster.startNodeAndAwaitUp(node);
        }
        IntStream.range(0, 3).forEach(cluster::stopNode);
        new RocksRowStore(new NodeDirectory(cluster.getConfig(1))).close();
    }

    private void verifyRecoveryOfFirstTwoNodes() {
        IntStream.range(0, 3).forEach(this::startWithoutScrubbing);
        IntStream.range(0, 3).forEach(cluster::awaitUp);
        assertThat(getNodePath(1).resolve("records.corrupt")).exists();
        cluster.stopNode(2);
        verifyObjects();
    }

    private void startWithoutScrubbing(int node) {
        StorageNodeConfig config = cluster.getConfig(node);
        cluster.startNode(new StorageNodeConfig(
                config.directory(),
                node,
                config.nodeAddresses(),
                config.reservedBytes(),
                Duration.ofDays(1),
                config.taskSettings()));
    }

    private Path findLargestFile(int node, String suffix) throws IOException {
        return listFiles(node, "records").stream()
                .filter(file -> file.toString().endsWith(suffix))
                .max(Comparator.comparingLong(file -> file.toFile().length()))
                .orElseThrow();
    }

    private static void flipBit(Path file, int offset) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[offset] ^= 1;
        Files.write(file, bytes);
    }
}
