package io.wharf.duckdb;

import static io.wharf.duckdb.NativeFunction.CLOSE;
import static io.wharf.duckdb.NativeFunction.CONNECT;
import static io.wharf.duckdb.NativeFunction.CREATE_CONFIG;
import static io.wharf.duckdb.NativeFunction.DESTROY_CONFIG;
import static io.wharf.duckdb.NativeFunction.FREE;
import static io.wharf.duckdb.NativeFunction.OPEN_EXT;
import static io.wharf.duckdb.NativeFunction.SET_CONFIG;
import static io.wharf.duckdb.NativeFunction.isError;

import com.google.common.reflect.Reflection;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.FloatAggregate;
import io.wharf.data.Sketch;
import io.wharf.data.SqlType;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** A sandboxed in-memory DuckDB database. Thread-safe. All failures are {@link WharfException}s. */
public final class DuckDbInstance implements AutoCloseable {
    private final NativeThreads threads;
    private final long database;
    private final boolean parallel;
    private final Map<Long, Object> functionContexts = new ConcurrentHashMap<>();
    private boolean closed;

    private DuckDbInstance(DuckDbSettings settings) {
        threads = new NativeThreads(settings.idlePriority());
        database = threads.callBlocking(() -> openDatabase(settings));
        parallel = settings.threadCount() > 1;
    }

    /** Unpacks and links the native library, unless it is loaded. */
    public static void loadLibrary() {
        Reflection.initialize(FileCalls.class);
    }

    public static DuckDbInstance open(DuckDbSettings settings) {
        loadLibrary();
        DuckDbInstance instance = new DuckDbInstance(settings);
        try (DuckDbConnection connection = instance.connect()) {
            OptimizerRules.restrictRules(connection);
            connection.execute(settings.formatSetupSql());
            DuckDbRelation.registerTableFunction(connection.getHandle());
            PercentileFunction.registerFunction(connection.getHandle());
            new NumericSumCallbacks().registerFunction(connection.getHandle(), NumericSumCallbacks.FUNCTION_NAME);
        } catch (RuntimeException exception) {
            instance.close();
            throw exception;
        }
        return instance;
    }

    public DuckDbConnection connect() {
        DuckDbConnection connection = new DuckDbConnection(openConnectionHandle(), threads, functionContexts);
        if (parallel) {
            // Workers pause when the result buffer is full, and the default of 1 MB serializes a large result.
            connection.execute("SET streaming_buffer_size = '64MB'");
        }
        return connection;
    }

    /**
     * Makes {@code function} callable as {@code name} on all connections. An exception that it throws fails the query.
     *
     * @param isVolatile whether DuckDB must call the function for each row even if the arguments are constant
     */
    public void registerFunction(
            String name, List<SqlType> argumentTypes, SqlType resultType, boolean isVolatile, VectorFunction function) {
        List<SqlType> types = List.copyOf(argumentTypes);
        ScalarFunctions.Definition definition = new ScalarFunctions.Definition(
                types,
                resultType,
                (chunk, start, context) -> function.apply(VectorReader.readChunk(chunk, types, start), context),
                functionContexts::get);
        try (DuckDbConnection connection = connect()) {
            // Concurrent catalog changes would conflict.
            synchronized (functionContexts) {
                ScalarFunctions.registerFunction(connection.getHandle(), name, definition, isVolatile);
            }
        }
    }

    /** Makes {@code aggregate} callable as {@code name} on all connections. Its callbacks stay allocated until the process exits. */
    public void registerAggregate(String name, FloatAggregate aggregate) {
        registerCallbacks(name, new FloatCallbacks(aggregate));
    }

    /** As {@link #registerAggregate}, for an aggregate that returns a serialized sketch of its argument. */
    public void registerSketchAggregate(String name, SqlType argumentType, Supplier<Sketch> factory) {
        registerCallbacks(name, new SketchCallbacks(argumentType, factory));
    }

    private void registerCallbacks(String name, AggregateCallbacks callbacks) {
        try (DuckDbConnection connection = connect()) {
            synchronized (functionContexts) {
                callbacks.registerFunction(connection.getHandle(), name);
            }
        }
    }

    /** Returns a relation that queries scan in place, any number of times. */
    public DuckDbRelation registerRelation(List<SqlType> types, List<RowBatch> batches) {
        List<RowBatch> copy = List.copyOf(batches);
        return new DuckDbRelation(
                types, copy.stream().mapToLong(RowBatch::rowCount).sum(), () -> new BatchSource(RowStream.of(copy)));
    }

    /** Closes the instance. DuckDB frees its memory when the last connection is closed too. */
    @Override
    public synchronized void close() {
        if (!closed) {
            closed = true;
            CLOSE.destroyHandle(database);
            threads.close();
        }
    }

    private synchronized long openConnectionHandle() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment connection = arena.allocate(ValueLayout.JAVA_LONG);
            if (closed || isError(CONNECT.call(database, connection.address()))) {
                throw new WharfException(SqlState.ADMIN_SHUTDOWN, "the DuckDB instance is closed");
            }
            return connection.get(ValueLayout.JAVA_LONG, 0);
        }
    }

    private static long openDatabase(DuckDbSettings settings) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment configPointer = arena.allocate(ValueLayout.JAVA_LONG);
            MemorySegment databasePointer = arena.allocate(ValueLayout.JAVA_LONG);
            MemorySegment errorPointer = arena.allocate(ValueLayout.JAVA_LONG);
            CREATE_CONFIG.call(configPointer.address());
            long config = configPointer.get(ValueLayout.JAVA_LONG, 0);
            try {
                settings.getOpenOptions().forEach((name, value) -> {
                    if (isError(SET_CONFIG.call(
                            config,
                            arena.allocateFrom(name).address(),
                            arena.allocateFrom(value).address()))) {
                        throw new WharfException(
                                SqlState.INVALID_PARAMETER_VALUE, "invalid DuckDB option " + name + "=" + value);
                    }
                });
                if (isError(OPEN_EXT.call(0, databasePointer.address(), config, errorPointer.address()))) {
                    throw DuckDbErrors.convertError(errorPointer.get(ValueLayout.JAVA_LONG, 0));
                }
                return databasePointer.get(ValueLayout.JAVA_LONG, 0);
            } finally {
                FREE.call(errorPointer.get(ValueLayout.JAVA_LONG, 0));
                DESTROY_CONFIG.destroyHandle(config);
            }
        }
    }
}
