package io.wharf.executor.general;

import com.google.common.base.Ticker;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.duckdb.ChunkSource;
import io.wharf.duckdb.DuckDbConnection;
import io.wharf.duckdb.DuckDbInstance;
import io.wharf.duckdb.DuckDbSettings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Stream;

/** One DuckDB instance with its admission queue, pooled connections and registered callbacks. */
final class Lane implements AutoCloseable {
    private record Signature(List<SqlType> argumentTypes, SqlType resultType, boolean isVolatile) {}

    private final String name;
    private final GeneralExecutorSettings.LaneSettings settings;
    private final Duration stalledResultTimeout;
    private final DuckDbInstance instance;
    private final AdmissionQueue admission;
    private final ConcurrentLinkedDeque<DuckDbConnection> idleConnections = new ConcurrentLinkedDeque<>();
    private final Set<ResultStream> openResults = ConcurrentHashMap.newKeySet();
    private final Map<Signature, String> callbackNames = new ConcurrentHashMap<>();
    private final AtomicInteger callbackCount = new AtomicInteger();

    Lane(String name, GeneralExecutorSettings.LaneSettings settings, GeneralExecutorSettings executorSettings) {
        this.name = name;
        this.settings = settings;
        this.stalledResultTimeout = executorSettings.stalledResultTimeout();
        this.admission = new AdmissionQueue(
                settings.maxRunningCount(),
                settings.guaranteedWaitingCount(),
                settings.retryAfter(),
                Ticker.systemTicker());
        this.instance = DuckDbInstance.open(new DuckDbSettings(
                settings.threadCount(),
                settings.memoryLimitBytes(),
                executorSettings.spillDirectory().resolve(name),
                List.of(executorSettings.fileDirectory()),
                settings.idlePriority()));
    }

    String getName() {
        return name;
    }

    DuckDbInstance getInstance() {
        return instance;
    }

    int getThreadCount() {
        return settings.threadCount();
    }

    /** Starts the query that {@code printer} returns, for a query of any lane that already holds a permit. */
    ChunkSource startNestedQuery(Function<QueryResources, String> printer, List<SqlType> types) {
        QueryResources resources = new QueryResources(this);
        DuckDbConnection connection = instance.connect();
        try {
            connection.setFunctionContext(resources);
            return connection.queryChunks(printer.apply(resources), types);
        } catch (RuntimeException failure) {
            connection.close();
            throw failure;
        }
    }

    AdmissionQueue getAdmission() {
        return admission;
    }

    /** Returns the DuckDB function that calls the {@link QueryResources} callback whose index is its first argument. */
    String getCallbackFunction(List<SqlType> argumentTypes, SqlType resultType, boolean isVolatile) {
        return callbackNames.computeIfAbsent(new Signature(argumentTypes, resultType, isVolatile), _ -> {
            String functionName = "java" + callbackCount.getAndIncrement();
            instance.registerFunction(
                    functionName,
                    Stream.concat(Stream.of(SqlType.BIGINT), argumentTypes.stream())
                            .toList(),
                    resultType,
                    isVolatile,
                    (arguments, resources) ->
                            ((QueryResources) Objects.requireNonNull(resources)).runCallback(arguments));
            return functionName;
        });
    }

    /** Returns a connection for {@code result}. At the limit of open results, it aborts a stalled one or throws 53000. */
    DuckDbConnection acquireConnection(ResultStream result) {
        if (openResults.size() >= settings.maxOpenResultCount() + settings.maxRunningCount()
                && openResults.stream()
                        .noneMatch(other -> other.abortIfStalled(stalledResultTimeout, settings.retryAfter()))) {
            throw WharfException.createOverloaded(
                    "this compute group is overloaded: " + openResults.size() + " results are being read",
                    settings.retryAfter());
        }
        DuckDbConnection idleConnection = idleConnections.pollFirst();
        DuckDbConnection connection = idleConnection == null ? instance.connect() : idleConnection;
        openResults.add(result);
        return connection;
    }

    void releaseConnection(ResultStream result, DuckDbConnection connection) {
        connection.setFunctionContext(null);
        idleConnections.addFirst(connection);
        openResults.remove(result);
    }

    boolean hasOpenResults() {
        return !openResults.isEmpty();
    }

    /** Interrupts the queries that are due, and refuses those that would wait too long. Call it periodically. */
    void enforceDeadlines() {
        admission.refuseExcessRequests();
        openResults.forEach(ResultStream::interruptIfDue);
    }

    @Override
    public void close() {
        for (DuckDbConnection connection = idleConnections.poll();
                connection != null;
                connection = idleConnections.poll()) {
            connection.close();
        }
        instance.close();
    }
}
