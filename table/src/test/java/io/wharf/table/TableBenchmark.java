package io.wharf.table;

import static io.wharf.table.TestDatabase.TABLE_ID;

import com.google.common.io.MoreFiles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.data.vector.RowBatch;
import io.wharf.store.InMemoryObjectStore;
import io.wharf.table.proto.DataFileDescriptor;
import io.wharf.table.proto.TransactionChanges;
import io.wharf.table.state.ChangeCheck;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.PagedMask;
import io.wharf.table.state.TableState;
import io.wharf.table.write.Changes;
import io.wharf.table.write.StatementChanges;
import io.wharf.table.write.TableWriter;
import io.wharf.table.write.Workspace;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * Times this module's critical paths on an in-memory store. Arguments: the table's row count, and {@code increasing} or
 * {@code random} keys. journal/key-index.md has the command and the results.
 */
public final class TableBenchmark {
    private static final int INGEST_ROW_COUNT = 500;
    private static final int INGEST_UPSERT_COUNT = 100;

    private final TestDatabase database;
    private final ShipmentRows rows;
    private final long loadedRowCount;
    private final Random random = new Random(1);
    private final Map<String, LongArrayList> samples = new LinkedHashMap<>();
    private long nextSerial;

    private TableBenchmark(TestDatabase database, long loadedRowCount, boolean randomKeys) {
        this.database = database;
        this.loadedRowCount = loadedRowCount;
        rows = new ShipmentRows(randomKeys);
        database.createTable(ShipmentRows.TABLE);
    }

    public static void main(String[] arguments) throws IOException {
        Path directory = Files.createTempDirectory("wharf-table-benchmark");
        try (TestDatabase database =
                new TestDatabase(new InMemoryObjectStore(), TableStorage.Options.createDefault(directory, 1L << 35))) {
            new TableBenchmark(database, Long.parseLong(arguments[0]), arguments[1].equals("random")).runAll();
        } finally {
            MoreFiles.deleteRecursively(directory);
        }
    }

    private void runAll() {
        commitWorkspace("load", measure("load: write", () -> stageMerge(loadedRowCount, 0)));
        for (int round = 0; round < 5; round++) {
            measureMerge("merge 500k", 500_000);
        }
        for (int round = 0; round < 3; round++) {
            measureMerge("merge 5M", 5_000_000);
        }
        for (int commit = 0; commit < 6000; commit++) {
            commitIngest("ingest 500", INGEST_ROW_COUNT, INGEST_UPSERT_COUNT);
            if (commit % 300 == 299) {
                TransactionChanges flush = measure("flush: write", this::prepareFlush);
                database.head = measure("flush: apply", () -> database.head.applyChanges(flush));
            }
        }
        measureLookups();
        measureSingleRowCommits("single row");
        addFileDescriptors(1_000_000);
        measureSingleRowCommits("single row, 1M files");
        samples.forEach((name, nanos) -> {
            nanos.sort(null);
            System.out.printf(
                    "%-44s n=%-7d p50 %,12.1f us   p99 %,12.1f us%n",
                    name,
                    nanos.size(),
                    nanos.getLong(nanos.size() / 2) / 1e3,
                    nanos.getLong(nanos.size() * 99 / 100) / 1e3);
        });
    }

    @CanIgnoreReturnValue
    private <T> T measure(String name, Supplier<T> action) {
        long startNanos = System.nanoTime();
        T result = action.get();
        samples.computeIfAbsent(name, _ -> new LongArrayList()).add(System.nanoTime() - startNanos);
        return result;
    }

    private TableSnapshot getTable() {
        return database.head.getTable(TABLE_ID);
    }

    /** Writes {@code rowCount} rows, of which {@code updateCount} replace rows that are spread over the loaded ones. */
    private Workspace stageMerge(long rowCount, long updateCount) {
        long stride = updateCount == 0 ? 1 : loadedRowCount / updateCount;
        long offset = random.nextLong(stride);
        List<long[]> updatedSerials = LongStream.range(0, updateCount / ShipmentRows.BATCH_ROW_COUNT)
                .mapToObj(batch -> createSerials(batch * ShipmentRows.BATCH_ROW_COUNT, ShipmentRows.BATCH_ROW_COUNT)
                        .map(index -> index * stride + offset)
                        .toArray())
                .toList();
        List<long[]> addresses = updatedSerials.parallelStream()
                .map(serials -> getTable().findKeys(rows.createKeys(serials)))
                .toList();
        try (TableWriter writer =
                database.beginTransaction().openWriter(TABLE_ID, TableWriter.RepeatedKeyPolicy.UNIQUE_VIOLATION)) {
            return measure("TableWriter, %,d rows".formatted(rowCount), () -> {
                for (int batch = 0; batch < rowCount / ShipmentRows.BATCH_ROW_COUNT; batch++) {
                    if (batch < addresses.size()) {
                        writer.deleteRows(addresses.get(batch), ShipmentRows.BATCH_ROW_COUNT);
                    }
                    writer.appendRows(rows.createRows(
                            batch < addresses.size()
                                    ? updatedSerials.get(batch)
                                    : takeSerials(ShipmentRows.BATCH_ROW_COUNT).toArray()));
                }
                return writer.finish();
            });
        }
    }

    private void measureMerge(String name, long rowCount) {
        Workspace workspace = stageMerge(rowCount, rowCount * 4 / 5);
        TransactionChanges announcement = Changes.createAnnouncement(workspace.toChanges());
        measure(name + ": prefetchDeletes", () -> {
            database.head.prefetchDeletes(announcement);
            return announcement;
        });
        for (int round = 0; round < 30; round++) {
            commitIngest("ingest during merge", INGEST_ROW_COUNT, INGEST_UPSERT_COUNT);
            StatementChanges stale = new StatementChanges(Workspace.begin(workspace.getBase()), workspace, TABLE_ID);
            Workspace head = Workspace.begin(database.head);
            workspace = measure(
                    name + ": catch-up round",
                    () -> stale.moveOnto(
                            head, stale.findChangedKeys(head, false).contendedKeys()));
        }
        commitWorkspace(name, workspace);
    }

    private void commitIngest(String name, int rowCount, int upsertCount) {
        LongStream hotSerials = LongStream.generate(
                        () -> HashCommon.mix((long) Math.pow(1e6, random.nextDouble())) >>> 1)
                .map(hash -> hash % loadedRowCount);
        long[] upsertedSerials = hotSerials.distinct().limit(upsertCount).toArray();
        RowBatch batch =
                rows.createRows(LongStream.concat(Arrays.stream(upsertedSerials), takeSerials(rowCount - upsertCount))
                        .toArray());
        long[] addresses = measure(name + ": findKeys", () -> getTable().findKeys(batch.selectColumns(List.of(0))));
        commitWorkspace(name, measure(name + ": write", () -> {
            try (TableWriter writer =
                    database.beginTransaction().openWriter(TABLE_ID, TableWriter.RepeatedKeyPolicy.UNIQUE_VIOLATION)) {
                writer.deleteRows(addresses, addresses.length);
                writer.appendRows(batch);
                return writer.finish();
            }
        }));
    }

    private void commitWorkspace(String name, Workspace workspace) {
        TransactionChanges changes = measure(name + ": toChanges", workspace::toChanges);
        // Counts a change, so that the check cannot take its shortcut for an unchanged table.
        DatabaseState changed =
                database.head.withTable(database.head.getTableState(TABLE_ID).countChange());
        if (!(measure(name + ": check", () -> changed.checkChanges(changes)) instanceof ChangeCheck.Valid)) {
            throw new IllegalStateException(name + " is not valid");
        }
        database.head = measure(name + ": apply", () -> database.head.applyChanges(changes));
    }

    private TransactionChanges prepareFlush() {
        database.commitChanges(Changes.createSealTail(TABLE_ID));
        return Changes.rewriteSegments(
                database.head,
                TABLE_ID,
                getTable().getSegments().stream()
                        .filter(segment -> segment.data() instanceof MemoryRows)
                        .toList());
    }

    private void measureLookups() {
        String suffix = " in " + getTable().getSegments().size() + " files";
        for (int round = 0; round < 100_000; round++) {
            int keyCount = round % 50 == 0 ? INGEST_ROW_COUNT : 1;
            RowBatch presentKeys =
                    rows.createKeys(random.longs(keyCount, 0, loadedRowCount).toArray());
            RowBatch absentKeys = rows.createKeys(createSerials(nextSerial + (long) round * INGEST_ROW_COUNT, keyCount)
                    .toArray());
            measure(keyCount + " present keys" + suffix, () -> getTable().findKeys(presentKeys));
            measure(keyCount + " new keys" + suffix, () -> getTable().findKeys(absentKeys));
        }
    }

    private void measureSingleRowCommits(String name) {
        for (int commit = 0; commit < 200_000; commit++) {
            commitIngest(name, 1, 0);
        }
    }

    /** Adds files that do not exist, with key ranges that no lookup reaches. */
    private void addFileDescriptors(int fileCount) {
        TableState table = database.head.getTableState(TABLE_ID);
        for (int file = 0; file < fileCount; file++) {
            DataFileDescriptor.Builder descriptor =
                    DataFileDescriptor.newBuilder().setRowCount(1_000_000);
            descriptor
                    .getKeyIndexBuilder()
                    .addColumnIds(0)
                    .setLowerHigh(-1L - file)
                    .setUpperHigh(-1L - file);
            table = table.appendFile(RowIdSpace.BULK, database.storage, descriptor.build(), PagedMask.EMPTY);
        }
        database.head = database.head.withTable(table);
    }

    private LongStream takeSerials(int count) {
        nextSerial += count;
        return createSerials(nextSerial - count, count);
    }

    private static LongStream createSerials(long firstSerial, int count) {
        return LongStream.range(firstSerial, firstSerial + count);
    }
}
