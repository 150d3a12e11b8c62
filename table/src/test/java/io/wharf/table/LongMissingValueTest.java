package io.wharf.table;

import static io.wharf.table.TestDatabase.TABLE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.SchemaChange;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.store.InMemoryObjectStore;
import io.wharf.table.checkpoint.Checkpoint;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.TableSegment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An added column whose default, repeated for all rows of one segment, exceeds the size of a Java array. */
class LongMissingValueTest {
    private static final int ROW_COUNT = 8000;
    private static final String DEFAULT_VALUE = "x".repeat(300_000);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void checkpointsAndReadsInBoundedBatches(boolean isFlushed, @TempDir Path directory) {
        try (TestDatabase database =
                new TestDatabase(new InMemoryObjectStore(), TableStorage.Options.createDefault(directory, 1 << 26))) {
            TableDefinition table = TestDatabase.defineTable(TABLE_ID, "t", List.of(SqlType.BIGINT));
            database.createTable(table);
            database.commitRows(LongStream.range(0, ROW_COUNT));
            if (isFlushed) {
                database.commitChanges(database.prepareFlush());
            }
            List<ColumnDefinition> columns = new ArrayList<>(table.columns());
            columns.add(new ColumnDefinition(2, "terms", SqlType.TEXT, false, null, DEFAULT_VALUE));
            for (boolean notNull : new boolean[] {false, true}) {
                columns.set(2, columns.get(2).withNotNull(notNull));
                database.commitWorkspace(database.beginSchemaChange(new SchemaChange.AlterRelation(
                        new TableDefinition(TABLE_ID, "public", "t", List.copyOf(columns), table.primaryKey(), 3))));
            }

            DatabaseState loaded = Checkpoint.readState(
                    database.storage,
                    TestDatabase.PREFIX,
                    Checkpoint.write(database.head, null).getRoot());

            assertThat(loaded.getTailBytes()).isEqualTo(database.head.getTailBytes());
            TableSegment segment = loaded.getTableState(TABLE_ID).getTree().getSegmentAt(0);
            assertThat(RowReader.readPositions(segment.asSegment().data(), columns, new int[] {5})
                            .getRow(0))
                    .containsExactly(5L, 50L, DEFAULT_VALUE);
            long rowCount = 0;
            try (RowStream rows = segment.readLiveRows(columns)) {
                for (RowBatch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
                    assertThat(batch.getSizeBytes()).isLessThan(16 << 20);
                    assertThat(batch.getRow(0)).containsExactly(rowCount, 10 * rowCount, DEFAULT_VALUE);
                    rowCount += batch.rowCount();
                }
            }
            assertThat(rowCount).isEqualTo(ROW_COUNT);
        }
    }
}
