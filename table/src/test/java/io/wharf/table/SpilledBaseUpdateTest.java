package io.wharf.table;

import static io.wharf.table.TestDatabase.TABLE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.common.CancellationPoints;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.Indexes;
import io.wharf.data.vector.RowBatch;
import io.wharf.store.InMemoryObjectStore;
import io.wharf.table.write.InlineExpansion;
import io.wharf.table.write.TableWriter;
import io.wharf.table.write.Workspace;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A small update whose previous row versions are large spilled partial rows. */
class SpilledBaseUpdateTest {
    private static final int ROW_COUNT = 200;
    private static final int VALUE_BYTES = 1 << 20;
    private static final TableDefinition TABLE = new TableDefinition(
            TABLE_ID,
            "public",
            "documents",
            List.of(
                    new ColumnDefinition(0, "id", SqlType.BIGINT, true),
                    new ColumnDefinition(1, "body", SqlType.TEXT, false),
                    new ColumnDefinition(2, "status", SqlType.BIGINT, false)),
            List.of(0),
            3);

    /** The heap is sampled at the cancellation points between spilled pages. Each page has one row. */
    @Test
    void sizeCheckBeforeTheCommitRetainsNoCopies(@TempDir Path directory) {
        try (TestDatabase database =
                new TestDatabase(new InMemoryObjectStore(), TableStorage.Options.createDefault(directory, 1 << 26))) {
            database.createTable(TABLE);
            database.commitWorkspace(
                    TestDatabase.insertRows(database.beginTransaction(), createRows(0, ROW_COUNT, null, 0L)));
            database.commitChanges(database.prepareFlush());
            for (int id = 0; id < ROW_COUNT; id++) {
                database.commitWorkspace(stageUpdate(database, createRows(id, 1, "x".repeat(VALUE_BYTES), null)));
            }
            database.head = database.head.spillTails();
            Workspace update = stageUpdate(database, createRows(0, ROW_COUNT, null, 1L));
            long initialBytes = measureLiveHeapBytes();
            AtomicLong maxBytes = new AtomicLong();

            Workspace uploaded = CancellationPoints.runCancellable(
                    () -> {
                        if (isCheckingSizes()) {
                            maxBytes.accumulateAndGet(measureLiveHeapBytes(), Math::max);
                        }
                    },
                    () -> InlineExpansion.uploadLargeRows(update));

            assertThat(maxBytes.get()).isPositive().isLessThan(initialBytes + (long) ROW_COUNT * VALUE_BYTES / 4);
            assertThat(uploaded.toChanges().getWrites(0).getFilesList()).isNotEmpty();
        }
    }

    /** The later upload has its own, charged, buffers. */
    private static boolean isCheckingSizes() {
        return StackWalker.getInstance()
                .walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals("tryAddChunk")));
    }

    private static long measureLiveHeapBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }

    private static RowBatch createRows(long firstId, int rowCount, @Nullable String body, @Nullable Long status) {
        return RowBatch.of(
                TABLE.getColumnTypes(),
                LongStream.range(firstId, firstId + rowCount)
                        .mapToObj(id -> Arrays.<Object>asList(id, body, status))
                        .toList());
    }

    /** A NULL in {@code rows} keeps the old value. */
    private static Workspace stageUpdate(TestDatabase database, RowBatch rows) {
        long[] addresses = database.head.getTable(TABLE_ID).findKeys(rows.selectColumns(List.of(0)));
        BitSet inheritedIndexes = new BitSet();
        inheritedIndexes.set(1, 3);
        try (TableWriter writer =
                database.beginTransaction().openWriter(TABLE_ID, TableWriter.RepeatedKeyPolicy.UNIQUE_VIOLATION)) {
            writer.deleteRows(addresses, rows.rowCount());
            writer.updateRows(rows, Indexes.createRange(0, rows.rowCount()), addresses, inheritedIndexes);
            return writer.finish();
        }
    }
}
