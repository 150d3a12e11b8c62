package io.wharf.commit.owner;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.wharf.catalog.Catalog;
import io.wharf.catalog.DatabaseRecord;
import io.wharf.catalog.NodeChooser;
import io.wharf.catalog.NodeRecord;
import io.wharf.catalog.Topology;
import io.wharf.commit.node.CommitEnvironment;
import io.wharf.commit.node.Membership;
import io.wharf.commit.node.PeerMethod;
import io.wharf.commit.node.Peers;
import io.wharf.commit.replica.Replicas;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Gatherers;

/** Moves leases when no failure is involved: on request, back to the preferred group, for balance, and at shutdown. */
public final class LeaseTransfers {
    public static final Duration TAKEOVER_TIMEOUT = Duration.ofSeconds(30);

    /** The leases that move at once. Writes wait for their takeovers, which must end within the writers' grace period. */
    private static final int BATCH_LEASE_COUNT = 16;

    private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(10);

    private final Membership membership;
    private final Peers peers;
    private final Replicas replicas;
    private final Owners owners;
    private final NodeChooser nodeChooser;
    private final LeaseBalancer balancer;
    private final LeaseOffers offers;
    private final CommitEnvironment environment;
    private final Map<DatabaseRecord, Long> displacedSinceNanos = new ConcurrentHashMap<>();
    private volatile boolean warm;
    private volatile boolean leaving;

    public LeaseTransfers(
            Catalog catalog,
            Membership membership,
            Peers peers,
            Replicas replicas,
            Owners owners,
            CommitEnvironment environment) {
        this.nodeChooser = NodeChooser.createForGroup(membership.getNode().getGroupName());
        this.balancer = new LeaseBalancer(catalog, environment);
        this.offers = new LeaseOffers(membership, peers, replicas, owners, environment);
        this.environment = environment;
        this.membership = membership;
        this.peers = peers;
        this.replicas = replicas;
        this.owners = owners;
    }

    /** Lets the node take leases from running owners. */
    public void markWarm() {
        warm = true;
    }

    /** Takes the databases that belong to this node once it is warm and stable, and renews leases whose commit loop failed. */
    public void reclaimLeases() {
        Topology topology = membership.getTopology();
        NodeRecord self = membership.getNode();
        boolean stable = warm && membership.isStable();
        // A node that is cut off from the holder, in either direction, would interrupt the writes of the nodes that are
        // not.
        Map<NodeRecord, Boolean> pingResults = new HashMap<>();
        Predicate<DatabaseRecord> hasReachableHolder = database -> topology.findHolder(database.lease())
                .map(holder -> pingResults.computeIfAbsent(holder, this::exchangePings))
                .orElse(true);
        displacedSinceNanos
                .keySet()
                .removeIf(database ->
                        !stable || !database.equals(topology.databases().get(database.id())));
        takeLeases(topology.getLiveDatabases().stream()
                .filter(database -> owners.hasEnded(database)
                        || (stable
                                && isDisplaced(database)
                                && (nodeChooser.chooseNode(topology, database).equals(Optional.of(self))
                                        || isOverdue(topology, database))
                                && hasReachableHolder.test(database)))
                .toList());
        if (stable) {
            takeLeases(balancer.chooseDatabases(membership.getTopology(), self, owners::measureLoads).stream()
                    .filter(hasReachableHolder)
                    .toList());
        }
    }

    /** Returns whether the nodes that rank before this one, which may be draining or cut off, have had their time to take {@code database}. */
    private boolean isOverdue(Topology topology, DatabaseRecord database) {
        long nowNanos = environment.ticker().read();
        long elapsedNanos = nowNanos - displacedSinceNanos.computeIfAbsent(database, _ -> nowNanos);
        long rankDelayNanos = 2 * environment.options().stabilityPeriod().toNanos();
        return elapsedNanos >= rankDelayNanos
                && elapsedNanos
                        >= rankDelayNanos
                                * NodeChooser.rankOwners(topology, database).indexOf(membership.getNode());
    }

    private boolean exchangePings(NodeRecord node) {
        return peers.callPeer(
                        node,
                        PeerMethod.PING_CALLER,
                        ByteString.copyFromUtf8(membership.getNode().getNodeId()),
                        environment.options().responseTimeout().multipliedBy(2))
                .handle((_, failure) -> failure == null)
                .join();
    }

    /** Takes a database that prefers this node's group, and waits until it accepts writes or the takeover times out. */
    public void adoptDatabase(String databaseId) {
        DatabaseRecord database =
                membership.refreshTopology(Duration.ZERO).databases().get(databaseId);
        if (database != null && isDisplaced(database)) {
            takeLeases(List.of(database));
        }
        owners.awaitTakeover(databaseId, TAKEOVER_TIMEOUT);
    }

    /** Asks other nodes to take the leases for which this node lacks the heap. It does not block. */
    public void offerDeclinedLeases() {
        offers.offerDeclinedLeases();
    }

    /** Serves {@link PeerMethod#ADOPT_DECLINED_LEASE}. Throws 53000 if the database does not fit in this node's heap either. */
    public void adoptDeclinedLease(String leaseId) {
        membership.refreshTopology(Duration.ZERO).getLiveDatabases().stream()
                .filter(database -> LeaseOffers.formatLeaseId(database).equals(leaseId))
                .forEach(database -> replicas.runAdoption(database.id(), () -> takeLeases(List.of(database))));
    }

    /** Takes the databases of {@code nodeId}, which is about to stop. Throws 57P03 if this node is starting or stopping. */
    public void adoptLeasesOf(String nodeId) {
        if (!warm || leaving) {
            throw new WharfException(
                    SqlState.CANNOT_CONNECT_NOW,
                    "node %s is starting, stopping or slow"
                            .formatted(membership.getNode().getNodeId()));
        }
        takeLeases(membership.refreshTopology(Duration.ZERO).getLiveDatabases().stream()
                .filter(database -> database.lease().nodeId().equals(nodeId))
                .toList());
    }

    /** Reads the logs of the databases of {@code holder}, so that a takeover needs only the fences. */
    public void preloadDatabases(NodeRecord holder) {
        membership
                .getTopology()
                .listHeldDatabases(holder)
                .forEach(database -> replicas.openReplica(database.id()).confirmHead());
    }

    /** Stops taking leases, and waits a bounded time while its watchers, by rank, take those that they can load. Some may remain. */
    public void handOverLeases() {
        leaving = true;
        // A node that has just started to replace this one must be among the watchers.
        membership
                .requestRefresh(Duration.ZERO)
                .handle((_, _) -> true)
                .completeOnTimeout(
                        false, environment.options().heartbeatInterval().toNanos(), TimeUnit.NANOSECONDS)
                .join();
        NodeRecord self = membership.getNode();
        long deadlineNanos = System.nanoTime() + HANDOVER_TIMEOUT.toNanos();
        for (NodeRecord watcher : membership.getTopology().getWatchers(self)) {
            Duration timeout = Duration.ofNanos(deadlineNanos - System.nanoTime());
            if (owners.getOwnedVersions().isEmpty() || !timeout.isPositive()) {
                return;
            }
            if (peers.awaitResponse(watcher)
                    && peers.callPeer(
                                    watcher,
                                    PeerMethod.ADOPT_LEASES,
                                    ByteString.copyFromUtf8(self.getNodeId()),
                                    timeout)
                            .handle((_, failure) -> failure == null)
                            .join()) {
                return;
            }
        }
    }

    public void resumeTakingLeases() {
        leaving = false;
    }

    private boolean isDisplaced(DatabaseRecord database) {
        String groupName = membership.getNode().getGroupName();
        return database.preferredGroup().equals(groupName)
                && !database.lease().groupName().equals(groupName);
    }

    /** A database that cannot be read stays with its holder, and its error is thrown after the others have moved. */
    private void takeLeases(List<DatabaseRecord> databases) {
        Map<DatabaseRecord, WharfException> failures = new ConcurrentHashMap<>();
        for (List<DatabaseRecord> candidates : Lists.partition(databases, BATCH_LEASE_COUNT)) {
            if (leaving) {
                return;
            }
            // Replaying while the old owner still serves leaves only the fence for the gap.
            List<DatabaseRecord> batch = candidates.stream()
                    .gather(Gatherers.mapConcurrent(BATCH_LEASE_COUNT, database -> {
                        try {
                            replicas.openReplica(database.id()).confirmHead();
                        } catch (WharfException e) {
                            failures.put(database, e);
                        }
                        return database;
                    }))
                    .filter(database -> !failures.containsKey(database))
                    .toList();
            takeBatch(batch);
            batch.forEach(database ->
                    owners.awaitTakeover(database.id(), environment.options().heartbeatInterval()));
        }
        if (!failures.isEmpty()) {
            throw failures.values().iterator().next();
        }
    }

    /** Takes the leases of those of {@code databases} whose records are unchanged. */
    void takeBatch(List<DatabaseRecord> databases) {
        NodeRecord self = membership.getNode();
        Set<DatabaseRecord> expectedRecords = Set.copyOf(databases);
        Topology topology = membership.updateTopology(current -> current.isUp(self)
                ? current.updateDatabases(expectedRecords::contains, database -> database.transferLease(self))
                : current);
        databases.stream()
                .flatMap(database -> topology.findHolder(database.lease()).stream())
                .distinct()
                .forEach(peers::notifyTopologyChange);
    }
}
