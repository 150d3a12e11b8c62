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
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Offers each lease that this node has declined for lack of heap, or whose checkpoint it cannot read, to one node after another, until one has loaded the database and
 * taken it. If none does, this node spills the unflushed rows, or keeps trying to read.
 */
final class LeaseOffers {
    /** No further offer starts after this many response timeouts, since the database has no owner meanwhile. */
    private static final int OFFER_PERIOD_FACTOR = 4;

    private static final class Offer {
        final long startNanos;
        final List<NodeRecord> askedNodes = new ArrayList<>();
        CompletableFuture<?> call = CompletableFuture.completedFuture(null);

        Offer(long startNanos) {
            this.startNanos = startNanos;
        }
    }

    private final Membership membership;
    private final Peers peers;
    private final Replicas replicas;
    private final Owners owners;
    private final CommitEnvironment environment;
    private final Map<DatabaseRecord, Offer> offers = new HashMap<>();

    LeaseOffers(Membership membership, Peers peers, Replicas replicas, Owners owners, CommitEnvironment environment) {
        this.membership = membership;
        this.peers = peers;
        this.replicas = replicas;
        this.owners = owners;
        this.environment = environment;
    }

    /** Starts the calls that are due, without blocking. */
    synchronized void offerDeclinedLeases() {
        Topology topology = membership.getTopology();
        List<DatabaseRecord> databases = topology.getLiveDatabases().stream()
                .filter(database -> replicas.isDeclined(database) || owners.isUnableToLoad(database))
                .toList();
        offers.keySet().retainAll(databases);
        databases.forEach(database -> advanceOffer(
                offers.computeIfAbsent(
                        database, _ -> new Offer(environment.ticker().read())),
                database,
                topology));
    }

    private void advanceOffer(Offer offer, DatabaseRecord database, Topology topology) {
        if (!offer.call.isDone() && topology.isUp(offer.askedNodes.getLast())) {
            return;
        }
        if (!database.equals(membership.getTopology().databases().get(database.id()))) {
            return;
        }
        Optional<NodeRecord> candidate = topology.getUpNodes().stream()
                .filter(node ->
                        !offer.askedNodes.contains(node) && !database.lease().isHeldBy(node))
                .max(Comparator.comparing(node -> node.getGroupName().equals(database.preferredGroup())));
        long periodNanos =
                OFFER_PERIOD_FACTOR * environment.options().responseTimeout().toNanos();
        if (candidate.isPresent() && environment.ticker().read() - offer.startNanos < periodNanos) {
            offer.askedNodes.add(candidate.get());
            // The next step must see a lease that the candidate has taken.
            offer.call =
                    sendOffer(candidate.get(), database).thenCompose(_ -> membership.requestRefresh(Duration.ZERO));
        } else {
            // If even that fails, the offers start again.
            offers.remove(database);
            if (replicas.isDeclined(database)) {
                replicas.acceptDeclinedLease(database);
                owners.reconcileOwners();
            }
        }
    }

    /** The ping keeps a silent node from delaying the next offer by the timeout of a takeover. */
    private CompletableFuture<?> sendOffer(NodeRecord node, DatabaseRecord database) {
        return peers.callPeer(
                        node,
                        PeerMethod.PING,
                        ByteString.EMPTY,
                        environment.options().failureTimeout())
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
