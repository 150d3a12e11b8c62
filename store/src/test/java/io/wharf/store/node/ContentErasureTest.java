package io.wharf.store.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** What a real node leaves in its files. */
@Tag("slow")
class ContentErasureTest extends StorageClusterFixture {
    private static final String SECRET = "a-confidential-value";
    private static final Duration ELAPSED_TIME = Duration.ofHours(12);

    @Test
    void removesDeletedAndReplacedContentFromAllFiles() throws IOException {
        awaitNextPass();
        // The secret follows 4 MB in the first log, so a small write to the recycled file does not overwrite it.
        IntStream.range(0, 4).forEach(slot -> putObject("kept/%020d".formatted(slot), 1_000_000));
        for (int repeatCount : List.of(1, 1000)) {
            store.putObject("deleted-" + repeatCount, ByteString.copyFromUtf8(SECRET.repeat(repeatCount)));
            store.putObject("replaced-" + repeatCount, ByteString.copyFromUtf8(SECRET.repeat(repeatCount)));
        }
        IntStream.range(4, 24).forEach(slot -> putObject("kept/%020d".formatted(slot), 1_000_000));
        AWAIT.untilAsserted(() -> assertThat(listFileTypesWithSecret()).contains("log", "sst", "blob"));

        for (int repeatCount : List.of(1, 1000)) {
            store.deleteObject("deleted-" + repeatCount);
            store.putObject("replaced-" + repeatCount, ByteString.EMPTY);
            expectedObjects.put("replaced-" + repeatCount, ByteString.EMPTY);
        }
        // A read without the third node makes node 0 finish these writes.
        cluster.stopNode(2);
        verifyObjects();
        awaitNextPass();
        awaitNextPass();

        AWAIT.untilAsserted(() -> assertThat(listFileTypesWithSecret()).isEmpty());
        putObject("after", 100);
        cluster.startNodeAndAwaitUp(2);
        cluster.stopNode(0);
        cluster.startNodeAndAwaitUp(0);
        assertThat(getNodePath(0).resolve("records.corrupt")).doesNotExist();
        verifyObjects();
    }

    @Test
    void fullNodeFreesTheSpaceOfDeletedLogEntries() throws IOException {
        for (int slot = 0; slot < 36; slot++) {
            store.putObject("deleted/%020d".formatted(slot), ByteString.copyFrom(new byte[1_000_000]));
            // Each blob file keeps some live content.
            putObject("kept/%020d".formatted(slot), 10_000);
        }
        AWAIT.until(() -> sumBlobFileBytes() > 15_000_000);
        cluster.stopNode(0);
        cluster.startNode(cluster.getConfig(0)
                .withReservedBytes(2 * Files.getFileStore(directory).getUsableSpace()));
        cluster.awaitUp(0);

        IntStream.range(0, 36).forEach(slot -> store.deleteObject("deleted/%020d".formatted(slot)));

        AWAIT.untilAsserted(() -> assertThat(sumBlobFileBytes()).isLessThan(1_000_000));
        cluster.stopNode(1);
        verifyObjects();
    }

    private long sumBlobFileBytes() throws IOException {
        return listFiles(0, "records").stream()
                .filter(file -> file.toString().endsWith(".blob"))
                .mapToLong(file -> file.toFile().length())
                .sum();
    }

    @Test
    void deletesCorruptRecordsAfterHalfADay() throws IOException {
        cluster.stopNode(0);
        Files.writeString(getNodePath(0).resolve("records/CURRENT"), "corrupt");
        cluster.startNodeAndAwaitUp(0);
        awaitNextPass();
        Path corruptRecords = getNodePath(0).resolve("records.corrupt");
        assertThat(corruptRecords).exists();

        Files.setLastModifiedTime(corruptRecords, FileTime.from(Instant.now().minus(ELAPSED_TIME)));

        AWAIT.until(() -> Files.notExists(corruptRecords));
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void deletesTheUnpackedNativeLibraryWhileItRuns() throws IOException {
        assertThat(Files.readAllLines(Path.of("/proc/self/maps")))
                .filteredOn(mapping -> mapping.contains("librocksdbjni"))
                .isNotEmpty()
                .allMatch(mapping -> mapping.endsWith("(deleted)"));
    }

    /** Moves the modification times of node 0 into the past, that of the marker last. */
    private void awaitNextPass() throws IOException {
        Path marker = getNodePath(0).resolve("records/ERASED");
        AWAIT.until(() -> Files.exists(marker));
        listFiles(0, "records").stream().filter(file -> !file.equals(marker)).forEach(ContentErasureTest::backdateFile);
        backdateFile(marker);
        AWAIT.until(() -> Files.getLastModifiedTime(marker)
                .toInstant()
                .isAfter(Instant.now().minusSeconds(3600)));
    }

    private static void backdateFile(Path file) {
        var _ = file.toFile().setLastModified(Math.max(0, file.toFile().lastModified() - ELAPSED_TIME.toMillis()));
    }

    private List<String> listFileTypesWithSecret() throws IOException {
        List<String> fileTypes = new ArrayList<>();
        for (String subdirectory : List.of("records", "records.mirror")) {
            for (Path file : listFiles(0, subdirectory)) {
                try {
                    if (Files.readString(file, StandardCharsets.ISO_8859_1).contains(SECRET)) {
                        fileTypes.add(MoreFiles.getFileExtension(file));
                    }
                } catch (NoSuchFileException e) {
                    return listFileTypesWithSecret();
                }
            }
        }
        return fileTypes;
    }
}
