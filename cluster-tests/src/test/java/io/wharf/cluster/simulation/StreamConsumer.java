package io.wharf.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.cluster.inprocess.CounterTable;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.commit.PositionStates;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.common.memory.MemoryPool;
import io.wharf.common.memory.MemoryUse;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.SchemaChange;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.ViewDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.checkpoint.TablePosition;
import io.wharf.table.proto.ChangePosition;
import io.wharf.table.state.ChangePositions;
import io.wharf.table.state.ChangedRowSelector;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.TableSegment;
import io.wharf.table.state.TableState;
import io.wharf.table.write.TableWriter;
import io.wharf.table.write.Workspace;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * Consumes a stream of the counters. Each commit appends the signed checksum of its changes to a table without a key, so only the position
 * keeps competing consumers from processing a change twice.
 */
record StreamConsumer(CounterTable counters, PinnedSnapshot snapshot, Runnable delay) {
    private static final List<ColumnDefinition> COLUMNS =
            List.of(new ColumnDefinition(1, "checksum", SqlType.BIGINT, true));
    private static final TableDefinition CHECKSUMS =
            new TableDefinition(201, "public", "checksums", COLUMNS, List.of(), 2);
    private static final ViewDefinition STREAM = new ViewDefinition(202, "public", "changes", List.of(), "", List.of());
    private static final ChangePositions.Key KEY = new ChangePositions.Key(STREAM.id(), CounterTable.TABLE_ID);

    /** Checks that the consumed and the pending changes add up to the table. Then commits the pending ones. */
    void consumeChanges() {
        DatabaseState state = snapshot.getState();
        Workspace workspace = Workspace.begin(state);
        ChangePosition position = state.getPositions().findPosition(KEY);
        long checksum = computeChecksum(state.getTableState(CounterTable.TABLE_ID));
        if (position == null) {
            workspace = workspace.applySchemaChanges(
                    List.of(new SchemaChange.CreateRelation(CHECKSUMS), new SchemaChange.CreateRelation(STREAM)));
        } else {
            long expectedChecksum =
                    checksum - sumValues(state.getTableState(CHECKSUMS.id()), row -> (Long) row.getFirst());
            checksum = computePendingChecksum(position);
            assertThat(checksum)
                    .as("checksum of the changes from version %d to %d", position.getVersion(), state.getVersion())
                    .isEqualTo(expectedChecksum);
        }
        try (TableWriter writer =
                workspace.openWriter(CHECKSUMS.id(), TableWriter.RepeatedKeyPolicy.UNIQUE_VIOLATION)) {
            var _ = writer.appendRows(RowBatch.of(CHECKSUMS.getColumnTypes(), List.of(List.of(checksum))));
            workspace = writer.finish();
        }
        TablePosition target = new TablePosition(state.getUploadScope(), state, KEY.tableId(), 0);
        workspace = workspace.movePosition(KEY, target);
        delay.run();
        counters.database.commitTransaction(workspace, Workspace::rebase);
        counters.database.getPositionStates().recordMove(KEY.tableId(), position, target.findState());
    }

    private long computePendingChecksum(ChangePosition position) {
        DatabaseState state = snapshot.getState();
        TableState table = state.getTableState(KEY.tableId());
        if (!ChangePositions.needsEarlierRows(position, table)) {
            return 0;
        }
        PositionStates.PinnedTable earlier =
                counters.database.getPositionStates().acquireTable(state, KEY).orElseThrow(this::explainMissingTable);
        try {
            delay.run();
            TableState earlierTable = earlier.state().getTableState(KEY.tableId());
            return computeChecksum(selectRows(table, earlierTable)) - computeChecksum(selectRows(earlierTable, table));
        } finally {
            earlier.release().run();
        }
    }

    private WharfException explainMissingTable() {
        try (PinnedSnapshot head = counters.database.acquireSnapshot(0, true)) {
            assertThat(head.getState().getPositions().findPosition(KEY))
                    .as("a position whose rows are gone")
                    .isNotEqualTo(snapshot.getState().getPositions().findPosition(KEY));
        }
        return new WharfException(SqlState.SERIALIZATION_FAILURE, ChangePositions.CONCURRENT_CONSUMER);
    }

    /** The account has no room, so the masks of files are uploaded. */
    private TableState selectRows(TableState table, TableState other) {
        return ChangedRowSelector.selectRows(
                table,
                other,
                new TableDefinition(1, "public", "rows", table.getDefinition().columns(), List.of(), 3),
                snapshot.getState().getUploadScope(),
                MemoryPool.HEAP.openAccount(MemoryUse.OPEN_SNAPSHOTS, 0));
    }

    private static long computeChecksum(TableState counters) {
        return sumValues(
                counters,
                row -> HashCommon.murmurHash3(
                        HashCommon.murmurHash3((Long) row.getFirst() + 1) + (Long) row.getLast()));
    }

    private static long sumValues(TableState table, ToLongFunction<List<Object>> getValue) {
        long sum = 0;
        for (TableSegment segment : table.getTree().listSegments()) {
            RowBatch rows = segment.loadLiveRows(table.getDefinition().columns(), 0);
            sum += IntStream.range(0, rows.rowCount())
                    .mapToObj(rows::getRow)
                    .mapToLong(getValue)
                    .sum();
        }
        return sum;
    }
}
