package io.wharf.commit.node;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.catalog.Catalog;
import io.wharf.catalog.Heartbeat;
import io.wharf.catalog.NodeAddress;
import io.wharf.catalog.NodeRecord;
import io.wharf.catalog.Topology;
import io.wharf.common.ClusterFormat;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's registration in the catalog, and its cached view of the topology. */
public final class Membership {
    private static final Logger LOG = LoggerFactory.getLogger(Membership.class);
    private static final Duration REFRESH_TIMEOUT = Duration.ofSeconds(5);
    private static final int MAX_BACKOFF_DOUBLINGS = 4;

    private record SuccessorState(long incarnation, Optional<Heartbeat> heartbeat) {}

    private record Ranking(
            long revision, List<NodeRecord> upNodes, NodeRecord watcher, Map<NodeRecord, Integer> ranks) {}

    private final Catalog catalog;
    private final CommitEnvironment environment;
    private final NodeAddress address;
    private final SharedRefresh topologyRefresh;
    private final WriteProbe writeProbe;
    private final ResponseDelay responseDelay;
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private final Map<String, Long> refusalNanosByDatabaseId = new ConcurrentHashMap<>();
    private volatile Topology topology;
    private volatile NodeRecord node;
    private volatile long stableAtNanos;
    private volatile @Nullable Ranking ranking;
    private volatile long heartbeatSequence;
    private final AtomicInteger failureCount = new AtomicInteger();
    private @Nullable SuccessorState successorState;
    private int silentSuccessorReadCount;

    /** Registers a new incarnation of the node. */
    public Membership(Catalog catalog, NodeAddress address, CommitEnvironment environment, Executor executor) {
        this.catalog = catalog;
        this.environment = environment;
        this.address = address;
        this.responseDelay = new ResponseDelay(environment);
        this.writeProbe = new WriteProbe(environment.store(), environment.ticker(), responseDelay::getDelayNanos);
        this.topologyRefresh = new SharedRefresh(
                () -> installTopology(catalog.refreshTopology(getTopology())), executor, environment.ticker());
        int processToken = ThreadLocalRandom.current().nextInt();
        this.topology = catalog.updateTopology(
                current -> current.withFormatVersion(Math.max(current.formatVersion(), ClusterFormat.PREVIOUS_VERSION))
                        .registerNode(address, processToken));
        environment.getClusterFormat().raiseVersion(topology.formatVersion());
        this.node = Objects.requireNonNull(topology.nodes().get(address.nodeId()));
        this.stableAtNanos =
                node.recovered() ? computeStableTime(0) : environment.ticker().read();
        if (!node.address().equals(address)) {
            LOG.warn("zone {} is ignored until the node restarts after wharf cluster finalize-upgrade", address.zone());
        }
    }

    /** Adds a listener that runs after each change of the topology or of the incarnation. It must not block. */
    public void addListener(Runnable listener) {
        listeners.add(listener);
    }

    /** Returns the last incarnation that this process registered. It may have been evicted since. */
    public NodeRecord getNode() {
        return node;
    }

    /** Returns the cached topology, whose revision never decreases. */
    public Topology getTopology() {
        return topology;
    }

    public WriteProbe getWriteProbe() {
        return writeProbe;
    }

    public ResponseDelay getResponseDelay() {
        return responseDelay;
    }

    /** Returns the sequence number of this process's last durable heartbeat. */
    public long getHeartbeatSequence() {
        return heartbeatSequence;
    }

    public void writeHeartbeat(Heartbeat heartbeat) {
        writeProbe.timeHeartbeat(() -> catalog.writeHeartbeat(address.nodeId(), heartbeat));
        heartbeatSequence = heartbeat.sequence();
    }

    /** Returns {@link Topology#rankWatchedNodes} for this node. It is computed again only when the nodes have changed. */
    public Map<NodeRecord, Integer> rankWatchedNodes(Topology current) {
        NodeRecord self = node;
        Ranking last = ranking;
        if (last == null
                || last.revision() != current.revision()
                || !last.watcher().equals(self)) {
            List<NodeRecord> upNodes = current.getUpNodes();
            last = new Ranking(
                    current.revision(),
                    upNodes,
                    self,
                    last != null
                                    && last.watcher().equals(self)
                                    && last.upNodes().equals(upNodes)
                            ? last.ranks()
                            : current.rankWatchedNodes(self));
            ranking = last;
        }
        return last.ranks();
    }

    /** Returns whether the node is fast enough, and has been up long enough, to take back its group's databases. */
    public boolean isStable() {
        return topology.isUp(node)
                && !writeProbe.hasSlowProbe()
                && environment.ticker().read() - stableAtNanos >= 0;
    }

    /** Starts a refresh unless the cached topology is younger than {@code maxAge}. */
    @CanIgnoreReturnValue
    public CompletableFuture<?> requestRefresh(Duration maxAge) {
        return topologyRefresh.requestRefresh(maxAge);
    }

    /** Returns a topology that was current less than {@code maxAge} before this call, or throws 57P03. */
    @CanIgnoreReturnValue
    public Topology refreshTopology(Duration maxAge) {
        topologyRefresh.awaitRefresh(maxAge, REFRESH_TIMEOUT);
        return topology;
    }

    /** Like {@link Catalog#updateTopology}, and caches the result. */
    @CanIgnoreReturnValue
    public Topology updateTopology(UnaryOperator<Topology> update) {
        Topology updated = catalog.updateTopology(update);
        installTopology(updated);
        return updated;
    }

    /** Throws 57P03 if another process has registered under this node's id. */
    public void checkNotReplaced() {
        if (topology.isReplaced(node)) {
            throw Catalog.createReplacedError(address.nodeId());
        }
    }

    /** Records that a write to {@code databaseId} has failed, or is undecided, for lack of an owner. */
    public void recordRefusedWrite(String databaseId) {
        refusalNanosByDatabaseId.put(databaseId, environment.ticker().read());
    }

    void clearRefusedWrite(String databaseId) {
        refusalNanosByDatabaseId.remove(databaseId);
    }

    /** Returns the databases with a refused write in the last {@code maxAge}. */
    Set<String> listRefusedDatabaseIds(Duration maxAge) {
        long nowNanos = environment.ticker().read();
        refusalNanosByDatabaseId.values().removeIf(refusalNanos -> nowNanos - refusalNanos > maxAge.toNanos());
        return refusalNanosByDatabaseId.keySet();
    }

    /**
     * Registers the next incarnation if this one was evicted, or was replaced by a process that no longer runs. Throws 57P03 while
     * that process runs. One thread calls this, once per heartbeat interval.
     */
    public void rejoinIfEvicted() {
        if (topology.isUp(node)) {
            return;
        }
        Optional<NodeRecord> endedSuccessor = findEndedSuccessor();
        Topology updated = catalog.updateTopology(current -> {
            if (current.isReplaced(node)
                    && !endedSuccessor.equals(
                            Optional.ofNullable(current.nodes().get(address.nodeId())))) {
                throw Catalog.createReplacedError(address.nodeId());
            }
            return current.registerNode(address, node.processToken());
        });
        node = Objects.requireNonNull(updated.nodes().get(address.nodeId()));
        int earlierFailureCount = failureCount.getAndIncrement();
        stableAtNanos = node.recovered()
                ? computeStableTime(earlierFailureCount)
                : environment.ticker().read();
        LOG.warn("node {} was evicted and has rejoined as incarnation {}", address.nodeId(), node.incarnation());
        installTopology(updated);
        listeners.forEach(Runnable::run);
    }

    /** Returns the process that has replaced this one, if it has stopped or its heartbeat has been unchanged for two failure timeouts. */
    private Optional<NodeRecord> findEndedSuccessor() {
        Topology current = topology;
        // The count restarts if the read fails, since the successor may lack storage too.
        int previousCount = silentSuccessorReadCount;
        silentSuccessorReadCount = 0;
        if (!current.isReplaced(node)) {
            return Optional.empty();
        }
        NodeRecord successor = Objects.requireNonNull(current.nodes().get(address.nodeId()));
        SuccessorState state = new SuccessorState(successor.incarnation(), catalog.findHeartbeat(address.nodeId()));
        silentSuccessorReadCount = state.equals(successorState) ? previousCount + 1 : 0;
        successorState = state;
        CommitOptions options = environment.options();
        return successor.state() == NodeRecord.State.STOPPED
                        || silentSuccessorReadCount
                                >= 2 * options.failureTimeout().dividedBy(options.heartbeatInterval())
                ? Optional.of(successor)
                : Optional.empty();
    }

    /** The wait doubles with each failure, so that a flapping node does not keep interrupting writes. */
    private long computeStableTime(int earlierFailureCount) {
        return environment.ticker().read()
                + (environment.options().stabilityPeriod().toNanos()
                        << Math.min(earlierFailureCount, MAX_BACKOFF_DOUBLINGS));
    }

    /** Returns whether a node of another group has taken a lease that belongs here, without an eviction. */
    private boolean hasLostLease(Topology newTopology) {
        return newTopology.isUp(node)
                && topology.databases().values().stream()
                        .filter(database -> database.lease().isHeldBy(node))
                        .flatMap(database ->
                                Stream.ofNullable(newTopology.databases().get(database.id())))
                        .anyMatch(database -> database.preferredGroup().equals(address.groupName())
                                && !database.lease().groupName().equals(address.groupName()));
    }

    private void installTopology(Topology newTopology) {
        environment.getClusterFormat().raiseVersion(newTopology.formatVersion());
        synchronized (this) {
            if (newTopology.revision() <= topology.revision()) {
                return;
            }
            if (hasLostLease(newTopology)) {
                stableAtNanos = computeStableTime(failureCount.getAndIncrement());
            }
            topology = newTopology;
        }
        listeners.forEach(Runnable::run);
    }
}
