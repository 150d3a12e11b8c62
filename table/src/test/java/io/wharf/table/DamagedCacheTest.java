package io.wharf.table;

import static io.wharf.table.TestDatabase.TABLE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.MoreCollectors;
import com.google.common.io.MoreFiles;
import io.wharf.common.ClusterFormat;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.store.InMemoryObjectStore;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.state.StoredFile;
import io.wharf.table.write.Changes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes the files of the object cache after their first use. */
class DamagedCacheTest {
    private final List<List<Object>> expectedRows = new ArrayList<>();

    /** In this format a file has no slots, so that a scan fetches all of it, and its key index is an object. */
    private final ClusterFormat format = new ClusterFormat(6);

    private TestDatabase database;
    private Path objectDirectory;

    @BeforeEach
    void createTable(@TempDir Path directory) {
        database = new TestDatabase(
                new InMemoryObjectStore(),
                new TableStorage.Options(directory, 1 << 26, 2, 1 << 26, 40, 3, 1_000_000),
                format);
        objectDirectory = TableStorage.getObjectDirectory(directory);
        database.createTable(TestDatabase.defineTable(TABLE_ID, "t", List.of(SqlType.BIGINT)));
    }

    @AfterEach
    void closeDatabase() {
        database.close();
    }

    /** Only the larger file has a trailer. */
    @ParameterizedTest
    @ValueSource(ints = {5000, 100_000})
    void rewriteCopiesTheStoredRows(int rowCount) throws IOException {
        damageFile(getCachedPath(loadFile(rowCount)));
        database.commitChanges(Changes.rewriteSegments(
                database.head,
                TABLE_ID,
                List.copyOf(database.head.getTable(TABLE_ID).getSegments())));
        assertRows(List.copyOf(database.scanTable(database.head).values()));
    }

    @ParameterizedTest
    @ValueSource(ints = {5000, 100_000})
    void readSurvivesDamageAfterTheFileWasOpened(int rowCount) throws IOException {
        StoredFile file = loadFile(rowCount);
        TableDefinition table = database.head.getTable(TABLE_ID).getDefinition();
        RowStream stream = file.readColumns(table.columns());
        damageFile(getCachedPath(file));
        RowBatch rows = RowBatch.concatenate(table.getColumnTypes(), stream.readAllBatches());
        assertRows(IntStream.range(0, rows.rowCount()).mapToObj(rows::getRow).toList());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void openedFileIsDownloadedAgain(boolean deletesDirectory) throws IOException {
        StoredFile file = loadFile(5000);
        byte[] expectedBytes = Files.readAllBytes(getCachedPath(file));
        if (deletesDirectory) {
            MoreFiles.deleteRecursively(objectDirectory);
        } else {
            damageFile(getCachedPath(file));
        }
        assertRows(List.copyOf(database.scanTable(database.head).values()));
        assertThat(getCachedPath(file)).hasBinaryContent(expectedBytes);
    }

    @Test
    void mappedKeyIndexIsDownloadedAgain() throws IOException, InterruptedException {
        StoredFile file = loadFile(5000);
        RowBatch keys = RowBatch.of(List.of(SqlType.BIGINT), expectedRows);
        long[] expectedAddresses = database.head.getTable(TABLE_ID).findKeys(keys);
        damageFile(getCachedPath(file.getDescriptor().getKeyIndex().getObject()));
        // The file of a mapped index is checked at most every 100 ms.
        Thread.sleep(150);
        assertThat(database.head.getTable(TABLE_ID).findKeys(keys)).isEqualTo(expectedAddresses);
    }

    @Test
    void computedKeyIndexIsComputedAgain() throws IOException, InterruptedException {
        format.raiseVersion(ClusterFormat.LATEST_VERSION);
        StoredFile file = loadFile(100_000);
        var _ = file.loadKeyIndex();
        RowBatch keys = RowBatch.of(List.of(SqlType.BIGINT), expectedRows);
        long[] expectedAddresses = database.head.getTable(TABLE_ID).findKeys(keys);
        assertThat(MoreFiles.listFiles(objectDirectory)).hasSize(2);
        for (Path path : MoreFiles.listFiles(objectDirectory)) {
            damageFile(path);
        }
        Thread.sleep(150);
        assertThat(database.head.getTable(TABLE_ID).findKeys(keys)).isEqualTo(expectedAddresses);
    }

    @Test
    void evictsTheObjectsThatStorageNoLongerHas() throws IOException {
        StoredFile deleted = loadFile(5000);
        var _ = deleted.loadKeyIndex();
        database.commitRows(LongStream.range(-100, 0));
        assertThat(MoreFiles.listFiles(objectDirectory)).hasSize(4);
        database.store.deleteObject(deleted.getObjectKey());
        database.store.deleteObject(
                deleted.getDescriptor().getKeyIndex().getObject().getKey());

        database.storage.evictDeletedObjects();

        assertThat(MoreFiles.listFiles(objectDirectory)).hasSize(2);
        assertThat(deleted.getKeyIndexes().isCached()).isFalse();
    }

    private StoredFile loadFile(int rowCount) {
        Random random = new Random(1);
        LongStream.range(0, rowCount).forEach(key -> expectedRows.add(List.of(key * key, random.nextLong())));
        database.commitWorkspace(TestDatabase.insertRows(
                database.beginTransaction(), RowBatch.of(List.of(SqlType.BIGINT, SqlType.BIGINT), expectedRows)));
        return (StoredFile)
                database.head.getTable(TABLE_ID).getSegments().getFirst().data();
    }

    private Path getCachedPath(StoredFile file) throws IOException {
        return getCachedPath(file.getDescriptor().getObject());
    }

    private Path getCachedPath(ObjectReference object) throws IOException {
        return MoreFiles.listFiles(objectDirectory).stream()
                .filter(path -> path.getFileName().toString().startsWith(object.getSizeBytes() + "."))
                .collect(MoreCollectors.onlyElement());
    }

    private static void damageFile(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
            channel.write(ByteBuffer.allocate(8), channel.size() / 2);
        }
        // The file system's clock may not have advanced since the file was created.
        Files.setLastModifiedTime(path, FileTime.fromMillis(0));
    }

    private void assertRows(List<List<Object>> actualRows) {
        assertThat(actualRows).hasSameSizeAs(expectedRows);
        assertThat(IntStream.range(0, actualRows.size())
                        .filter(index -> !actualRows.get(index).equals(expectedRows.get(index))))
                .isEmpty();
    }
}
