package io.wharf.engine.refresh;

import io.wharf.commit.Database;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.common.Cancellation;
import io.wharf.common.FatalErrors;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.AccessKey;
import io.wharf.data.RefreshSchedule;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.TableDefinition;
import io.wharf.engine.views.RefreshRecords;
import io.wharf.sql.system.SystemCatalog;
import io.wharf.store.StoreUnavailableException;
import io.wharf.table.proto.ChangePosition;
import io.wharf.table.proto.RefreshRecord;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.write.Workspace;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts the due refreshes of one group in one database. Connected views run in one cycle at a time. One thread calls it. */
final class DatabaseRefreshes {
    private static final Logger LOG = LoggerFactory.getLogger(DatabaseRefreshes.class);
    private static final Duration MAX_BACKOFF = Duration.ofMinutes(5);
    private static final int MAX_ERROR_LENGTH = 1000;

    /** A conflict counts as a failure only if it recurs this often. */
    private static final int MAX_CONFLICT_COUNT = 5;

    /** The rest of the target lag is for commits, queues, and refreshes that take longer than the last. */
    private static final double USED_LAG_FRACTION = 0.7;

    private static final double MIN_LAG_FRACTION = 0.2;

    private final Database database;
    private final String groupName;
    private final Supplier<RefreshCycle> cycleFactory;
    private final Cancellation cancellation = new Cancellation();
    private final Set<Long> busyViewIds = ConcurrentHashMap.newKeySet();
    private final Map<Long, Integer> conflictCounts = new ConcurrentHashMap<>();

    /** By view id, the result of {@link #hashInputs} at this node's last refresh. A changed policy or function changes no table. */
    private final Map<Long, Integer> refreshedHashes = new ConcurrentHashMap<>();

    private @Nullable SchemaCatalog catalog;
    private int definitionHash;
    private List<Set<TableDefinition>> components = List.of();

    DatabaseRefreshes(Database database, String groupName, Supplier<RefreshCycle> cycleFactory) {
        this.database = database;
        this.groupName = groupName;
        this.cycleFactory = cycleFactory;
    }

    /** Returns the names of the views whose last refresh has failed. {@code roleHash} covers the roles and their memberships. */
    List<String> startDueCycles(Executor workers, int roleHash) {
        DatabaseState state;
        try (PinnedSnapshot pin = database.acquireSnapshot(0, false)) {
            state = pin.getState();
        }
        ViewGraph graph = new ViewGraph(state, groupName);
        if (!state.getCatalog().equals(catalog)) {
            catalog = state.getCatalog();
            definitionHash = catalog.getRelations().stream()
                    .filter(relation -> !(relation instanceof TableDefinition)
                            && !SystemCatalog.isTemporarySchema(relation.schemaName()))
                    .mapToInt(Object::hashCode)
                    .sum();
            components = graph.listComponents(ViewGraph.listScheduledViews(catalog));
            refreshedHashes.keySet().removeIf(id -> state.findTableState(id) == null);
        }
        int hash = 31 * definitionHash + roleHash;
        for (Set<TableDefinition> component : components) {
            List<Long> ids = component.stream().map(TableDefinition::id).toList();
            if (!Collections.disjoint(busyViewIds, ids)) {
                continue;
            }
            List<TableDefinition> due = component.stream()
                    .filter(view -> isDue(view, state, graph, hash))
                    .toList();
            if (!due.isEmpty()) {
                busyViewIds.addAll(ids);
                workers.execute(FatalErrors.guardTask(() -> {
                    try {
                        runCycle(graph.addSources(due), hash);
                    } finally {
                        ids.forEach(busyViewIds::remove);
                    }
                }));
            }
        }
        return components.stream()
                .flatMap(Set::stream)
                .filter(view -> getRecord(state, view).getFailureCount() > 0)
                .map(view -> view.schemaName() + "." + view.name())
                .toList();
    }

    private static RefreshRecord getRecord(DatabaseState state, TableDefinition view) {
        return RefreshRecords.getPosition(state, view.id()).getRefresh();
    }

    private boolean isOutdated(TableDefinition view, DatabaseState state, int hash) {
        return RefreshRecords.hasChanges(state, view.id())
                || getRecord(state, view).getFailureCount() > 0
                || !Objects.equals(refreshedHashes.get(view.id()), hashInputs(view, state, hash));
    }

    /** Adds the owners, grants and policies of {@code view} and its sources to {@code hash}, which covers the other definitions. */
    private static int hashInputs(TableDefinition view, DatabaseState state, int hash) {
        return hash
                + Stream.concat(
                                Stream.of(view.id()),
                                getRecord(state, view).getSourceChangeCountsMap().keySet().stream())
                        .mapToInt(id -> Objects.hashCode(
                                state.getCatalog().getAccessLists().get(new AccessKey.Relation(id))))
                        .sum();
    }

    private boolean isDue(TableDefinition view, DatabaseState state, ViewGraph graph, int hash) {
        RefreshSchedule schedule = Objects.requireNonNull(view.findSchedule());
        ChangePosition position = RefreshRecords.getPosition(state, view.id());
        long nowMicros = database.getHistory().readClockMicros();
        long lagMicros = TimeUnit.MICROSECONDS.convert(schedule.targetLag());
        long ageMicros = nowMicros - position.getEpochMicros();
        if (schedule.followsDownstream() || ageMicros < MIN_LAG_FRACTION * lagMicros) {
            return false;
        }
        List<TableDefinition> views = graph.addSources(List.of(view));
        List<RefreshRecord> records =
                views.stream().map(member -> getRecord(state, member)).toList();
        return ageMicros
                                + records.stream()
                                        .mapToLong(RefreshRecord::getDurationMicros)
                                        .sum()
                        >= USED_LAG_FRACTION * lagMicros
                && records.stream().allMatch(record -> nowMicros >= computeRetryMicros(record))
                && views.stream().anyMatch(member -> isOutdated(member, state, hash));
    }

    /** The backoff starts at a second, and doubles with each failure. */
    private static long computeRetryMicros(RefreshRecord record) {
        return record.getFailureCount() == 0
                ? 0
                : record.getFailureMicros()
                        + TimeUnit.SECONDS.toMicros((long) Math.min(
                                Math.pow(2, record.getFailureCount() - 1.0), (double) MAX_BACKOFF.toSeconds()));
    }

    /** Each of {@code views} follows its sources. A view whose source fails keeps its rows. */
    private void runCycle(List<TableDefinition> views, int hash) {
        try (RefreshCycle cycle = cycleFactory.get()) {
            ViewGraph graph = new ViewGraph(cycle.getState(), groupName);
            Set<TableDefinition> refreshed = new HashSet<>();
            Set<TableDefinition> failed = new HashSet<>();
            for (TableDefinition view : views) {
                Set<TableDefinition> sources = graph.findSources(view);
                if (!Collections.disjoint(sources, failed)) {
                    failed.add(view);
                } else if (isOutdated(view, cycle.getState(), hash) || !Collections.disjoint(sources, refreshed)) {
                    (tryRefresh(cycle, view, hash) ? refreshed : failed).add(view);
                }
            }
            // The next decision must see these commits.
            database.acquireSnapshot(0, true).close();
        } catch (WharfException | StoreUnavailableException error) {
            LOG.debug("the refreshes of database {} wait: {}", database.getName(), error.getMessage());
        }
    }

    private boolean tryRefresh(RefreshCycle cycle, TableDefinition view, int hash) {
        try {
            cycle.refreshView(view, cancellation);
            refreshedHashes.put(view.id(), hashInputs(view, cycle.getState(), hash));
            conflictCounts.remove(view.id());
            return true;
        } catch (RuntimeException error) {
            cancellation.throwIfCancelled();
            SqlState state = error instanceof WharfException known ? known.getSqlState() : SqlState.INTERNAL_ERROR;
            if (state != SqlState.SERIALIZATION_FAILURE
                    || conflictCounts.merge(view.id(), 1, Integer::sum) >= MAX_CONFLICT_COUNT) {
                String message = state.getCode() + ": " + error.getMessage();
                LOG.warn(
                        "cannot refresh materialized view {} in database {}: SQLSTATE {}",
                        view.name(),
                        database.getName(),
                        state.getCode(),
                        state == SqlState.INTERNAL_ERROR ? error : null);
                recordFailure(cycle, view, message.substring(0, Math.min(message.length(), MAX_ERROR_LENGTH)));
            }
            return false;
        }
    }

    /** It records nothing if the view has been dropped or refreshed since the start of {@code cycle}. */
    private void recordFailure(RefreshCycle cycle, TableDefinition view, String error) {
        try (PinnedSnapshot pin = database.acquireSnapshot(0, true)) {
            if (pin.getState().findTableState(view.id()) != null
                    && getRecord(pin.getState(), view).getRefreshCount()
                            == getRecord(cycle.getState(), view).getRefreshCount()) {
                var _ = database.commitTransaction(
                        RefreshRecords.stageFailure(
                                Workspace.begin(pin.getState()),
                                view.id(),
                                error,
                                database.getHistory().readClockMicros()),
                        Workspace::rebase);
            }
        }
    }

    void cancelCycles() {
        cancellation.cancel(
                new WharfException(SqlState.QUERY_CANCELED, "this node no longer refreshes the database's views"));
    }
}
