package io.wharf.commit.node;

import com.google.common.base.Ticker;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.wharf.catalog.Catalog;
import io.wharf.catalog.DatabaseRecord;
import io.wharf.catalog.Heartbeat;
import io.wharf.catalog.NodeRecord;
import io.wharf.catalog.Topology;
import io.wharf.commit.log.Messages;
import io.wharf.commit.proto.PingResponse;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.common.rpc.RpcException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Watches the few nodes for which this node is a ranked watcher, and the owners at which its writes fail. It evicts one that refuses connections, has stopped
 * renewing, writes far slower than this node, or is unreachable from both this node and a witness. All times are on
 * this node's clock. A wrong eviction costs a takeover, never a commit.
 */
public final class FailureDetector {
    private static final Logger LOG = LoggerFactory.getLogger(FailureDetector.class);
    static final ByteString UNREACHABLE = ByteString.copyFromUtf8("unreachable");

    /** A pause of the owner, or the end of a slow period of storage itself, causes fewer slow reports than this. */
    private static final int MIN_SLOW_REPORT_COUNT = 6;

    private static final int SLOW_REPORTS_PER_RANK = 2;

    private static final int MAX_CONCURRENT_READS = 32;

    /** A node that has refused every connection may be behind a firewall, so it must also miss this many heartbeats. */
    static final int MISSED_HEARTBEAT_COUNT = 3;

    /** A node that reports saturation may miss pings for this many failure timeouts. */
    private static final int SATURATION_TIMEOUT_FACTOR = 3;

    /** An exiting process may accept and reset a few connections before its port closes. */
    private static final int MAX_EXIT_PING_COUNT = 3;

    private enum Failure {
        CONNECTION_REFUSED("it refuses connections"),
        RENEWAL_TIMEOUT("it has stopped renewing its leases"),
        SLOW_WRITES("it writes to storage far slower than this node"),
        UNREACHABLE_FROM_PEERS("its peers cannot reach it");

        final String description;

        Failure(String description) {
            this.description = description;
        }
    }

    /** What this node has observed of one incarnation of another. */
    private static final class Watch {
        long heartbeatSequence;

        /** The consecutive ping responses that reported a write probe far slower than this node's. */
        int slowReportCount;

        /** This node's replay of the slow node's logs. */
        @Nullable
        CompletableFuture<?> preload;

        final AtomicReference<@Nullable PingResponse> unreadResponse = new AtomicReference<>();

        /** How long the heartbeat has been unchanged, without the time in which storage may have been down. */
        long unchangedNanos;

        /** Whether a slow read has reset {@link #unchangedNanos} since the heartbeat last changed. */
        boolean wasReset;

        /** Whether the last heartbeat that was read reported saturation. */
        boolean saturated;

        /** The last durable heartbeat according to a ping response. */
        volatile long reportedHeartbeatSequence;

        boolean readFailed;
        long readAtNanos;
        Map<String, Long> ownedVersions = Map.of();
        final Map<String, Long> commitNanosByDatabaseId = new HashMap<>();
        volatile boolean wasReached;

        /** The last time at which a witness reached the node. */
        volatile long witnessedAtNanos;

        volatile long reachedAtNanos;
        /** The last time at which a ping ended in any way but a refused connection. */
        volatile long notRefusedAtNanos;

        volatile boolean refused;
        volatile boolean confirmedUnreachable;

        Watch(long nowNanos) {
            witnessedAtNanos = nowNanos;
            readAtNanos = nowNanos;
            reachedAtNanos = nowNanos;
            notRefusedAtNanos = nowNanos;
        }

        /** Forgets what this node may have observed through a fault of its own. */
        void clearEvidence() {
            unchangedNanos = 0;
            slowReportCount = 0;
            wasReached = false;
            confirmedUnreachable = false;
        }
    }

    private final Catalog catalog;
    private final Membership membership;
    private final Peers peers;
    private final Consumer<NodeRecord> databasePreloader;
    private final CommitOptions options;
    private final Ticker ticker;
    private final ClusterClock clock;
    private final Executor executor;
    private final PartitionGuard partitionGuard;
    private final AtomicBoolean evicting = new AtomicBoolean();
    private final Map<NodeRecord, Watch> watches = new ConcurrentHashMap<>();
    private volatile Map<NodeRecord, Integer> ranks = Map.of();
    private Set<NodeRecord> pingedNodes = Set.of();
    private long rankedRevision;
    private long watcherIncarnation;
    private long registeredAtNanos;
    private long watchAllUntilNanos;

    public FailureDetector(
            Catalog catalog,
            Membership membership,
            Peers peers,
            Consumer<NodeRecord> databasePreloader,
            CommitEnvironment environment,
            Executor executor) {
        this.databasePreloader = databasePreloader;
        this.executor = executor;
        this.catalog = catalog;
        this.membership = membership;
        this.peers = peers;
        this.options = environment.options();
        this.ticker = environment.ticker();
        this.clock = environment.clock();
        this.watchAllUntilNanos = ticker.read();
        this.partitionGuard = new PartitionGuard(membership.getTopology(), environment);
        peers.setControlDisconnectListener(this::handleDisconnect);
    }

    /** Lets a standby evict a crashed node at once, instead of at the next check. */
    private void handleDisconnect(String nodeId) {
        NodeRecord node = membership.getTopology().nodes().get(nodeId);
        Watch watch = node == null ? null : watches.get(node);
        if (node != null && watch != null && watch.wasReached && ranks.getOrDefault(node, -1) == 0) {
            evictIfRefused(node, MAX_EXIT_PING_COUNT);
        }
    }

    /** If the eviction fails, a later check repeats it. */
    private void evictIfRefused(NodeRecord node, int remainingPingCount) {
        var _ = peers.callPeer(node, PeerMethod.PING, ByteString.EMPTY, options.responseTimeout())
                .whenCompleteAsync(
                        (_, failure) -> {
                            if (failure instanceof RpcException e
                                    && e.getReason() == RpcException.Reason.CONNECTION_REFUSED) {
                                evictNodes(
                                        Map.of(node, Failure.CONNECTION_REFUSED),
                                        (_, _) -> false,
                                        membership.getNode());
                            } else if (failure != null && remainingPingCount > 1) {
                                evictIfRefused(node, remainingPingCount - 1);
                            }
                        },
                        executor);
    }

    /** Serves {@link PeerMethod#PROBE_NODE}. */
    public CompletableFuture<ByteString> probeNode(String nodeId) {
        NodeRecord node = membership.getTopology().nodes().get(nodeId);
        return node == null
                ? CompletableFuture.completedFuture(ByteString.EMPTY)
                : pingNode(node, options.heartbeatInterval().multipliedBy(3).dividedBy(2))
                        .handle((_, failure) -> failure == null ? ByteString.EMPTY : UNREACHABLE);
    }

    /** Examines each watched node once. One thread calls this, twice per heartbeat interval. */
    public void checkNodes() {
        Topology topology = membership.getTopology();
        NodeRecord self = membership.getNode();
        if (!topology.isUp(self) || self.incarnation() != watcherIncarnation) {
            watches.values().forEach(Watch::clearEvidence);
            registeredAtNanos = ticker.read();
            watcherIncarnation = self.incarnation();
        }
        if (!topology.isUp(self)) {
            return;
        }
        if (topology.revision() != rankedRevision) {
            rankedRevision = topology.revision();
            ranks = membership.rankWatchedNodes(topology);
            partitionGuard.recordTopology(topology);
        }
        List<DatabaseRecord> refusedDatabases =
                membership.listRefusedDatabaseIds(options.failureTimeout().multipliedBy(3)).stream()
                        .flatMap(databaseId ->
                                Stream.ofNullable(topology.databases().get(databaseId)))
                        .toList();
        Set<NodeRecord> refusingOwners = refusedDatabases.stream()
                .flatMap(database -> topology.findHolder(database.lease()).stream())
                .filter(owner -> !owner.equals(self))
                .collect(ImmutableSet.toImmutableSet());
        Set<NodeRecord> previouslyPingedNodes = pingedNodes;
        pingedNodes = Sets.union(ranks.keySet(), refusingOwners).immutableCopy();
        List<NodeRecord> nodes = listWatchedNodes(topology, self);
        watches.keySet().retainAll(new HashSet<>(nodes));
        nodes.forEach(node -> watches.computeIfAbsent(node, _ -> new Watch(ticker.read())));
        Sets.difference(pingedNodes, previouslyPingedNodes)
                .forEach(node -> getWatch(node).reachedAtNanos = ticker.read());
        pingedNodes.forEach(node -> sendPing(node, getWatch(node)));
        readHeartbeats(nodes);
        Map<NodeRecord, Failure> failures = new LinkedHashMap<>();
        nodes.forEach(node -> findFailure(node).ifPresent(failure -> failures.put(node, failure)));
        boolean reachesMajority = !failures.isEmpty() && partitionGuard.reachesMajority(self);
        BiPredicate<NodeRecord, Topology> keepsLeases =
                (node, current) -> failures.get(node) == Failure.UNREACHABLE_FROM_PEERS
                        && partitionGuard.hasGainedLease(node, current)
                        && !(reachesMajority && refusingOwners.contains(node));
        if (refusingOwners.stream().anyMatch(owner -> keepsLeases.test(owner, topology))) {
            pingOtherNodes(topology, self);
        }
        failures.keySet().removeIf(node -> keepsLeases.test(node, topology));
        if (failures.isEmpty()) {
            takeIdleLeases(refusedDatabases, topology, self);
        } else {
            evictNodes(failures, keepsLeases, self);
        }
    }

    /** If a watched node is silent, the watchers of other nodes may be too, so all heartbeats are timed for a while. */
    private List<NodeRecord> listWatchedNodes(Topology topology, NodeRecord self) {
        long timeoutNanos = options.failureTimeout().toNanos();
        boolean hasSilentNode = ranks.keySet().stream()
                .map(watches::get)
                .anyMatch(watch -> watch != null && watch.unchangedNanos >= timeoutNanos / 2);
        if (hasSilentNode) {
            watchAllUntilNanos = ticker.read() + 2 * timeoutNanos;
        }
        return ticker.read() - watchAllUntilNanos < 0
                ? topology.getUpNodes().stream()
                        .filter(node -> !node.equals(self))
                        .toList()
                : List.copyOf(pingedNodes);
    }

    private static boolean hasExceededHeapLimit(CompletableFuture<?> preload) {
        return preload.isCompletedExceptionally()
                && preload.exceptionNow() instanceof WharfException failure
                && failure.getSqlState() == SqlState.INSUFFICIENT_RESOURCES;
    }

    private Watch getWatch(NodeRecord node) {
        return Objects.requireNonNull(watches.get(node));
    }

    /** The responses show whether this node reaches a majority. */
    private void pingOtherNodes(Topology topology, NodeRecord self) {
        for (NodeRecord node : topology.getUpNodes()) {
            if (!node.equals(self) && !pingedNodes.contains(node)) {
                var _ = pingNode(node, options.failureTimeout());
            }
        }
    }

    /** Does nothing during another eviction by this node, because competing writes of the topology delay each other. */
    private void evictNodes(
            Map<NodeRecord, Failure> failures, BiPredicate<NodeRecord, Topology> keepsLeases, NodeRecord self) {
        if (evicting.compareAndSet(false, true)) {
            try {
                Topology topology = storeEvictions(failures, keepsLeases, self);
                failures.forEach((node, failure) -> {
                    if (topology.nodes().getOrDefault(node.getNodeId(), node).state() != NodeRecord.State.STOPPED) {
                        LOG.warn("evicting node {}: {}", node.getNodeId(), failure.description);
                        peers.notifyTopologyChange(node);
                    }
                });
            } finally {
                evicting.set(false);
            }
        }
    }

    private Topology storeEvictions(
            Map<NodeRecord, Failure> failures, BiPredicate<NodeRecord, Topology> keepsLeases, NodeRecord self) {
        return membership.updateTopology(current -> {
            Topology updated = current;
            for (Map.Entry<NodeRecord, Failure> entry : failures.entrySet()) {
                if (keepsLeases.test(entry.getKey(), current)) {
                    continue;
                }
                updated = entry.getValue() == Failure.CONNECTION_REFUSED
                        ? updated.evictCrashedNode(entry.getKey(), self)
                        : updated.evictNode(entry.getKey(), self);
            }
            return updated;
        });
    }

    /**
     * Without a majority, nothing shows which side of a partition the clients reach, except their writes. So this node takes a database
     * whose writes fail here, if its unreachable owner commits none either.
     */
    private void takeIdleLeases(List<DatabaseRecord> refusedDatabases, Topology topology, NodeRecord self) {
        long timeoutNanos = options.failureTimeout().toNanos();
        List<DatabaseRecord> databases = new ArrayList<>();
        for (DatabaseRecord database : refusedDatabases) {
            if (topology.findHolder(database.lease())
                    .filter(pingedNodes::contains)
                    .map(this::getWatch)
                    .filter(watch -> watch.readAtNanos - watch.reachedAtNanos
                                    >= (watch.saturated ? SATURATION_TIMEOUT_FACTOR : 2) * timeoutNanos
                            && watch.readAtNanos - watch.witnessedAtNanos >= timeoutNanos
                            && watch.readAtNanos
                                            - watch.commitNanosByDatabaseId.getOrDefault(
                                                    database.id(), watch.readAtNanos)
                                    >= timeoutNanos)
                    .isPresent()) {
                LOG.warn("taking database {}: its owner is unreachable and commits nothing", database.name());
                databases.add(database);
            }
        }
        if (!databases.isEmpty()) {
            membership.updateTopology(current -> current.isUp(self)
                    ? current.updateDatabases(databases::contains, database -> database.transferLease(self))
                    : current);
            databases.forEach(database -> membership.clearRefusedWrite(database.id()));
        }
    }

    private Optional<Failure> findFailure(NodeRecord node) {
        Watch watch = getWatch(node);
        int rank = ranks.getOrDefault(node, Topology.WATCHER_COUNT);
        long rankDelayNanos = rank * options.heartbeatInterval().toNanos();
        if (watch.refused
                && ticker.read() - watch.notRefusedAtNanos >= rankDelayNanos
                && (watch.wasReached
                        || watch.unchangedNanos
                                >= MISSED_HEARTBEAT_COUNT
                                                * options.heartbeatInterval().toNanos()
                                        + 2 * rankDelayNanos)) {
            return Optional.of(Failure.CONNECTION_REFUSED);
        }
        compareWriteSpeed(node, watch);
        if (watch.slowReportCount >= MIN_SLOW_REPORT_COUNT + SLOW_REPORTS_PER_RANK * rank) {
            // A slow owner still commits, so it keeps its leases during the replay.
            if (watch.preload == null) {
                watch.preload = CompletableFuture.runAsync(() -> databasePreloader.accept(node), executor);
            }
            if (watch.preload.isDone() && !hasExceededHeapLimit(watch.preload)) {
                return Optional.of(Failure.SLOW_WRITES);
            }
        } else if (watch.preload != null && watch.preload.isDone()) {
            watch.preload = null;
        }
        long timeoutNanos = options.failureTimeout().toNanos() + rankDelayNanos;
        if (watch.unchangedNanos >= timeoutNanos) {
            return Optional.of(Failure.RENEWAL_TIMEOUT);
        }
        long silenceNanos = watch.readAtNanos - watch.reachedAtNanos;
        if (pingedNodes.contains(node)
                && silenceNanos >= timeoutNanos - options.heartbeatInterval().toNanos()) {
            if (watch.confirmedUnreachable
                    && Math.min(silenceNanos, watch.readAtNanos - registeredAtNanos)
                            >= timeoutNanos * (watch.saturated ? SATURATION_TIMEOUT_FACTOR : 1)) {
                return Optional.of(Failure.UNREACHABLE_FROM_PEERS);
            }
            askWitness(node, watch);
        }
        return Optional.empty();
    }

    /** Reads only the heartbeats whose renewal no ping response has reported. */
    private void readHeartbeats(List<NodeRecord> nodes) {
        List<NodeRecord> dueNodes = new ArrayList<>();
        for (NodeRecord node : nodes) {
            Watch watch = getWatch(node);
            long reportedSequence = watch.reportedHeartbeatSequence;
            if (reportedSequence > watch.heartbeatSequence) {
                recordSequence(watch, reportedSequence);
            } else if (ticker.read() - watch.readAtNanos
                    >= options.heartbeatInterval().toNanos()) {
                dueNodes.add(node);
            }
        }
        List<Optional<Heartbeat>> heartbeats = new ArrayList<>();
        // Virtual threads would wait behind the node's sessions.
        for (List<NodeRecord> batch : Lists.partition(dueNodes, MAX_CONCURRENT_READS)) {
            List<CompletableFuture<Optional<Heartbeat>>> reads = batch.stream()
                    .map(node -> CompletableFuture.supplyAsync(
                            () -> catalog.findHeartbeat(node.getNodeId())
                                    .filter(found -> found.incarnation() == node.incarnation()),
                            executor))
                    .toList();
            try {
                reads.forEach(read -> heartbeats.add(read.join()));
            } catch (CompletionException e) {
                watches.values().forEach(watch -> watch.readFailed = true);
                throw e.getCause() instanceof RuntimeException cause ? cause : e;
            }
        }
        for (int index = 0; index < dueNodes.size(); index++) {
            recordHeartbeat(getWatch(dueNodes.get(index)), heartbeats.get(index));
        }
    }

    private void recordSequence(Watch watch, long sequence) {
        long nowNanos = ticker.read();
        long gapNanos = nowNanos - watch.readAtNanos;
        long maxGapNanos = options.failureTimeout().toNanos() / 2;
        // After a storage outage or a pause of this node, the silence says nothing about the watched node. Storage that
        // answers
        // slowly again and again is not down.
        boolean interrupted = gapNanos > maxGapNanos && (watch.readFailed || !watch.wasReset);
        boolean renewed = sequence > watch.heartbeatSequence;
        if (interrupted) {
            watch.reachedAtNanos = nowNanos;
        }
        watch.unchangedNanos = interrupted || renewed ? 0 : watch.unchangedNanos + Math.min(gapNanos, maxGapNanos);
        watch.wasReset = gapNanos > maxGapNanos || (watch.wasReset && !renewed);
        watch.readFailed = false;
        watch.heartbeatSequence = Math.max(watch.heartbeatSequence, sequence);
        watch.readAtNanos = nowNanos;
    }

    private void recordHeartbeat(Watch watch, Optional<Heartbeat> heartbeat) {

        recordSequence(watch, heartbeat.map(Heartbeat::sequence).orElse(0L));
        watch.saturated = heartbeat
                .filter(found -> ResponseDelay.isSaturated(found, options))
                .isPresent();
        Map<String, Long> versions = heartbeat.map(Heartbeat::ownedVersions).orElse(Map.of());
        watch.commitNanosByDatabaseId.keySet().retainAll(versions.keySet());
        versions.forEach((databaseId, version) -> {
            if (!version.equals(watch.ownedVersions.get(databaseId))) {
                watch.commitNanosByDatabaseId.put(databaseId, watch.readAtNanos);
            }
        });
        watch.ownedVersions = versions;
    }

    private void compareWriteSpeed(NodeRecord node, Watch watch) {
        PingResponse response = watch.unreadResponse.getAndSet(null);
        if (response != null) {
            boolean slow = response.getSlowWriteNanos() > 0
                    && membership.getTopology().getLiveDatabases().stream()
                            .anyMatch(database -> database.lease().isHeldBy(node))
                    && membership.getWriteProbe().isFasterThan(response.getSlowWriteNanos());
            watch.slowReportCount = slow ? watch.slowReportCount + 1 : 0;
        }
    }

    /** A late response still proves that an overloaded node is reachable, so the ping waits for the failure timeout. */
    private void sendPing(NodeRecord node, Watch watch) {
        var _ = pingNode(node, options.failureTimeout()).whenComplete((response, failure) -> {
            long nowNanos = ticker.read();
            watch.refused = failure != null
                    && failure.getCause() instanceof RpcException e
                    && e.getReason() == RpcException.Reason.CONNECTION_REFUSED;
            if (!watch.refused) {
                watch.notRefusedAtNanos = nowNanos;
            }
            if (failure == null) {
                watch.reachedAtNanos = nowNanos;
                watch.wasReached = true;
                watch.confirmedUnreachable = false;
                watch.unreadResponse.set(response);
                if (response.getProcessToken() == node.processToken()) {
                    watch.reportedHeartbeatSequence = response.getHeartbeatSequence();
                }
            }
        });
    }

    /** A witness distinguishes an unreachable node from a broken link or an isolated watcher. */
    private void askWitness(NodeRecord node, Watch watch) {
        List<NodeRecord> witnesses = membership.getTopology().getUpNodes().stream()
                .filter(other -> !other.equals(node) && !other.equals(membership.getNode()))
                .toList();
        if (!witnesses.isEmpty()) {
            var _ = peers.callPeer(
                            witnesses.get(ThreadLocalRandom.current().nextInt(witnesses.size())),
                            PeerMethod.PROBE_NODE,
                            ByteString.copyFromUtf8(node.getNodeId()),
                            options.failureTimeout())
                    .thenAccept(response -> {
                        watch.confirmedUnreachable = response.equals(UNREACHABLE);
                        if (!watch.confirmedUnreachable) {
                            watch.witnessedAtNanos = ticker.read();
                        }
                    });
        }
    }

    private CompletableFuture<PingResponse> pingNode(NodeRecord node, Duration timeout) {
        long startNanos = ticker.read();
        return peers.callPeer(node, PeerMethod.PING, ByteString.EMPTY, timeout).thenApply(payload -> {
            partitionGuard.recordResponse(node);
            PingResponse response = Messages.parseMessage(PingResponse.parser(), payload);
            if (TimeUnit.NANOSECONDS.toMicros(ticker.read() - startNanos) < ClusterClock.TOLERANCE_MICROS / 2) {
                clock.recordPeerTime(node.getNodeId(), response.getEpochMicros());
            }
            return response;
        });
    }
}
