package io.wharf.table.write;

import static io.wharf.table.TestDatabase.TABLE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.store.InMemoryObjectStore;
import io.wharf.table.RowIdSpace;
import io.wharf.table.Segment;
import io.wharf.table.TableStorage;
import io.wharf.table.TestDatabase;
import io.wharf.table.checkpoint.Checkpoint;
import io.wharf.table.proto.DataFileDescriptor;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.proto.TransactionChanges;
import io.wharf.table.state.ChangeCheck;
import io.wharf.table.state.PagedMask;
import io.wharf.table.state.TableState;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Deletes from a table of 2.2 billion rows, whose files are only descriptors. */
class StoredMaskTest {
    private static final int FILE_COUNT = 2200;
    private static final int ROWS_PER_FILE = 1_000_000;
    private static final long ROW_COUNT = (long) FILE_COUNT * ROWS_PER_FILE;
    private static final long FIRST_ADDRESS = RowIdSpace.BULK.firstId;

    private final Random random = new Random(1);
    private TestDatabase database;

    @BeforeEach
    void createTable(@TempDir Path directory) {
        database = new TestDatabase(new InMemoryObjectStore(), TableStorage.Options.createDefault(directory, 1 << 28));
        database.createTable(new TableDefinition(
                TABLE_ID,
                "public",
                "events",
                List.of(new ColumnDefinition(0, "v", SqlType.BIGINT, false)),
                List.of(),
                1));
        TableState table = getTable();
        for (int index = 0; index < FILE_COUNT; index++) {
            DataFileDescriptor.Builder file = DataFileDescriptor.newBuilder().setRowCount(ROWS_PER_FILE);
            file.getObjectBuilder().setKey("file-" + index);
            table = table.appendFile(RowIdSpace.BULK, database.storage, file.build(), PagedMask.EMPTY);
        }
        database.head = database.head.withTable(table);
    }

    @AfterEach
    void closeDatabase() {
        database.close();
    }

    @Test
    void oneStatementDeletesMoreRowsThanAnIntCounts() {
        database.commitWorkspace(deleteAddresses(drawAddresses(1000)));
        long oldBytes = database.head.getMetadataBytes();
        long deletedCount = 0;
        try (TableWriter writer = openWriter()) {
            for (Segment file : getTable().getSegments().subList(1, FILE_COUNT)) {
                deletedCount += writer.deleteSegment(file);
            }
            TransactionChanges changes = writer.finish().toChanges();
            assertThat(changes.getSerializedSize()).isLessThan(300 * FILE_COUNT);
            commitWithoutReads(changes);
        }
        assertThat(deletedCount).isGreaterThan(Integer.MAX_VALUE);
        assertThat(getTable().selectSegments(_ -> true)).hasSize(1);
        assertThat(database.head.getMetadataBytes() - oldBytes).isLessThan(300L * FILE_COUNT);
    }

    @Test
    void editsInRandomOrderStayWithinTheirMemory() {
        MaskEdits edits = new MaskEdits(getTable(), database.head.getUploadScope(), 100_000);
        LongSet deleted = new LongOpenHashSet();
        for (long address : random.longs(100_000, FIRST_ADDRESS, FIRST_ADDRESS + 10L * ROWS_PER_FILE)
                .toArray()) {
            assertThat(edits.isDeleted(address)).isEqualTo(deleted.contains(address));
            assertThat(edits.deleteRow(address)).isEqualTo(deleted.add(address));
        }
        TableState table = edits.buildTable();
        assertThat(table.getTree().getFoldableBytes()).isLessThan(200_000);
        assertThat(table.getTree().listLayeredFiles(1, FILE_COUNT))
                .hasSize(10)
                .allMatch(file -> file.getMask().getLayerCount() <= 6);

        commitWithoutReads(database.beginTransaction().withDeletes(table).toChanges());
        assertThat(countDeletedRows()).isEqualTo(deleted.size());
        assertThat(deleted.longStream().noneMatch(getTable()::isLive)).isTrue();
    }

    @Test
    void checkpointsRewriteOnlyTheRangesWithNewDeletes() {
        database.commitWorkspace(deleteAddresses(drawAddresses(20_000)));
        Checkpoint checkpoint = Checkpoint.write(database.head, null);
        for (int deleteCount : new int[] {7000, 7000, 7000, 7000, 7000, 7000, 1, 1, 1}) {
            List<ObjectReference> oldChunks = Checkpoint.listChunks(checkpoint.getRoot());
            long[] addresses = drawAddresses(deleteCount);
            database.commitWorkspace(deleteAddresses(addresses));
            checkpoint = Checkpoint.write(database.head, checkpoint);

            TableState restored = Checkpoint.readState(database.storage, TestDatabase.PREFIX, checkpoint.getRoot())
                    .getTableState(TABLE_ID);
            assertThat(restored.getTree().getLiveRowCount())
                    .isEqualTo(getTable().getTree().getLiveRowCount());
            assertThat(LongStream.of(addresses).noneMatch(restored::isLive)).isTrue();
            if (deleteCount == 1) {
                assertThat(checkpoint.getRoot().getRelations(0).getRecentDeleteChunksList())
                        .hasSizeGreaterThan(2)
                        .filteredOn(oldChunks::contains)
                        .hasSizeGreaterThanOrEqualTo(2);
            }
        }
    }

    @Test
    void checkpointsFollowScatteredDeletes() {
        database.commitWorkspace(deleteAddresses(drawAddresses(20_000)));
        Checkpoint first = Checkpoint.write(database.head, null);
        long[] addresses = drawAddresses(5000);
        database.commitWorkspace(deleteAddresses(addresses));
        Checkpoint second = Checkpoint.write(database.head, first);

        assertThat(Checkpoint.listChunks(second.getRoot()).stream()
                        .filter(chunk -> !Checkpoint.listChunks(first.getRoot()).contains(chunk))
                        .mapToLong(ObjectReference::getSizeBytes)
                        .sum())
                .isBetween(5000L, 5 * 5000L);
        database.head = Checkpoint.readState(database.storage, TestDatabase.PREFIX, second.getRoot());
        assertThat(countDeletedRows()).isEqualTo(25_000);
        assertThat(LongStream.of(addresses).noneMatch(getTable()::isLive)).isTrue();
    }

    @Test
    void smallBulkDeleteStaysValidBesideOtherDeletesOnceItIsPrefetched() {
        Workspace bulk = deleteAddresses(drawAddresses(20_000));
        database.commitWorkspace(deleteAddresses(drawAddresses(100)));
        database.evictStoredSets();
        assertThat(database.head.checkChanges(bulk.toChanges())).isInstanceOf(ChangeCheck.Revalidate.class);
        database.head.prefetchDeletes(bulk.toChanges());
        database.commitChanges(bulk.toChanges());
        assertThat(countDeletedRows()).isEqualTo(20_100);
    }

    @Test
    void foldsKeepTwoLayersAndLookupsReadAPageOfEach() {
        for (int round = 0; round < 5; round++) {
            database.commitWorkspace(deleteAddresses(
                    random.longs(round == 0 ? 100_000 : 300, FIRST_ADDRESS, FIRST_ADDRESS + ROWS_PER_FILE)
                            .filter(getTable()::isLive)
                            .distinct()
                            .toArray()));
            long deletedCount = countDeletedRows();
            commitWithoutReads(database.prepareFold(TABLE_ID));
            assertThat(countDeletedRows()).isEqualTo(deletedCount);
        }
        assertThat(getTable().getTree().getFoldableBytes()).isZero();
        assertThat(getTable().getSegmentOfAddress(FIRST_ADDRESS).getMask().getLayerCount())
                .isEqualTo(2);
        database.evictStoredSets();
        long oldPageCount = database.storage.getStoredSetCache().getReadPageCount();
        var _ = getTable().isLive(FIRST_ADDRESS + 500_000);
        assertThat(database.storage.getStoredSetCache().getReadPageCount() - oldPageCount)
                .isEqualTo(2);
    }

    private void commitWithoutReads(TransactionChanges changes) {
        database.evictStoredSets();
        database.commitChanges(changes);
    }

    private long[] drawAddresses(int count) {
        return random.longs(FIRST_ADDRESS, FIRST_ADDRESS + ROW_COUNT)
                .filter(getTable()::isLive)
                .distinct()
                .limit(count)
                .toArray();
    }

    private Workspace deleteAddresses(long[] addresses) {
        try (TableWriter writer = openWriter()) {
            writer.deleteRows(addresses, addresses.length);
            return writer.finish();
        }
    }

    private long countDeletedRows() {
        return getTable().getSegments().stream()
                .mapToLong(file -> file.deletions().getDeletedCount())
                .sum();
    }

    private TableWriter openWriter() {
        return database.beginTransaction().openWriter(TABLE_ID, TableWriter.RepeatedKeyPolicy.UNIQUE_VIOLATION);
    }

    private TableState getTable() {
        return database.head.getTableState(TABLE_ID);
    }
}
