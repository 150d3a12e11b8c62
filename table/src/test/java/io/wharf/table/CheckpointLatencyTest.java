package io.wharf.table;

import static io.wharf.table.TestDatabase.TABLE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.wharf.data.SqlType;
import io.wharf.store.InMemoryObjectStore;
import io.wharf.store.ObjectStore;
import io.wharf.table.checkpoint.Checkpoint;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.write.TableWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A takeover loads a checkpoint, and must not wait for one round trip to the store for each table. */
class CheckpointLatencyTest {
    private static final int TABLE_COUNT = 20;

    @Test
    void readsTablesConcurrently(@TempDir Path directory) {
        ObjectStore objects = new InMemoryObjectStore();
        CountDownLatch startedReads = new CountDownLatch(TABLE_COUNT);
        ObjectStore store = Reflection.newProxy(ObjectStore.class, (_, method, arguments) -> {
            if (method.getName().equals("getObject")) {
                startedReads.countDown();
                assertThat(startedReads.await(30, TimeUnit.SECONDS))
                        .as("all reads have started")
                        .isTrue();
            }
            return method.invoke(objects, arguments);
        });
        try (TestDatabase database = new TestDatabase(store, TableStorage.Options.createDefault(directory, 1 << 26))) {
            for (long tableId = TABLE_ID; tableId <= TABLE_COUNT; tableId++) {
                database.createTable(TestDatabase.defineTable(tableId, "t" + tableId, List.of(SqlType.BIGINT)));
                try (TableWriter writer = database.beginTransaction()
                        .openWriter(tableId, TableWriter.RepeatedKeyPolicy.UNIQUE_VIOLATION)) {
                    var _ = writer.appendRows(TestDatabase.createRows(LongStream.range(0, tableId)));
                    database.commitWorkspace(writer.finish());
                }
            }
            DatabaseState state = Checkpoint.readState(
                    database.storage,
                    TestDatabase.PREFIX,
                    Checkpoint.write(database.head, null).getRoot());
            for (long tableId = TABLE_ID; tableId <= TABLE_COUNT; tableId++) {
                assertThat(state.getTable(tableId)
                                .getSegments()
                                .getFirst()
                                .data()
                                .getRowCount())
                        .isEqualTo(tableId);
            }
        }
    }
}
