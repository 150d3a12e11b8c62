package io.wharf.engine;

import com.google.common.io.Closer;
import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.wharf.catalog.Catalog;
import io.wharf.catalog.NodeAddress;
import io.wharf.catalog.Role;
import io.wharf.catalog.ScramVerifier;
import io.wharf.commit.CommitService;
import io.wharf.commit.Database;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.commit.node.CommitEnvironment;
import io.wharf.commit.node.PeerInterceptor;
import io.wharf.commit.node.PeerMethod;
import io.wharf.common.ClusterFormat;
import io.wharf.common.FormatFeature;
import io.wharf.common.rpc.RpcTransport;
import io.wharf.data.RelationDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.duckdb.DuckDbInstance;
import io.wharf.duckdb.DuckDbSettings;
import io.wharf.engine.admission.SessionMemory;
import io.wharf.engine.admission.WriteLimits;
import io.wharf.executor.QueryExecutor;
import io.wharf.executor.WriteSplitter;
import io.wharf.executor.bulk.KeyJoinExecutor;
import io.wharf.executor.general.GeneralExecutor;
import io.wharf.executor.general.GeneralExecutorSettings;
import io.wharf.executor.local.LocalExecutor;
import io.wharf.executor.local.cache.ColumnCache;
import io.wharf.executor.planner.PhysicalPlanner;
import io.wharf.sql.plan.Plan;
import io.wharf.store.InMemoryObjectStore;
import io.wharf.store.ObjectStore;
import io.wharf.store.StoreUnavailableException;
import io.wharf.table.RowIdSpace;
import io.wharf.table.Segment;
import io.wharf.table.TableStorage;
import io.wharf.table.state.TableSegment;
import io.wharf.table.write.Changes;
import io.wharf.table.write.FoldWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Two compute nodes in this process on one in-memory store. Node 0, of group ingest, owns the databases. */
final class TestCluster implements AutoCloseable {
    static final String ADMIN_NAME = "admin";

    private static final List<String> GROUP_NAMES = List.of("ingest", "etl");
    private static final long MEMORY_BYTES = 512L << 20;

    private volatile boolean storageAvailable = true;
    private volatile boolean pushesEnabled = true;

    /** Each upload of a data file waits for this future. */
    volatile CompletableFuture<Void> uploadRelease = CompletableFuture.completedFuture(null);

    /** Each read of a whole object waits for this future. */
    volatile CompletableFuture<Void> readRelease = CompletableFuture.completedFuture(null);

    /** Receives the key of each read. */
    volatile Consumer<String> beforeRead = _ -> {};

    /** These receive the key of each put. */
    volatile Consumer<String> beforePut = _ -> {};

    volatile Consumer<String> afterPut = _ -> {};

    /** Runs on the calling thread before the node of the second group sends a request to an owner. */
    volatile Runnable beforeRemoteOwnerRequest = () -> {};

    /** Receives each plan that an engine gives its executor. */
    volatile Consumer<Plan> beforePrepare = _ -> {};

    private final ObjectStore store = Reflection.newProxy(ObjectStore.class, new InvocationHandler() {
        private final ObjectStore delegate = new InMemoryObjectStore();

        @Override
        public Object invoke(Object proxy, Method method, Object[] arguments) throws ReflectiveOperationException {
            if (!storageAvailable) {
                throw new StoreUnavailableException("injected outage", null);
            }
            if (method.getName().equals("getObject")) {
                readRelease.join();
            }
            if (method.getName().startsWith("get")) {
                beforeRead.accept(arguments[0].toString());
            }
            if (!method.getName().startsWith("put")) {
                return method.invoke(delegate, arguments);
            }
            String key = arguments[0].toString();
            if (key.endsWith(".parquet")) {
                uploadRelease.join();
            }
            beforePut.accept(key);
            Object result = method.invoke(delegate, arguments);
            afterPut.accept(key);
            return result;
        }
    });
    private final Catalog catalog = new Catalog(store);
    private final @Nullable TestWriteGroup group;
    private final boolean hasColumnCache;
    private final Closer closer = Closer.create();
    private final List<CommitService> commitServices = new ArrayList<>();
    private final List<LocalExecutor> localExecutors = new ArrayList<>();
    private final List<Engine> engines = new ArrayList<>();

    /** With {@code group}, node 1 divides its writes among that group's workers, and files are small. */
    TestCluster(
            Path directory,
            WriteLimits writeLimits,
            SessionMemory.Limits sessionLimits,
            @Nullable TestWriteGroup group) {
        this(directory, writeLimits, sessionLimits, group, true);
    }

    TestCluster(
            Path directory,
            WriteLimits writeLimits,
            SessionMemory.Limits sessionLimits,
            @Nullable TestWriteGroup group,
            boolean hasColumnCache) {
        this(directory, writeLimits, sessionLimits, group, hasColumnCache, ClusterFormat.LATEST_VERSION);
    }

    TestCluster(
            Path directory,
            WriteLimits writeLimits,
            SessionMemory.Limits sessionLimits,
            @Nullable TestWriteGroup group,
            boolean hasColumnCache,
            int formatVersion) {
        catalog.updateTopology(topology -> topology.withFormatVersion(formatVersion));
        this.group = group;
        this.hasColumnCache = hasColumnCache;
        catalog.putRole(new Role(ADMIN_NAME, true, ScramVerifier.createFromPassword("password")));
        GROUP_NAMES.forEach(
                groupName -> startNode(directory.resolve(groupName), groupName, writeLimits, sessionLimits));
    }

    Engine getEngine(int nodeIndex) {
        return engines.get(nodeIndex);
    }

    CommitService getCommitService(int nodeIndex) {
        return commitServices.get(nodeIndex);
    }

    LocalExecutor getLocalExecutor(int nodeIndex) {
        return localExecutors.get(nodeIndex);
    }

    Catalog getCatalog() {
        return catalog;
    }

    Database openDatabase(String name) {
        return commitServices.getFirst().openDatabase(name);
    }

    /** Without pushes, node 1 has a stale snapshot until it reads the log from storage. */
    void setPushesEnabled(boolean enabled) {
        pushesEnabled = enabled;
    }

    void setStorageAvailable(boolean available) {
        storageAvailable = available;
    }

    /** Rewrites the inline rows of each table into new files, and then its bulk rows, and folds the files, as maintenance would. */
    void compactTables(String databaseName) {
        Database database = commitServices.getFirst().openDatabase(databaseName);
        try (PinnedSnapshot pin = database.acquireSnapshot(0, true)) {
            for (RelationDefinition relation : pin.getState().getCatalog().getRelations()) {
                if (relation instanceof TableDefinition) {
                    compactTable(database, relation.id());
                }
            }
        }
    }

    private static void compactTable(Database database, long tableId) {
        long version = database.commitMaintenance(Changes.createSealTail(tableId));
        try (PinnedSnapshot pin = database.acquireSnapshot(version, true)) {
            for (List<Segment> segments : pin.getState().getTable(tableId).getSegments().stream()
                    .collect(Collectors.groupingBy(RowIdSpace::findSpace))
                    .values()) {
                version = database.commitMaintenance(Changes.rewriteSegments(pin.getState(), tableId, segments));
            }
        }
        try (PinnedSnapshot pin = database.acquireSnapshot(version, true)) {
            List<TableSegment> files =
                    pin.getState().getTableState(tableId).getTree().listFoldableFiles(0, 1, Integer.MAX_VALUE);
            if (!files.isEmpty()
                    && pin.getState().getStorage().getClusterFormat().allowsFeature(FormatFeature.DELETE_RUNS)) {
                database.commitMaintenance(FoldWriter.writeFold(pin.getState(), tableId, files));
            }
        }
    }

    /** See {@link TableStorage#setMinInheritedColumnCount}. */
    void setMinInheritedColumnCount(int count) {
        commitServices.forEach(
                service -> service.getEnvironment().tableStorage().setMinInheritedColumnCount(count));
    }

    /** Returns the bytes of data files and indexes that all nodes have fetched. */
    long countFetchedBytes() {
        return commitServices.stream()
                .mapToLong(service -> service.getEnvironment()
                        .tableStorage()
                        .getReadStatistics()
                        .getFetchedBytes())
                .sum();
    }

    void createDatabase(String name) {
        commitServices.getFirst().createDatabase(name);
    }

    @Override
    public void close() {
        try {
            closer.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void startNode(
            Path directory, String groupName, WriteLimits writeLimits, SessionMemory.Limits sessionLimits) {
        String nodeId = groupName + "-0";
        Path fileDirectory = directory.resolve("files");
        DuckDbInstance duckDb = DuckDbInstance.open(
                new DuckDbSettings(1, MEMORY_BYTES, directory.resolve("writer-spill"), List.of(fileDirectory), false));
        closer.register(duckDb::close);
        TableStorage storage = new TableStorage(
                store,
                duckDb,
                group == null
                        ? TableStorage.Options.createDefault(fileDirectory, MEMORY_BYTES)
                        : TestWriteGroup.createOptions(fileDirectory),
                new ClusterFormat(catalog.readTopology().formatVersion()));
        closer.register(storage::close);
        RpcTransport transport = new RpcTransport(nodeId, 1, "secret");
        closer.register(transport::close);
        CommitEnvironment defaults = CommitEnvironment.createDefault(store, storage, transport);
        PeerInterceptor interceptor = new PeerInterceptor() {
            @Override
            public CompletableFuture<ByteString> interceptCall(
                    String targetNodeId,
                    PeerMethod method,
                    Duration timeout,
                    Supplier<CompletableFuture<ByteString>> call) {
                if (method == PeerMethod.OWNER_REQUEST && groupName.equals(GROUP_NAMES.getLast())) {
                    beforeRemoteOwnerRequest.run();
                }
                return call.get();
            }

            @Override
            public boolean acceptsPush(String sourceNodeId) {
                return pushesEnabled;
            }
        };
        CommitService commitService = CommitService.start(
                new NodeAddress(nodeId, groupName, "127.0.0.1", 0, 0),
                new CommitEnvironment(
                        store,
                        storage,
                        transport,
                        defaults.options(),
                        defaults.ticker(),
                        defaults.clock(),
                        interceptor));
        closer.register(commitService::close);
        GeneralExecutor general = new GeneralExecutor(
                storage.getFileCache(),
                GeneralExecutorSettings.createDefault(directory.resolve("spill"), 2, MEMORY_BYTES));
        closer.register(general::close);
        LocalExecutor executor = new LocalExecutor(
                general,
                storage.getFileCache(),
                hasColumnCache
                        ? ColumnCache.Settings.createDefault(fileDirectory.resolve("columns"), MEMORY_BYTES)
                        : new ColumnCache.Settings(fileDirectory.resolve("columns"), 0, 0, Duration.ZERO));
        closer.register(executor::close);
        // With these limits, tables of a few pages are joined through their keys, in several windows.
        KeyJoinExecutor keyJoins =
                new KeyJoinExecutor(storage.getFileCache(), new KeyJoinExecutor.Settings(2, 10_000, 500_000));
        closer.register(keyJoins::close);
        PhysicalPlanner planner = new PhysicalPlanner(executor, keyJoins);
        WriteSplitter splitter = group == null || engines.isEmpty()
                ? (_, _) -> Optional.empty()
                : group.startWorkers(planner.withoutColumnCache(general), storage, transport);
        Engine engine = new Engine(
                catalog,
                commitService,
                Reflection.newProxy(QueryExecutor.class, (_, method, arguments) -> {
                    if (method.getName().startsWith("prepare")) {
                        beforePrepare.accept((Plan) arguments[0]);
                    }
                    try {
                        return method.invoke(planner, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                }),
                splitter,
                new EngineOptions(nodeId, groupName, fileDirectory, writeLimits, sessionLimits));
        closer.register(engine::close);
        commitServices.add(commitService);
        localExecutors.add(executor);
        engines.add(engine);
    }
}
