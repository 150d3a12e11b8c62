package io.wharf.table.write;

import static io.wharf.table.TestDatabase.TABLE_ID;

import com.google.common.io.MoreFiles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.store.InMemoryObjectStore;
import io.wharf.table.RowIdSpace;
import io.wharf.table.TableStorage;
import io.wharf.table.TestDatabase;
import io.wharf.table.proto.DataFileDescriptor;
import io.wharf.table.proto.TransactionChanges;
import io.wharf.table.state.PagedMask;
import io.wharf.table.state.TableState;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;

/**
 * Times the steps of the last round of a write that deletes rows of every file, after other deletes. The files are only descriptors.
 * Arguments: their number, and the number of rounds. journal/bulk-commits.md has the command and the results.
 */
public final class BulkCommitBenchmark {
    private static final int ROWS_PER_FILE = 1_000_000;
    private static final int DELETE_INTERVAL = 1000;
    private static final int CONCURRENT_DELETE_COUNT = 200;

    private final Map<String, LongArrayList> nanosByStep = new LinkedHashMap<>();
    private final TestDatabase database;

    private BulkCommitBenchmark(TestDatabase database) {
        this.database = database;
    }

    public static void main(String[] arguments) throws Exception {
        Path directory = Files.createTempDirectory("wharf-commit-benchmark");
        try (TestDatabase database =
                new TestDatabase(new InMemoryObjectStore(), TableStorage.Options.createDefault(directory, 1 << 28))) {
            new BulkCommitBenchmark(database).runRounds(Integer.parseInt(arguments[0]), Integer.parseInt(arguments[1]));
        } finally {
            MoreFiles.deleteRecursively(directory);
        }
    }

    private void runRounds(int fileCount, int roundCount) throws Exception {
        database.createTable(new TableDefinition(
                TABLE_ID, "public", "t", List.of(new ColumnDefinition(0, "v", SqlType.BIGINT, false)), List.of(), 1));
        TableState table = database.head.getTableState(TABLE_ID);
        for (int index = 0; index < fileCount; index++) {
            DataFileDescriptor.Builder file = DataFileDescriptor.newBuilder().setRowCount(ROWS_PER_FILE);
            file.getObjectBuilder().setKey("file-" + index);
            table = table.appendFile(RowIdSpace.BULK, database.storage, file.build(), PagedMask.EMPTY);
        }
        database.head = database.head.withTable(table);
        long slotCount = (long) fileCount * ROWS_PER_FILE / DELETE_INTERVAL;
        Workspace bulk = deleteRows(LongStream.range(0, slotCount).map(slot -> slot * DELETE_INTERVAL));
        CommitEncoder encoder = new CommitEncoder();
        Random random = new Random(1);
        for (int round = 1; round <= roundCount; round++) {
            long offset = round;
            database.commitWorkspace(deleteRows(random.longs(0, slotCount)
                    .distinct()
                    .limit(CONCURRENT_DELETE_COUNT)
                    .map(slot -> slot * DELETE_INTERVAL + offset)));
            Workspace previous = bulk;
            Workspace rebased = measureStep("rebase", () -> previous.rebase(database.head));
            TransactionChanges changes = measureStep("encode", () -> rebased.toChanges(encoder));
            ByteString bytes = measureStep("serialize", changes::toByteString);
            TransactionChanges received = measureStep("owner: parse", () -> TransactionChanges.parseFrom(bytes));
            measureStep("owner: prefetch", () -> database.head.prefetchDeletes(received));
            measureStep("owner: list uploads", () -> Changes.listUploads(received));
            measureStep("owner: check", () -> database.head.checkChanges(received));
            measureStep("owner: apply", () -> database.head.applyChanges(received));
            bulk = rebased;
        }
        System.out.println("bytes: " + bulk.toChanges().getSerializedSize());
        nanosByStep.forEach((step, nanos) -> {
            long second = nanos.getLong(1);
            nanos.sort(null);
            System.out.printf(
                    "%s: second round %.1f ms, median %.1f ms%n",
                    step, second / 1e6, nanos.getLong(nanos.size() / 2) / 1e6);
        });
    }

    private Workspace deleteRows(LongStream positions) {
        try (TableWriter writer =
                database.beginTransaction().openWriter(TABLE_ID, TableWriter.RepeatedKeyPolicy.UNIQUE_VIOLATION)) {
            positions.forEach(position -> writer.deleteRow(RowIdSpace.BULK.firstId + position));
            return writer.finish();
        }
    }

    @CanIgnoreReturnValue
    private <T> T measureStep(String name, Callable<T> step) throws Exception {
        long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        T result = step.call();
        nanosByStep
                .computeIfAbsent(name, _ -> new LongArrayList())
                .add(ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos);
        return result;
    }
}
