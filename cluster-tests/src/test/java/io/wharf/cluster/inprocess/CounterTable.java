package io.wharf.cluster.inprocess;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.commit.Database;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.SchemaChange;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.DataFile;
import io.wharf.table.MemoryRows;
import io.wharf.table.RowIdSpace;
import io.wharf.table.Segment;
import io.wharf.table.TableSnapshot;
import io.wharf.table.TableStorage;
import io.wharf.table.proto.TransactionChanges;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.write.Changes;
import io.wharf.table.write.TableWriter;
import io.wharf.table.write.Workspace;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One node's client of a table {@code (id bigint PRIMARY KEY, value bigint)}. */
public final class CounterTable {
    /** Enough rows that a writer uploads them as files. */
    static final int BULK_ROW_COUNT = 300_000;

    public static final long TABLE_ID = 7;
    private static final TableDefinition DEFINITION = new TableDefinition(
            TABLE_ID,
            "public",
            "counters",
            List.of(
                    new ColumnDefinition(1, "id", SqlType.BIGINT, true),
                    new ColumnDefinition(2, "value", SqlType.BIGINT, true)),
            List.of(0),
            3);

    public final Database database;
    private final TableStorage tableStorage;
    private final AtomicLong sessionVersion = new AtomicLong();

    public CounterTable(Database database, TableStorage tableStorage) {
        this.database = database;
        this.tableStorage = tableStorage;
    }

    /** Stages {@code value} for {@code count} consecutive ids, replacing the rows that have them. */
    public static Workspace stageRange(Workspace workspace, long firstId, int count, long value) {
        long[] values = new long[count];
        Arrays.fill(values, value);
        return stageValues(workspace, firstId, values);
    }

    static Workspace stageValues(Workspace workspace, long firstId, long[] values) {
        return stageRows(
                workspace, LongStream.range(firstId, firstId + values.length).toArray(), values);
    }

    private static Workspace stageRows(Workspace workspace, long[] keys, long[] values) {
        int count = values.length;
        LongVector ids = createVector(keys);
        long[] addresses = workspace.getSnapshot().getTable(TABLE_ID).findKeys(new RowBatch(List.of(ids), count));
        try (TableWriter writer = workspace.openWriter(TABLE_ID, TableWriter.RepeatedKeyPolicy.UNIQUE_VIOLATION)) {
            var _ = writer.deleteRows(addresses, count);
            var _ = writer.appendRows(new RowBatch(List.of(ids, createVector(values)), count));
            return writer.finish();
        }
    }

    static Workspace stageRange(PinnedSnapshot snapshot, long firstId, int count, long value) {
        return stageRange(Workspace.begin(snapshot.getState()), firstId, count, value);
    }

    /** Stages a partial row for each of the distinct {@code ids} that has a row. It inherits its value if {@code value} is null. */
    public static Workspace stagePartialUpdate(Workspace workspace, long[] ids, @Nullable Long value) {
        LongVector keys = createVector(ids);
        long[] addresses = workspace.getSnapshot().getTable(TABLE_ID).findKeys(new RowBatch(List.of(keys), ids.length));
        int[] rowIndexes = IntStream.range(0, ids.length)
                .filter(index -> addresses[index] != TableSnapshot.ABSENT)
                .toArray();
        BitSet inheritedIndexes = new BitSet();
        inheritedIndexes.set(1);
        try (TableWriter writer = workspace.openWriter(TABLE_ID, TableWriter.RepeatedKeyPolicy.UNIQUE_VIOLATION)) {
            var _ = writer.deleteRows(addresses, ids.length);
            writer.updateRows(
                    new RowBatch(
                            List.of(keys, ColumnVector.of(SqlType.BIGINT, Collections.nCopies(ids.length, value))),
                            ids.length),
                    rowIndexes,
                    Arrays.stream(rowIndexes)
                            .mapToLong(index -> addresses[index])
                            .toArray(),
                    inheritedIndexes);
            return writer.finish();
        }
    }

    static Workspace stageDelete(PinnedSnapshot snapshot, long id) {
        Workspace workspace = Workspace.begin(snapshot.getState());
        try (TableWriter writer = workspace.openWriter(TABLE_ID, TableWriter.RepeatedKeyPolicy.UNIQUE_VIOLATION)) {
            var _ = writer.deleteRows(new long[] {findAddress(snapshot.getState(), id)}, 1);
            return writer.finish();
        }
    }

    /** Stages RESTORE TABLE from {@code past}. The commit conflicts with any change of the rows after {@code snapshot}. */
    public static Workspace stageRestore(PinnedSnapshot snapshot, PinnedSnapshot past) {
        return Workspace.begin(snapshot.getState())
                .recordRead(TABLE_ID)
                .applySchemaChanges(List.of(new SchemaChange.TruncateTable(TABLE_ID)))
                .cloneRows(TABLE_ID, Workspace.begin(past.getState()), TABLE_ID);
    }

    public void createTable() {
        try (PinnedSnapshot snapshot = acquireSnapshot()) {
            commitWorkspace(Workspace.begin(snapshot.getState())
                    .applySchemaChanges(List.of(new SchemaChange.CreateRelation(DEFINITION))));
        }
    }

    /** Returns a snapshot that includes this client's commits. */
    public PinnedSnapshot acquireSnapshot() {
        return database.acquireSnapshot(sessionVersion.get(), false);
    }

    @CanIgnoreReturnValue
    long commitWorkspace(Workspace workspace) {
        return recordVersion(database.commitTransaction(workspace, Workspace::rebase));
    }

    @CanIgnoreReturnValue
    public long putCounter(long id, long value) {
        return putRange(id, 1, value);
    }

    @CanIgnoreReturnValue
    long putRange(long firstId, int count, long value) {
        try (PinnedSnapshot snapshot = acquireSnapshot()) {
            return commitWorkspace(stageRange(snapshot, firstId, count, value));
        }
    }

    /** Commits a file of the ids from 0, in descending order, since consecutive ascending keys are found without a read. */
    void putDescendingFile() {
        try (PinnedSnapshot snapshot = acquireSnapshot()) {
            long[] ids = LongStream.iterate(BULK_ROW_COUNT - 1, id -> id >= 0, id -> id - 1)
                    .toArray();
            commitWorkspace(stageRows(Workspace.begin(snapshot.getState()), ids, new long[ids.length]));
        }
    }

    /** Adds 1 to a counter, and like an autocommit statement runs again after a conflict. */
    @CanIgnoreReturnValue
    public long incrementCounter(long id) {
        try (PinnedSnapshot snapshot = acquireSnapshot()) {
            return recordVersion(database.commitTransaction(
                    stageIncrement(snapshot.getState(), id), (stale, state) -> stageIncrement(state, id)));
        }
    }

    /** Returns a rewrite of all sealed rows that were committed inline. The caller holds the pin. */
    TransactionChanges prepareCompaction(PinnedSnapshot snapshot) {
        return prepareCompaction(snapshot, false);
    }

    /** Returns a rewrite of {@link #listSealedSegments}. The caller holds the pin. */
    public TransactionChanges prepareCompaction(PinnedSnapshot snapshot, boolean bulk) {
        return Changes.rewriteSegments(snapshot.getState(), TABLE_ID, listSealedSegments(snapshot, bulk));
    }

    /** Like {@link #prepareCompaction}, but completes the partial rows. */
    public TransactionChanges prepareMaterialization(PinnedSnapshot snapshot, boolean bulk) {
        return Changes.prepareMaterialization(snapshot.getState(), TABLE_ID, listSealedSegments(snapshot, bulk))
                .get();
    }

    /** Returns the sealed segments whose rows were committed in files if {@code bulk}, and otherwise inline. */
    public static List<Segment> listSealedSegments(PinnedSnapshot snapshot, boolean bulk) {
        return snapshot.getState().getTable(TABLE_ID).getSegments().stream()
                .filter(segment -> (RowIdSpace.findSpace(segment) == RowIdSpace.BULK) == bulk
                        && !(segment.data() instanceof MemoryRows rows && !rows.isSealed()))
                .toList();
    }

    long countRows() {
        try (PinnedSnapshot snapshot = acquireSnapshot()) {
            return snapshot.getState().getTable(TABLE_ID).getRowCount();
        }
    }

    public boolean hasTable() {
        try (PinnedSnapshot snapshot = acquireSnapshot()) {
            return !snapshot.getState().getCatalog().getRelations().isEmpty();
        }
    }

    public void sealTail() {
        recordVersion(database.commitMaintenance(Changes.createSealTail(TABLE_ID)));
    }

    @CanIgnoreReturnValue
    long compactTable() {
        sealTail();
        try (PinnedSnapshot snapshot = acquireSnapshot()) {
            return recordVersion(database.commitMaintenance(prepareCompaction(snapshot)));
        }
    }

    /** Reads the values by id, including every acknowledged commit. */
    Map<Long, Long> readCounters() {
        try (PinnedSnapshot snapshot = database.acquireSnapshot(0, true)) {
            return readCounters(snapshot);
        }
    }

    /** Reads the values by id, and fails if an id has two live rows. */
    public Map<Long, Long> readCounters(PinnedSnapshot snapshot) {
        Map<Long, Long> counters = new HashMap<>();
        for (Segment segment : snapshot.getState().getTable(TABLE_ID).getSegments()) {
            RowBatch rows = readRows(segment);
            for (int position = 0; position < rows.rowCount(); position++) {
                Long id = (Long) rows.getColumn(0).getValue(position);
                if (!segment.deletions().isDeleted(position)
                        && counters.put(id, (Long) rows.getColumn(1).getValue(position)) != null) {
                    throw new AssertionError("id " + id + " has two live rows");
                }
            }
        }
        return counters;
    }

    public Workspace stageIncrement(DatabaseState state, long id) {
        return stageIncrement(state, id, false);
    }

    public Workspace stageIncrement(DatabaseState state, long id, boolean writesPartialRow) {
        long address = findAddress(state, id);
        long value = 0;
        if (address != TableSnapshot.ABSENT) {
            Segment segment = state.getTable(TABLE_ID).getSegment(address);
            value = (Long) readRows(segment).getColumn(1).getValue((int)
                    (address - segment.data().getFirstRowId()));
        }
        return writesPartialRow && address != TableSnapshot.ABSENT
                ? stagePartialUpdate(Workspace.begin(state), new long[] {id}, value + 1)
                : stageRange(Workspace.begin(state), id, 1, value + 1);
    }

    private RowBatch readRows(Segment segment) {
        return switch (segment.data()) {
            case MemoryRows rows ->
                new RowBatch(DEFINITION.columns().stream().map(rows::getColumn).toList(), rows.getRowCount());
            case DataFile file ->
                RowBatch.concatenate(
                        DEFINITION.getColumnTypes(),
                        tableStorage
                                .getFileCache()
                                .readColumns(file, DEFINITION.columns())
                                .readAllBatches());
        };
    }

    @CanIgnoreReturnValue
    private long recordVersion(long version) {
        sessionVersion.accumulateAndGet(version, Math::max);
        return version;
    }

    private static long findAddress(DatabaseState state, long id) {
        return state.getTable(TABLE_ID).findKeys(new RowBatch(List.of(createVector(new long[] {id})), 1))[0];
    }

    private static LongVector createVector(long[] values) {
        return new LongVector(SqlType.BIGINT, values.length, null, values);
    }

    /** Returns the version of a snapshot that needs no new head confirmation. */
    @CanIgnoreReturnValue
    long readVersion() {
        try (PinnedSnapshot snapshot = database.acquireSnapshot(0, false)) {
            return snapshot.getState().getVersion();
        }
    }
}
