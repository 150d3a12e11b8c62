package io.wharf.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.common.ClusterFormat;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.common.memory.MemoryUse;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.SchemaChange;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.duckdb.DuckDbInstance;
import io.wharf.duckdb.DuckDbSettings;
import io.wharf.store.InMemoryObjectStore;
import io.wharf.store.ObjectStore;
import io.wharf.table.proto.TransactionChanges;
import io.wharf.table.state.ChangeCheck;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.StoredFile;
import io.wharf.table.write.Changes;
import io.wharf.table.write.FoldWriter;
import io.wharf.table.write.TableErrors;
import io.wharf.table.write.TableWriter;
import io.wharf.table.write.Workspace;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** One database on an in-memory store, with the commit protocol of an owner and a writer in one thread. */
public final class TestDatabase implements AutoCloseable {
    public static final String PREFIX = "databases/test/";
    public static final long TABLE_ID = 1;

    final ObjectStore store;
    public final TableStorage storage;
    public DatabaseState head;
    private final DuckDbInstance duckDb;
    private final Map<List<Object>, RowBatch> fileRows = new HashMap<>();

    /** Uses small limits, so that a few dozen rows become files. */
    public TestDatabase(Path directory) {
        this(directory, ClusterFormat.createLatest());
    }

    TestDatabase(Path directory, ClusterFormat format) {
        this(new InMemoryObjectStore(), new TableStorage.Options(directory, 1 << 26, 2, 1 << 26, 40, 3, 70), format);
    }

    public TestDatabase(ObjectStore store, TableStorage.Options options) {
        this(store, options, ClusterFormat.createLatest());
    }

    public TestDatabase(ObjectStore store, TableStorage.Options options, ClusterFormat format) {
        this.store = store;
        duckDb = DuckDbInstance.open(new DuckDbSettings(
                1, 8L << 30, options.directory().resolve("spill"), List.of(options.directory()), false));
        storage = new TableStorage(store, duckDb, options, format);
        head = DatabaseState.createEmpty(storage, PREFIX);
    }

    /** Returns a table with the columns k0, k1 and so on as its key, and a nullable bigint column v. */
    public static TableDefinition defineTable(long id, String name, List<SqlType> keyTypes) {
        List<ColumnDefinition> columns = new ArrayList<>();
        keyTypes.forEach(type -> columns.add(new ColumnDefinition(columns.size(), "k" + columns.size(), type, true)));
        columns.add(new ColumnDefinition(columns.size(), "v", SqlType.BIGINT, false));
        return new TableDefinition(
                id,
                "public",
                name,
                List.copyOf(columns),
                IntStream.range(0, keyTypes.size()).boxed().toList(),
                columns.size());
    }

    /** Returns rows (key, 10 * key) for a table with one bigint key column. */
    public static RowBatch createRows(LongStream keys) {
        return RowBatch.of(
                List.of(SqlType.BIGINT, SqlType.BIGINT),
                keys.mapToObj(key -> List.of(key, 10 * key)).toList());
    }

    public static Workspace insertRows(Workspace workspace, RowBatch rows) {
        try (TableWriter writer = workspace.openWriter(TABLE_ID, TableWriter.RepeatedKeyPolicy.UNIQUE_VIOLATION)) {
            writer.appendRows(rows);
            return writer.finish();
        }
    }

    public static Workspace deleteKeys(Workspace workspace, LongStream keys) {
        long[] addresses = workspace
                .getSnapshot()
                .getTable(TABLE_ID)
                .findKeys(createRows(keys).selectColumns(List.of(0)));
        try (TableWriter writer = workspace.openWriter(TABLE_ID, TableWriter.RepeatedKeyPolicy.UNIQUE_VIOLATION)) {
            writer.deleteRows(addresses, addresses.length);
            return writer.finish();
        }
    }

    @CanIgnoreReturnValue
    public static WharfException assertFails(SqlState expectedState, ThrowingCallable action) {
        WharfException exception = (WharfException)
                assertThatThrownBy(action).isInstanceOf(WharfException.class).actual();
        assertThat(exception.getSqlState()).as(exception.getMessage()).isEqualTo(expectedState);
        return exception;
    }

    public Workspace beginTransaction() {
        return Workspace.begin(head);
    }

    Workspace beginSchemaChange(SchemaChange... changes) {
        return beginTransaction().applySchemaChanges(List.of(changes));
    }

    public void createTable(TableDefinition table) {
        commitWorkspace(beginSchemaChange(new SchemaChange.CreateRelation(table)));
    }

    public void commitRows(LongStream keys) {
        commitWorkspace(insertRows(beginTransaction(), createRows(keys)));
    }

    /** Commits, after a rebase if the check asks for one. A conflict is error 40001. */
    @CanIgnoreReturnValue
    public TransactionChanges commitWorkspace(Workspace workspace) {
        TransactionChanges changes = workspace.toChanges();
        if (head.checkChanges(changes) instanceof ChangeCheck.Revalidate) {
            changes = workspace.rebase(head).toChanges();
        }
        commitChanges(changes);
        return changes;
    }

    public void commitChanges(TransactionChanges changes) {
        ChangeCheck check = head.checkChanges(changes);
        if (check instanceof ChangeCheck.Conflict conflict) {
            throw TableErrors.createSerializationFailure(conflict.reason());
        }
        assertThat(check).isInstanceOf(ChangeCheck.Valid.class);
        head = head.applyChanges(changes).withVersion(head.getVersion() + 1);
    }

    /** Returns the uncommitted fold of all files of {@code tableId}. */
    public TransactionChanges prepareFold(long tableId) {
        return FoldWriter.writeFold(
                head,
                tableId,
                head.getTableState(tableId).getTree().listSegments().stream()
                        .filter(segment -> segment.getRows() instanceof StoredFile)
                        .toList());
    }

    /** Makes the next use of any stored set read its pages. */
    public void evictStoredSets() {
        storage.getStoredSetCache().setHeapCapacity(0);
        storage.getStoredSetCache().setHeapCapacity(MemoryUse.STORED_SETS.getLimitBytes());
    }

    /** Seals the tail, and returns the uncommitted rewrite of all segments that came from inline rows. */
    public TransactionChanges prepareFlush() {
        commitChanges(Changes.createSealTail(TABLE_ID));
        return Changes.rewriteSegments(
                head,
                TABLE_ID,
                head.getTable(TABLE_ID).getSegments().stream()
                        .filter(segment -> RowIdSpace.findSpace(segment) != RowIdSpace.BULK)
                        .toList());
    }

    /** Returns the live rows by address. */
    public Map<Long, List<Object>> scanTable(DatabaseSnapshot snapshot) {
        TableSnapshot table = snapshot.getTable(TABLE_ID);
        Map<Long, List<Object>> rows = new TreeMap<>();
        for (Segment segment : table.getSegments()) {
            RowBatch batch = readSegment(segment.data(), table.getDefinition());
            for (int position = 0; position < segment.data().getRowCount(); position++) {
                if (!segment.deletions().isDeleted(position)) {
                    assertThat(rows.put(segment.data().getFirstRowId() + position, batch.getRow(position)))
                            .isNull();
                }
            }
        }
        return rows;
    }

    private RowBatch readSegment(SegmentData data, TableDefinition table) {
        return switch (data) {
            case MemoryRows rows ->
                new RowBatch(table.columns().stream().map(rows::getColumn).toList(), rows.getRowCount());
            case DataFile file ->
                fileRows.computeIfAbsent(
                        List.of(file.getObjectKey(), table),
                        _ -> RowBatch.concatenate(
                                table.getColumnTypes(),
                                storage.getFileCache()
                                        .readColumns(file, table.columns())
                                        .readAllBatches()));
        };
    }

    @Override
    public void close() {
        storage.close();
        duckDb.close();
    }
}
