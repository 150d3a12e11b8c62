package io.wharf.engine.session;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Multimap;
import io.wharf.catalog.AccessPolicy;
import io.wharf.catalog.DatabaseSetting;
import io.wharf.catalog.PendingPolicy;
import io.wharf.commit.CommitService;
import io.wharf.commit.Database;
import io.wharf.common.Cancellation;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.common.admission.SessionThread;
import io.wharf.data.SchemaCatalog;
import io.wharf.engine.access.Principal;
import io.wharf.engine.access.SessionAccess;
import io.wharf.engine.access.StatementRoles;
import io.wharf.engine.api.SessionClient;
import io.wharf.engine.history.HistoryEntry;
import io.wharf.engine.history.QueryHistory;
import io.wharf.engine.lock.SessionLocks;
import io.wharf.engine.settings.RoleLimits;
import io.wharf.engine.settings.SessionSettings;
import io.wharf.engine.settings.Setting;
import io.wharf.engine.settings.SettingValues;
import io.wharf.engine.settings.Settings;
import io.wharf.engine.statement.SharedStatement;
import io.wharf.engine.transaction.SessionDatabase;
import io.wharf.engine.transaction.Transaction;
import io.wharf.engine.transaction.TransactionManager;
import io.wharf.sql.binder.BindEnvironment;
import io.wharf.sql.command.Command.TransactionMode;
import io.wharf.sql.system.SystemCatalog;
import io.wharf.store.StoreUnavailableException;
import io.wharf.table.partial.LargeColumns;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The state of one session, which the classes that execute its statements share. */
final class SessionState implements TransactionManager.Listener {
    private static final Logger LOGGER = LoggerFactory.getLogger(SessionState.class);

    final NodeServices services;
    final SessionDatabase database;
    final String userName;
    final int processId;
    final SessionClient client;
    final SessionSettings settings;
    final TransactionManager transactions;
    final ActiveStatement activeStatement;
    final SessionPolicies policies;
    /** That of the user who logged in, whatever the current role. */
    final SessionAccess loginAccess;
    /** By name, each role that SET ROLE has selected, to which a rollback can return. */
    private final Map<String, SessionAccess> accessByRole = new ConcurrentHashMap<>(0);

    /** By id, the role that created each temporary relation under SET ROLE. */
    final Map<Long, String> temporaryOwnerNames = new ConcurrentHashMap<>(0);

    private volatile Map.@Nullable Entry<AccessPolicy, RoleLimits> resolvedLimits;

    final SessionLocks locks;
    final Cursors cursors;
    final CurrentValues currentValues = new CurrentValues();
    final ViolationReaders violationReaders = new ViolationReaders();
    final OtherDatabases otherDatabases = new OtherDatabases(this);
    final CommitDrops commitDrops = new CommitDrops(this);
    /** The changes of database settings, which the transaction applies at its commit. */
    private final List<DatabaseSetting> databaseChanges = new ArrayList<>(0);
    /** Whether a rollback would leave a part of the current transaction, a new database, applied. */
    boolean createdDatabase;

    final NamedStatements namedStatements;
    final long startMicros = TransactionManager.readClockMicros();
    /** It joins the search path on first use only, since sessions with different paths cannot share plans. */
    private @Nullable String temporarySchemaName;

    /** Whether a committed transaction has created the temporary schema, and whether the committing one does. */
    private boolean hasTemporarySchema;

    private boolean createsTemporarySchema;

    /** By table id, the index layouts that the last commit has added. */
    private Multimap<Long, Long> unbuiltLayoutIds = ImmutableListMultimap.of();

    SessionState(
            NodeServices services,
            SessionDatabase database,
            String userName,
            int processId,
            Map<String, String> startupSettings,
            SessionClient client) {
        this.services = services;
        this.database = database;
        this.userName = userName;
        this.processId = processId;
        this.client = client;
        this.policies = new SessionPolicies(services.policies());
        this.locks = new SessionLocks(services.locks(), database.getDatabase(), processId, client::terminateSession);
        database.setLocks(locks);
        this.loginAccess =
                new SessionAccess(policies, userName, database, services.groupName(), this::isOwnTemporarySchema);
        this.namedStatements = new NamedStatements(services.sessionMemory(), client);
        this.cursors = new Cursors(services.admission(), client);
        Map<String, String> serverValues = Map.of(
                Settings.SESSION_AUTHORIZATION, userName,
                Settings.IS_SUPERUSER,
                        Settings.formatBoolean(loginAccess.getPrincipal().isSuperuser()),
                Settings.COMPUTE_GROUP, services.groupName(),
                Settings.COMPUTE_NODE, services.nodeId());
        this.settings = new SessionSettings(
                createInitialValues(serverValues, startupSettings),
                services.sessionMemory().getStateAccount());
        this.transactions = new TransactionManager(database, settings, services.sessionMemory(), this);
        this.activeStatement = new ActiveStatement(services.timer());
    }

    /** Returns whether the node itself repeats another node's queries in this session. The query history omits those. */
    boolean isReplay() {
        return client instanceof QueryReplay;
    }

    /** The client's values override the defaults of the role and the database. A default role that the user may not set is skipped. */
    private SettingValues createInitialValues(Map<String, String> serverValues, Map<String, String> startupSettings) {
        Map<String, String> defaults =
                new HashMap<>(policies.getPolicy().resolveDefaults(loginAccess.getRoleId(), findDatabaseId()));
        startupSettings.keySet().forEach(name -> RoleLimits.rejectChange(Settings.getSetting(name)));
        Principal user = loginAccess.getPrincipal();
        if (startupSettings.keySet().stream()
                .anyMatch(name -> Settings.getSetting(name).getKey().equals(Settings.REPLICATION_ROLE))) {
            checkReplicationRoleAccess(user);
        }
        defaults.computeIfPresent(
                Settings.ROLE,
                (_, name) ->
                        user.actsAs(name) && user.getPolicy().findRole(name).isPresent() ? name : null);
        defaults.putAll(serverValues);
        SettingValues values = SettingValues.create(defaults, startupSettings);
        if (values.getCurrentUserName().equals(userName)) {
            return values;
        }
        defaults.put(
                Settings.IS_SUPERUSER,
                Settings.formatBoolean(assumeRole(values.getCurrentUserName()).isSuperuser()));
        return SettingValues.create(defaults, startupSettings);
    }

    private @Nullable String findDatabaseId() {
        return isAdministrative() ? null : database.getDatabase().getId();
    }

    /** Returns those of the user who logged in, whatever the current role. */
    RoleLimits getLimits() {
        AccessPolicy policy = services.policies().peekPolicy();
        Map.Entry<AccessPolicy, RoleLimits> resolved = resolvedLimits;
        if (resolved == null || !resolved.getKey().equals(policy)) {
            resolved = Map.entry(policy, RoleLimits.resolveLimits(policy, userName, findDatabaseId()));
            resolvedLimits = resolved;
        }
        return resolved.getValue();
    }

    long getStatementTimeoutMillis() {
        return getLimits().limitTimeout(settings.getValues().getStatementTimeoutMillis());
    }

    private static void checkReplicationRoleAccess(Principal user) {
        user.requireSuperuser("set parameter \"%s\"".formatted(Settings.REPLICATION_ROLE));
    }

    private Principal assumeRole(String roleName) {
        if (roleName.equals(Settings.NO_ROLE)) {
            return loginAccess.getPrincipal();
        }
        SessionAccess access = loginAccess.assumeRole(roleName);
        accessByRole.put(roleName, access);
        return access.getPrincipal();
    }

    /** Returns the access of the current role. */
    SessionAccess getAccess() {
        return accessByRole.isEmpty()
                ? loginAccess
                : accessByRole.getOrDefault(settings.getValues().getCurrentUserName(), loginAccess);
    }

    /** Applies {@link SessionAccess#resetSnapshotPrincipal} to every role to which the transaction can return. */
    void resetSnapshotPrincipals() {
        loginAccess.resetSnapshotPrincipal();
        accessByRole.values().forEach(SessionAccess::resetSnapshotPrincipal);
    }

    String getDatabaseName() {
        return database.getName();
    }

    /** See {@link AdministrativeSessions}. */
    boolean isAdministrative() {
        return !database.getName().equals(database.getDatabase().getName());
    }

    SchemaCatalog getVisibleCatalog(SchemaCatalog catalog) {
        return isAdministrative() ? SchemaCatalog.WITHOUT_SCHEMAS : catalog;
    }

    List<SharedStatement> parseStatements(String sql) {
        return parseStatements(sql, null);
    }

    List<SharedStatement> parseStatements(String sql, @Nullable LongConsumer reserveTokens) {
        List<SharedStatement> statements =
                services.statementCache().parseStatements(database.getDatabase().getId(), sql, reserveTokens);
        if (!statements.isEmpty()) {
            statements.getFirst().getNotices().forEach(this::sendNotice);
        }
        return statements;
    }

    boolean hasHistory() {
        return !isReplay() && client.actsForUser();
    }

    /** A definition or a slow statement has an entry of its own. Any other statement that admission has refused has none. */
    void recordStatement(String text, boolean isDefinition, @Nullable SqlState error, HistoryEntry.Usage usage) {
        long cpuMicros = TimeUnit.NANOSECONDS.toMicros(SessionThread.takeCpuNanos());
        if (!hasHistory() || (error == SqlState.INSUFFICIENT_RESOURCES && !isDefinition)) {
            return;
        }
        services.queryHistory()
                .addEntry(
                        new HistoryEntry.Key(
                                isDefinition ? HistoryEntry.Kind.DEFINITION : HistoryEntry.Kind.STATEMENT,
                                getDatabaseName(),
                                userName,
                                loginAccess.getRoleId(),
                                text,
                                error == null ? "" : error.getCode(),
                                isDefinition || usage.maxMicros() >= QueryHistory.SLOW_STATEMENT_MICROS
                                        ? usage.startMicros()
                                        : 0),
                        usage.withCpuMicros(cpuMicros));
    }

    WharfException redactViolation(WharfException error) {
        return error.getSubject() == null ? error : violationReaders.redactViolation(error, getAccess());
    }

    /** Calls {@code binder} with a search path that has passed {@code filter}. */
    <T> T bindInEnvironment(
            SchemaCatalog catalog, SettingValues values, SearchPathFilter filter, Function<BindEnvironment, T> binder) {
        checkTemporarySchema(catalog);
        // A shared plan keeps the environment, which therefore must not reference this session.
        CommitService commits = services.commitService();
        Database sharedDatabase = database.getDatabase();
        return filter.bindWithPath(
                getSearchPath(values),
                catalog,
                path -> binder.apply(new BindEnvironment(
                        getVisibleCatalog(catalog),
                        getDatabaseName(),
                        path,
                        values.getTimeZone(),
                        values.getTimeZone(),
                        StatementRoles.create(filter.getAccess().getPrincipal(), values),
                        commits.getEnvironment().tableStorage().getMinInheritedColumnCount(),
                        tableId -> LargeColumns.findIds(sharedDatabase.peekState(), tableId))));
    }

    /** Ends the session if its temporary tables were dropped, since their names could now refer to permanent tables. */
    private void checkTemporarySchema(SchemaCatalog catalog) {
        if (hasTemporarySchema && !containsTemporarySchema(catalog)) {
            throw new WharfException(
                    SqlState.ADMIN_SHUTDOWN,
                    "terminating connection because its temporary tables were dropped while node %s was out of the cluster"
                            .formatted(services.nodeId()));
        }
    }

    private boolean containsTemporarySchema(SchemaCatalog catalog) {
        return temporarySchemaName != null && catalog.getSchemaNames().contains(temporarySchemaName);
    }

    /** The temporary schema comes first, or directly before its alias if the setting lists that. */
    private List<String> getSearchPath(SettingValues values) {
        if (temporarySchemaName == null) {
            return values.getSearchPath();
        }
        List<String> schemaNames = new ArrayList<>(values.getSearchPath());
        schemaNames.add(Math.max(0, schemaNames.indexOf(SystemCatalog.TEMPORARY_SCHEMA_ALIAS)), temporarySchemaName);
        return List.copyOf(schemaNames);
    }

    boolean isOwnTemporarySchema(String schemaName) {
        return schemaName.equals(temporarySchemaName);
    }

    void enableTemporarySchema() {
        if (temporarySchemaName == null) {
            temporarySchemaName = services.temporarySchemas().allocateName();
        }
    }

    /** Drops the temporary tables. After a failure, the next session of this node that had any drops them. */
    void dropTemporarySchema() {
        if (temporarySchemaName == null) {
            return;
        }
        services.temporarySchemas().releaseName(temporarySchemaName);
        temporarySchemaName = null;
        hasTemporarySchema = false;
        try {
            services.temporarySchemas().dropReleasedSchemas(database);
        } catch (WharfException | StoreUnavailableException e) {
            LOGGER.warn("The temporary tables of session {} remain: {}", processId, e.getMessage());
        }
    }

    /** Returns the value that SHOW prints, or null if the parameter is unknown. */
    @Nullable
    String findSetting(String name) {
        String key = name.toLowerCase(Locale.ROOT);
        return switch (key) {
            case Settings.TRANSACTION_ISOLATION ->
                Settings.formatIsolationLevel(transactions.getTransaction().getIsolationLevel());
            case Settings.TRANSACTION_READ_ONLY ->
                Settings.formatBoolean(transactions.getTransaction().isReadOnly());
            default ->
                RoleLimits.KEYS.contains(key)
                        ? getLimits().valuesByKey().get(key)
                        : settings.getValues().findValue(key);
        };
    }

    /** Sets a parameter, to its initial value if {@code value} is null. */
    void changeSetting(Setting setting, @Nullable String value, boolean transactionLocal) {
        RoleLimits.rejectChange(setting);
        Transaction transaction = transactions.getTransaction();
        switch (setting.getKey()) {
            case Settings.TRANSACTION_ISOLATION ->
                transaction.changeMode(new TransactionMode(
                        Settings.parseIsolationLevel(normalizeMode(setting, value, Settings.DEFAULT_ISOLATION)), null));
            case Settings.TRANSACTION_READ_ONLY ->
                transaction.changeMode(new TransactionMode(
                        null,
                        normalizeMode(setting, value, Settings.DEFAULT_READ_ONLY)
                                .equals("on")));
            case Settings.ROLE -> {
                String roleName = value == null ? settings.getInitialValues().getValue(Settings.ROLE) : value;
                settings.changeRole(roleName, assumeRole(roleName).isSuperuser(), transactionLocal);
            }
            case Settings.REPLICATION_ROLE -> {
                checkReplicationRoleAccess(getAccess().getCurrentPrincipal());
                settings.changeValue(setting, value, transactionLocal);
            }
            default -> settings.changeValue(setting, value, transactionLocal);
        }
    }

    void sendNotice(String message) {
        sendMessage("NOTICE", "00000", message);
    }

    void sendWarning(SqlState sqlState, String message) {
        sendMessage("WARNING", sqlState.getCode(), message);
    }

    @Override
    public Runnable createRollbackAction() {
        long cursorCount = cursors.getDeclaredCount();
        int lockCount = locks.getTransactionLockCount();
        Runnable closeLaterPortals = client.createRollbackAction();
        return () -> {
            closeLaterPortals.run();
            cursors.closeCursorsAfter(cursorCount);
            locks.releaseTransactionLocks(lockCount);
        };
    }

    @Override
    public void prepareCommit() {
        cursors.prepareCommit();
        commitDrops.dropTables();
        if (transactions.getTransaction().hasChanges()) {
            createsTemporarySchema = temporarySchemaName != null
                    && !hasTemporarySchema
                    && containsTemporarySchema(transactions.getTransaction().peekCatalog(false));
            // It throws if the role may no longer use the session, or a change of roles has become invalid.
            var _ = policies.hasChanges() ? loginAccess.getCurrentPrincipal() : loginAccess.getPrincipal();
        }
    }

    @Override
    public void commitChanges(Transaction transaction) {
        Multimap<Long, Long> newLayoutIds = transaction.listNewIndexLayouts();
        if (!policies.hasChanges()) {
            transaction.commitChanges();
        } else if (transaction.hasChanges()) {
            commitWithPolicy(transaction);
        } else {
            runCatalogCommit(policies::commitChanges);
        }
        if (!databaseChanges.isEmpty()) {
            commitToSharedCatalog(this::applyDatabaseChanges);
        }
        unbuiltLayoutIds = newLayoutIds;
    }

    @Override
    public void completeCommit() {
        if (!unbuiltLayoutIds.isEmpty()) {
            new IndexBuilder(this).buildNewIndexes(unbuiltLayoutIds);
        }
    }

    void changeDatabaseSetting(DatabaseSetting setting) {
        policies.updatePolicy(policy -> policy.addSettings(List.of(setting)));
        databaseChanges.add(setting);
    }

    private void applyDatabaseChanges() {
        services.policies()
                .applySettings(databaseChanges.stream()
                        .map(DatabaseSetting::databaseId)
                        .collect(Collectors.toSet()));
        databaseChanges.stream()
                .filter(setting -> setting.ownerGroup() != null)
                .map(DatabaseSetting::databaseId)
                .distinct()
                .forEach(services.commitService()::moveToPreferredGroup);
    }

    private void commitWithPolicy(Transaction transaction) {
        PendingPolicy pending = services.policies().preparePolicy(database.getDatabase(), policies::applyUpdates);
        try {
            transaction.commitWithPolicy(pending);
        } catch (WharfException | StoreUnavailableException e) {
            if (!database.mayHaveCommitted()) {
                discardPolicy(pending);
            }
            throw e;
        }
        commitToSharedCatalog(() -> {
            services.policies().finishPolicy(pending, true);
            if (wasDiscardedByDrop(pending)) {
                if (!services.policies().getPolicy().listsAllChangesSince(pending.policy())) {
                    throw new WharfException(
                            SqlState.STATEMENT_COMPLETION_UNKNOWN,
                            "the outcome of the change to roles or databases is unknown, because database \"%s\" was dropped during the commit"
                                    .formatted(getDatabaseName()));
                }
                policies.commitChanges();
            }
        });
    }

    /** Other nodes discard the pending policy of a dropped database, whose decision they cannot read. */
    private boolean wasDiscardedByDrop(PendingPolicy pending) {
        return !services.policies().getPolicy().recentChangeIds().contains(pending.id())
                && services.catalog().readTopology().getLiveDatabases().stream()
                        .noneMatch(record -> record.id().equals(pending.databaseId()));
    }

    private void discardPolicy(PendingPolicy pending) {
        try {
            services.policies().finishPolicy(pending, false);
        } catch (WharfException | StoreUnavailableException e) {
            LOGGER.debug("The pending policy {} remains until a node aborts it", pending.id(), e);
        }
    }

    /** Runs {@code change}, which writes to the shared catalog in storage. */
    void commitToSharedCatalog(Runnable change) {
        var _ = Cancellation.runUncancellably(() -> {
            runCatalogCommit(change);
            return true;
        });
    }

    /** Like {@link #commitToSharedCatalog}, for a {@code change} that reports a cancellation only if it has written nothing. */
    private void runCatalogCommit(Runnable change) {
        database.runCommit(() -> {
            try {
                change.run();
            } catch (StoreUnavailableException e) {
                throw new WharfException(
                        SqlState.STATEMENT_COMPLETION_UNKNOWN,
                        "the outcome of the change to roles or databases is unknown: " + e.getMessage(),
                        e);
            }
        });
    }

    @Override
    public void finishTransaction(boolean committed) {
        hasTemporarySchema |= committed && createsTemporarySchema;
        createsTemporarySchema = false;
        policies.discardChanges();
        violationReaders.finishTransaction();
        databaseChanges.clear();
        createdDatabase = false;
        cursors.finishTransaction(committed);
        commitDrops.forgetTables();
        locks.releaseTransactionLocks(0);
    }

    @Override
    public void abortBlock() {
        locks.releaseTransactionLocks(0);
    }

    private String normalizeMode(Setting setting, @Nullable String value, String defaultKey) {
        return value == null
                ? settings.getValues().getValue(defaultKey)
                : setting.normalizer().normalizeValue(setting.name(), value);
    }

    private void sendMessage(String severity, String sqlStateCode, String message) {
        if (settings.getValues().admitsMessage(severity)) {
            client.sendNotice(severity, sqlStateCode, message);
        }
    }
}
