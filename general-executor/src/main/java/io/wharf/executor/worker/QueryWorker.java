package io.wharf.executor.worker;

import com.github.benmanes.caffeine.cache.Cache;
import com.google.common.reflect.Reflection;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.duckdb.DuckDbConnection;
import io.wharf.duckdb.DuckDbInstance;
import io.wharf.duckdb.DuckDbSettings;
import io.wharf.duckdb.LibraryFile;
import io.wharf.sql.function.FloatAggregates;
import io.wharf.sql.function.FunctionCatalog;
import io.wharf.sql.function.SketchAggregates;
import io.wharf.table.cache.BlockChecksums;
import io.wharf.table.cache.ScannedFile;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * The main class of a worker process, which runs queries on one DuckDB instance. It reads its settings and a token from
 * standard input, and exits when that closes. It listens on a Unix socket in its private working directory, and serves
 * the connections that begin with the token.
 */
public final class QueryWorker {
    /** Relative to the working directory. */
    static final Path SPILL_DIRECTORY = Path.of("spill");

    static final String SOCKET_NAME = "socket";
    static final String READY_LINE = "ready";

    private final DuckDbInstance instance;
    private final VectorCache vectorCache;
    private final Set<String> functionNames = new HashSet<>();
    private final Cache<ScannedFile, BlockChecksums> checksumCache;

    private QueryWorker(WorkerSettings settings) {
        vectorCache = new VectorCache(settings.heapBytes() / 4);
        checksumCache = QueryFiles.createChecksumCache(settings.heapBytes() / 16);
        instance = DuckDbInstance.open(new DuckDbSettings(
                settings.threadCount(),
                settings.memoryLimitBytes(),
                SPILL_DIRECTORY,
                List.of(),
                settings.idlePriority()));
        FloatAggregates.registerAll(instance::registerAggregate);
        for (SketchAggregates.Variant variant : SketchAggregates.listVariants()) {
            instance.registerSketchAggregate(variant.duckDbName(), variant.argumentType(), variant.factory());
        }
    }

    public static void main(String[] arguments) throws IOException {
        LibraryFile.inheritFromParent();
        WorkerSettings settings = MessageSerialization.readValue(System.in, WorkerSettings.class);
        String token = MessageSerialization.readValue(System.in, String.class);
        Thread.ofPlatform().name("node-monitor").daemon().start(QueryWorker::exitAtEndOfInput);
        ResidentMemoryMonitor.startMonitoring(settings);
        CompletableFuture<Void> catalog =
                CompletableFuture.runAsync(() -> Reflection.initialize(FunctionCatalog.class));
        QueryWorker worker = new QueryWorker(settings);
        worker.warmUpQueryPath();
        catalog.join();
        try (ServerSocketChannel server = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
            server.bind(UnixDomainSocketAddress.of(SOCKET_NAME), Short.MAX_VALUE);
            System.out.println(READY_LINE);
            while (true) {
                NodeConnection.startServing(worker, new MessageChannel(server.accept()), token);
            }
        }
    }

    DuckDbInstance getInstance() {
        return instance;
    }

    Cache<ScannedFile, BlockChecksums> getChecksumCache() {
        return checksumCache;
    }

    VectorCache getVectorCache() {
        return vectorCache;
    }

    /** Registers the DuckDB function of {@code callback} unless it exists. */
    synchronized void registerFunction(PrintedQuery.Callback callback) {
        if (!functionNames.contains(callback.functionName())) {
            PrintedQuery.Signature signature = callback.signature();
            instance.registerFunction(
                    callback.functionName(),
                    Stream.concat(Stream.of(SqlType.BIGINT), signature.argumentTypes().stream())
                            .toList(),
                    signature.resultType(),
                    signature.isVolatile(),
                    (arguments, inputs) -> ((QueryInputs) Objects.requireNonNull(inputs)).runCallback(arguments));
            functionNames.add(callback.functionName());
        }
    }

    /** Returns whether DuckDB refuses all queries, as it does after a failed assertion. */
    boolean isInvalidated() {
        try (DuckDbConnection connection = instance.connect()) {
            connection.execute("SELECT 1");
            return false;
        } catch (WharfException failure) {
            return failure.getSqlState() == SqlState.INTERNAL_ERROR;
        }
    }

    /** Loads the classes that every query needs, so that the first one does not exceed the light lane's timeout. */
    private void warmUpQueryPath() throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (DuckDbConnection connection = instance.connect()) {
            MessageSerialization.writeValue(
                    bytes,
                    new WorkerMessage.Rows(
                            connection
                                    .query("SELECT 1", List.of(SqlType.INTEGER))
                                    .readAllBatches(),
                            true));
        }
        MessageSerialization.readValue(new ByteArrayInputStream(bytes.toByteArray()), WorkerMessage.class);
    }

    /** The kernel closes the pipe however the node ends. */
    private static void exitAtEndOfInput() {
        try {
            System.in.transferTo(OutputStream.nullOutputStream());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        } finally {
            Runtime.getRuntime().halt(0);
        }
    }
}
