package io.wharf.commit.node;

import com.google.common.base.Ticker;
import com.google.protobuf.ByteString;
import io.wharf.catalog.Catalog;
import io.wharf.catalog.Heartbeat;
import io.wharf.catalog.NodeRecord;
import io.wharf.catalog.Topology;
import io.wharf.commit.log.Messages;
import io.wharf.commit.proto.PingResponse;
import io.wharf.common.rpc.RpcException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Watches the few nodes for which this node is a ranked watcher, and evicts one that refuses connections, has stopped
 * renewing, writes far slower than this node, or is unreachable from both this node and a witness. All times are on
 * this node's clock. A wrong eviction costs a takeover, never a commit.
 */
public final class FailureDetector {
    private static final Logger LOG = LoggerFactory.getLogger(FailureDetector.class);
    private static final ByteString UNREACHABLE = ByteString.copyFromUtf8("unreachable");

    /** A pause of the owner, or the end of a slow period of storage itself, causes fewer slow reports than this. */
    private static final int MIN_SLOW_REPORT_COUNT = 6;

    private static final int SLOW_REPORTS_PER_RANK = 2;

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

        final AtomicReference<@Nullable PingResponse> unreadResponse = new AtomicReference<>();

        long renewedAtNanos;
        long readAtNanos;
        volatile long reachedAtNanos;
        /** The last time at which a ping ended in any way but a refused connection. */
        volatile long notRefusedAtNanos;

        volatile boolean refused;
        volatile boolean confirmedUnreachable;

        Watch(long nowNanos) {
            renewedAtNanos = nowNanos;
            readAtNanos = nowNanos;
            reachedAtNanos = nowNanos;
            notRefusedAtNanos = nowNanos;
        }
    }

    private final Catalog catalog;
    private final Membership membership;
    private final Peers peers;
    private final CommitOptions options;
    private final Ticker ticker;
    private final ClusterClock clock;
    private final Map<NodeRecord, Watch> watches = new HashMap<>();
    private Map<NodeRecord, Integer> ranks = Map.of();
    private long rankedRevision;

    public FailureDetector(Catalog catalog, Membership membership, Peers peers, CommitEnvironment environment) {
        this.catalog = catalog;
        this.membership = membership;
        this.peers = peers;
        this.options = environment.options();
        this.ticker = environment.ticker();
        this.clock = environment.clock();
    }

    /** Serves {@link PeerMethod#PROBE_NODE}. */
    public CompletableFuture<ByteString> probeNode(String nodeId) {
        NodeRecord node = membership.getTopology().nodes().get(nodeId);
        return node == null
                ? CompletableFuture.completedFuture(ByteString.EMPTY)
                : pingNode(node, options.heartbeatInterval().multipliedBy(2))
                        .handle((_, failure) -> failure == null ? ByteString.EMPTY : UNREACHABLE);
    }

    /** Examines each watched node once. One thread calls this, twice per heartbeat interval. */
    public void checkNodes() {
        Topology topology = membership.getTopology();
        NodeRecord self = membership.getNode();
        if (!topology.isUp(self)) {
            watches.clear();
            return;
        }
        if (topology.revision() != rankedRevision) {
            rankedRevision = topology.revision();
            ranks = topology.rankWatchedNodes(self);
            watches.keySet().retainAll(ranks.keySet());
        }
        ranks.forEach((node, rank) -> findFailure(node, rank).ifPresent(failure -> {
            LOG.warn("evicting node {}: {}", node.getNodeId(), failure.description);
            membership.updateTopology(current -> failure == Failure.CONNECTION_REFUSED
                    ? current.evictCrashedNode(node, self)
                    : current.evictNode(node, self));
            peers.notifyTopologyChange(node);
        }));
    }

    private Optional<Failure> findFailure(NodeRecord node, int rank) {
        Watch watch = watches.computeIfAbsent(node, _ -> new Watch(ticker.read()));
        long rankDelayNanos = rank * options.heartbeatInterval().toNanos();
        if (watch.refused && ticker.read() - watch.notRefusedAtNanos >= rankDelayNanos) {
            return Optional.of(Failure.CONNECTION_REFUSED);
        }
        sendPing(node, watch);
        if (ticker.read() - watch.readAtNanos >= options.heartbeatInterval().toNanos()) {
            readHeartbeat(node, watch);
        }
        compareWriteSpeed(node, watch);
        if (watch.slowReportCount >= MIN_SLOW_REPORT_COUNT + SLOW_REPORTS_PER_RANK * rank) {
            return Optional.of(Failure.SLOW_WRITES);
        }
        long timeoutNanos = options.failureTimeout().toNanos() + rankDelayNanos;
        if (watch.readAtNanos - watch.renewedAtNanos >= timeoutNanos) {
            return Optional.of(Failure.RENEWAL_TIMEOUT);
        }
        long silenceNanos = watch.readAtNanos - watch.reachedAtNanos;
        if (silenceNanos >= timeoutNanos - options.heartbeatInterval().toNanos()) {
            if (watch.confirmedUnreachable && silenceNanos >= timeoutNanos) {
                return Optional.of(Failure.UNREACHABLE_FROM_PEERS);
            }
            askWitness(node, watch);
        }
        return Optional.empty();
    }

    private void readHeartbeat(NodeRecord node, Watch watch) {
        Optional<Heartbeat> heartbeat =
                catalog.findHeartbeat(node.getNodeId()).filter(found -> found.incarnation() == node.incarnation());
        long sequence = heartbeat.map(Heartbeat::sequence).orElse(0L);
        long nowNanos = ticker.read();
        // After a storage outage or a pause of this node, the silence says nothing about the watched node.
        boolean interrupted =
                nowNanos - watch.readAtNanos > options.failureTimeout().toNanos() / 2;
        if (interrupted) {
            watch.reachedAtNanos = nowNanos;
        }
        if (interrupted || sequence != watch.heartbeatSequence) {
            watch.heartbeatSequence = sequence;
            watch.renewedAtNanos = nowNanos;
        }
        watch.readAtNanos = nowNanos;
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
                watch.confirmedUnreachable = false;
                watch.unreadResponse.set(response);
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
                    .thenAccept(response -> watch.confirmedUnreachable = response.equals(UNREACHABLE));
        }
    }

    private CompletableFuture<PingResponse> pingNode(NodeRecord node, Duration timeout) {
        long startNanos = ticker.read();
        return peers.callPeer(node, PeerMethod.PING, ByteString.EMPTY, timeout).thenApply(payload -> {
            PingResponse response = Messages.parseMessage(PingResponse.parser(), payload);
            if (TimeUnit.NANOSECONDS.toMicros(ticker.read() - startNanos) < ClusterClock.TOLERANCE_MICROS / 2) {
                clock.recordPeerTime(node.getNodeId(), response.getEpochMicros());
            }
            return response;
        });
    }
}
