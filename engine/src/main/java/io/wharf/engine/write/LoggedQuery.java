package io.wharf.engine.write;

import io.wharf.common.WharfException;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.engine.admission.WriteAdmission;
import io.wharf.engine.admission.WriteReservation;
import io.wharf.engine.incremental.PlanRunner;
import io.wharf.engine.incremental.ResultRows;
import io.wharf.engine.incremental.SnapshotChange;
import io.wharf.engine.statement.BoundPlan;
import io.wharf.engine.statement.CommandQueries;
import io.wharf.executor.QueryExecutor;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.PlanInliner;
import io.wharf.sql.plan.Plans;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.state.TableVersion;
import io.wharf.table.write.Workspace;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A query of an open transaction. It passes its rows on, and keeps a small result to compare it with that of a later run. */
public final class LoggedQuery implements LoggedStatement, RowStream {
    public static final long MAX_KEPT_BYTES = 8 << 10;

    private final BoundPlan plan;
    private final StatementScope scope;
    private final QueryExecutor executor;
    private final WriteReservation reservation;
    private RowStream source;
    private final Deque<RowBatch> unsentBatches = new ArrayDeque<>(0);
    private @Nullable DatabaseSnapshot snapshot;
    /** The versions of the tables that the result stems from, or null if the transaction had changed one of them. */
    private @Nullable List<TableVersion> tableVersions;

    private final List<RowBatch> keptBatches = new ArrayList<>(1);
    private long sizeBytes;
    private boolean exhausted;
    private boolean sent;
    private @Nullable SnapshotChange change;

    /** {@code source} has the rows of {@code plan} on {@code snapshot}. */
    public LoggedQuery(
            BoundPlan plan,
            StatementScope scope,
            DatabaseSnapshot snapshot,
            RowStream source,
            QueryExecutor executor,
            WriteAdmission admission) {
        this.plan = plan;
        this.scope = scope;
        this.snapshot = snapshot;
        this.source = source;
        this.executor = executor;
        this.reservation = admission.createReservation();
    }

    public BoundPlan getPlan() {
        return plan;
    }

    public StatementScope getScope() {
        return scope;
    }

    /** Reads ahead, and returns whether the whole result is kept. Until it is read, a catch-up may then replace it. */
    public boolean tryBufferRows() {
        while (!exhausted && sizeBytes <= MAX_KEPT_BYTES) {
            fetchBatch();
        }
        return isKept();
    }

    @Override
    public @Nullable RowBatch readBatch() {
        sent = true;
        if (unsentBatches.isEmpty() && !exhausted) {
            fetchBatch();
        }
        return unsentBatches.poll();
    }

    @Override
    public void close() {
        source.close();
        // The log outlives the stream, whose buffers no budget covers once it is closed.
        source = () -> null;
    }

    /** {@code workspace} has the snapshot on which the result is valid. */
    public void recordVersions(Workspace workspace) {
        tableVersions = findVersions(plan, workspace);
    }

    /** Returns the versions of the tables that {@code plan} reads, or null if {@code workspace} changes one of them. */
    static @Nullable List<TableVersion> findVersions(BoundPlan plan, Workspace workspace) {
        Set<Long> tableIds = plan.getBoundStatement().readTableIds();
        return tableIds.stream().anyMatch(workspace::changesTable)
                ? null
                : tableIds.stream()
                        .flatMap(tableId -> Stream.ofNullable(TableVersion.findVersion(workspace.getBase(), tableId)))
                        .toList();
    }

    @Override
    public void releaseSnapshot() {
        snapshot = null;
        change = null;
        reservation.releaseAll();
    }

    @Override
    public void fixResult() {
        sent = true;
    }

    @Override
    public Workspace catchUp(Workspace before, boolean catalogChanged) {
        scope.resumeStatement();
        scope.checkCurrentRoles();
        Plan query = PlanInliner.inlineSubplans(Objects.requireNonNull(CommandQueries.findMainPlan(plan.getCommand())));
        if (catalogChanged
                && !scope.bindPlan(before.getSnapshot().getCatalog())
                        .getCommand()
                        .equals(plan.getCommand())) {
            throw createConflict();
        }
        boolean hasUntracedChange = change == null
                && snapshot == null
                && (tableVersions == null || !tableVersions.equals(findVersions(plan, before)));
        recordVersions(before);
        if (change == null) {
            change = new SnapshotChange(
                    query,
                    Objects.requireNonNullElse(snapshot, before.getSnapshot()),
                    new PlanRunner(executor, scope::createContext),
                    reservation);
        }
        change.advanceTo(before.getSnapshot());
        if (!hasUntracedChange && !change.affectsPlan(query) && !UntracedInputs.mayAffectPlan(plan, catalogChanged)) {
            return before;
        }
        if (!isKept() || Plans.isVolatile(query)) {
            throw createConflict();
        }
        RowBatch rows = change.computeRows(query);
        if (!sent) {
            keptBatches.clear();
            keptBatches.add(rows);
            unsentBatches.clear();
            unsentBatches.add(rows);
        } else if (!ResultRows.areEqual(
                keptBatches, List.of(rows), Plans.containsNode(query, Plan.Sort.class::isInstance))) {
            throw createConflict();
        }
        return before;
    }

    private void fetchBatch() {
        RowBatch batch;
        try {
            batch = source.readBatch();
        } catch (RuntimeException e) {
            close();
            source = () -> {
                throw e;
            };
            throw e;
        }
        if (batch == null) {
            exhausted = true;
            close();
        } else {
            unsentBatches.add(batch);
            sizeBytes += batch.getSizeBytes();
            if (sizeBytes <= MAX_KEPT_BYTES) {
                keptBatches.add(batch);
            }
        }
    }

    private boolean isKept() {
        return exhausted && sizeBytes <= MAX_KEPT_BYTES;
    }

    private WharfException createConflict() {
        String names = plan.getBoundStatement().scannedRelations().stream()
                .map(relation -> '"' + relation.name() + '"')
                .distinct()
                .collect(Collectors.joining(", "));
        return LoggedStatement.createResultConflict(
                "the result of a query on " + (names.isEmpty() ? "the catalog" : names));
    }
}
