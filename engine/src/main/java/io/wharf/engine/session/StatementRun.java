package io.wharf.engine.session;

import io.wharf.common.Cancellation;
import io.wharf.common.CancellationPoints;
import io.wharf.common.FormatFeature;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SchemaChange;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.engine.access.PastCloneGenerators;
import io.wharf.engine.access.Principal;
import io.wharf.engine.access.RestoredGenerators;
import io.wharf.engine.access.SessionAccess;
import io.wharf.engine.access.StatementRoles;
import io.wharf.engine.history.HistoryEntry;
import io.wharf.engine.settings.SettingValues;
import io.wharf.engine.settings.Settings;
import io.wharf.engine.statement.BoundPlan;
import io.wharf.engine.statement.CommandQueries;
import io.wharf.engine.statement.SharedStatement;
import io.wharf.engine.statement.StatementHandle;
import io.wharf.engine.transaction.Transaction;
import io.wharf.engine.transaction.TransactionManager;
import io.wharf.engine.views.RefreshSession;
import io.wharf.engine.write.StatementScope;
import io.wharf.executor.ExecutionContext;
import io.wharf.sql.binder.BoundStatement;
import io.wharf.sql.binder.GeneratedIds;
import io.wharf.sql.binder.SchemaHistory;
import io.wharf.sql.command.AccessEdit;
import io.wharf.sql.command.ChangeAccess;
import io.wharf.sql.command.Command;
import io.wharf.sql.command.PastTable;
import io.wharf.sql.command.Write;
import io.wharf.sql.plan.Plan;
import io.wharf.store.StoreUnavailableException;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.cache.ReadStatistics;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.write.Workspace;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One execution of a prepared statement, with the settings and the time at which it started. */
final class StatementRun implements StatementScope, SchemaHistory {

    private record PrivilegeCheck(Principal user, BoundPlan plan, SchemaCatalog catalog) {}

    /** Decides for each plan of a run whose rights its expressions have. It refuses the plan by throwing. */
    interface OwnerSelector {
        /** Returns the table whose owner the expressions run for, or null if they run for the current role. */
        @Nullable
        TableDefinition findTable(BoundPlan plan, SchemaCatalog catalog);
    }

    private final SessionState session;
    /** That of the role at the start, which a later SET ROLE must not change for a catch-up or the commit. */
    private final SessionAccess access;

    private final StatementHandle statement;
    private final StatementContext context;
    /** That of the last plan's expressions: {@link #context}, or that of the owner which {@link #ownerSelector} has chosen. */
    private volatile StatementContext planContext;

    private OwnerSelector ownerSelector = (plan, _) -> CommandQueries.findRefreshedView(plan.getCommand());

    private final Transaction transaction;
    private final SearchPathFilter pathFilter;
    private final GeneratedIds generatedIds = new GeneratedIds();
    private volatile long changedRowCount;
    private boolean recorded;
    private final ReadStatistics reads = new ReadStatistics();
    private long returnedRowCount;
    private int callCount = 1;
    private @Nullable SqlState errorState;
    private @Nullable PrivilegeCheck lastCheck;
    private @Nullable Principal lastEditUser;
    private @Nullable StatementVersions versions;
    private List<PastTable> pastTables = List.of();
    private @Nullable ChangeReads changeReads;
    private RefreshSession.@Nullable Cycle refreshCycle;
    private long firstRefreshVersion = Long.MAX_VALUE;
    private List<ChangeAccess.Scan> changeScans = List.of();
    private @Nullable StatementDatabases otherDatabases;

    StatementRun(SessionState session, StatementHandle statement, List<@Nullable Object> parameters) {
        this(
                session,
                statement,
                parameters,
                new Cancellation(),
                new SearchPathFilter(
                        session.getAccess(), statement.getSharedStatement().isDdl()),
                null);
    }

    private StatementRun(
            SessionState session,
            StatementHandle statement,
            List<@Nullable Object> parameters,
            Cancellation cancellation,
            SearchPathFilter pathFilter,
            @Nullable StatementContext batchContext) {
        this.pathFilter = pathFilter;
        this.session = session;
        this.refreshCycle = session.client.findRefreshCycle();
        this.access = pathFilter.getAccess();
        this.statement = statement;
        this.context =
                new StatementContext(session, statement.convertParameters(parameters), cancellation, batchContext);
        this.planContext = context;
        cancellation.setQuota(session.getLimits().quota());
        this.transaction = session.transactions.getTransaction();
    }

    /** Returns a run of this run's batch, with the same cancellation and the same resolution of names. */
    StatementRun createBatchRun(StatementHandle variant, List<@Nullable Object> parameters) {
        return new StatementRun(session, variant, parameters, getCancellation(), pathFilter, context);
    }

    void setRefreshCycle(RefreshSession.@Nullable Cycle cycle) {
        refreshCycle = cycle;
        firstRefreshVersion = Long.MAX_VALUE;
    }

    void setOwnerSelector(OwnerSelector selector) {
        ownerSelector = selector;
    }

    StatementHandle getStatement() {
        return statement;
    }

    /** Returns the start of the statement's text. */
    String getDisplayText() {
        return statement.getDisplayText();
    }

    /** Adds the run to the node's history. A portal or cursor that is read in parts is recorded after the first. */
    void recordHistory(boolean failed) {
        if (!recorded) {
            recorded = true;
            if (!failed && errorState == null) {
                session.services.recurringQueries().recordRun(session, this);
            }
            if (!session.hasHistory()) {
                return;
            }
            Command command = statement.getLastPlan().getCommand();
            session.recordStatement(
                    statement.getNormalizedText(),
                    statement.getSharedStatement().isDdl() || command instanceof AccessEdit,
                    failed ? errorState : null,
                    HistoryEntry.Usage.createForCalls(
                            callCount,
                            getStatementStartMicros(),
                            TransactionManager.readClockMicros(),
                            Math.max(changedRowCount, returnedRowCount),
                            reads.getFetchedBytes()));
            session.services
                    .history()
                    .addEntry(new StatementHistory.Entry(
                            session.processId,
                            session.getDatabaseName(),
                            session.userName,
                            session.loginAccess.getRoleId(),
                            getStatementStartMicros(),
                            TransactionManager.readClockMicros() - getStatementStartMicros(),
                            changedRowCount,
                            failed,
                            getDisplayText()));
        }
    }

    /** Runs {@code work}, a part of this execution, and counts its reads and its error for the history. */
    <T> T measureWork(Supplier<T> work) {
        try {
            return reads.measureReads(work);
        } catch (WharfException error) {
            errorState = error.getSqlState();
            throw error;
        }
    }

    void setErrorState(SqlState state) {
        errorState = state;
    }

    void addReturnedRows(int rowCount) {
        returnedRowCount += rowCount;
    }

    void setCallCount(int count) {
        callCount = count;
    }

    /** Throws 25006 in a read-only transaction, unless the statement changes only rows of a temporary table. */
    void requireWritable(String commandName) {
        if (transaction.isReadOnly()
                && !(writesTemporaryRows(statement.getLastPlan())
                        && writesTemporaryRows(bindPlan(transaction.peekCatalog(false))))) {
            session.transactions.requireWritable(commandName);
        }
    }

    private boolean writesTemporaryRows(BoundPlan plan) {
        if (plan.getCommand() instanceof Command.LockingQuery query) {
            return query.tables().stream().allMatch(table -> session.isOwnTemporarySchema(table.schemaName()));
        }
        Write write = CommandQueries.findWrite(plan.getCommand());
        return write != null
                && plan.getBoundStatement().changes().moves().isEmpty()
                && CommandQueries.findSchemaChange(plan.getCommand()) == null
                && session.isOwnTemporarySchema(write.table().schemaName());
    }

    /** Returns the session's statement_timeout, which may have changed since a cursor was declared. */
    long getCurrentTimeoutMillis() {
        return session.getStatementTimeoutMillis();
    }

    SettingValues getSettingValues() {
        return context.getSettingValues();
    }

    long getChangedRowCount() {
        return changedRowCount;
    }

    @Override
    public BoundPlan bindPlan(SchemaCatalog catalog) {
        session.activeStatement.releaseResumedRun(this);
        BoundPlan plan = bindCheckedPlan(catalog);
        if (!(plan.getCommand() instanceof Command.Query)) {
            session.violationReaders.addWriter(access);
        }
        context.setBoundStatement(plan.getBoundStatement());
        pastTables = plan.getBoundStatement().pastTables();
        changeScans = plan.getBoundStatement().changes().scans();
        context.setListedColumns(plan.getBoundStatement().listedColumns());
        if (plan.getBoundStatement().uses().hasFalliblePolicy()) {
            context.setViewSourceCheck(() -> false);
        } else if (!plan.getBoundStatement().viewSourceIds().isEmpty() || otherDatabases != null) {
            context.setViewSourceCheck(() -> canReadViewSources(plan.getBoundStatement(), catalog));
        }
        if (otherDatabases != null) {
            otherDatabases.setBoundStatement(plan.getBoundStatement());
        }
        TableDefinition ownedTable = ownerSelector.findTable(plan, catalog);
        if (ownedTable != null && ownedTable.findSchedule() != null && !session.client.actsForUser()) {
            access.createOwnerAccess(ownedTable, catalog)
                    .getPrincipal()
                    .requireGroupUsage(session.services.groupName());
        }
        planContext = ownedTable == null ? context : context.createOwnerContext(ownedTable, catalog);
        CancellationPoints.runCancellable(getCancellation()::throwIfCancelled, () -> {
            plan.getQueries().checkConstants(planContext);
            return plan;
        });
        return plan;
    }

    /** See {@link SessionAccess#canReadViewSources}. It covers all databases. */
    boolean canReadViewSources(BoundStatement bound, SchemaCatalog catalog) {
        return access.canReadViewSources(bound, catalog, transaction)
                && (otherDatabases == null || otherDatabases.canReadViewSources(bound));
    }

    @Override
    public void checkCurrentRoles() {
        if (lastCheck != null && !lastCheck.user.equals(access.getPrincipal())) {
            Principal user = access.checkStatement(lastCheck.plan.getBoundStatement(), lastCheck.catalog, transaction);
            if (otherDatabases != null) {
                otherDatabases.recheckReads(lastCheck.plan.getBoundStatement());
            }
            if (!hasPoliciesOf(lastCheck.plan, user)) {
                throw new WharfException(
                        SqlState.SERIALIZATION_FAILURE,
                        "could not serialize access due to a concurrent change of the roles that select row security policies");
            }
            lastCheck = new PrivilegeCheck(user, lastCheck.plan, lastCheck.catalog);
        }
        // An access edit is authorized while it is planned.
        if (lastCheck != null && lastEditUser != null && !lastEditUser.hasOnlyRolesOf(access.getPrincipal())) {
            var _ = planSchemaChange(lastCheck.plan.getCommand(), lastCheck.catalog);
        }
    }

    /** Returns a plan whose policies were selected for the same roles that have passed its check of privileges. */
    private BoundPlan bindCheckedPlan(SchemaCatalog catalog) {
        boolean confirmsMemberships = lastCheck == null;
        while (true) {
            BoundPlan plan = session.bindInEnvironment(catalog, getSettingValues(), pathFilter, environment -> {
                context.setBoundSearchPath(environment.searchPath());
                return generatedIds.runBinding(() -> statement.refreshPlan(environment, this));
            });
            if (session.isAdministrative()) {
                AdministrativeSessions.checkStatement(plan.getBoundStatement(), session.getDatabaseName());
            }
            Principal user;
            boolean hasSameRoles;
            try {
                user = access.checkStatement(plan.getBoundStatement(), catalog, transaction);
                hasSameRoles = otherDatabases == null || otherDatabases.checkReads(plan.getBoundStatement(), user);
            } catch (WharfException denial) {
                if (hasPoliciesOf(plan, access.getPrincipal())) {
                    throw denial;
                }
                continue;
            }
            if (hasSameRoles
                    && user.equals(access.confirmPolicyRoles(
                            user, plan.getBoundStatement().uses(), confirmsMemberships))
                    && hasPoliciesOf(plan, user)) {
                lastCheck = new PrivilegeCheck(user, plan, catalog);
                return plan;
            }
            confirmsMemberships = false;
        }
    }

    private boolean hasPoliciesOf(BoundPlan plan, Principal user) {
        return plan.getBoundStatement().uses().isValidFor(StatementRoles.create(user, getSettingValues()));
    }

    @Override
    public String getRoleId() {
        return access.getRoleId();
    }

    @Override
    public ExecutionContext createContext(DatabaseSnapshot snapshot, Map<String, List<RowBatch>> inputs) {
        DatabaseSnapshot extended = versions == null ? snapshot : versions.addTables(snapshot, pastTables);
        ExecutionContext created = planContext.createContext(
                changeScans.isEmpty()
                        ? extended
                        : getCancellation()
                                .runWithCancellableWaits(() -> getChangeReads().addTables(extended, changeScans)),
                inputs);
        return otherDatabases == null ? created : otherDatabases.addTables(created);
    }

    @Override
    public ExecutionContext createOwnerContext(
            TableDefinition table, DatabaseSnapshot snapshot, Map<String, List<RowBatch>> inputs) {
        return context.createOwnerContext(table, snapshot.getCatalog()).createContext(snapshot, inputs);
    }

    @Override
    public void advanceRestoredGenerators(
            SchemaCatalog replacedCatalog,
            SchemaCatalog restoredCatalog,
            long targetId,
            DatabaseSnapshot past,
            long pastId) {
        try {
            new RestoredGenerators(
                            session.database.getDatabase().getGenerators(),
                            replacedCatalog,
                            restoredCatalog,
                            access.getPrincipal().isSuperuser())
                    .advanceGenerators(targetId, past, pastId);
        } catch (StoreUnavailableException e) {
            throw StorageErrors.translateError(e);
        }
    }

    @Override
    public Command.@Nullable ChangeSchema planSchemaChange(Command command, SchemaCatalog catalog) {
        Optional<Command.ChangeSchema> change = session.bindInEnvironment(
                catalog,
                getSettingValues(),
                pathFilter,
                environment -> Optional.ofNullable(
                        access.planSchemaChange(command, findPastCloneSource(command), environment, transaction)));

        change.ifPresent(ddl -> SchemaFeatures.listRequiredFeatures(ddl.changes())
                .forEach(session.services.commitService()::requireFeature));
        change.ifPresent(this::recordTemporaryOwners);
        if (command instanceof AccessEdit) {
            lastEditUser = access.getPrincipal();
        }
        return change.orElse(null);
    }

    private void recordTemporaryOwners(Command.ChangeSchema ddl) {
        for (SchemaChange change : ddl.changes()) {
            if (change instanceof SchemaChange.CreateRelation(RelationDefinition relation)
                    && session.isOwnTemporarySchema(relation.schemaName())
                    && !context.getUserName().equals(session.userName)) {
                session.temporaryOwnerNames.put(relation.id(), context.getUserName());
            }
        }
    }

    @Override
    public WharfException redactError(WharfException error) {
        return context.redactError(error);
    }

    private PastCloneGenerators.@Nullable Source findPastCloneSource(Command command) {
        if (!(command instanceof Command.CloneTable clone)
                || clone.change().commandTag().equals(Command.CloneTable.RESTORE_TAG)) {
            return null;
        }
        return pastTables.stream()
                .filter(past -> past.scanId() == clone.sourceId())
                .findFirst()
                .map(past -> new PastCloneGenerators.Source(
                        getPastState(past.version()), past.definition().id()))
                .orElse(null);
    }

    @Override
    public DatabaseState getPastState(long version) {
        return Objects.requireNonNull(versions).getState(version);
    }

    @Override
    public SchemaHistory.PastCatalog openVersion(Plan point) {
        if (versions == null) {
            versions = new StatementVersions(session, transaction);
        }
        return versions.openVersion(point, context);
    }

    @Override
    public SchemaHistory.PastCatalog openSnapshotVersion() {
        return getChangeReads().openSnapshotVersion();
    }

    @Override
    public SchemaHistory.ChangeBounds openPosition(RelationDefinition holder, long tableId) {
        return getChangeReads().openPosition(holder, tableId);
    }

    @Override
    public Workspace movePosition(Workspace workspace, ChangeAccess.Move move) {
        return getChangeReads().applyMove(workspace, move);
    }

    @Override
    public Optional<RefreshSession> openRefreshSession(Workspace workspace) {
        firstRefreshVersion = Math.min(
                firstRefreshVersion, (refreshCycle == null ? workspace.getBase() : refreshCycle.state()).getVersion());
        FormatFeature feature = FormatFeature.INCREMENTAL_VIEWS;
        String timeZoneName = getSettingValues().getValue(Settings.TIME_ZONE);
        return session.services
                        .commitService()
                        .refreshFormat(feature.getFormatVersion())
                        .allowsFeature(feature)
                ? Optional.of(new TransactionRefresh(
                        transaction.getChangeRanges(), refreshCycle, firstRefreshVersion, timeZoneName))
                : Optional.empty();
    }

    private ChangeReads getChangeReads() {
        if (changeReads == null) {
            changeReads = new ChangeReads(transaction);
        }
        return changeReads;
    }

    @Override
    public SchemaHistory.DatabaseCatalog openDatabase(String databaseName) {
        if (otherDatabases == null) {
            otherDatabases = new StatementDatabases(
                    session,
                    access,
                    transaction,
                    !CommandQueries.listWrites(statement.getLastPlan().getCommand())
                            .isEmpty());
        }
        return otherDatabases.openDatabase(databaseName);
    }

    @Override
    public SharedStatement getSharedStatement() {
        return statement.getSharedStatement();
    }

    @Override
    public List<@Nullable Object> getParameters() {
        return context.getParameters();
    }

    @Override
    public Cancellation getCancellation() {
        return context.getCancellation();
    }

    @Override
    public void resumeStatement() {
        context.freezeSettings();
        planContext.freezeSettings();
        if (versions != null) {
            transaction.releasePastStates();
        }
        session.activeStatement.resumeRun(this);
        getCancellation().throwIfCancelled();
    }

    @Override
    public void discardCurrentValues() {
        context.getCurrentValues().discardChanges();
    }

    @Override
    public Runnable saveCurrentValues() {
        return context.getCurrentValues().saveChanges();
    }

    @Override
    public boolean isReplica() {
        return getSettingValues().getValue(Settings.REPLICATION_ROLE).equals("replica");
    }

    @Override
    public void reportProgress(long rowCount) {
        changedRowCount = rowCount;
    }

    ZoneId getTimeZone() {
        return context.getTimeZone();
    }

    long getTransactionStartMicros() {
        return context.getTransactionStartMicros();
    }

    long getStatementStartMicros() {
        return context.getStatementStartMicros();
    }
}
