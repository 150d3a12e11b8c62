package io.wharf.cluster.simulation;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.catalog.DatabaseRecord;
import io.wharf.cluster.harness.Refusals;
import io.wharf.cluster.inprocess.CounterProjection;
import io.wharf.cluster.inprocess.CounterTable;
import io.wharf.commit.CommitService;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.commit.ProjectionBuilder;
import io.wharf.commit.Rebaser;
import io.wharf.commit.TransactionOutcome;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.store.StoreUnavailableException;
import io.wharf.table.index.IndexMaintenance;
import io.wharf.table.projection.state.ProjectionMaintenance;
import io.wharf.table.proto.TransactionChanges;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.StoredFile;
import io.wharf.table.state.TableSegment;
import io.wharf.table.write.FoldWriter;
import io.wharf.table.write.Workspace;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** The clients and the maintenance of one compute process. Each method is one operation, and blocks. */
final class Workload {
    private static final Duration MAX_SCAN_DURATION = Duration.ofSeconds(8);

    private static final int MAX_HISTORY_DISTANCE = 6;
    private static final int MAX_PARTIAL_ROW_COUNT = 7;

    /** The errors after which nothing was applied. 72000 is not among them, because no pin expires in a run. */
    private static final Set<SqlState> REFUSALS = Set.of(
            SqlState.SERIALIZATION_FAILURE,
            SqlState.CANNOT_CONNECT_NOW,
            SqlState.DISK_FULL,
            SqlState.DATABASE_DROPPED,
            SqlState.DUPLICATE_DATABASE,
            SqlState.INVALID_CATALOG_NAME,
            SqlState.UNDEFINED_OBJECT,
            SqlState.UNDEFINED_TABLE,
            SqlState.DUPLICATE_TABLE);

    final CommitService service;

    /** A node that shuts down gives up its pins. */
    boolean stopping;

    private final CommitSimulation simulation;
    private final Scheduler scheduler;

    Workload(CommitSimulation simulation, CommitService service) {
        this.simulation = simulation;
        this.scheduler = simulation.scheduler;
        this.service = service;
    }

    /** Returns whether {@code operation} succeeded, and throws any error that a fault does not justify. */
    @CanIgnoreReturnValue
    boolean tryOperation(Runnable operation) {
        try {
            operation.run();
            return true;
        } catch (StoreUnavailableException e) {
            return false;
        } catch (WharfException e) {
            scheduler.printTrace(e.getSqlState() + " " + e.getMessage());
            SqlState state = e.getSqlState();
            if (REFUSALS.contains(state)
                    || Refusals.isSaturatedOwner(e)
                    || state == SqlState.STATEMENT_COMPLETION_UNKNOWN
                    || (stopping && state == SqlState.SNAPSHOT_TOO_OLD)) {
                return false;
            }
            throw e;
        }
    }

    void runTransaction(String databaseName) {
        CounterTable counters = openCounters(databaseName);
        History history = simulation.getHistory(counters.database.getId());
        try (PinnedSnapshot snapshot = acquireSnapshot(counters)) {
            History.Transaction transaction = history.beginTransaction(scheduler.random);
            Function<DatabaseState, Workspace> stage = state -> CounterTable.stageRange(
                    counters.stageIncrement(state, transaction.counterId, simulation.writesPartialRows),
                    transaction.getFirstMarkerId(),
                    transaction.markerCount,
                    transaction.counterId);
            Rebaser rebaser = scheduler.random.nextBoolean() ? Workspace::rebase : (_, state) -> stage.apply(state);
            Workspace workspace = stage.apply(snapshot.getState());
            if (scheduler.drawFault(0.05)) {
                scheduler.sleepNanos(scheduler.drawNanos(MAX_SCAN_DURATION));
            }
            try {
                long version = transaction.index % 3 == 0
                        ? counters.database.commitPointBatch(
                                snapshot.getState(),
                                transaction.index % 2 == 0
                                        ? OptionalLong.of(CounterTable.TABLE_ID)
                                        : OptionalLong.empty(),
                                stage)
                        : counters.database.commitTransaction(workspace, rebaser);
                scheduler.recordTrace("transaction " + transaction.index + " committed at version " + version);
                history.recordCommit(transaction, version, scheduler.getNowNanos());
            } catch (WharfException | StoreUnavailableException e) {
                if (e instanceof WharfException failure
                        && failure.getSqlState() == SqlState.STATEMENT_COMPLETION_UNKNOWN) {
                    scheduler.sleepNanos(scheduler.drawNanos(MAX_SCAN_DURATION));
                    transaction.outcome =
                            counters.database.findOutcome(failure.getDetail().replace("transaction_id=", ""));
                } else {
                    transaction.outcome = TransactionOutcome.NOT_COMMITTED;
                }
                scheduler.recordTrace("transaction " + transaction.index + " is " + transaction.outcome);
                throw e;
            }
        }
    }

    /** Replaces some rows by partial ones that inherit their values. No later snapshot may show a change. */
    void updateWithoutChange(String databaseName) {
        CounterTable counters = openCounters(databaseName);
        try (PinnedSnapshot snapshot = acquireSnapshot(counters)) {
            List<Long> ids = new ArrayList<>(counters.readCounters(snapshot).keySet());
            Collections.shuffle(ids, scheduler.random);
            Workspace workspace = CounterTable.stagePartialUpdate(
                    Workspace.begin(snapshot.getState()),
                    ids.stream()
                            .limit(1 + scheduler.random.nextInt(MAX_PARTIAL_ROW_COUNT))
                            .mapToLong(Long::longValue)
                            .toArray(),
                    null);
            if (scheduler.drawFault(0.3)) {
                scheduler.sleepNanos(scheduler.drawNanos(MAX_SCAN_DURATION));
            }
            if (workspace.hasChanges()) {
                counters.database.commitTransaction(workspace, Workspace::rebase);
            }
        }
    }

    /** Checks that a snapshot has no orphan, and commits on it, often after other transactions or a takeover. */
    void changeReferences(String databaseName) {
        commitLater(databaseName, state -> ReferenceTables.stageRandomChange(state, scheduler.random));
    }

    /** Checks the projection of the {@link EventTable}, and inserts late rows or deletes the oldest ones. */
    void changeEvents(String databaseName) {
        commitLater(databaseName, state -> EventTable.stageRandomChange(state, scheduler.random));
    }

    private void commitLater(String databaseName, Function<DatabaseState, Workspace> stage) {
        CounterTable counters = openCounters(databaseName);
        try (PinnedSnapshot snapshot = acquireSnapshot(counters)) {
            Workspace workspace = stage.apply(snapshot.getState());
            scheduler.sleepNanos(scheduler.drawNanos(MAX_SCAN_DURATION) / 4);
            counters.database.commitTransaction(workspace, Workspace::rebase);
        }
    }

    /** The changes may be read, and committed, long after the snapshot was taken. */
    void consumeStream(String databaseName) {
        CounterTable counters = openCounters(databaseName);
        Runnable delay =
                () -> scheduler.sleepNanos(scheduler.drawFault(0.4) ? scheduler.drawNanos(MAX_SCAN_DURATION) : 0);
        try (PinnedSnapshot snapshot = acquireSnapshot(counters)) {
            delay.run();
            new StreamConsumer(counters, snapshot, delay).consumeChanges();
        }
    }

    /** Reads every row, sometimes long after the snapshot was taken. */
    void scanTable(String databaseName) {
        CounterTable counters = openCounters(databaseName);
        try (PinnedSnapshot snapshot = acquireSnapshot(counters)) {
            if (scheduler.drawFault(0.3)) {
                scheduler.sleepNanos(scheduler.drawNanos(MAX_SCAN_DURATION));
            }
            Map<Long, Long> rows = counters.readCounters(snapshot);
            simulation
                    .getHistory(counters.database.getId())
                    .recordSnapshot(snapshot.getState().getVersion(), rows);
            if (!CounterProjection.readCounters(snapshot.getState())
                    .orElse(rows)
                    .equals(rows)) {
                throw new AssertionError("the projection differs from its table at version "
                        + snapshot.getState().getVersion());
            }
        }
    }

    /** Reads a past version, and restores it if it has the current rows. That shares the files that compaction has replaced since. */
    void restoreTable(String databaseName) {
        CounterTable counters = openCounters(databaseName);
        try (PinnedSnapshot snapshot = acquireSnapshot(counters);
                PinnedSnapshot past = counters.database
                        .getHistory()
                        .acquireSnapshot(Math.max(
                                0,
                                snapshot.getState().getVersion() - scheduler.random.nextInt(MAX_HISTORY_DISTANCE)))) {
            if (past.getState().getCatalog().getRelations().isEmpty()) {
                return;
            }
            Map<Long, Long> rows = counters.readCounters(past);
            simulation
                    .getHistory(counters.database.getId())
                    .recordSnapshot(past.getState().getVersion(), rows);
            if (rows.equals(counters.readCounters(snapshot))) {
                counters.database.commitTransaction(CounterTable.stageRestore(snapshot, past), Workspace::rebase);
            }
        } catch (WharfException e) {
            if (e.getSqlState() != SqlState.SNAPSHOT_TOO_OLD) {
                throw e;
            }
        }
    }

    void compactTable(String databaseName) {
        CounterTable counters = openCounters(databaseName);
        boolean bulk = scheduler.random.nextBoolean();
        if (!bulk) {
            counters.sealTail();
        }
        try (PinnedSnapshot snapshot = counters.acquireSnapshot()) {
            if (!CounterTable.listSealedSegments(snapshot, bulk).isEmpty()) {
                counters.database.commitMaintenance(
                        simulation.writesPartialRows && scheduler.random.nextInt(4) == 0
                                ? counters.prepareMaterialization(snapshot, bulk)
                                : counters.prepareCompaction(snapshot, bulk));
            }
        }
    }

    /** Moves the id sets and masks of some files to storage, sometimes long after it has read them. */
    void foldTable(String databaseName) {
        CounterTable counters = openCounters(databaseName);
        try (PinnedSnapshot snapshot = counters.acquireSnapshot()) {
            DatabaseState state = snapshot.getState();
            long tableId = CounterTable.TABLE_ID;
            List<TableSegment> files = state.getTableState(tableId).getTree().listSegments().stream()
                    .filter(segment -> segment.getRows() instanceof StoredFile && scheduler.random.nextInt(4) > 0)
                    .toList();
            if (!files.isEmpty()) {
                TransactionChanges fold = FoldWriter.writeFold(state, tableId, files);
                if (scheduler.drawFault(0.3)) {
                    scheduler.sleepNanos(scheduler.drawNanos(MAX_SCAN_DURATION));
                }
                counters.database.commitMaintenance(fold);
            }
        }
    }

    /** Creates the projection, or refreshes, merges or builds it. A step may commit long after it was computed. */
    void maintainProjection(String databaseName, long tableId) {
        CounterTable counters = openCounters(databaseName);
        ToLongFunction<Supplier<TransactionChanges>> committer = step -> {
            TransactionChanges changes = step.get();
            if (scheduler.drawFault(0.3)) {
                scheduler.sleepNanos(scheduler.drawNanos(MAX_SCAN_DURATION));
            }
            return counters.database.commitMaintenance(changes);
        };
        try (PinnedSnapshot snapshot = counters.acquireSnapshot()) {
            List<ProjectionMaintenance> projections =
                    ProjectionMaintenance.listProjections(snapshot.getState(), tableId);
            if (projections.isEmpty()) {
                counters.database.commitTransaction(
                        tableId == EventTable.TABLE_ID
                                ? EventTable.stageRandomChange(snapshot.getState(), scheduler.random)
                                : CounterProjection.stageCreation(snapshot.getState()),
                        Workspace::rebase);
                return;
            }
            ProjectionMaintenance projection = projections.getFirst();
            try (ProjectionBuilder builder = new ProjectionBuilder(
                    counters.database,
                    tableId,
                    projection.getLayoutId(),
                    scheduler.drawElement(List.of(IndexMaintenance.BuildOrder.values())),
                    committer)) {
                var _ = switch (scheduler.random.nextInt(5)) {
                    case 0, 1 -> committer.applyAsLong(projection::writeRefresh) > 0;
                    case 2 -> builder.advanceMerge(1);
                    case 3 -> builder.advanceBuild();
                    default -> builder.tryStartBuild() && builder.advanceBuild() && builder.advanceBuild();
                };
            }
        }
    }

    /** Creates the database and its table unless they exist. */
    void createDatabase(String databaseName) {
        if (service.getTopology().findDatabase(databaseName).isEmpty()) {
            service.createDatabase(databaseName);
        }
        CounterTable counters = new CounterTable(
                service.openDatabase(databaseName), service.getEnvironment().tableStorage());
        if (!counters.hasTable()) {
            counters.createTable();
        }
    }

    private CounterTable openCounters(String databaseName) {
        DatabaseRecord record = service.getTopology()
                .findDatabase(databaseName)
                .orElseThrow(() -> new WharfException(SqlState.INVALID_CATALOG_NAME, databaseName));
        CounterTable counters = new CounterTable(
                service.getDatabase(record), service.getEnvironment().tableStorage());
        if (!counters.hasTable()) {
            throw new WharfException(SqlState.UNDEFINED_TABLE, databaseName);
        }
        return counters;
    }

    private PinnedSnapshot acquireSnapshot(CounterTable counters) {
        boolean confirmed = !scheduler.drawFault(0.7);
        long startNanos = scheduler.getNowNanos();
        PinnedSnapshot snapshot = counters.database.acquireSnapshot(0, confirmed);
        simulation
                .getHistory(counters.database.getId())
                .checkFreshness(snapshot.getState().getVersion(), startNanos, confirmed);
        return snapshot;
    }
}
