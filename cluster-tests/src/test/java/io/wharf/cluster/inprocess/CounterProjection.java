package io.wharf.cluster.inprocess;

import io.wharf.data.IndexDefinition;
import io.wharf.data.ProjectionDefinition;
import io.wharf.data.SchemaChange;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.TableSnapshot;
import io.wharf.table.projection.ProjectionLayout;
import io.wharf.table.projection.ProjectionReader;
import io.wharf.table.projection.state.ProjectionAccess;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.write.Workspace;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A projection of a {@link CounterTable} on {@code (value) INCLUDE (id)}. */
public final class CounterProjection {
    private CounterProjection() {}

    public static Workspace stageCreation(DatabaseState state) {
        TableDefinition table = state.getTable(CounterTable.TABLE_ID).getDefinition();
        return Workspace.begin(state).applySchemaChanges(List.of(new SchemaChange.AlterRelation(addProjection(table))));
    }

    /** {@code table} has the columns of a {@link CounterTable}. */
    public static TableDefinition addProjection(TableDefinition table) {
        List<Integer> columnIds = List.of(1, 2);
        IndexDefinition index = new IndexDefinition(
                        table.name() + "_by_value",
                        ProjectionDefinition.METHOD,
                        List.of(IndexDefinition.Key.createValue(2, null)),
                        List.of(1),
                        null,
                        columnIds)
                .withProjection(new ProjectionDefinition(List.of(), List.of(), 0), columnIds);
        return table.withIndexes(List.of(index));
    }

    /** Reads the values by id, and fails if an id has two entries. Returns empty unless the table has a complete projection. */
    public static Optional<Map<Long, Long>> readCounters(DatabaseState state) {
        return readValues(state, CounterTable.TABLE_ID);
    }

    /** Like {@link #readCounters(DatabaseState)}, for any table of {@link #addProjection}. */
    public static Optional<Map<Long, Long>> readValues(DatabaseState state, long tableId) {
        TableSnapshot table = state.getTable(tableId);
        return ProjectionLayout.listLayouts(table.getDefinition()).stream()
                .findFirst()
                .flatMap(layout -> ProjectionAccess.findReader(state, table, layout))
                .map(CounterProjection::readCounters);
    }

    private static Map<Long, Long> readCounters(ProjectionReader reader) {
        ProjectionReader.Selection all = new ProjectionReader.Selection(
                new RowBatch(List.of(), 1), new long[] {Long.MIN_VALUE, Long.MAX_VALUE}, true);
        Map<Long, Long> counters = new HashMap<>();
        for (RowBatch batch : reader.readRows(all, List.of(1, 0), ProjectionReader.TimeOrder.UNORDERED, null)
                .readAllBatches()) {
            for (int index = 0; index < batch.rowCount(); index++) {
                List<Object> row = batch.getRow(index);
                if (counters.put((Long) row.get(0), (Long) row.get(1)) != null) {
                    throw new AssertionError("the projection has two entries with id " + row.get(0));
                }
            }
        }
        return counters;
    }
}
