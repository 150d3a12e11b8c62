package io.wharf.commit.owner;

import com.google.protobuf.ByteString;
import io.wharf.catalog.Catalog;
import io.wharf.catalog.DatabaseRecord;
import io.wharf.catalog.Heartbeat;
import io.wharf.catalog.NodeRecord;
import io.wharf.catalog.Topology;
import io.wharf.commit.log.Messages;
import io.wharf.commit.node.CommitEnvironment;
import io.wharf.commit.node.Membership;
import io.wharf.commit.node.PeerMethod;
import io.wharf.commit.node.Peers;
import io.wharf.commit.node.ReachabilityVote;
import io.wharf.commit.proto.PingResponse;
import io.wharf.commit.replica.Replica;
import io.wharf.commit.replica.Replicas;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the leases of a watched owner that cannot serve, well before it is evicted. The owner keeps its sessions and locks, so a
 * wrong decision costs only a fence. A write that reaches storage may be late or unacknowledged, so it protects the owner only if the owner does not
 * report blocked writes, and no majority finds it unreachable. Slow storage leaves the decision to {@link FailureDetector}. One thread uses it.
 */
public final class StandbyTakeover {
    private static final Logger LOG = LoggerFactory.getLogger(StandbyTakeover.class);

    /** The timeout grows by this multiple of the response delays of the two nodes. */
    private static final int RESPONSE_DELAY_FACTOR = 5;

    /** The owner's writes in flight have reached storage after one part in this many of the timeout. */
    private static final int BASELINE_DIVISOR = 5;

    private static final int MAX_COMPARED_LOG_COUNT = 4;

    /** What an owner has written to storage: its heartbeat, and the versions of a few of its active databases. */
    private record Progress(Optional<Heartbeat> heartbeat, List<Replica> replicas, List<Long> versions) {}

    private static final class Watch {
        final AtomicBoolean responded = new AtomicBoolean();

        /** The last heartbeat that storage has acknowledged to the owner, according to its responses. */
        final AtomicLong heartbeatSequence = new AtomicLong();

        /** The value of {@link #silentNanos} at the last response that reported blocked writes. */
        volatile long blockedAtSilentNanos;

        /** Whether a majority cannot reach the owner. The vote starts with each {@link #baseline}. */
        CompletableFuture<Boolean> unreachable = CompletableFuture.completedFuture(false);

        /** False until the first response, and from when a silent owner has proved active until the next. */
        boolean armed;

        /** Without the time in which this node was paused. */
        volatile long silentNanos;

        @Nullable
        Progress baseline;
    }

    private final Catalog catalog;
    private final Membership membership;
    private final Peers peers;
    private final Replicas replicas;
    private final LeaseTransfers transfers;
    private final CommitEnvironment environment;
    private final long timeoutNanos;
    private final Map<NodeRecord, Watch> watches = new HashMap<>();
    private long checkedAtNanos;

    public StandbyTakeover(
            Catalog catalog,
            Membership membership,
            Peers peers,
            Replicas replicas,
            LeaseTransfers transfers,
            CommitEnvironment environment) {
        this.catalog = catalog;
        this.membership = membership;
        this.peers = peers;
        this.replicas = replicas;
        this.transfers = transfers;
        this.environment = environment;
        this.timeoutNanos = environment.options().getStandbyTimeout().toNanos();
        this.checkedAtNanos = environment.ticker().read();
    }

    /** Pings each watched node that owns a database which this node has loaded, and takes those databases if it is inactive. */
    public void checkOwners() {
        long nowNanos = environment.ticker().read();
        long elapsedNanos = Math.min(nowNanos - checkedAtNanos, timeoutNanos / BASELINE_DIVISOR);
        checkedAtNanos = nowNanos;
        Topology topology = membership.getTopology();
        Map<NodeRecord, Integer> ranks = membership.rankWatchedNodes(topology);
        watches.keySet().retainAll(ranks.keySet());
        ranks.forEach((owner, rank) -> {
            List<DatabaseRecord> databases = topology.listHeldDatabases(owner).stream()
                    .filter(database -> findLoadedReplica(database).isPresent())
                    .toList();
            if (databases.isEmpty()) {
                watches.remove(owner);
                return;
            }
            Watch watch = watches.computeIfAbsent(owner, _ -> new Watch());
            recordSilence(watch, elapsedNanos);
            sendPing(owner, watch);
            if (isInactive(owner, rank, watch, databases)) {
                LOG.warn(
                        "taking {} databases of node {}: it has been inactive for {} ms",
                        databases.size(),
                        owner.getNodeId(),
                        TimeUnit.NANOSECONDS.toMillis(watch.silentNanos));
                transfers.takeBatch(databases);
            }
        });
    }

    private Optional<Replica> findLoadedReplica(DatabaseRecord database) {
        return Optional.ofNullable(replicas.getReplicas().get(database.id()))
                .filter(replica -> replica.isLoaded() && !replica.getFollower().isOverLimit());
    }

    private void recordSilence(Watch watch, long elapsedNanos) {
        boolean responded = watch.responded.getAndSet(false);
        boolean isStorageSlow = membership.getWriteProbe().getLastWriteAgeNanos()
                > environment.options().heartbeatInterval().toNanos() + timeoutNanos / 3;
        watch.armed |= responded;
        if (responded || isStorageSlow || !watch.armed) {
            watch.silentNanos = 0;
            watch.blockedAtSilentNanos = 0;
            watch.baseline = null;
        } else {
            long previousNanos = watch.silentNanos;
            watch.silentNanos = previousNanos + elapsedNanos;
        }
    }

    /** The response of an owner that is cut off from storage does not count. */
    private void sendPing(NodeRecord owner, Watch watch) {
        var _ = peers.callPeer(
                        owner,
                        PeerMethod.PING,
                        ByteString.EMPTY,
                        environment.options().failureTimeout())
                .thenAccept(payload -> {
                    PingResponse response = Messages.parseMessage(PingResponse.parser(), payload);
                    long sequence = response.getHeartbeatSequence();
                    if (watch.heartbeatSequence.getAndAccumulate(sequence, Math::max) < sequence
                            || !response.getWritesBlocked()) {
                        watch.responded.set(true);
                    } else {
                        watch.blockedAtSilentNanos = watch.silentNanos;
                    }
                });
    }

    private boolean isInactive(NodeRecord owner, int rank, Watch watch, List<DatabaseRecord> databases) {
        Progress baseline = watch.baseline;
        if (baseline == null) {
            if (watch.silentNanos >= timeoutNanos / BASELINE_DIVISOR) {
                watch.unreachable = ReachabilityVote.confirmUnreachable(
                        owner,
                        membership.getNode(),
                        membership.getTopology(),
                        peers,
                        environment.options().failureTimeout());
                watch.baseline = readProgress(
                        owner,
                        databases.stream()
                                .flatMap(database -> findLoadedReplica(database).stream())
                                .filter(replica -> replica.getFollower()
                                        .hasAdvancedWithin(environment.options().getStandbyTimeout()))
                                .limit(MAX_COMPARED_LOG_COUNT)
                                .toList());
            }
            return false;
        }
        if (!hasTimedOut(watch, rank, baseline)) {
            return false;
        }
        Progress progress = readProgress(owner, baseline.replicas());
        boolean isVotePending = !watch.unreachable.isDone();
        boolean suspected = progress.equals(baseline)
                || watch.silentNanos - watch.blockedAtSilentNanos <= timeoutNanos / BASELINE_DIVISOR
                || watch.unreachable.getNow(false);
        watch.armed = suspected || isVotePending;
        return suspected && hasTimedOut(watch, rank, progress) && !watch.responded.get();
    }

    private boolean hasTimedOut(Watch watch, int rank, Progress progress) {
        long delayNanos = membership.getResponseDelay().getDelayNanos()
                + progress.heartbeat().map(Heartbeat::responseDelayNanos).orElse(0L);
        return watch.silentNanos
                >= timeoutNanos
                        + rank * environment.options().heartbeatInterval().toNanos()
                        + RESPONSE_DELAY_FACTOR * delayNanos;
    }

    private Progress readProgress(NodeRecord owner, List<Replica> activeReplicas) {
        activeReplicas.forEach(Replica::confirmHead);
        return new Progress(
                catalog.findCurrentHeartbeat(owner),
                activeReplicas,
                activeReplicas.stream()
                        .map(replica -> replica.getHead().getVersion())
                        .toList());
    }
}
