package io.wharf.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.cluster.inprocess.CounterProjection;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.SchemaChange;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.ColumnRange;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.TableSegment;
import io.wharf.table.write.RangeDeletes;
import io.wharf.table.write.TableWriter;
import io.wharf.table.write.Workspace;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A table with a projection, whose writers delete the rows before a time and insert rows of any time. */
final class EventTable {
    static final long TABLE_ID = 103;
    private static final int TIME_COUNT = 100;
    private static final int MIN_DELETED_TABLE_ROW_COUNT = 20;
    private static final TableDefinition DEFINITION = CounterProjection.addProjection(new TableDefinition(
            TABLE_ID,
            "public",
            "events",
            List.of(
                    new ColumnDefinition(1, "id", SqlType.BIGINT, true),
                    new ColumnDefinition(2, "time", SqlType.BIGINT, true)),
            List.of(),
            3));

    private EventTable() {}

    /** Asserts that the projection in {@code state} equals the table, and returns a change. */
    static Workspace stageRandomChange(DatabaseState state, RandomGenerator random) {
        Workspace workspace = Workspace.begin(state);
        if (state.findTableState(TABLE_ID) == null) {
            return workspace.applySchemaChanges(List.of(new SchemaChange.CreateRelation(DEFINITION)));
        }
        Map<Long, Long> timesById = new HashMap<>();
        for (TableSegment segment : state.getTableState(TABLE_ID).getTree().listSegments()) {
            RowBatch rows = segment.loadLiveRows(DEFINITION.columns(), 0);
            IntStream.range(0, rows.rowCount())
                    .mapToObj(rows::getRow)
                    .forEach(row -> timesById.put((Long) row.get(0), (Long) row.get(1)));
        }
        assertThat(CounterProjection.readValues(state, TABLE_ID))
                .as("the projection at version %d", state.getVersion())
                .contains(timesById);

        if (timesById.size() >= MIN_DELETED_TABLE_ROW_COUNT && random.nextBoolean()) {
            ColumnRange range = new ColumnRange(
                    DEFINITION.getColumnById(2),
                    random.nextInt(TIME_COUNT / 10),
                    random.nextInt(TIME_COUNT / 2, TIME_COUNT));
            return new RangeDeletes(workspace, TABLE_ID, range).deleteRows().workspace();
        }
        try (TableWriter writer = workspace.openWriter(TABLE_ID, TableWriter.RepeatedKeyPolicy.UNIQUE_VIOLATION)) {
            writer.appendRows(RowBatch.of(
                    DEFINITION.getColumnTypes(),
                    Stream.generate(() -> List.of(random.nextLong(), random.nextLong(TIME_COUNT)))
                            .limit(random.nextBoolean() ? 2 : 2 * MIN_DELETED_TABLE_ROW_COUNT)
                            .toList()));
            return writer.finish();
        }
    }
}
