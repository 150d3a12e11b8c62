package io.wharf.executor.general;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cached file changes without a new modification time, before a scan of a table that exceeds the cache. */
@Tag("slow")
class ScanDamageTest {
    private static final String QUERY = "SELECT sum((value * 1000000)::bigint) FROM samples";

    @Test
    void scanReturnsNoDamagedValue(@TempDir Path directory) throws IOException {
        try (TestDatabase database = new TestDatabase(directory, 4 << 20, settings -> settings)) {
            database.executeStatement("CREATE TABLE samples (file_index int, value float8)");
            for (int fileIndex = 0; fileIndex < 32; fileIndex++) {
                database.executeStatement(
                        "INSERT INTO samples SELECT %d, random() FROM generate_series(1, 20000)".formatted(fileIndex));
            }
            String expectedSum = database.runQuery(QUERY);
            // The first files are read before any download evicts them.
            assertThat(database.runQuery(QUERY + " WHERE file_index < 4")).isNotEqualTo(expectedSum);
            damageFiles(directory.resolve("objects"));

            assertThat(database.runQuery(QUERY)).isEqualTo(expectedSum);
        }
    }

    private static void damageFiles(Path directory) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            List<Path> paths = files.toList();
            assertThat(paths).isNotEmpty();
            for (Path path : paths) {
                try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
                    FileTime modificationTime = Files.getLastModifiedTime(path);
                    channel.write(ByteBuffer.allocate(16), channel.size() / 3);
                    Files.setLastModifiedTime(path, modificationTime);
                } catch (NoSuchFileException _) {
                    // The cache has evicted the file.
                }
            }
        }
    }
}
