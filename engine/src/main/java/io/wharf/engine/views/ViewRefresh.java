package io.wharf.engine.views;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.Materialization;
import io.wharf.data.SchemaChange;
import io.wharf.data.SessionContext;
import io.wharf.data.TableDefinition;
import io.wharf.data.ViewStates;
import io.wharf.executor.WriteSplitter;
import io.wharf.sql.command.Write;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.SymbolAllocator;
import io.wharf.store.StoreUnavailableException;
import io.wharf.table.proto.RefreshRecord;
import io.wharf.table.state.ChangePositions;
import io.wharf.table.write.Workspace;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One run of CREATE or REFRESH MATERIALIZED VIEW. It tries up to three forms: the incremental one, a full one that also fills the states, and the
 * view's own query. Only the last reports an error, because the others evaluate expressions for rows that the query may skip.
 */
public final class ViewRefresh {
    private static final Logger LOG = LoggerFactory.getLogger(ViewRefresh.class);

    /** Raise it when the same query gets other states, so that each view is refreshed in full once. */
    private static final String STATE_LAYOUT_VERSION = "1";

    /** Connections, conflicts, resources, shutdown and storage. */
    private static final Set<String> TRANSIENT_ERROR_CLASSES = Set.of("08", "40", "53", "57", "58");

    private static final String CHANGED_QUERY =
            "a view, function, type or policy of the query, the owner or the time zone has changed";

    private final RefreshSession session;
    private final PlanExecution execution;
    private final Write insert;
    private final TableDefinition view;
    private final Workspace before;
    private final Workspace emptied;
    private final ViewSources sources;
    private final RefreshRecord.Builder record = RefreshRecord.newBuilder();

    /** {@code insert} fills the view in {@code emptied}, which is {@code before} with the view created or truncated. */
    public ViewRefresh(
            RefreshSession session, PlanExecution execution, Write insert, Workspace before, Workspace emptied) {
        this.session = session;
        this.execution = execution;
        this.insert = insert;
        this.view = insert.table();
        this.before = before;
        this.emptied = emptied;
        this.sources = new ViewSources(view.id(), insert.changes(), before, session);
    }

    /** Returns {@code workspace} without the states and the positions of the view {@code viewId}. */
    public static Workspace discardStates(Workspace workspace, long viewId, RefreshSession session) {
        Workspace result = replaceStates(workspace, viewId, List.of());
        for (ChangePositions.Key key : ViewSources.listPositions(workspace, viewId)) {
            result = session.setPosition(result, key, null);
        }
        return result;
    }

    /** Returns {@code workspace} with {@code tables}, which are empty, as the states of the view {@code viewId}. */
    private static Workspace replaceStates(Workspace workspace, long viewId, List<TableDefinition> tables) {
        List<TableDefinition> existing =
                ViewStates.listTables(workspace.getSnapshot().getCatalog(), viewId);
        List<SchemaChange> changes = new ArrayList<>();
        existing.forEach(table -> changes.add(
                tables.contains(table)
                        ? new SchemaChange.TruncateTable(table.id())
                        : new SchemaChange.DropRelation(table.id())));
        tables.stream()
                .filter(table -> !existing.contains(table))
                .forEach(table -> changes.add(new SchemaChange.CreateRelation(table)));
        return changes.isEmpty() ? workspace : workspace.applySchemaChanges(changes);
    }

    /** Returns the workspace with the refreshed view, and the number of rows that it inserted and deleted. */
    public WriteSplitter.Result refreshView() {
        long startMicros = session.readClockMicros();
        RefreshSession.Cycle cycle = session.findCycle();
        if (wasPopulated()
                && !before.hasChanges()
                && RefreshRecords.getPosition(before.getBase(), view.id()).getVersion()
                        > session.getRequiredVersion()) {
            // A concurrent refresh has done the work.
            return new WriteSplitter.Result(before, 0);
        }
        sources.describeVersions(view, record);
        SessionContext settings = execution.createContext(before.getSnapshot()).session();
        Optional<String> untracedInput = ViewQueries.findUntracedInput(insert.changes());
        record.setTimeZone(session.getTimeZoneName()).setHasUntracedInput(untracedInput.isPresent());
        Optional<String> obstacle = untracedInput.or(sources::findUncommittedChange);
        obstacle.ifPresent(record::setFullReason);
        Optional<Workspace> staged = obstacle.isPresent() ? Optional.empty() : tryRun(() -> refreshStages(settings));
        Workspace refreshed = staged.orElseGet(this::runOwnQuery);
        record.setDurationMicros(session.readClockMicros() - startMicros);
        return new WriteSplitter.Result(
                RefreshRecords.stageRefresh(
                        refreshed,
                        view.id(),
                        record,
                        (cycle == null ? before.getBase() : cycle.state()).getVersion(),
                        cycle == null ? startMicros : cycle.epochMicros()),
                record.getChangedRowCount());
    }

    /** Returns empty, and records why, if {@code attempt} fails for a reason that another form may not have. */
    private Optional<Workspace> tryRun(Supplier<Workspace> attempt) {
        try {
            return Optional.of(attempt.get());
        } catch (FullRefreshException reason) {
            record.setFullReason(Objects.requireNonNull(reason.getMessage()));
        } catch (StoreUnavailableException error) {
            throw error;
        } catch (RuntimeException error) {
            execution.createContext(before.getSnapshot()).cancellation().throwIfCancelled();
            SqlState state = error instanceof WharfException known ? known.getSqlState() : SqlState.INTERNAL_ERROR;
            if (TRANSIENT_ERROR_CLASSES.contains(state.getCode().substring(0, 2)) && state != SqlState.OUT_OF_MEMORY) {
                throw error;
            } else if (state == SqlState.INTERNAL_ERROR) {
                LOG.warn("an incremental plan of materialized view {} failed", view.name(), error);
            }
            record.setFullReason("an incremental plan failed with SQLSTATE " + state.getCode());
        }
        return Optional.empty();
    }

    private Workspace refreshStages(SessionContext settings) {
        Plan changes = insert.changes();
        SymbolAllocator symbols = SymbolAllocator.startAfter(changes);
        Plan query = ViewQueries.normalizeQuery(
                Plans.selectOutputs(
                        changes,
                        changes.outputs()
                                .subList(
                                        Write.FIRST_COLUMN_INDEX,
                                        changes.outputs().size())),
                symbols);
        String fingerprint = PlanFingerprint.computeFingerprint(
                query, List.of(STATE_LAYOUT_VERSION, describeZone(settings), settings.getUserName()));
        Workspace refreshed = tryRun(
                        () -> applyChanges(query, fingerprint, new RefreshTables(execution, before, symbols)))
                .orElseGet(() -> fillStages(query, symbols));
        record.setFingerprint(fingerprint);
        return sources.movePositions(refreshed);
    }

    /** Most queries do not depend on the time zone, in which the clients that refresh them may differ. */
    private String describeZone(SessionContext settings) {
        return ViewQueries.usesTimeZone(insert.changes())
                ? settings.getTimeZone().normalized().getId()
                : "";
    }

    private Workspace applyChanges(Plan query, String fingerprint, RefreshTables tables) {
        checkPreviousRefresh(fingerprint);
        List<TableDefinition> existing =
                ViewStates.listTables(before.getSnapshot().getCatalog(), view.id());
        StagedQuery stages = new StagedQuery(sources.bindVersions(query, tables), view.id(), existing, tables);
        if (!stages.getStates().stream().map(GroupState::table).toList().equals(existing)) {
            throw new FullRefreshException(CHANGED_QUERY);
        }
        PlanDeltas deltas = new PlanDeltas(tables);
        sources.addChanges(query, tables, deltas);
        stages.getStates().forEach(state -> state.updateRows(tables, deltas));
        record.setChangedRowCount(new ViewRows(view, tables, deltas).applyDelta(deltas.deriveDelta(stages.getRows())))
                .setIsIncremental(true);
        return tables.getWorkspace();
    }

    private boolean wasPopulated() {
        return before.getSnapshot().getCatalog().findRelation(view.id()).orElse(null) instanceof TableDefinition stored
                && stored.variant() instanceof Materialization materialization
                && materialization.isPopulated();
    }

    private void checkPreviousRefresh(String fingerprint) {
        RefreshRecord previous = RefreshRecords.findRecord(before, view.id());
        if (!wasPopulated()) {
            throw new FullRefreshException("the view had no data");
        } else if (previous == null || previous.getFingerprint().isEmpty()) {
            throw new FullRefreshException("the previous refresh kept no position in the sources");
        } else if (before.findPositionTarget(RefreshRecords.createKey(view.id())) != null) {
            throw new FullRefreshException("the transaction has already refreshed the view");
        } else if (!previous.getFingerprint().equals(fingerprint)) {
            throw new FullRefreshException(CHANGED_QUERY);
        }
    }

    private Workspace fillStages(Plan query, SymbolAllocator symbols) {
        RefreshTables tables = new RefreshTables(execution, emptied, symbols);
        StagedQuery stages = new StagedQuery(
                sources.bindVersions(query, tables),
                view.id(),
                ViewStates.listTables(emptied.getSnapshot().getCatalog(), view.id()),
                tables);
        tables.setWorkspace(replaceStates(
                emptied,
                view.id(),
                stages.getStates().stream().map(GroupState::table).toList()));
        stages.getStates().forEach(state -> {
            var _ = tables.insertRows(state.table(), state.node());
        });
        record.setChangedRowCount(tables.insertRows(view, stages.getRows()));
        return tables.getWorkspace();
    }

    private Workspace runOwnQuery() {
        RefreshTables tables = new RefreshTables(execution, emptied, SymbolAllocator.startAfter(insert.changes()));
        record.setChangedRowCount(tables.runWrite(insert.withChanges(sources.bindVersions(insert.changes(), tables))));
        return discardStates(tables.getWorkspace(), view.id(), session);
    }
}
