package io.wharf.store.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.wharf.store.replica.CorruptRecordException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledOnOs(OS.LINUX)
class MirroredRowStoreTest {
    private static final ByteString COPIED_KEY = ByteString.copyFromUtf8("R-copied");
    private static final ByteString WRITTEN_KEY = ByteString.copyFromUtf8("R-written");
    private static final ByteString CONTENT_KEY = ByteString.copyFromUtf8("C-written");
    private static final ByteString ROW = ByteString.copyFromUtf8("row");

    private NodeDirectory directory;
    private Path mirrorPath;

    @BeforeEach
    void writeRows(@TempDir Path path) throws IOException {
        directory = new NodeDirectory(new StorageNodeConfig(path, 0, Map.of(0, new InetSocketAddress(0))));
        mirrorPath = path.resolve("records.mirror");
        try (RocksRowStore records = new RocksRowStore(directory)) {
            records.writeRows(Map.of(COPIED_KEY, Optional.of(ROW)));
            try (MirroredRowStore rows = new MirroredRowStore(directory, records)) {
                rows.writeRows(Map.of(WRITTEN_KEY, Optional.of(ROW), CONTENT_KEY, Optional.of(ROW)));
            }
        }
    }

    @Test
    void opensClosedMirrorAfterAReboot() throws IOException {
        changeBootId();

        assertMirrorHoldsMetadata();
    }

    @Test
    void opensMirrorOfARunningNodeAfterAReboot(@TempDir Path copyParent) throws IOException {
        Path copyPath = copyParent.resolve("mirror");
        try (RocksRowStore records = new RocksRowStore(directory);
                MirroredRowStore _ = new MirroredRowStore(directory, records)) {
            copyOpenMirror(copyPath);
        }
        NodeDirectory.deleteTree(mirrorPath);
        StorageClusterFixture.copyTree(copyPath, mirrorPath);
        changeBootId();

        assertMirrorHoldsMetadata();
    }

    @Test
    void returnsNoRowBeforeTheMirrorHasSyncedIt() throws IOException {
        try (RocksRowStore records = new RocksRowStore(directory);
                MirroredRowStore rows = new MirroredRowStore(directory, records);
                SequenceFile mirrorSequence = new SequenceFile(mirrorPath.resolveSibling("MIRROR_SEQUENCE"))) {
            long firstNumber = mirrorSequence.readSequenceNumber();
            CompletableFuture<Void> writes = CompletableFuture.runAsync(() -> LongStream.rangeClosed(1, 300)
                    .forEach(index -> rows.writeRows(Map.of(
                            WRITTEN_KEY, Optional.of(ByteString.copyFromUtf8(Long.toString(firstNumber + index)))))));
            long earlyReadCount = 0;
            while (!writes.isDone()) {
                ByteString row = rows.getRow(WRITTEN_KEY);
                // A read that overlaps a write of the file returns 0.
                long syncedNumber = mirrorSequence.readSequenceNumber();
                if (!row.equals(ROW) && syncedNumber != 0 && Long.parseLong(row.toStringUtf8()) > syncedNumber) {
                    earlyReadCount++;
                }
            }
            writes.join();
            assertThat(earlyReadCount).isZero();
        }
    }

    /** An earlier release created the marker {@code CLOSED} only at its shutdown. */
    @Test
    void opensUnclosedMirrorOnlyBeforeAReboot() throws IOException {
        Files.delete(mirrorPath.resolve("CLOSED"));
        assertMirrorHoldsMetadata();

        changeBootId();

        assertThatThrownBy(() -> MirroredRowStore.openCompleteMirror(directory).close())
                .isInstanceOf(CorruptRecordException.class);
    }

    /** A file system that fails and is mounted again loses unsynced writes, although the boot id stays. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesMirrorThatLostWritesButKeptItsMarker(boolean isFromEarlierRun, @TempDir Path copyParent)
            throws IOException {
        Path copyPath = copyParent.resolve("mirror");
        if (isFromEarlierRun) {
            StorageClusterFixture.copyTree(mirrorPath, copyPath);
        }
        try (RocksRowStore records = new RocksRowStore(directory);
                MirroredRowStore rows = new MirroredRowStore(directory, records)) {
            if (!isFromEarlierRun) {
                copyOpenMirror(copyPath);
            }
            rows.writeRows(Map.of(WRITTEN_KEY, Optional.empty()));
        }
        MirroredRowStore.openCompleteMirror(directory).close();
        NodeDirectory.deleteTree(mirrorPath);
        StorageClusterFixture.copyTree(copyPath, mirrorPath);

        assertMirrorIsRefused();
    }

    @Test
    void refusesEmptiedMirrorThatKeptItsMarker() throws IOException {
        NodeDirectory.deleteTree(mirrorPath);
        Files.createFile(Files.createDirectory(mirrorPath).resolve("CLOSED"));

        assertMirrorIsRefused();
    }

    private void copyOpenMirror(Path copyPath) {
        // RocksDB deletes its first log in the background.
        await().ignoreException(NoSuchFileException.class)
                .atMost(Duration.ofMinutes(1))
                .untilAsserted(() -> {
                    NodeDirectory.deleteTree(copyPath);
                    StorageClusterFixture.copyTree(mirrorPath, copyPath);
                });
    }

    private void assertMirrorIsRefused() {
        assertThatThrownBy(() -> MirroredRowStore.openCompleteMirror(directory).close())
                .isInstanceOf(CorruptRecordException.class)
                .hasMessageContaining("has lost writes");
    }

    private void changeBootId() throws IOException {
        try (DirectoryStream<Path> markers = Files.newDirectoryStream(mirrorPath, "BOOT-*")) {
            Files.move(markers.iterator().next(), mirrorPath.resolve("BOOT-earlier"));
        }
    }

    private void assertMirrorHoldsMetadata() throws IOException {
        try (RocksRowStore mirror = MirroredRowStore.openCompleteMirror(directory)) {
            assertThat(mirror.getRow(COPIED_KEY)).isEqualTo(ROW);
            assertThat(mirror.getRow(WRITTEN_KEY)).isEqualTo(ROW);
            assertThat(mirror.getRow(CONTENT_KEY)).isNull();
        }
    }
}
