package io.wharf.maintenance;

import com.google.common.base.Suppliers;
import io.wharf.catalog.DatabaseRecord;
import io.wharf.catalog.NodeAddress;
import io.wharf.catalog.NodeChooser;
import io.wharf.catalog.NodeCondition;
import io.wharf.catalog.NodeRecord;
import io.wharf.catalog.Topology;
import io.wharf.commit.CommitService;
import io.wharf.common.FatalErrors;
import io.wharf.maintenance.collection.GarbageCollector;
import io.wharf.maintenance.compaction.Compactor;
import io.wharf.maintenance.compaction.OwnedTailSealer;
import io.wharf.maintenance.compaction.RewriteFailures;
import io.wharf.store.StoreUnavailableException;
import io.wharf.table.merge.WorkShare;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs flush, compaction and garbage collection. Every compute node starts it, and it works only on what the topology
 * assigns to that node. Two nodes that briefly disagree on the assignment waste work, and nothing else.
 */
public final class MaintenanceService implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(MaintenanceService.class);

    private static final Duration COMPACTION_INTERVAL = Duration.ofMillis(100);
    private static final Duration SEAL_INTERVAL = Duration.ofMillis(500);
    private static final Duration FAILURE_EXCHANGE_INTERVAL = Duration.ofSeconds(2);
    private static final Duration BACKLOG_EXCHANGE_INTERVAL = Duration.ofSeconds(1);
    private static final Duration CACHE_CLEANUP_INTERVAL = Duration.ofMinutes(5);
    private static final Duration VERSION_READ_INTERVAL = Duration.ofSeconds(1);
    private static final long MIN_COLLECTION_INTERVAL_SECONDS = 1;
    private static final long MAX_COLLECTION_INTERVAL_SECONDS = 10;

    /** A slow node gives up its databases at this fraction of the unflushed bytes at which their owners refuse writes. */
    private static final int BACKLOG_DIVISOR = 3;

    private final CommitService commitService;
    private final NodeChooser nodeChooser;
    private final RewriteFailures failures;
    private final Compactor compactor;
    private final SharedBacklogs backlogs;
    private volatile Map<String, WorkShare> shares = Map.of();
    private final GarbageCollector garbageCollector;
    private final Supplier<Map<String, Long>> latestVersions;
    private final ScheduledExecutorService scheduler = Executors.newScheduledThreadPool(
            6, Thread.ofPlatform().name("maintenance-", 0).daemon().factory());

    private volatile boolean isTooSlow;

    // Guarded by this.
    private FailingNodes failingNodes = FailingNodes.EMPTY;
    private long assignedRevision = -1;
    private List<DatabaseRecord> assignedDatabases = List.of();

    private MaintenanceService(CommitService commitService, Duration retention) {
        this.commitService = commitService;
        this.nodeChooser = NodeChooser.createForGroup(commitService.getNode().getGroupName());
        this.failures = new RewriteFailures(commitService.getEnvironment());
        this.compactor = new Compactor(commitService, failures);
        this.backlogs = new SharedBacklogs(commitService.getEnvironment().store());
        this.garbageCollector = new GarbageCollector(commitService, retention);
        this.latestVersions = Suppliers.memoizeWithExpiration(
                () -> commitService.readLatestVersions(listCompactedDatabases(shares)), VERSION_READ_INTERVAL);
    }

    public static MaintenanceService start(CommitService commitService) {
        return start(commitService, GarbageCollector.DEFAULT_RETENTION);
    }

    /** Starts the service with the {@code retention} of replaced files and log entries. */
    public static MaintenanceService start(CommitService commitService, Duration retention) {
        MaintenanceService service = new MaintenanceService(commitService, retention);
        service.repeatTask("compaction", service::scheduleCompaction, COMPACTION_INTERVAL);
        service.repeatTask("sealing", () -> OwnedTailSealer.sealLargestTails(commitService), SEAL_INTERVAL);
        service.repeatTask("failure exchange", service::exchangeFailures, FAILURE_EXCHANGE_INTERVAL);
        service.repeatTask("backlog exchange", service::exchangeBacklogs, BACKLOG_EXCHANGE_INTERVAL);
        service.repeatTask(
                "cache cleanup",
                commitService.getEnvironment().tableStorage()::evictDeletedObjects,
                CACHE_CLEANUP_INTERVAL);
        long collectionSeconds =
                Math.clamp(retention.toSeconds(), MIN_COLLECTION_INTERVAL_SECONDS, MAX_COLLECTION_INTERVAL_SECONDS);
        service.repeatTask("garbage collection", service::collectGarbage, Duration.ofSeconds(collectionSeconds));
        return service;
    }

    /** Returns whether this node cannot write files to its cache directory. */
    public boolean hasDiskFailure() {
        return failures.hasDiskFailure();
    }

    @Override
    public void close() {
        scheduler.shutdownNow();
        compactor.close();
    }

    /** Returns the databases, dropped ones included, that {@code node} maintains. Nodes of other groups examine none. */
    static List<DatabaseRecord> listAssignedDatabases(Topology topology, NodeAddress node, NodeChooser chooser) {
        if (!chooseGroup(topology).equals(Optional.of(node.groupName()))) {
            return List.of();
        }
        return topology.databases().values().stream()
                .filter(database -> chooser.chooseNode(topology, database)
                        .orElseThrow()
                        .getNodeId()
                        .equals(node.nodeId()))
                .toList();
    }

    private static Optional<String> chooseGroup(Topology topology) {
        return topology.getUpNodes().stream().map(NodeRecord::getGroupName).min(Topology.MAINTENANCE_GROUP_ORDER);
    }

    private void scheduleCompaction() {
        Map<String, WorkShare> currentShares = shares;
        compactor.scheduleWork(listCompactedDatabases(currentShares), latestVersions.get(), currentShares);
    }

    /** Returns the databases that this node maintains, and those with which it helps another node. */
    private List<DatabaseRecord> listCompactedDatabases(Map<String, WorkShare> currentShares) {
        Stream<DatabaseRecord> helped = currentShares.entrySet().stream()
                .filter(share -> share.getValue().rank() > 0)
                .flatMap(share -> Stream.ofNullable(
                        commitService.getTopology().databases().get(share.getKey())));
        return Stream.concat(listLiveDatabases().stream(), helped.filter(database -> !database.dropped()))
                .distinct()
                .toList();
    }

    private void exchangeBacklogs() {
        NodeRecord node = commitService.getNode();
        if (!node.getGroupName().equals(Topology.MAINTENANCE_GROUP)) {
            return;
        }
        List<NodeRecord> usableNodes = getFailingNodes().excludeNodes(commitService.getTopology()).getUpNodes().stream()
                .filter(other -> other.getGroupName().equals(Topology.MAINTENANCE_GROUP))
                .toList();
        shares = usableNodes.size() < 2
                ? Map.of()
                : backlogs.exchangeState(new SharedBacklogs.NodeState(
                        node,
                        usableNodes,
                        listLiveDatabases().stream().map(DatabaseRecord::id).collect(Collectors.toSet()),
                        databaseId -> !commitService.isOverHeapLimit(databaseId),
                        compactor::isBusy));
    }

    private synchronized FailingNodes getFailingNodes() {
        return failingNodes;
    }

    private void exchangeFailures() {
        failures.expireFailures();
        if (listLiveDatabases().stream().anyMatch(database -> commitService.isOverHeapLimit(database.id()))) {
            failures.recordHeapFailure();
        }
        // The backlog moves with the databases, so only a recovery ends this.
        isTooSlow = commitService.getCondition() == NodeCondition.SLOW && (isTooSlow || hasFlushBacklog());
        try {
            setFailingNodes(FailingNodes.exchangeState(
                    commitService.getEnvironment().store(),
                    commitService.getNode(),
                    failures.isFailing() || isTooSlow));
        } catch (StoreUnavailableException exception) {
            failures.clearCommitFailures();
            throw exception;
        }
    }

    private boolean hasFlushBacklog() {
        long maxTailBytes = commitService.getEnvironment().options().maxTailBytes();
        return listLiveDatabases().stream()
                .flatMap(database -> commitService.findFollowedState(database.id()).stream())
                .anyMatch(state -> state.getTailBytes() > maxTailBytes / BACKLOG_DIVISOR);
    }

    private synchronized void setFailingNodes(FailingNodes nodes) {
        if (!nodes.incarnations().equals(failingNodes.incarnations())) {
            LOG.warn(
                    "the nodes that cannot flush are now {}",
                    nodes.incarnations().keySet());
            failingNodes = nodes;
            assignedRevision = -1;
        }
    }

    private void collectGarbage() {
        garbageCollector.collectGarbage(getAssignedDatabases());
    }

    /** Returns the databases that this node maintains. */
    public List<DatabaseRecord> listLiveDatabases() {
        return getAssignedDatabases().stream()
                .filter(database -> !database.dropped())
                .toList();
    }

    private synchronized List<DatabaseRecord> getAssignedDatabases() {
        Topology topology = commitService.getTopology();
        if (topology.revision() != assignedRevision) {
            assignedRevision = topology.revision();
            assignedDatabases = listAssignedDatabases(
                    failingNodes.excludeNodes(topology), commitService.getNode().address(), nodeChooser);
            // A failing node has assignments only if all nodes are failing.
            commitService.setMaintainedDatabases(
                    failingNodes
                                    .incarnations()
                                    .containsKey(commitService.getNode().getNodeId())
                            ? assignedDatabases.stream().map(DatabaseRecord::id).collect(Collectors.toUnmodifiableSet())
                            : Set.of());
        }
        return assignedDatabases;
    }

    private void repeatTask(String name, Runnable task, Duration interval) {
        var _ = scheduler.scheduleWithFixedDelay(
                () -> {
                    try {
                        task.run();
                    } catch (StoreUnavailableException exception) {
                        LOG.debug("{} waits for storage: {}", name, exception.getMessage());
                    } catch (RuntimeException exception) {
                        if (!scheduler.isShutdown()) {
                            LOG.warn("{} failed", name, exception);
                        }
                    } catch (Error error) {
                        FatalErrors.reportFailure(error);
                    }
                },
                interval.toMillis(),
                interval.toMillis(),
                TimeUnit.MILLISECONDS);
    }
}
