package io.wharf.duckdb;

import static io.wharf.duckdb.NativeFunction.BIND_BLOB;
import static io.wharf.duckdb.NativeFunction.CONNECTION_GET_CLIENT_CONTEXT;
import static io.wharf.duckdb.NativeFunction.DESTROY_PENDING;
import static io.wharf.duckdb.NativeFunction.DESTROY_PREPARE;
import static io.wharf.duckdb.NativeFunction.DISCONNECT;
import static io.wharf.duckdb.NativeFunction.EXECUTE_PENDING;
import static io.wharf.duckdb.NativeFunction.INTERRUPT;
import static io.wharf.duckdb.NativeFunction.PENDING_ERROR;
import static io.wharf.duckdb.NativeFunction.PENDING_EXECUTE_TASK;
import static io.wharf.duckdb.NativeFunction.PENDING_PREPARED;
import static io.wharf.duckdb.NativeFunction.PENDING_PREPARED_STREAMING;
import static io.wharf.duckdb.NativeFunction.PREPARE;
import static io.wharf.duckdb.NativeFunction.PREPARE_ERROR;
import static io.wharf.duckdb.NativeFunction.QUERY;
import static io.wharf.duckdb.NativeFunction.isError;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A connection that runs one statement at a time. Any thread may use it, but only {@link #interrupt} may be called
 * concurrently with another method. SQL can fail with a chosen SQLSTATE by calling {@code error('22012:message')}.
 */
public final class DuckDbConnection implements AutoCloseable {
    // Values of duckdb_pending_state.
    private static final int RESULT_NOT_READY = 1;
    private static final int NO_TASKS_AVAILABLE = 3;

    private static final long TASK_POLL_NANOS = 50_000;

    private final long handle;
    private final long connectionId;
    private final NativeThreads threads;
    private final Map<Long, Object> functionContexts;
    private volatile boolean interrupted;
    private volatile boolean closed;
    private @Nullable QueryResult openResult;
    private boolean orderPreserved = true;

    DuckDbConnection(long handle, NativeThreads threads, Map<Long, Object> functionContexts) {
        this.handle = handle;
        this.connectionId = ScalarFunctions.getConnectionId(CONNECTION_GET_CLIENT_CONTEXT, handle);
        this.threads = threads;
        this.functionContexts = functionContexts;
    }

    /** Runs {@code sql} and discards its rows. Without parameters, it may consist of several statements. */
    public void execute(String sql, byte[]... blobParameters) {
        startStatement();
        threads.runBlocking(() -> {
            try (QueryResult result = new QueryResult(List.of(), threads);
                    Arena arena = Arena.ofConfined()) {
                if (blobParameters.length == 0) {
                    result.fillResult(address -> QUERY.call(handle, allocateSql(arena, sql), address));
                } else {
                    executePrepared(sql, blobParameters, PENDING_PREPARED, result);
                }
            }
        });
    }

    /**
     * Starts a query whose first columns have the DuckDB types of {@code types}. The caller reads the stream to its end
     * or closes it before the next statement.
     */
    public RowStream query(String sql, List<SqlType> types, byte[]... blobParameters) {
        QueryResult result = startQuery(sql, types, blobParameters, QueryResult::fetchBatches);
        return new RowStream() {
            @Override
            public @Nullable RowBatch readBatch() {
                return result.readBatch();
            }

            @Override
            public long getBufferedBytes() {
                return result.getBufferedBytes();
            }

            @Override
            public void close() {
                abortQuery(result);
            }
        };
    }

    /**
     * As {@link #query}, for a SELECT statement. DuckDB plans a prepared statement again at its start, so this passes {@code sql} as a parameter,
     * which it plans only then.
     */
    public RowStream querySelect(String sql, List<SqlType> types) {
        return query(
                "FROM query(decode(CAST($1 AS BLOB)))", types, checkSql(sql).getBytes(StandardCharsets.UTF_8));
    }

    /** Appends rows to the table named {@code table}, whose columns are those of {@code rows}. */
    public void appendRows(String table, RowBatch rows) {
        List<SqlType> types = rows.columns().stream().map(ColumnVector::getType).toList();
        try (DuckDbRelation relation =
                new DuckDbRelation(types, rows.rowCount(), () -> new BatchSource(RowStream.of(List.of(rows))))) {
            execute("INSERT INTO " + DuckDbTypes.quoteIdentifier(table) + " SELECT * FROM " + relation.getSql());
        }
    }

    /**
     * Sets whether queries without ORDER BY return rows in the order of their input, as they do at first. To keep that
     * order, DuckDB streams the result of an outer join from a single thread.
     */
    public void setOrderPreserved(boolean preserved) {
        if (preserved != orderPreserved) {
            execute("SET SESSION preserve_insertion_order = " + preserved);
            orderPreserved = preserved;
        }
    }

    /** Sets what {@link VectorFunction}s receive when this connection's statements call them. */
    public void setFunctionContext(@Nullable Object context) {
        if (context == null) {
            functionContexts.remove(connectionId);
        } else {
            functionContexts.put(connectionId, context);
        }
    }

    /** Makes the running statement, if there is one, fail with 57014. Later statements are not affected. */
    public synchronized void interrupt() {
        if (!closed) {
            interrupted = true;
            INTERRUPT.call(handle);
        }
    }

    @Override
    public void close() {
        if (openResult != null) {
            abortQuery(openResult);
        }
        synchronized (this) {
            if (closed) {
                return;
            }
            closed = true;
        }
        DISCONNECT.destroyHandle(handle);
        functionContexts.remove(connectionId);
    }

    long getHandle() {
        return handle;
    }

    private QueryResult startQuery(
            String sql, List<SqlType> types, byte[][] blobParameters, Consumer<QueryResult> prefetch) {
        startStatement();
        QueryResult result = new QueryResult(types, threads);
        threads.runBlocking(() -> {
            executePrepared(sql, blobParameters, PENDING_PREPARED_STREAMING, result);
            result.checkColumnTypes();
            prefetch.accept(result);
        });
        openResult = result;
        return result;
    }

    private void startStatement() {
        if (closed || (openResult != null && !openResult.isExhausted())) {
            throw new IllegalStateException(closed ? "the connection is closed" : "the previous query is still open");
        }
        openResult = null;
        interrupted = false;
    }

    /** DuckDB keeps the workers and memory of an abandoned query until the next statement, so this runs an empty one. */
    private void abortQuery(QueryResult result) {
        boolean running = !result.isExhausted();
        if (running) {
            interrupt();
        }
        result.close();
        if (running) {
            execute("SELECT 1");
        }
    }

    private void executePrepared(
            String sql, byte[][] blobParameters, NativeFunction startExecution, QueryResult result) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment statementPointer = arena.allocate(ValueLayout.JAVA_LONG);
            MemorySegment pendingPointer = arena.allocate(ValueLayout.JAVA_LONG);
            try {
                long prepareState = PREPARE.call(handle, allocateSql(arena, sql), statementPointer.address());
                long statement = statementPointer.get(ValueLayout.JAVA_LONG, 0);
                if (isError(prepareState)) {
                    throw DuckDbErrors.convertError(PREPARE_ERROR.call(statement));
                }
                for (int index = 0; index < blobParameters.length; index++) {
                    MemorySegment blob = arena.allocateFrom(ValueLayout.JAVA_BYTE, blobParameters[index]);
                    if (isError(BIND_BLOB.call(statement, index + 1, blob.address(), blob.byteSize()))) {
                        throw DuckDbErrors.convertError(PREPARE_ERROR.call(statement));
                    }
                }
                long startState = startExecution.call(statement, pendingPointer.address());
                long pending = pendingPointer.get(ValueLayout.JAVA_LONG, 0);
                if (isError(startState)) {
                    throw DuckDbErrors.convertError(PENDING_ERROR.call(pending));
                }
                if (interrupted) {
                    // Starting the execution has cleared DuckDB's own flag.
                    INTERRUPT.call(handle);
                }
                runTasks(pending);
                result.fillResult(address -> EXECUTE_PENDING.call(pending, address));
            } finally {
                DESTROY_PENDING.call(pendingPointer.address());
                DESTROY_PREPARE.call(statementPointer.address());
            }
        }
    }

    /** Works on a query until it has rows, ends or fails. DuckDB's own loop spins on a mutex while only other threads have tasks. */
    private static void runTasks(long pending) {
        while (true) {
            int state = (int) PENDING_EXECUTE_TASK.call(pending);
            if (state == NO_TASKS_AVAILABLE) {
                LockSupport.parkNanos(TASK_POLL_NANOS);
            } else if (state != RESULT_NOT_READY) {
                return;
            }
        }
    }

    private static long allocateSql(Arena arena, String sql) {
        return arena.allocateFrom(checkSql(sql)).address();
    }

    private static String checkSql(String sql) {
        if (sql.indexOf('\0') >= 0) {
            throw new WharfException(SqlState.CHARACTER_NOT_IN_REPERTOIRE, "SQL text contains the byte 0x00");
        }
        return sql;
    }
}
