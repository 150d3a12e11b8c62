package io.wharf.server.node;

import com.google.common.collect.Comparators;
import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.wharf.catalog.Catalog;
import io.wharf.catalog.ClusterStore;
import io.wharf.catalog.DataBucket;
import io.wharf.catalog.NodeAddress;
import io.wharf.catalog.Role;
import io.wharf.catalog.ScramVerifier;
import io.wharf.catalog.SplitStore;
import io.wharf.commit.CommitService;
import io.wharf.commit.node.CommitEnvironment;
import io.wharf.commit.node.CommitOptions;
import io.wharf.commit.node.RegistrationCheck;
import io.wharf.common.ClusterFormat;
import io.wharf.common.Directories;
import io.wharf.common.PrivateFiles;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.common.memory.HeapMonitor;
import io.wharf.common.memory.MemoryPool;
import io.wharf.common.memory.MemoryUse;
import io.wharf.common.rpc.RpcTransport;
import io.wharf.connectors.iceberg.IcebergPublisher;
import io.wharf.connectors.iceberg.RestCatalog;
import io.wharf.connectors.subscription.SubscriptionService;
import io.wharf.duckdb.DuckDbInstance;
import io.wharf.duckdb.DuckDbSettings;
import io.wharf.engine.Engine;
import io.wharf.engine.EngineOptions;
import io.wharf.engine.refresh.RefreshService;
import io.wharf.engine.retention.RetentionService;
import io.wharf.executor.bulk.KeyJoinExecutor;
import io.wharf.executor.distributed.DistributedWriter;
import io.wharf.executor.general.GeneralExecutor;
import io.wharf.executor.general.GeneralExecutorSettings;
import io.wharf.executor.local.LocalExecutor;
import io.wharf.executor.local.cache.ColumnCache;
import io.wharf.executor.planner.PhysicalPlanner;
import io.wharf.maintenance.MaintenanceService;
import io.wharf.optimizer.pruning.RuntimeFilterExecutor;
import io.wharf.pgwire.ProtocolOptions;
import io.wharf.pgwire.ProtocolServer;
import io.wharf.server.config.Configuration;
import io.wharf.server.console.ActivityRecorder;
import io.wharf.server.console.ClusterSampler;
import io.wharf.server.console.ConsoleHandler;
import io.wharf.server.health.ConditionPublisher;
import io.wharf.server.health.SlowNodeGuard;
import io.wharf.store.CircuitBreakingStore;
import io.wharf.store.ObjectStore;
import io.wharf.store.StoreUnavailableException;
import io.wharf.table.TableStorage;
import io.wharf.table.cache.ReadStatistics;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Wires the services of a compute node. Clients connect to {@code listenHost}, and nodes to the host of {@code address}. */
public record ComputeNode(
        NodeRuntime runtime, Configuration configuration, NodeAddress address, String listenHost, Path directory) {
    public static final String ADMIN_USER = "admin";
    public static final String INITIAL_DATABASE = "wharf";
    public static final int DEFAULT_DRAIN_SECONDS = 60;

    /** The only node of a group drains briefly, because no client of the group can connect meanwhile. */
    private static final Duration SOLE_NODE_DRAIN_TIMEOUT = Duration.ofSeconds(2);

    private static final Duration SQL_PORT_TIMEOUT = Duration.ofMinutes(10);

    private static final Logger LOG = LoggerFactory.getLogger(ComputeNode.class);
    /** Without a configured size, the file cache may take this fraction of the free disk space. */
    private static final int CACHE_DISK_DIVISOR = 8;

    /** The same for the column cache, which only nodes that serve selective queries fill. */
    private static final int COLUMN_CACHE_DISK_DIVISOR = 3;

    /**
     * Returns when the node accepts clients. With {@code adminPasswordFile}, it initializes a new cluster.
     *
     * @param awaitsSqlPort whether the node starts while another process has its SQL port, and waits for it
     * @param drainTimeout how long open transactions may continue at the shutdown, if another node of the group is up
     */
    public void startNode(@Nullable Path adminPasswordFile, boolean awaitsSqlPort, Duration drainTimeout)
            throws IOException {
        // The registration replaces a running node with this id, so a process that cannot listen must fail before it.
        new ServerSocket(awaitsSqlPort ? 0 : address.sqlPort(), 1, InetAddress.getByName(listenHost)).close();
        LibraryPreloader.startPreloading();
        SSLContext clientTls = createClientTls();
        runtime.addService(new HeapMonitor(MemoryPool.HEAP));
        StoreConnection connection = runtime.addService(new StoreConnection(configuration, address.groupName()));
        connection.preferZone(address.zone());
        ClusterStore clusterStore = StoreConnection.retryUntilAvailable(() -> {
            RegistrationCheck.checkNoEarlierRelease(connection.getStore(), CommitOptions.DEFAULT);
            return ClusterStore.openOrCreate(connection.getStore());
        });
        LOG.info(
                "storage is available {} ms after the start of the process",
                ManagementFactory.getRuntimeMXBean().getUptime());
        // The original of a restored cluster has the same database ids, and may have the same secret and addresses.
        RpcTransport transport = clusterStore.getKeyPrefix().isEmpty()
                ? connection.getTransport()
                : runtime.addService(StoreConnection.createTransport(configuration, clusterStore.getKeyPrefix()));
        CircuitBreakingStore logStore =
                runtime.addService(new CircuitBreakingStore(clusterStore, CommitOptions.DEFAULT.failureTimeout()));
        SplitStore store = StoreConnection.retryUntilAvailable(() -> connection.addBucket(logStore));
        prepareBucket(store.bucket());
        Gauge.builder("wharf.data.bucket.unavailable", () -> connection.isDataBucketAvailable() ? 0 : 1)
                .register(runtime.getMeterRegistry());
        var _ = startServices(
                clusterStore.getKeyPrefix(),
                logStore,
                store,
                transport,
                clientTls,
                adminPasswordFile,
                awaitsSqlPort,
                drainTimeout);
        runtime.deferTask(HeapPreallocator::startPreallocation);
    }

    /** Joins the cluster in {@code store}, and returns the port on which the node accepts clients. */
    int startServices(
            String keyPrefix,
            CircuitBreakingStore logStore,
            SplitStore store,
            RpcTransport transport,
            @Nullable SSLContext clientTls,
            @Nullable Path adminPasswordFile,
            boolean awaitsSqlPort,
            Duration drainTimeout)
            throws IOException {
        CacheDirectory cache = CacheDirectory.openDirectory(directory.resolve("cache"));
        Path cacheDirectory = cache.path();
        TableStorage tableStorage = openTableStorage(store, cache);
        GeneralExecutor general = openGeneralExecutor(tableStorage);
        boolean isLongLived = !runtime.isPrivate() && hasOptimizingCompiler();
        boolean warmsUp = isLongLived && CodeWarmer.canDelayStart(new Catalog(store), address);
        if (warmsUp) {
            general.startWorkers();
            new CodeWarmer(configuration, cacheDirectory.resolve("warmup")).warmCode();
        }
        runtime.startRecordingMeters();
        KeyJoinExecutor keyJoins = runtime.addService(
                new KeyJoinExecutor(tableStorage.getFileCache(), KeyJoinExecutor.Settings.createDefault()));
        GroupScans scans = runtime.addService(new GroupScans(
                general,
                tableStorage,
                transport,
                address,
                configuration.compute().distributedScanRows(),
                directory.resolve("spill")));
        LocalExecutor localExecutor = runtime.addService(new LocalExecutor(
                new RuntimeFilterExecutor(scans.getExecutor(), RuntimeFilterExecutor.DEFAULT_MIN_ROW_COUNT),
                tableStorage.getFileCache(),
                ColumnCache.Settings.createDefault(
                        cacheDirectory.resolve("columns"),
                        cache.computeCacheBytes(configuration.compute().columnCacheMb(), COLUMN_CACHE_DISK_DIVISOR))));

        PhysicalPlanner executor = new PhysicalPlanner(localExecutor, keyJoins);

        Catalog catalog = new Catalog(store);
        CommitEnvironment environment = CommitEnvironment.createDefault(store, tableStorage, transport);
        // A registration can also time out while storage is up, when many nodes start together.
        CommitService commits = runtime.addService(StoreConnection.retryUntilAvailable(() -> {
            RegistrationCheck.evictUnconfirmedNodes(address, environment);
            return CommitService.startCold(address, environment);
        }));
        StoreConnection.runUntilAvailable(() -> store.bucket().registerReader(commits.getNode()));
        if (configuration.storage().s3() == null && !runtime.isPrivate()) {
            runtime.addService(new BucketHeartbeat(store.bucket()));
        }
        commits.setPrefetchListener(executor::warmFiles);
        DistributedWriter writeSplitter = scans.joinGroup(
                commits,
                executor.withoutColumnCache(general),
                localExecutor::canAnswerQuery,
                runtime.getMeterRegistry());
        commits.setPreviewListener(localExecutor.getSummaries()::prepareCommit);
        localExecutor.getSummaries().followDatabases(commits::listFollowedSnapshots);
        if (adminPasswordFile != null
                && StoreConnection.retryUntilAvailable(catalog::readAccessPolicy)
                        .roles()
                        .isEmpty()) {
            initializeCluster(catalog, commits, PrivateFiles.readOrCreateSecret(adminPasswordFile));
        }

        MaintenanceService maintenance = runtime.addService(MaintenanceService.start(
                commits, Duration.ofSeconds(configuration.compute().retentionSeconds())));

        runtime.addService(new IcebergPublisher(
                commits,
                maintenance::listLiveDatabases,
                Duration.ofSeconds(configuration.compute().retentionSeconds())));

        Engine engine = runtime.addService(new Engine(
                catalog,
                commits,
                executor,
                writeSplitter,
                EngineOptions.createDefault(address.nodeId(), address.groupName(), cacheDirectory)));

        engine.setBucketLoader(writeSplitter.createLoader(
                runtime.addService(new BucketLocations(
                        configuration.locations().values(),
                        Directories.resetDirectory(directory.resolve("transfers")))),
                executor));
        runtime.addService(engine.getQueryHistory())
                .startTasks(Duration.ofDays(configuration.compute().queryHistoryDays()));
        SubscriptionService subscriptions =
                runtime.addService(new SubscriptionService(engine, catalog, commits, keyPrefix));
        engine.setSubscriptionHandler(subscriptions);
        runtime.addService(
                new RetentionService(engine, commits, maintenance::listLiveDatabases, RetentionService.START_DELAY));
        QueryWarmer queryWarmer = new QueryWarmer(commits, engine);
        runtime.addService(new CacheWarmer(commits, localExecutor.getColumnCache(), queryWarmer))
                .warmCaches();
        commits.preloadGroupDatabases();

        queryWarmer.serveSamples();
        queryWarmer.replayGroupQueries();
        commits.markWarm();
        RefreshService refreshes = runtime.addService(engine.startRefreshService());
        if (awaitsSqlPort) {
            runtime.markStarted(() -> NodeState.WAITING);
        }
        InetSocketAddress sqlAddress = new InetSocketAddress(listenHost, address.sqlPort());
        ProtocolServer server = runtime.addService(ProtocolServer.start(
                engine,
                ProtocolOptions.createDefault(
                        sqlAddress,
                        ProtocolOptions.limitByFileDescriptors(
                                configuration.compute().maxConnections()),
                        clientTls),
                awaitsSqlPort ? SQL_PORT_TIMEOUT : Duration.ZERO));
        registerMetrics(runtime.getMeterRegistry(), server, commits, tableStorage, logStore);
        runtime.addService(new ActivityRecorder(engine, server, commits, subscriptions, refreshes, runtime));
        ClusterSampler sampler =
                new ClusterSampler(commits, configuration.storage().witnesses().size());
        engine.supplySystemTable("wharf_node_usage", sampler::listUsageRows);
        engine.supplySystemTable("wharf_index_advice", localExecutor.getColumnCache()::listUnindexedScans);
        runtime.serveConsole(
                new ConsoleHandler(engine, address.groupName(), sampler, subscriptions, new RestCatalog(commits)));
        runtime.setCauseSupplier(
                () -> store.bucket().getRefusal().isEmpty()
                        ? describeOversizedDatabases(commits.countOversizedDatabases())
                        : "it may not use the data bucket, which is emptied, outdated or held by another copy of the cluster. Its log has the cause");
        runtime.addService(() -> drainNode(commits, server, drainTimeout));
        ConditionPublisher conditions = new ConditionPublisher(commits);
        SlowNodeGuard slowNodeGuard =
                runtime.addService(new SlowNodeGuard(commits, conditions::isRecovering, server::setRefusingSessions));
        runtime.addService(conditions);
        runtime.markStarted(() -> {
            if (!logStore.isAvailable()) {
                return NodeState.UNAVAILABLE;
            } else if (commits.getTopology().isReplaced(commits.getNode())) {
                return NodeState.REPLACED;
            } else if (slowNodeGuard.isWithdrawn()) {
                return NodeState.SLOW;
            }
            return maintenance.hasDiskFailure() ? NodeState.DEGRADED : NodeState.UP;
        });
        LOG.info("node {} of group {} accepts clients at {}", address.nodeId(), address.groupName(), sqlAddress);
        if (isLongLived && !warmsUp) {
            runtime.deferTask(general::startWorkers);
        }
        return server.getPort();
    }

    /** The first step of a shutdown, while all services still run. */
    private void drainNode(CommitService commits, ProtocolServer server, Duration timeout) throws IOException {
        runtime.markStarted(() -> NodeState.DRAINING);
        commits.handOverDatabases();
        server.drainSessions(
                commits.getTopology().hasGroupPeer(commits.getNode())
                        ? timeout
                        : Comparators.min(timeout, SOLE_NODE_DRAIN_TIMEOUT));
    }

    /** Stops a node that has the wrong bucket. One that cannot reach it starts, and checks it at the first use. */
    private static void prepareBucket(DataBucket bucket) throws IOException {
        StoreConnection.runUntilAvailable(bucket::attachToNewCluster);
        try {
            if (bucket.findStore().isEmpty() && bucket.isConfigured()) {
                LOG.warn("storage.data_s3 is not used until wharf cluster move-data has run");
            }
            bucket.advanceGeneration();
        } catch (StoreUnavailableException e) {
            if (e.getCause() instanceof WharfException refusal
                    && !bucket.getRefusal().isEmpty()) {
                throw refusal;
            }
            LOG.warn("cannot check the data bucket: {}", e.getMessage());
        }
    }

    /** The node stays up, since it serves the other databases. {@code /health} needs no login, so it names none. */
    private static String describeOversizedDatabases(long databaseCount) {
        return databaseCount == 0
                ? ""
                : "its heap is too small to own or flush %d of its databases. Increase it, or start a larger node"
                        .formatted(databaseCount);
    }

    /** A JVM without it is set up for the quick start of a short-lived node. */
    private static boolean hasOptimizingCompiler() {
        return ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("TieredStopAtLevel")
                .getValue()
                .equals("4");
    }

    private TableStorage openTableStorage(ObjectStore store, CacheDirectory cache) {
        Path cacheDirectory = cache.path();
        long cacheBytes = cache.computeCacheBytes(configuration.compute().cacheMb(), CACHE_DISK_DIVISOR);
        DuckDbInstance duckDb = runtime.addService(openFileCodec(cacheDirectory));
        // The node's registration raises the format to that of the topology.
        return runtime.addService(new TableStorage(
                store,
                duckDb,
                TableStorage.Options.createDefault(cacheDirectory, cacheBytes),
                new ClusterFormat(ClusterFormat.PREVIOUS_VERSION)));
    }

    /** Opens the DuckDB instance that only decodes unpaged Parquet files. */
    public static DuckDbInstance openFileCodec(Path cacheDirectory) {
        return DuckDbInstance.open(new DuckDbSettings(
                1, MemoryPool.HEAP.getHeapBytes(), cacheDirectory.resolve("spill"), List.of(), false));
    }

    private GeneralExecutor openGeneralExecutor(TableStorage tableStorage) throws IOException {
        long configuredBytes = configuration.compute().queryMemoryMb() << 20;
        GeneralExecutorSettings settings = GeneralExecutorSettings.createDefault(
                Directories.resetDirectory(directory.resolve("spill")),
                Runtime.getRuntime().availableProcessors(),
                configuredBytes > 0
                        ? configuredBytes
                        : GeneralExecutorSettings.computeDefaultMemoryBytes(
                                MemoryPool.HEAP.getHeapBytes(),
                                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)
                                        .getTotalMemorySize()));
        return runtime.addService(new GeneralExecutor(tableStorage.getFileCache(), settings));
    }

    private @Nullable SSLContext createClientTls() throws IOException {
        Configuration.Tls tls = configuration.clientTls();
        if (tls == null) {
            return null;
        }
        return ((JdkSslContext) SslContextBuilder.forServer(
                                tls.certificateFile().toFile(),
                                tls.privateKeyFile().toFile())
                        .sslProvider(SslProvider.JDK)
                        .build())
                .context();
    }

    /** The role comes last, since any role marks the cluster as initialized. Other nodes may initialize it concurrently. */
    public static void initializeCluster(Catalog catalog, CommitService commits, String password) throws IOException {
        Role admin = new Role(ADMIN_USER, true, ScramVerifier.createFromPassword(password));
        var _ = StoreConnection.retryUntilAvailable(() -> {
            if (catalog.readTopology().getLiveDatabases().isEmpty()) {
                createInitialDatabase(commits);
            }
            catalog.updateAccessPolicy(policy -> policy.roles().isEmpty() ? policy.putRole(admin) : policy);
            return admin;
        });
    }

    private static void createInitialDatabase(CommitService commits) {
        try {
            commits.createDatabase(INITIAL_DATABASE);
        } catch (WharfException e) {
            if (e.getSqlState() == SqlState.CANNOT_CONNECT_NOW
                    || e.getSqlState() == SqlState.STATEMENT_COMPLETION_UNKNOWN) {
                throw new StoreUnavailableException(String.valueOf(e.getMessage()), e);
            }
            if (e.getSqlState() != SqlState.DUPLICATE_DATABASE) {
                throw e;
            }
        }
    }

    private static void registerMetrics(
            MeterRegistry registry,
            ProtocolServer server,
            CommitService commits,
            TableStorage tableStorage,
            CircuitBreakingStore store) {
        for (MemoryUse use : MemoryUse.values()) {
            Gauge.builder("wharf.memory.bytes", () -> MemoryPool.HEAP.getUsedBytes(use))
                    .tag("use", use.name().toLowerCase(Locale.ROOT))
                    .register(registry);
        }
        Gauge.builder("wharf.sessions", server::getSessionCount).register(registry);
        Gauge.builder(
                        "wharf.owned.databases",
                        () -> store.isAvailable() ? commits.getOwnedVersions().size() : 0)
                .register(registry);
        Gauge.builder("wharf.standby.databases", commits::countStandbyDatabases).register(registry);
        Gauge.builder("wharf.owner.subscribers", commits::countOwnerSubscribers).register(registry);
        Gauge.builder("wharf.relay.subscribers", commits::countRelaySubscribers).register(registry);
        Gauge.builder("wharf.cache.bytes", tableStorage::getCacheSizeBytes).register(registry);
        ReadStatistics reads = tableStorage.getReadStatistics();
        FunctionCounter.builder("wharf.cache.read.bytes", reads, source -> (double) source.getReadBytes())
                .register(registry);
        FunctionCounter.builder("wharf.cache.fetched.bytes", reads, source -> (double) source.getFetchedBytes())
                .register(registry);
        FunctionCounter.builder("wharf.cache.peer.bytes", reads, source -> (double) source.getPeerBytes())
                .register(registry);
        FunctionCounter.builder("wharf.cache.fetch.requests", reads, source -> (double) source.getRequestCount())
                .register(registry);
        FunctionCounter.builder(
                        "wharf.commit.request.bytes", commits, source -> (double) source.getCommitRequestBytes())
                .register(registry);
    }
}
