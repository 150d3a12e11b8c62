package io.wharf.executor.general;

import com.google.common.reflect.Reflection;
import io.wharf.common.Cancellation;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.SchemaChange;
import io.wharf.data.SessionContext;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.TimeZones;
import io.wharf.data.format.TextFormat;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.duckdb.DuckDbInstance;
import io.wharf.duckdb.DuckDbSettings;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.FixedSession;
import io.wharf.executor.PreparedQuery;
import io.wharf.sql.binder.BindEnvironment;
import io.wharf.sql.binder.Binder;
import io.wharf.sql.command.Command;
import io.wharf.sql.command.Write;
import io.wharf.sql.parser.Parser;
import io.wharf.store.InMemoryObjectStore;
import io.wharf.store.ObjectStore;
import io.wharf.table.TableStorage;
import io.wharf.table.proto.TransactionChanges;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.write.TableWriter;
import io.wharf.table.write.Workspace;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** One database in an in-memory store, on which a {@link GeneralExecutor} runs SQL. Data files hold 10,000 rows. */
final class TestDatabase implements AutoCloseable {
    static final int FILE_ROW_COUNT = 10_000;

    private final InMemoryObjectStore store = new InMemoryObjectStore();
    private final DuckDbInstance duckDb;
    private final TableStorage storage;
    private final GeneralExecutor executor;
    private DatabaseState state;
    private SessionContext session = new FixedSession(ZoneOffset.UTC);

    private volatile Runnable fetchListener = () -> {};

    TestDatabase(Path directory, UnaryOperator<GeneralExecutorSettings> adjustSettings) {
        this(directory, 1 << 30, adjustSettings);
    }

    TestDatabase(Path directory, long cacheBytes, UnaryOperator<GeneralExecutorSettings> adjustSettings) {
        this(directory, cacheBytes, FILE_ROW_COUNT, adjustSettings);
    }

    TestDatabase(
            Path directory, long cacheBytes, int fileRowCount, UnaryOperator<GeneralExecutorSettings> adjustSettings) {
        duckDb = DuckDbInstance.open(
                new DuckDbSettings(1, 1 << 30, directory.resolve("spill"), List.of(directory), false));
        storage = new TableStorage(
                Reflection.newProxy(ObjectStore.class, (_, method, arguments) -> {
                    if (method.getName().equals("getRanges")) {
                        fetchListener.run();
                    }
                    return method.invoke(store, arguments);
                }),
                duckDb,
                new TableStorage.Options(directory, cacheBytes, 2, 1 << 28, 1000, 1000, fileRowCount));
        executor = new GeneralExecutor(
                storage.getFileCache(),
                adjustSettings.apply(GeneralExecutorSettings.createDefault(directory, 2, 1 << 30)));
        state = DatabaseState.createEmpty(storage, "database/");
    }

    void dropAllTables() {
        state = DatabaseState.createEmpty(storage, UUID.randomUUID() + "/");
    }

    DatabaseState getState() {
        return state;
    }

    void setState(DatabaseState state) {
        this.state = state;
    }

    long getCacheSizeBytes() {
        return storage.getCacheSizeBytes();
    }

    void setFetchListener(Runnable listener) {
        fetchListener = listener;
    }

    void clearCache() {
        store.listAllObjects("").forEach(object -> storage.getBlockCache().evictObject(object.key()));
    }

    void deleteStoredObjects() {
        store.listAllObjects("").forEach(object -> store.deleteObject(object.key()));
    }

    void setTimeZone(String name) {
        session = new FixedSession(TimeZones.parseZone(name));
    }

    /** Runs and commits DDL or DML. */
    void executeStatement(String sql) {
        Command command = bindStatement(sql);
        if (command instanceof Command.ChangeSchema change) {
            commitChanges(
                    Workspace.begin(state).applySchemaChanges(change.changes()).toChanges());
            return;
        }
        Write write = (Write) command;
        List<Integer> tableColumns = IntStream.range(0, write.table().columns().size())
                .mapToObj(index -> Write.FIRST_COLUMN_INDEX + index)
                .toList();
        try (TableWriter writer =
                Workspace.begin(state).openWriter(write.table().id(), TableWriter.RepeatedKeyPolicy.UNIQUE_VIOLATION)) {
            for (RowBatch batch : executor.prepareQuery(write.changes())
                    .execute(createContext(List.of(), new Cancellation()))
                    .readAllBatches()) {
                if (write.kind() != Write.Kind.INSERT) {
                    writer.deleteRows(
                            ((LongVector) batch.getColumn(Write.DELETED_ADDRESS_INDEX)).getValues(), batch.rowCount());
                }
                if (write.kind() != Write.Kind.DELETE) {
                    writer.appendRows(batch.selectColumns(tableColumns));
                }
            }
            commitChanges(writer.finish().toChanges());
        }
    }

    void addColumn(String tableName, String columnName, SqlType type, String missingValueText) {
        TableDefinition table = (TableDefinition)
                state.getCatalog().findRelation("public", tableName).orElseThrow();
        List<ColumnDefinition> columns = new ArrayList<>(table.columns());
        columns.add(new ColumnDefinition(table.nextColumnId(), columnName, type, false, null, missingValueText));
        TableDefinition altered = new TableDefinition(
                table.id(), "public", tableName, columns, table.primaryKey(), table.nextColumnId() + 1);
        commitChanges(Workspace.begin(state)
                .applySchemaChanges(List.of(new SchemaChange.AlterRelation(altered)))
                .toChanges());
    }

    RowStream startQuery(String sql, Cancellation cancellation, Object... parameters) {
        return prepareQuery(sql).execute(createContext(Arrays.asList(parameters), cancellation));
    }

    /** Returns the rows in text format, with "|" between values and "; " between rows. */
    String runQuery(String sql, Object... parameters) {
        List<String> rows = new ArrayList<>();
        for (RowBatch batch : startQuery(sql, new Cancellation(), parameters).readAllBatches()) {
            IntStream.range(0, batch.rowCount())
                    .forEach(index -> rows.add(batch.columns().stream()
                            .map(column -> column.isNull(index)
                                    ? "NULL"
                                    : TextFormat.formatValue(
                                            column.getValue(index), column.getType(), session.getTimeZone()))
                            .collect(Collectors.joining("|"))));
        }
        return String.join("; ", rows);
    }

    void setSession(SessionContext session) {
        this.session = session;
    }

    List<String> explainQuery(String sql, Object... parameters) {
        return prepareQuery(sql).explainPlan(createContext(Arrays.asList(parameters), new Cancellation()));
    }

    private PreparedQuery prepareQuery(String sql) {
        return executor.prepareQuery(((Command.Query) bindStatement(sql)).plan());
    }

    private Command bindStatement(String sql) {
        BindEnvironment environment =
                new BindEnvironment(state.getCatalog(), "wharf", session.getSearchPath(), session.getTimeZone());
        return Binder.bindStatement(Parser.parseStatements(sql).getFirst(), environment, List.of(), _ -> {
                    throw new AssertionError("unexpected AS OF");
                })
                .command();
    }

    private ExecutionContext createContext(List<Object> parameters, Cancellation cancellation) {
        return new ExecutionContext(state, parameters, _ -> List.of(), session, cancellation);
    }

    private void commitChanges(TransactionChanges changes) {
        state = state.applyChanges(changes).withVersion(state.getVersion() + 1);
    }

    @Override
    public void close() {
        executor.close();
        storage.close();
        duckDb.close();
    }

    String profileQuery(String sql) {
        return String.join(
                "\n",
                prepareQuery(sql)
                        .profileRun(createContext(List.of(), new Cancellation()))
                        .lines());
    }
}
