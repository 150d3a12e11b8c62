package io.wharf.engine;

import com.google.common.base.Ascii;
import com.google.common.reflect.Reflection;
import io.wharf.catalog.Catalog;
import io.wharf.catalog.Role;
import io.wharf.catalog.ScramVerifier;
import io.wharf.commit.CommitService;
import io.wharf.common.FatalErrors;
import io.wharf.common.SqlState;
import io.wharf.common.memory.MemoryAccount;
import io.wharf.common.memory.MemoryPool;
import io.wharf.common.memory.MemoryUse;
import io.wharf.engine.access.AccessMigration;
import io.wharf.engine.access.PolicyCache;
import io.wharf.engine.access.PolicyCommitter;
import io.wharf.engine.access.Principal;
import io.wharf.engine.admission.SessionMemory;
import io.wharf.engine.admission.WriteAdmission;
import io.wharf.engine.api.RunningStatement;
import io.wharf.engine.api.SessionClient;
import io.wharf.engine.api.SqlService;
import io.wharf.engine.api.SqlSession;
import io.wharf.engine.api.SubscriptionHandler;
import io.wharf.engine.history.HistoryEntry;
import io.wharf.engine.history.QueryHistory;
import io.wharf.engine.lock.LockService;
import io.wharf.engine.refresh.RefreshService;
import io.wharf.engine.session.AdministrativeSessions;
import io.wharf.engine.session.ClusterActivity;
import io.wharf.engine.session.FencingExecutor;
import io.wharf.engine.session.NodeServices;
import io.wharf.engine.session.RecurringQueries;
import io.wharf.engine.session.RedactingExecutor;
import io.wharf.engine.session.Session;
import io.wharf.engine.session.SessionCanceller;
import io.wharf.engine.session.SessionRegistry;
import io.wharf.engine.session.SnapshotHeapLimit;
import io.wharf.engine.session.StatementHistory;
import io.wharf.engine.session.StorageErrors;
import io.wharf.engine.session.TemporarySchemas;
import io.wharf.engine.statement.StatementCache;
import io.wharf.engine.transaction.SessionDatabase;
import io.wharf.engine.transaction.TransactionManager;
import io.wharf.engine.write.WriteCombiners;
import io.wharf.executor.QueryExecutor;
import io.wharf.executor.WriteSplitter;
import io.wharf.executor.bucket.BucketLoader;
import io.wharf.sql.function.FunctionCatalog;
import io.wharf.store.StoreUnavailableException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The SQL service of one compute node. It does not own the services that it is given. */
public final class Engine implements SqlService, AutoCloseable {
    /** The collector waits for an unfinished change of a retention, so a node without sessions reads the policy too. */
    private static final int HEARTBEATS_PER_POLICY_REFRESH = 60;

    private static final int MAX_NAME_LENGTH = 63;

    private final ScheduledThreadPoolExecutor timer;
    private final NodeServices services;
    private final AccessMigration accessMigration;
    private final MemoryAccount snapshotAccount;
    private final WriteCombiners combiners = new WriteCombiners();

    public Engine(
            Catalog catalog,
            CommitService commitService,
            QueryExecutor executor,
            WriteSplitter writeSplitter,
            EngineOptions options) {
        // This links several hundred lambdas, which would otherwise delay the first statement by 0.1 s.
        Reflection.initialize(FunctionCatalog.class);
        timer = new ScheduledThreadPoolExecutor(
                1, Thread.ofPlatform().name("statement-timer").daemon().factory());
        timer.setRemoveOnCancelPolicy(true);
        QueryExecutor redactingExecutor = new RedactingExecutor(new FencingExecutor(executor));
        SessionRegistry sessions = new SessionRegistry();
        services = new NodeServices(
                options.nodeId(),
                options.groupName(),
                catalog,
                commitService,
                redactingExecutor,
                writeSplitter,
                new StatementCache(redactingExecutor),
                new WriteAdmission(options.writeLimits(), options.spillDirectory()),
                options.spillDirectory(),
                new SessionMemory(options.sessionLimits()),
                new PolicyCache(new PolicyCommitter(catalog, commitService)),
                new TemporarySchemas(catalog, commitService),
                new LockService(catalog, commitService),
                sessions,
                new SessionCanceller(sessions, commitService),
                new StatementHistory(),
                new QueryHistory(
                        commitService.getEnvironment().store(),
                        commitService.getEnvironment().clock(),
                        options.nodeId(),
                        options.groupName()),
                new RecurringQueries(),
                new ConcurrentHashMap<>(),
                new AtomicReference<>(),
                timer,
                new AtomicReference<>(),
                new AtomicReference<>());
        ClusterActivity.serveSessions(sessions, commitService);
        accessMigration = new AccessMigration(services.policies());
        snapshotAccount = MemoryPool.HEAP.openAccount(
                MemoryUse.OPEN_SNAPSHOTS, options.sessionLimits().maxSnapshotBytes());
        var _ = timer.scheduleWithFixedDelay(
                FatalErrors.guardTask(() -> SnapshotHeapLimit.enforceLimit(sessions, snapshotAccount)),
                1,
                1,
                TimeUnit.SECONDS);
        long refreshMillis = HEARTBEATS_PER_POLICY_REFRESH
                * commitService.getEnvironment().options().heartbeatInterval().toMillis();
        var _ = timer.scheduleWithFixedDelay(
                FatalErrors.guardTask(services.policies()::requestRefresh),
                refreshMillis,
                refreshMillis,
                TimeUnit.MILLISECONDS);
    }

    @Override
    public Optional<ScramVerifier> findVerifier(String userName) {
        try {
            return services.policies()
                    .readCurrentPolicy()
                    .findRole(userName)
                    .filter(Role::canLogin)
                    .map(Role::verifier);
        } catch (StoreUnavailableException e) {
            throw StorageErrors.translateError(e);
        }
    }

    @Override
    public int allocateProcessId() {
        return services.sessions()
                .allocateProcessId(services.commitService().getNode().number());
    }

    @Override
    public void cancelStatement(int processId, int secretKey) {
        services.canceller().cancelWithKey(processId, secretKey);
    }

    @Override
    public SqlSession openSession(
            String userName, String databaseName, int processId, Map<String, String> settings, SessionClient client) {
        try {
            SessionDatabase database = new SessionDatabase(
                    services.admission(),
                    AdministrativeSessions.openDatabase(services, userName, databaseName),
                    databaseName,
                    combiners);
            accessMigration.startMigration(database.getDatabase());
            return new Session(services, database, userName, processId, settings, client);
        } catch (StoreUnavailableException e) {
            throw StorageErrors.translateError(e);
        }
    }

    /**
     * Returns the rights of {@code userName}, or empty unless the role can log in with {@code password}. While storage is
     * unavailable it throws 57P03.
     */
    public Optional<Principal> authenticateUser(String userName, String password) {
        Optional<ScramVerifier> verifier = findVerifier(userName);
        // An unknown user costs the same key derivation, so that the response time does not reveal role names.
        boolean matches = verifier.orElse(ScramVerifier.UNKNOWN_USER).matchesPassword(password);
        return matches && verifier.isPresent()
                ? Optional.of(new Principal(services.policies().getPolicy(), userName))
                : Optional.empty();
    }

    /** Supplies the rows of a system table whose content only the caller knows. */
    public void supplySystemTable(String tableName, Supplier<List<Map<String, Object>>> rowSupplier) {
        services.suppliedTables().put(tableName, rowSupplier);
    }

    @Override
    public void recordLogin(String userName, String databaseName, String clientAddress, @Nullable SqlState error) {
        long nowMicros = TransactionManager.readClockMicros();
        String roleId = error != null
                ? ""
                : services.policies()
                        .getPolicy()
                        .findRole(userName)
                        .map(Role::id)
                        .orElse("");
        getQueryHistory()
                .addEntry(
                        new HistoryEntry.Key(
                                HistoryEntry.Kind.LOGIN,
                                Ascii.truncate(databaseName, MAX_NAME_LENGTH, ""),
                                Ascii.truncate(userName, MAX_NAME_LENGTH, ""),
                                roleId,
                                clientAddress,
                                error == null ? "" : error.getCode(),
                                0),
                        HistoryEntry.Usage.createForCalls(1, nowMicros, nowMicros, 0, 0));
    }

    /** The caller starts and closes it. */
    public RecurringQueries getRecurringQueries() {
        return services.recurringQueries();
    }

    public QueryHistory getQueryHistory() {
        return services.queryHistory();
    }

    /** Starts refreshing materialized views. The caller closes the result. */
    public RefreshService startRefreshService() {
        RefreshService service =
                new RefreshService(this, services.catalog(), services.commitService(), services.policies()::peekPolicy);
        services.refreshes().set(service);
        service.startTasks();
        return service;
    }

    public void setSubscriptionHandler(SubscriptionHandler handler) {
        services.subscriptions().set(handler);
    }

    public List<RunningStatement> listRunningStatements() {
        return services.sessions().listRunningStatements();
    }

    public void setBucketLoader(BucketLoader loader) {
        services.bucketLoader().set(loader);
    }

    @Override
    public void close() {
        timer.shutdownNow();
        snapshotAccount.setUsedBytes(0);
        services.temporarySchemas().close();
        services.locks().close();
    }
}
