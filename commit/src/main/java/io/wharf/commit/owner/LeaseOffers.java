package io.wharf.commit.owner;

import com.google.protobuf.ByteString;
import io.wharf.catalog.DatabaseRecord;
import io.wharf.catalog.NodeRecord;
import io.wharf.catalog.Topology;
import io.wharf.commit.node.CommitEnvironment;
import io.wharf.commit.node.Membership;
import io.wharf.commit.node.PeerMethod;
import io.wharf.commit.node.Peers;
import io.wharf.commit.replica.Replicas;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Offers each lease that this node has declined for lack of heap to one node after another, until one has loaded the database and
 * taken it. The rounds repeat after growing delays, and all but the first include this node.
 */
final class LeaseOffers {
    private static final int MIN_DELAY_HEARTBEAT_COUNT = 8;
    private static final int MAX_DELAY_DOUBLINGS = 4;

    private static final class Offer {
        final Set<NodeRecord> askedNodes = new HashSet<>();
        CompletableFuture<?> call = CompletableFuture.completedFuture(null);
        int roundIndex;
        long activeAtNanos;
    }

    private final Membership membership;
    private final Peers peers;
    private final Replicas replicas;
    private final CommitEnvironment environment;
    private final Map<DatabaseRecord, Offer> offers = new HashMap<>();

    LeaseOffers(Membership membership, Peers peers, Replicas replicas, CommitEnvironment environment) {
        this.membership = membership;
        this.peers = peers;
        this.replicas = replicas;
        this.environment = environment;
    }

    /** Starts the calls that are due, without blocking. */
    synchronized void offerDeclinedLeases() {
        Topology topology = membership.getTopology();
        List<DatabaseRecord> databases = topology.getLiveDatabases().stream()
                .filter(replicas::isDeclined)
                .toList();
        offers.keySet().retainAll(databases);
        databases.forEach(
                database -> advanceOffer(offers.computeIfAbsent(database, _ -> new Offer()), database, topology));
    }

    private void advanceOffer(Offer offer, DatabaseRecord database, Topology topology) {
        long nowNanos = environment.ticker().read();
        if (!offer.call.isDone()) {
            offer.activeAtNanos = nowNanos;
            return;
        }
        Optional<NodeRecord> candidate = topology.getUpNodes().stream()
                .filter(node -> !offer.askedNodes.contains(node)
                        && (offer.roundIndex > 0 || !database.lease().isHeldBy(node)))
                .max(Comparator.comparing(node -> node.getGroupName().equals(database.preferredGroup())));
        long minDelayNanos = MIN_DELAY_HEARTBEAT_COUNT
                * environment.options().heartbeatInterval().toNanos();
        if (candidate.isPresent()) {
            offer.askedNodes.add(candidate.get());
            offer.activeAtNanos = nowNanos;
            offer.call = sendOffer(candidate.get(), database);
        } else if (nowNanos - offer.activeAtNanos
                > (minDelayNanos << Math.min(offer.roundIndex, MAX_DELAY_DOUBLINGS))) {
            offer.askedNodes.clear();
            offer.roundIndex++;
        }
    }

    /** The ping keeps a silent node from delaying the next offer by the timeout of a takeover. */
    private CompletableFuture<?> sendOffer(NodeRecord node, DatabaseRecord database) {
        return peers.callPeer(
                        node,
                        PeerMethod.PING,
                        ByteString.EMPTY,
                        environment.options().responseTimeout())
                .thenCompose(_ -> peers.callPeer(
                        node,
                        PeerMethod.ADOPT_DECLINED_LEASE,
                        ByteString.copyFromUtf8(formatLeaseId(database)),
                        LeaseTransfers.TAKEOVER_TIMEOUT));
    }

    /** The id has the epoch, so that a late offer takes no lease from a node that has accepted it. */
    static String formatLeaseId(DatabaseRecord database) {
        return database.lease().epoch() + "@" + database.id();
    }
}
