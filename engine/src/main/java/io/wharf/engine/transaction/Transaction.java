package io.wharf.engine.transaction;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Multimap;
import io.wharf.catalog.PendingPolicy;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.commit.Rebaser;
import io.wharf.common.Cancellation;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.TableDefinition;
import io.wharf.data.TableReference;
import io.wharf.engine.admission.SessionMemory;
import io.wharf.engine.admission.WriteReservation;
import io.wharf.engine.settings.SessionSettings;
import io.wharf.engine.statement.BoundPlan;
import io.wharf.engine.statement.CommandQueries;
import io.wharf.engine.write.DeferredChecks;
import io.wharf.engine.write.LockingStatement;
import io.wharf.engine.write.LoggedQuery;
import io.wharf.engine.write.PointTransaction;
import io.wharf.engine.write.WriteCombiners;
import io.wharf.engine.write.WriteStatement;
import io.wharf.sql.command.AccessEdit;
import io.wharf.sql.command.Command;
import io.wharf.sql.command.Command.IsolationLevel;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.write.TableErrors;
import io.wharf.table.write.Workspace;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The snapshot and the uncommitted changes of one transaction. One thread uses it. */
public final class Transaction implements SnapshotHolder {

    /** Later statements free the rows that they have read, which no budget counts. */
    private static final int MAX_PREFETCHED_STATEMENT_COUNT = 64;

    private final SessionDatabase database;
    private final SessionSettings settings;
    private final long startMicros;
    private IsolationLevel isolationLevel;
    private boolean readOnly;

    private @Nullable PinnedSnapshot pin;
    /** Whether a logged statement, a savepoint or an uploaded file may need {@link #pin} after the next snapshot is taken. */
    private boolean pinIsReferenced;

    private final OlderSnapshots olderSnapshots = new OlderSnapshots();
    /** The changes at each savepoint, outermost first. */
    private final List<@Nullable Workspace> savedChanges = new ArrayList<>(0);

    private final PastVersions pastVersions;
    private @Nullable ChangeRanges changeRanges;
    private final OtherSnapshots otherSnapshots = new OtherSnapshots();

    /** The size of {@link #reservation} at the last savepoint. */
    private long savedBytes;

    private int openStreamCount;
    private int writeCount;
    private boolean triedCombining;
    private boolean combiningDisabled;
    private boolean snapshotReused;
    /** Whether the next statement takes a new snapshot at any isolation level. */
    private boolean renewsSnapshot;

    /** Whether the transaction has taken an advisory lock since its last statement. */
    private boolean hasNewLock;

    private final StaleTables staleTables = new StaleTables();
    private boolean snapshotExported;
    private final GuardedRelations guardedRelations = new GuardedRelations();

    private boolean stagedOnlyAccessEdits = true;
    private boolean stagedAccessEdit;
    private @Nullable Workspace workspace;
    private @Nullable WriteReservation reservation;
    private final ReadSet reads = new ReadSet();
    private final RoleChecks roleChecks = new RoleChecks();

    private final TransactionLog log;
    private final DeferredChecks deferredChecks = new DeferredChecks();
    private boolean inBlock;
    private boolean hasBulkWrite;
    private boolean committing;

    Transaction(SessionDatabase database, SessionSettings settings, SessionMemory memory, long startMicros) {
        this.log = new TransactionLog(memory.getLogAccount());
        this.database = database;
        this.pastVersions = new PastVersions(database, memory.getLimits().maxSnapshotBytes() / 4);
        this.settings = settings;
        this.startMicros = startMicros;
        this.isolationLevel = settings.getValues().getDefaultIsolationLevel();
        this.readOnly = settings.getValues().isDefaultReadOnly();
    }

    public long getStartMicros() {
        return startMicros;
    }

    public IsolationLevel getIsolationLevel() {
        return isolationLevel;
    }

    public boolean isReadOnly() {
        return readOnly;
    }

    public boolean isCommitting() {
        return committing;
    }

    public boolean hasChanges() {
        return workspace != null && workspace.hasChanges();
    }

    /** See {@link Workspace#listNewIndexLayouts}. */
    public Multimap<Long, Long> listNewIndexLayouts() {
        return workspace == null ? ImmutableListMultimap.of() : workspace.listNewIndexLayouts();
    }

    /** Returns whether there are changes, all of them made by {@link AccessEdit} statements. */
    public boolean hasOnlyAccessEdits() {
        return hasChanges() && stagedOnlyAccessEdits;
    }

    @Override
    public Optional<SchemaCatalog> findBaseCatalog() {
        return Optional.ofNullable(pin).map(snapshot -> snapshot.getState().getCatalog());
    }

    public void changeMode(Command.TransactionMode mode) {
        IsolationLevel newLevel = Objects.requireNonNullElse(mode.isolationLevel(), isolationLevel);
        boolean newReadOnly = Objects.requireNonNullElse(mode.readOnly(), readOnly);
        describeMode().checkChange(newLevel, newReadOnly);
        isolationLevel = newLevel;
        readOnly = newReadOnly;
    }

    /** Makes a conflict error 40001, instead of a reason to catch up. {@code reason} completes "The transaction ...". */
    public void disableCatchUp(String reason) {
        log.disableLog(reason);
    }

    /** Returns whether a catch-up may run one of the finished statements again. */
    public boolean mayRerunStatements() {
        return log.hasStatements();
    }

    /** Keeps a last point write from committing by itself, before the changes to the shared catalog. */
    public void disableCombining() {
        combiningDisabled = true;
    }

    /** From now on, a conflict of an update or delete by key, or of DDL, is error 40001. */
    public void enterBlock() {
        inBlock = true;
    }

    /** Returns whether a catch-up may need to change the results so far, so that they are better sent after the commit. */
    public boolean prefersWithheldResults() {
        return hasBulkWrite && log.isEnabled();
    }

    /** Returns whether {@link #logQuery} is needed for a query, which is the last statement if {@code endsTransaction}. */
    public boolean logsQuery(boolean endsTransaction) {
        return log.isEnabled() && (!endsTransaction || workspace != null);
    }

    public void logQuery(LoggedQuery query) {
        query.recordVersions(getWorkspace());
        pinIsReferenced = true;
        log.addQuery(query, getBase());
        log.accountStatement(query.getPlan(), query.getScope(), LoggedQuery.MAX_KEPT_BYTES);
    }

    /** Returns whether the next statement gets a new snapshot. */
    public boolean canAdvanceSnapshot() {
        return pin == null || renewsSnapshot || isolationLevel.compareTo(IsolationLevel.READ_COMMITTED) <= 0;
    }

    @Override
    public boolean reusesSnapshot() {
        return snapshotReused;
    }

    /** Returns the catalog for preparing a statement. It does not fix the snapshot of the transaction. */
    public SchemaCatalog peekCatalog(boolean confirmHead) {
        return pin == null
                ? database.getCatalog(confirmHead || settings.getValues().hasStrongReads())
                : takeSnapshot(confirmHead).getCatalog();
    }

    /** Returns the snapshot of a statement that starts now, with the transaction's own changes. */
    public DatabaseSnapshot getStatementSnapshot(boolean endsTransaction) {
        return takeSnapshot(sharesSnapshotWithWrites(endsTransaction));
    }

    /** A later write cannot confirm a fixed snapshot, so the statement that takes the snapshot does. */
    private boolean sharesSnapshotWithWrites(boolean endsTransaction) {
        return !endsTransaction && !readOnly && isolationLevel.compareTo(IsolationLevel.READ_COMMITTED) > 0;
    }

    private DatabaseSnapshot takeSnapshot(boolean confirmHead) {
        catchUpWithLock();
        snapshotReused = !canAdvanceSnapshot();
        if (canAdvanceSnapshot()) {
            advanceSnapshot(confirmHead || settings.getValues().hasStrongReads());
        }
        return workspace != null ? workspace.getSnapshot() : getBase();
    }

    /** Lets the next statement take a new snapshot, unless the transaction has used a table. Call it after taking a lock. */
    public void renewUnreadSnapshot() {
        renewsSnapshot = workspace == null && !reads.hasTables() && guardedRelations.isEmpty() && !snapshotExported;
    }

    /** Lets another attempt of the running statement take a new snapshot. {@link #canAdvanceSnapshot} held before its first attempt. */
    public void renewStatementSnapshot() {
        renewsSnapshot = true;
    }

    /** Makes each later statement see the commits of the earlier holders of a new advisory lock, or fail with 40001. */
    public void requireEarlierHolders() {
        hasNewLock = true;
    }

    /** Moves a fixed snapshot to the head if the client cannot tell, and otherwise notes the tables in which it misses a commit. */
    private void catchUpWithLock() {
        boolean needsHead = hasNewLock && !canAdvanceSnapshot();
        hasNewLock = false;
        if (!needsHead) {
            return;
        }
        PinnedSnapshot head = database.acquireSnapshot(true);
        boolean isAdopted = false;
        try {
            isAdopted = head.getState() != getBase() && tryRepeatQueries(head.getState());
            if (isAdopted) {
                olderSnapshots.retainPin(Objects.requireNonNull(pin));
                pin = head;
                pinIsReferenced = true;
                database.setOpenSnapshot(head.getState());
                staleTables.clearTables();
            } else {
                staleTables.addChangedTables(getBase(), head.getState());
            }
        } finally {
            if (!isAdopted) {
                head.close();
            }
        }
    }

    /** Returns whether the transaction has only run queries, and each of them has the same result on {@code newer}. */
    private boolean tryRepeatQueries(DatabaseState newer) {
        if (workspace != null
                || !log.isEnabled()
                || openStreamCount > 0
                || snapshotExported
                || !guardedRelations.isEmpty()) {
            return false;
        }
        try {
            Workspace _ = log.catchUp(
                    newer, TableErrors.createSerializationFailure("a commit before an advisory lock"), false);
            return true;
        } catch (WharfException e) {
            disableCatchUp("read rows that changed before it got an advisory lock");
            if (e.getSqlState() == SqlState.QUERY_CANCELED) {
                staleTables.addChangedTables(getBase(), newer);
                throw e;
            }
            return false;
        }
    }

    /**
     * Takes the snapshot for LOCK TABLE. A later statement or the commit of changes gets 40001 if it meets a concurrent change of the
     * relations' definitions or, with {@code guardsRows}, of their rows.
     */
    public void guardRelations(List<Long> relationIds, boolean guardsRows) {
        guardedRelations.addRelations(relationIds, takeSnapshot(true).getCatalog());
        if (guardsRows) {
            disableCatchUp("locked a table");
            disableCombining();
            stagedOnlyAccessEdits = false;
            pinIsReferenced = true;
            relationIds.forEach(id -> workspace = getWorkspace().recordLock(id));
        }
    }

    /** Returns the version of the current snapshot. */
    public long exportSnapshot() {
        if (!savedChanges.isEmpty()) {
            throw new WharfException(SqlState.ACTIVE_SQL_TRANSACTION, "cannot export a snapshot from a subtransaction");
        }
        // Other sessions read the snapshot on this transaction's behalf, and their results cannot be compared.
        disableCatchUp("exported its snapshot");
        snapshotExported = true;
        renewsSnapshot = false;
        return getBase().getVersion();
    }

    /** Throws unless {@link #importSnapshot} may be called. */
    public void checkSnapshotImport() {
        describeMode().checkSnapshotImport();
    }

    private ModeRules describeMode() {
        return new ModeRules(isolationLevel, readOnly, pin != null, !savedChanges.isEmpty());
    }

    public void importSnapshot(long version) {
        pin = Cancellation.callCancellably(
                () -> database.getDatabase().getHistory().acquireSnapshot(version), PinnedSnapshot::close);
        snapshotExported = true;
        database.setOpenSnapshot(getBase());
    }

    /** Returns the state at {@code version}, which stays pinned until the transaction ends. */
    public DatabaseState pinPastVersion(long version) {
        return pastVersions.pinVersion(version);
    }

    /** Notes that the client learns the version of the current snapshot. */
    public void reportVersion() {
        PinnedSnapshot snapshot = pin;
        if (snapshot != null) {
            database.getDatabase().getHistory().recordReportedVersion(snapshot.getHead());
        }
    }

    /** Returns the committed state of the current snapshot, which {@link #pinPastVersion} then has too. */
    public DatabaseState pinSnapshotVersion() {
        return pastVersions.keepSnapshot(requireSnapshot());
    }

    /** Returns the changes from the position of {@code holder} in the table {@code tableId}. Later calls get the same ones. */
    public ChangeRanges.Range openChangeRange(RelationDefinition holder, long tableId) {
        PinnedSnapshot snapshot = requireSnapshot();
        return getChangeRanges().openRange(holder, tableId, getWorkspace(), snapshot);
    }

    public ChangeRanges getChangeRanges() {
        if (changeRanges == null) {
            changeRanges = new ChangeRanges(database);
        }
        return changeRanges;
    }

    private PinnedSnapshot requireSnapshot() {
        if (pin == null) {
            advanceSnapshot(true);
        }
        return Objects.requireNonNull(pin);
    }

    /** Returns the snapshot of {@code other} for a statement that starts now. {@code isWrite} is whether that changes this transaction's database. */
    public OtherSnapshots.Use pinOtherDatabase(SessionDatabase other, boolean isWrite) {
        OtherSnapshots.checkIsolationLevel(isolationLevel, isWrite || hasChanges());
        if (otherSnapshots.exceedsHeapLimit()) {
            disableCatchUp("read too many snapshots of other databases");
        }
        return otherSnapshots.pinSnapshot(
                other,
                isolationLevel,
                isWrite
                        || sharesSnapshotWithWrites(!inBlock)
                        || database.hasLocks()
                        || settings.getValues().hasStrongReads(),
                openStreamCount > 0 || mayRerunStatements());
    }

    public OtherSnapshots getOtherSnapshots() {
        return otherSnapshots;
    }

    /** Frees the heap of the past versions that earlier statements have read. Call it before a statement reads its own. */
    public void releasePastStates() {
        if (openStreamCount == 0) {
            pastVersions.releaseExcessStates();
        }
    }

    /** Notes that the client learns the result of {@code plan}. */
    public void recordReads(BoundPlan plan) {
        staleTables.checkReads(plan);
        recordSnapshotReads(plan);
    }

    private void recordSnapshotReads(BoundPlan plan) {
        if (pin != null) {
            recordReads(plan, pin.getState());
        }
    }

    private void recordReads(BoundPlan plan, DatabaseState state) {
        reads.recordTables(plan, state);
        if (isolationLevel == IsolationLevel.SERIALIZABLE) {
            reads.recordViews(
                    plan,
                    workspace != null && workspace.getBase() == state
                            ? workspace.getSnapshot().getCatalog()
                            : state.getCatalog());
        }
    }

    /** Keeps the current snapshot pinned until the result is run or the transaction ends. */
    public Runnable retainStream() {
        DatabaseState state = getBase();
        openStreamCount++;
        database.getStreamSnapshots().add(state);
        return () -> {
            openStreamCount--;
            database.getStreamSnapshots().remove(state);
        };
    }

    /** Runs {@code statement} and keeps its changes. If {@code endsTransaction}, it may already commit them. */
    public void stageStatement(WriteStatement statement, boolean endsTransaction) {
        catchUpWithLock();
        OtherSnapshots.checkIsolationLevel(isolationLevel, otherSnapshots.hasSnapshots());
        staleTables.checkReads(statement.getPlan());
        snapshotReused = !canAdvanceSnapshot();
        boolean accessEdit = statement.getPlan().getCommand() instanceof AccessEdit;
        stagedOnlyAccessEdits &= accessEdit;
        stagedAccessEdit |= accessEdit;
        if (!endsTransaction || workspace != null) {
            deferredChecks.attachStatement(statement);
        }
        disableCatchUpForSettings(statement.getPlan());
        try {
            boolean combinable =
                    endsTransaction && workspace == null && !statement.isBatch() && isCombinable(List.of(statement));
            if (combinable && commitCombined(statement)) {
                return;
            }
            long startNanos = System.nanoTime();
            Workspace changed = runStatement(
                    statement,
                    combinable
                            || !statement.isSmall()
                            || hasBulkWrite
                            || !log.isEnabled()
                            || sharesSnapshotWithWrites(endsTransaction));
            if (workspace != null
                    && isolationLevel == IsolationLevel.SERIALIZABLE
                    && CommandQueries.findSchemaChange(statement.getPlan().getCommand()) != null) {
                reads.recordRemovedConstraints(workspace, changed, getBase());
            }
            // The run may have bound another plan.
            disableCatchUpForSettings(statement.getPlan());
            roleChecks.addCheck(statement.getPlan(), statement.getScope());
            log.addWrite(statement, getWorkspace(), changed, inBlock, System.nanoTime() - startNanos);
            if (!endsTransaction) {
                log.accountStatement(statement.getPlan(), statement.getScope(), statement.estimateBatchBytes());
            }
            hasBulkWrite |= !statement.isSmall()
                    && !CommandQueries.listWrites(statement.getPlan().getCommand())
                            .isEmpty();
            pinIsReferenced |=
                    workspace == null || log.isEnabled() || !statement.isSmall() || changed.inheritsFromBase();
            workspace = changed;
        } catch (WharfException e) {
            if (pin != null
                    && e.getSqlState() == SqlState.UNIQUE_VIOLATION
                    && isolationLevel == IsolationLevel.SERIALIZABLE) {
                reads.recordDuplicateKey(statement.getPlan(), getBase());
            }
            recordViolatedReference(e, () -> ReadSet.listChangedTables(statement.getPlan()));
            throw e;
        } finally {
            recordSnapshotReads(statement.getPlan());
            if (pin != null && !savedChanges.isEmpty() && isolationLevel == IsolationLevel.SERIALIZABLE) {
                reads.recordValidatedTables(statement.getPlan(), getBase());
            }
            statement.getReservation().releaseBulkChanges();
            reservation = statement.getReservation().transferTo(reservation);
        }
        if (++writeCount > MAX_PREFETCHED_STATEMENT_COUNT) {
            statement.releaseRows();
        }
        limitRetainedRows();
    }

    /** Runs {@code statement} on a confirmed head, unless the snapshot is fixed, and keeps its locks. */
    public void stageLocks(LockingStatement statement) {
        DatabaseSnapshot _ = takeSnapshot(true);
        staleTables.checkReads(statement.getPlan());
        try {
            long startNanos = System.nanoTime();
            workspace = statement.runStatement(getWorkspace());
            BoundPlan plan = statement.getPlan();
            stagedOnlyAccessEdits = false;
            pinIsReferenced = true;
            disableCatchUpForSettings(plan);
            roleChecks.addCheck(plan, statement.getScope());
            log.addLocks(statement, getBase(), inBlock, System.nanoTime() - startNanos);
            log.accountStatement(plan, statement.getScope(), 0);
        } finally {
            recordSnapshotReads(statement.getPlan());
            reservation = statement.getReservation().transferTo(reservation);
        }
        if (++writeCount > MAX_PREFETCHED_STATEMENT_COUNT) {
            statement.releaseSnapshot();
        }
        limitRetainedRows();
    }

    /** Only the log and the savepoints keep small writes on the heap after they have become files. A large load gives up the log. */
    private void limitRetainedRows() {
        if (workspace != null && reservation != null && reservation.exceedsTransactionShare()) {
            log.disableForMemory("small writes");
            reservation.releaseBytes(reservation.getAcquiredBytes()
                    - (savedChanges.isEmpty() ? 0 : savedBytes)
                    - getWorkspace().computeInlineBytes());
        }
    }

    /** Later statements keep the settings with which they started, so another run could not pass a new value to them, and it would set a sequence back. */
    private void disableCatchUpForSettings(BoundPlan plan) {
        if (plan.getQueries().changesSettings()) {
            disableCatchUp("called set_config or setval in a write");
        }
    }

    /** Executes SET CONSTRAINTS. {@code references} is empty for ALL. */
    public void setConstraints(List<TableReference> references, boolean deferred) {
        deferredChecks.setModes(references, deferred);
        if (!deferred && deferredChecks.hasPendingChecks()) {
            DatabaseSnapshot _ = takeSnapshot(true);
            try {
                deferredChecks.checkImmediateKeys(getWorkspace());
            } catch (WharfException e) {
                recordViolatedReference(
                        e,
                        () -> deferredChecks.listPendingChildren(
                                getWorkspace().getSnapshot().getCatalog()));
                throw e;
            }
        }
    }

    /** The error of a foreign key tells the client about rows of both its tables, and the client keeps that after a rollback to a savepoint. */
    private void recordViolatedReference(WharfException error, Supplier<List<TableDefinition>> changedTables) {
        if (pin != null
                && isolationLevel == IsolationLevel.SERIALIZABLE
                && (error.getSqlState() == SqlState.FOREIGN_KEY_VIOLATION
                        || error.getSqlState() == SqlState.RESTRICT_VIOLATION)) {
            reads.recordReferences(
                    changedTables.get(), getWorkspace().getSnapshot().getCatalog(), getBase());
        }
    }

    /** Returns the action that undoes each later SET CONSTRAINTS. */
    Runnable saveConstraintModes() {
        return deferredChecks.saveModes();
    }

    boolean hasUnsavedChanges() {
        return !savedChanges.isEmpty() && savedChanges.getLast() != workspace;
    }

    /** Adds a savepoint with the changes so far. */
    void saveChanges() {
        limitRetainedRows();
        log.fixResults();
        pinIsReferenced = true;
        savedChanges.add(workspace);
        roleChecks.addSavepoint();
        savedBytes = reservation == null ? 0 : reservation.getAcquiredBytes();
    }

    /** Forgets the savepoints from {@code firstIndex} on, and any READ ONLY that was set after them. */
    void releaseSavepoints(int firstIndex, boolean wasReadOnly) {
        readOnly = wasReadOnly;
        savedChanges.subList(firstIndex, savedChanges.size()).clear();
        roleChecks.releaseSavepoints(firstIndex);
    }

    void restoreChanges(int savepointIndex, boolean wasReadOnly) {
        disableCatchUp("rolled back to a savepoint");
        releaseSavepoints(savepointIndex + 1, wasReadOnly);
        workspace = savedChanges.get(savepointIndex);
        roleChecks.restoreSavepoint(savepointIndex);
    }

    public void commitChanges() {
        committing = true;
        if (workspace == null || !workspace.hasChanges()) {
            return;
        }
        OtherSnapshots.checkIsolationLevel(isolationLevel, otherSnapshots.hasSnapshots());
        roleChecks.runChecks();
        if (deferredChecks.hasPendingChecks() && canAdvanceSnapshot()) {
            advanceSnapshot(true);
        }
        if (!hasBulkWrite && workspace.isBulk()) {
            // While its files are announced, the transaction may run again on this node's head.
            database.confirmHead();
        }
        if (!triedCombining && isCombinable(log.getWrites()) && log.allowsRerun()) {
            log.getWrites().forEach(WriteStatement::resumeStatement);
            if (database.commitCombined(new PointTransaction(log.getWrites(), workspace, this::rerunCombined))) {
                return;
            }
            // The statements may have run again, so their outcomes no longer describe the workspace.
            Workspace staged = workspace;
            workspace = null;
            advanceSnapshot(true);
            if (inBlock) {
                staged.checkPreconditions(getBase());
            }
            workspace = RerunErrors.translateErrors(() -> log.rerunWrites(getWorkspace()), isImplicitWriteBatch());
        }
        commitWorkspace(addReads(workspace), this::rebaseCommit);
    }

    /** Commits the changes, of which there are some, together with the decision that makes {@code pending} take effect. */
    public void commitWithPolicy(PendingPolicy pending) {
        committing = true;
        roleChecks.runChecks();
        Rebaser rebaser = (changes, newer) -> {
            Workspace rebased = rebaseCommit(changes, newer);
            return pending.id()
                            .equals(PendingPolicy.findDecisionId(
                                    rebased.getSnapshot().getCatalog()))
                    ? rebased
                    : rebased.applySchemaChanges(List.of(pending.createDecision(pending.id())));
        };
        // The snapshot may lack the decision that this one replaces.
        try (PinnedSnapshot head = database.acquireSnapshot(false)) {
            commitWorkspace(rebaser.rebase(addReads(getWorkspace()), head.getState()), rebaser);
        }
    }

    /** A shared commit runs no deferred check, so a run that defers one leaves its batch through the error. */
    private Workspace rerunCombined(Workspace start) {
        Workspace changed = log.rerunWrites(start);
        if (deferredChecks.hasPendingChecks()) {
            throw TableErrors.createSerializationFailure("a deferred constraint");
        }
        return changed;
    }

    private Workspace rebaseCommit(Workspace changes, DatabaseState newer) {
        Workspace rebased = rebaseChanges(
                changes, newer, isImplicitWriteBatch() || (log.isPartitionReload() && guardedRelations.isEmpty()));
        deferredChecks.checkAllKeys(changes, rebased);
        return rebased;
    }

    private void commitWorkspace(Workspace changes, Rebaser rebaser) {
        deferredChecks.checkAllKeys(changes);
        database.commitWorkspace(changes, rebaser);
        if (changeRanges != null) {
            changeRanges.recordCommit();
        }
        if (stagedAccessEdit
                || !changes.getSnapshot().getCatalog().equals(changes.getBase().getCatalog())) {
            // A revocation, or a new definition that a policy or view depends on, applies to the other sessions of this
            // node before it is acknowledged.
            database.awaitOwnCommits();
        }
    }

    /** Releases the snapshots and the admitted memory, and forgets the changes. */
    void releaseResources() {
        pastVersions.releasePins();
        if (changeRanges != null) {
            changeRanges.releaseResources();
        }
        otherSnapshots.releasePins();
        log.disableLog("has ended");
        reads.clearTables();
        savedChanges.clear();
        roleChecks.clearChecks();
        olderSnapshots.releasePins();
        if (pin != null) {
            pin.close();
            pin = null;
            database.setOpenSnapshot(null);
        }
        if (reservation != null) {

            reservation.releaseAll();
        }
        workspace = null;
    }

    private boolean isCombinable(List<WriteStatement> statements) {
        return !combiningDisabled
                && !deferredChecks.hasPendingChecks()
                && !database.hasLocks()
                && log.hasOnlyWrites()
                && isolationLevel != IsolationLevel.SERIALIZABLE
                && WriteCombiners.canCombine(statements);
    }

    /** Returns whether the client has seen nothing but the outcomes of writes, and has not asked for a block. */
    private boolean isImplicitWriteBatch() {
        return !inBlock && log.hasOnlyWrites();
    }

    /** If {@code restarts}, the transaction counts as not yet run, so neither its earlier reads nor concurrent DDL are conflicts. */
    private Workspace rebaseChanges(Workspace changes, DatabaseState newer, boolean restarts) {
        WharfException conflict;
        try {
            return changes.rebase(newer);
        } catch (WharfException e) {
            if (!WriteStatement.isConflict(e)) {
                throw e;
            }
            conflict = e;
        }
        if (!restarts) {
            changes.checkPreconditions(newer);
        } else if (log.getWrites().size() == 1 && !log.getWrites().getFirst().canRunAgain()) {
            // A streamed COPY only inserts, so a run on the newer snapshot would meet the same live key.
            throw conflict.getCause() instanceof WharfException cause ? cause : conflict;
        }
        pinIsReferenced = true;
        Workspace caughtUp = RerunErrors.translateErrors(() -> log.catchUp(newer, conflict, committing), restarts);
        if (stagedAccessEdit && !restarts) {
            RerunErrors.requireSameDrops(changes, caughtUp);
        }
        if (restarts) {
            reads.clearTables();
            log.getWrites().forEach(statement -> recordReads(statement.getPlan(), newer));
        }
        return addReads(restarts ? caughtUp : caughtUp.inheritPartitionGuards(changes));
    }

    private boolean commitCombined(WriteStatement statement) {
        triedCombining = true;
        PointTransaction transaction = new PointTransaction(List.of(statement), null, statement::runStatement);
        if (!settings.getValues().hasStrongReads()) {
            if (database.commitCombined(transaction)) {
                return true;
            }
            if (!statement.needsHeadConfirmation() || statement.getOutcome().rowCount() == 0) {
                return false;
            }
        }
        database.confirmHead();
        statement.markHeadConfirmed();
        return database.commitCombined(transaction);
    }

    /**
     * The owner validates the keys whose rows a statement changes, but neither the other listed keys nor an error.
     * Such an outcome therefore counts only on a confirmed head.
     */
    private Workspace runStatement(WriteStatement statement, boolean confirmHead) {
        if (!canAdvanceSnapshot()) {
            statement.markHeadConfirmed();
            return statement.runStatement(getWorkspace());
        }
        if (!confirmHead && !settings.getValues().hasStrongReads()) {
            advanceSnapshot(false);
            try {
                Workspace changed = statement.runStatement(getWorkspace());
                if (!statement.needsHeadConfirmation()) {
                    return changed;
                }
            } catch (WharfException e) {
                if (!RerunErrors.dependsOnSnapshot(e)) {
                    throw e;
                }
            }
        }
        if (pin == null && statement.benefitsFromPrefetch()) {
            database.confirmHeadDuring(statement::tryPrefetchRows);
            advanceSnapshot(false);
        } else {
            advanceSnapshot(true);
        }
        statement.markHeadConfirmed();
        return statement.runStatement(getWorkspace());
    }

    private void advanceSnapshot(boolean confirmHead) {
        PinnedSnapshot newPin = database.acquireSnapshot(confirmHead);
        renewsSnapshot = false;
        if (pin != null) {
            guardedRelations.checkUnchanged(pin.getState(), newPin);
        }
        boolean retainsTooMuch = false;
        if (pin != null && pin.getState() == newPin.getState()) {
            newPin.close();
        } else {
            if (pin != null) {
                retainsTooMuch =
                        workspace == null || olderSnapshots.exceedsHeapLimit(pin.getState(), newPin.getState());
                if (pinIsReferenced || openStreamCount > 0) {
                    olderSnapshots.retainPin(pin);
                } else {
                    pin.close();
                }
            }
            pin = newPin;
            database.setOpenSnapshot(pin.getState());
            pinIsReferenced = false;
        }
        if (workspace == null) {
            if (openStreamCount == 0) {
                olderSnapshots.releasePins();
            }
        } else if (workspace.getBase() != getBase()) {
            workspace = rebaseChanges(reads.guardDiscardedData(workspace, true), getBase(), false);
        }
        if (retainsTooMuch) {
            log.releaseSnapshots();
            savedChanges.replaceAll(this::rebaseSavedChanges);
        }
    }

    /** Changes that conflict stay as they are, and fail after a rollback to their savepoint. */
    private @Nullable Workspace rebaseSavedChanges(@Nullable Workspace changes) {
        if (changes == null) {
            return null;
        }
        pinIsReferenced = true;
        try {
            return reads.guardDiscardedData(changes, true).rebase(getBase());
        } catch (WharfException _) {
            return changes;
        }
    }

    private DatabaseState getBase() {
        return Objects.requireNonNull(pin).getState();
    }

    private Workspace getWorkspace() {
        return workspace != null ? workspace : Workspace.begin(getBase());
    }

    /** Adds the tables that must be unchanged at the commit. An autocommit DROP or TRUNCATE has none, so it cannot starve. */
    private Workspace addReads(Workspace changes) {
        Workspace result = reads.guardDiscardedData(
                changes, !isImplicitWriteBatch() || log.getWrites().size() > 1);
        return isolationLevel == IsolationLevel.SERIALIZABLE ? reads.guardAllReads(result) : result;
    }
}
