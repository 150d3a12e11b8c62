package io.wharf.store.node;

import static io.wharf.store.ObjectStoreContract.createRandomContent;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.wharf.store.ObjectStore;
import io.wharf.store.ObjectStore.ObjectSummary;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Three real nodes for each test, and the objects that they must hold. */
abstract class StorageClusterFixture {
    static final int BLOB_BYTES = 2_500_000;
    static final ConditionFactory AWAIT = await().atMost(Duration.ofMinutes(1));

    @TempDir
    Path directory;

    final Map<String, ByteString> expectedObjects = new TreeMap<>();
    LocalStorageCluster cluster;
    ObjectStore store;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new LocalStorageCluster(directory, 3);
        store = cluster.createClient(Duration.ofSeconds(30));
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    void putObject(String key, int sizeBytes) {
        expectedObjects.put(key, createRandomContent(sizeBytes));
        assertThat(store.putObjectIfAbsent(key, expectedObjects.get(key))).isPresent();
    }

    void putLogAndBlob(String prefix) {
        IntStream.range(0, 20).forEach(slot -> putObject(prefix + "/log/%020d".formatted(slot), 30_000 + slot));
        putObject(prefix + "/blob", BLOB_BYTES);
    }

    void verifyObjects() {
        assertThat(store.listAllObjects(""))
                .extracting(ObjectSummary::key)
                .containsExactlyElementsOf(expectedObjects.keySet());
        expectedObjects.forEach((key, content) -> assertThat(
                        content.equals(store.getObject(key).orElseThrow().content()))
                .as(key)
                .isTrue());
    }

    void awaitBlobCount(int expectedCount) {
        for (int node : List.of(0, 1, 2)) {
            AWAIT.untilAsserted(() -> assertThat(listFiles(node, "blobs")).hasSize(expectedCount));
        }
    }

    static void copyTree(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        }
    }

    Path getNodePath(int node) {
        return cluster.getConfig(node).directory();
    }

    List<Path> listFiles(int node, String subdirectory) throws IOException {
        try (Stream<Path> files = Files.list(getNodePath(node).resolve(subdirectory))) {
            return files.toList();
        }
    }
}
