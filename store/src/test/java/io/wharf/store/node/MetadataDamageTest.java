package io.wharf.store.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.store.ObjectStore;
import io.wharf.store.StoreUnavailableException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage that hides which votes node 1 has cast, while the disk of node 0 is replaced. */
@Tag("slow")
class MetadataDamageTest extends StorageClusterFixture {
    @ParameterizedTest
    @CsvSource({
        ".log, false",
        ".log, true",
        "MANIFEST, false",
        "CURRENT, false",
        "CURRENT, true",
        ".sst, false",
        ".sst, true"
    })
    void refillsEmptyDiskAfterFilesOfAnUpPeerWereDamaged(String namePart, boolean deletesFiles) throws IOException {
        putLogAndBlob("flushed");
        restartNode(1);
        putLogAndBlob("logged");
        restartNode(2);

        damageFiles("records", namePart, deletesFiles);
        List.of(0, 1, 2).forEach(cluster::stopNode);
        replaceFirstDiskAndStartNodes();

        IntStream.range(0, 3).forEach(cluster::awaitUp);
        assertThat(getNodePath(1).resolve("records.corrupt")).exists();
        cluster.stopNode(2);
        verifyObjects();
    }

    @ParameterizedTest
    @ValueSource(strings = {"CURRENT", "MANIFEST", ".log"})
    @EnabledOnOs(OS.LINUX)
    void recoversFromFilesWhoseReadsFailWithEio(String namePart) throws IOException {
        putLogAndBlob("logged");
        cluster.stopNode(1);
        for (Path file : listFiles(1, "records")) {
            if (file.getFileName().toString().contains(namePart)) {
                Files.delete(file);
                // No process maps address 0, so reading this file from its start fails with EIO.
                Files.createSymbolicLink(file, Path.of("/proc/self/mem"));
            }
        }

        cluster.startNodeAndAwaitUp(1);

        cluster.stopNode(2);
        verifyObjects();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void neverReportsAKeyAsAbsentThatTheThirdNodeMissed(boolean damagesMirror) throws IOException {
        cluster.stopNode(2);
        putObject("missed", 100);
        List.of(0, 1).forEach(cluster::stopNode);
        damageFiles("records", "MANIFEST", false);
        damageFiles(damagesMirror ? "records.mirror" : "records", ".log", false);

        replaceFirstDiskAndStartNodes();

        ObjectStore shortTimeoutStore = cluster.createClient(Duration.ofSeconds(3));
        assertThatThrownBy(() -> shortTimeoutStore.getObject("missed")).isInstanceOf(StoreUnavailableException.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"CURRENT", "MANIFEST"})
    void keepsKeysThatTheThirdNodeMissed(String namePart) throws IOException {
        cluster.stopNode(2);
        putObject("in-table-file", 100);
        putLogAndBlob("in-blob-file");
        AWAIT.until(() -> cluster.getStatus(0).excludedNodes().contains(2));
        restartNode(1);
        putLogAndBlob("in-write-ahead-log");
        List.of(0, 1).forEach(cluster::stopNode);
        damageFiles("records", namePart, false);

        replaceFirstDiskAndStartNodes();

        verifyObjects();
    }

    /** RocksDB takes a short manifest as complete, and an open for writing deletes the files that it does not list. */
    @ParameterizedTest
    @ValueSource(ints = {20, 100, 250, 400})
    void keepsKeysThatTheThirdNodeMissedAfterTheManifestLostItsEnd(int lostByteCount) throws IOException {
        cluster.stopNode(2);
        putObject("in-table-file", 100);
        putLogAndBlob("in-blob-file");
        AWAIT.until(() -> cluster.getStatus(0).excludedNodes().contains(2));
        restartNode(1);
        List.of(0, 1).forEach(cluster::stopNode);
        for (Path file : listFiles(1, "records")) {
            if (file.getFileName().toString().startsWith("MANIFEST")) {
                try (FileChannel manifest = FileChannel.open(file, StandardOpenOption.WRITE)) {
                    manifest.truncate(manifest.size() - lostByteCount);
                }
            }
        }

        replaceFirstDiskAndStartNodes();

        verifyObjects();
    }

    /** A start moves RocksDB's log into table files, and a rejoin copies every write that the node missed. */
    private void restartNode(int node) {
        cluster.stopNode(node);
        cluster.startNodeAndAwaitUp(node);
    }

    private void damageFiles(String subdirectory, String namePart, boolean deletesFiles) throws IOException {
        List<Path> files = listFiles(1, subdirectory).stream()
                .filter(file -> file.getFileName().toString().contains(namePart))
                .toList();
        assertThat(files).isNotEmpty();
        for (Path file : files) {
            if (deletesFiles) {
                Files.delete(file);
            } else {
                Files.write(file, new byte[(int) Files.size(file)], StandardOpenOption.WRITE);
            }
        }
    }

    private void replaceFirstDiskAndStartNodes() throws IOException {
        NodeDirectory.deleteTree(getNodePath(0));
        IntStream.range(0, 3).forEach(node -> cluster.startNode(cluster.getConfig(node)));
    }
}
