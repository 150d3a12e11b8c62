package io.wharf.engine.refresh;

import io.wharf.catalog.AccessPolicy;
import io.wharf.catalog.Catalog;
import io.wharf.catalog.DatabaseRecord;
import io.wharf.catalog.NodeChooser;
import io.wharf.catalog.Topology;
import io.wharf.commit.CommitService;
import io.wharf.commit.Database;
import io.wharf.common.Cancellation;
import io.wharf.common.FatalErrors;
import io.wharf.common.WharfException;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.TableDefinition;
import io.wharf.engine.api.SqlService;
import io.wharf.store.StoreUnavailableException;
import io.wharf.table.state.DatabaseState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps materialized views within their target lags. The owner of a database lists the groups of its views in the topology. In each of these,
 * one node follows the database and refreshes them. If two nodes both do so for a while, the commits of one conflict.
 */
public final class RefreshService implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RefreshService.class);
    private static final long CHECK_INTERVAL_MILLIS = 100;

    /** The admission of queries and writes limits the cycles that do much work. */
    private static final int MAX_CYCLE_COUNT = 8;

    /** A view whose last scheduled refresh has failed. */
    public record FailingView(String databaseId, String name) {}

    /** The groups that the views of {@code catalog} name. */
    private record GroupNames(SchemaCatalog catalog, List<String> names) {}

    private final SqlService engine;
    private final Catalog catalog;
    private final CommitService commits;
    private final Supplier<AccessPolicy> cachedPolicy;
    private final NodeChooser chooser;
    private final Map<String, GroupNames> groupsByOwnedId = new HashMap<>();
    private final Map<String, DatabaseRefreshes> refreshesByDatabaseId = new ConcurrentHashMap<>();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("view-refresh").daemon().factory());
    private final ExecutorService workers = Executors.newFixedThreadPool(
            MAX_CYCLE_COUNT,
            Thread.ofPlatform().name("view-refresh-", 0).daemon().factory());
    private volatile List<FailingView> failingViews = List.of();
    private Topology lastTopology = Topology.EMPTY;
    private @Nullable AccessPolicy lastPolicy;
    private int roleHash;

    public RefreshService(
            SqlService engine, Catalog catalog, CommitService commits, Supplier<AccessPolicy> cachedPolicy) {
        this.cachedPolicy = cachedPolicy;
        this.engine = engine;
        this.catalog = catalog;
        this.commits = commits;
        chooser = NodeChooser.createForGroup(commits.getNode().getGroupName());
    }

    public void startTasks() {
        var _ = timer.scheduleWithFixedDelay(
                FatalErrors.guardTask(this::checkDatabases), 0, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Returns those that this node refreshes. It does not block. */
    public List<FailingView> getFailingViews() {
        return failingViews;
    }

    private void checkDatabases() {
        Set<String> ownedIds = commits.getOwnedVersions().keySet();
        groupsByOwnedId.keySet().retainAll(ownedIds);
        ownedIds.forEach(id ->
                runCheck(id, () -> commits.findFollowedState(id).ifPresent(state -> publishGroups(id, state))));
        assignDatabases(commits.getTopology());
        AccessPolicy policy = cachedPolicy.get();
        if (!refreshesByDatabaseId.isEmpty() && !policy.equals(lastPolicy)) {
            lastPolicy = policy;
            roleHash = policy.roles().hashCode();
        }
        List<FailingView> failing = new ArrayList<>();
        refreshesByDatabaseId.forEach((id, refreshes) -> runCheck(
                id,
                () -> refreshes
                        .startDueCycles(workers, roleHash)
                        .forEach(name -> failing.add(new FailingView(id, name)))));
        failingViews = List.copyOf(failing);
    }

    private static void runCheck(String databaseId, Runnable check) {
        try {
            check.run();
        } catch (WharfException | StoreUnavailableException | RejectedExecutionException error) {
            LOG.debug("cannot check the materialized views of database {}: {}", databaseId, error.getMessage());
        }
    }

    private void publishGroups(String databaseId, DatabaseState state) {
        GroupNames groups = groupsByOwnedId.get(databaseId);
        if (groups == null || !groups.catalog.equals(state.getCatalog())) {
            groups = new GroupNames(
                    state.getCatalog(),
                    ViewGraph.listScheduledViews(state.getCatalog()).stream()
                            .map(view ->
                                    Objects.requireNonNull(view.findSchedule()).groupName())
                            .distinct()
                            .sorted()
                            .toList());
            groupsByOwnedId.put(databaseId, groups);
        }
        DatabaseRecord record = commits.getTopology().databases().get(databaseId);
        if (record != null && !record.refreshGroups().equals(groups.names)) {
            commits.setRefreshGroups(databaseId, groups.names);
        }
    }

    @SuppressWarnings("ReferenceEquality") // An equal copy only repeats the assignment.
    private void assignDatabases(Topology topology) {
        if (topology == lastTopology) {
            return;
        }
        lastTopology = topology;
        String groupName = commits.getNode().getGroupName();
        Map<String, DatabaseRecord> assigned = new HashMap<>();
        for (DatabaseRecord record : topology.getLiveDatabases()) {
            if (record.refreshGroups().contains(groupName)
                    && chooser.chooseNode(topology, record)
                            .filter(node ->
                                    node.getNodeId().equals(commits.getNode().getNodeId()))
                            .isPresent()) {
                assigned.put(record.id(), record);
            }
        }
        refreshesByDatabaseId.forEach((id, refreshes) -> {
            if (!assigned.containsKey(id) && refreshesByDatabaseId.remove(id, refreshes)) {
                refreshes.cancelCycles();
            }
        });
        assigned.forEach((id, record) -> refreshesByDatabaseId.computeIfAbsent(id, _ -> {
            Database database = commits.getDatabase(record);
            return new DatabaseRefreshes(database, groupName, () -> new RefreshCycle(engine, catalog, database));
        }));
    }

    /**
     * For a CREATE or REFRESH of the scheduled {@code view}, refreshes the views of its group that it reads. Returns their cycle, which
     * the statement then joins and closes, or empty if there are none.
     */
    public Optional<RefreshCycle> refreshSources(Database database, TableDefinition view, Cancellation cancellation) {
        RefreshCycle cycle = new RefreshCycle(engine, catalog, database);
        boolean isJoined = false;
        try {
            ViewGraph graph = new ViewGraph(
                    cycle.getState(),
                    Objects.requireNonNull(view.findSchedule()).groupName());
            List<TableDefinition> sources = graph.addSources(graph.findSources(view));
            sources.forEach(source -> refreshSource(cycle, source, cancellation));
            isJoined = !sources.isEmpty();
            return Optional.of(cycle).filter(_ -> !sources.isEmpty());
        } finally {
            if (!isJoined) {
                cycle.close();
            }
        }
    }

    /** The user may not own {@code source}, so its error, which can name values, is replaced. */
    private static void refreshSource(RefreshCycle cycle, TableDefinition source, Cancellation cancellation) {
        try {
            cycle.refreshView(source, cancellation);
        } catch (WharfException error) {
            cancellation.throwIfCancelled();
            throw new WharfException(
                            error.getSqlState(), "cannot refresh materialized view \"%s\"".formatted(source.name()))
                    .withHint("Its owner gets the error from REFRESH MATERIALIZED VIEW.");
        }
    }

    @Override
    public void close() {
        timer.shutdownNow();
        refreshesByDatabaseId.values().forEach(DatabaseRefreshes::cancelCycles);
        workers.shutdown();
    }
}
