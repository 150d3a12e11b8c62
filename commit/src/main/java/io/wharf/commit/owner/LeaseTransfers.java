package io.wharf.commit.owner;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.wharf.catalog.DatabaseRecord;
import io.wharf.catalog.NodeChooser;
import io.wharf.catalog.NodeRecord;
import io.wharf.catalog.Topology;
import io.wharf.commit.node.CommitEnvironment;
import io.wharf.commit.node.Membership;
import io.wharf.commit.node.PeerMethod;
import io.wharf.commit.node.Peers;
import io.wharf.commit.replica.Replicas;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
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
    private final CommitEnvironment environment;
    private volatile boolean leaving;

    public LeaseTransfers(
            Membership membership, Peers peers, Replicas replicas, Owners owners, CommitEnvironment environment) {
        this.nodeChooser = NodeChooser.createForGroup(membership.getNode().getGroupName());
        this.balancer = new LeaseBalancer(environment, nodeChooser);
        this.environment = environment;
        this.membership = membership;
        this.peers = peers;
        this.replicas = replicas;
        this.owners = owners;
    }

    /** Takes the databases that belong to this node once it is stable, and renews leases whose commit loop failed. */
    public void reclaimLeases() {
        Topology topology = membership.getTopology();
        NodeRecord self = membership.getNode();
        boolean stable = membership.isStable();
        takeLeases(topology.getLiveDatabases().stream()
                .filter(database -> owners.hasEnded(database)
                        || (stable
                                && isDisplaced(database)
                                && nodeChooser.chooseNode(topology, database).equals(Optional.of(self))))
                .toList());
        if (stable) {
            takeLeases(balancer.chooseDatabases(membership.getTopology(), self));
        }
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

    /** Takes the databases of {@code nodeId}, which is about to stop. */
    public void adoptLeasesOf(String nodeId) {
        takeLeases(membership.refreshTopology(Duration.ZERO).getLiveDatabases().stream()
                .filter(database -> database.lease().nodeId().equals(nodeId))
                .toList());
    }

    /** Stops taking leases, and waits a bounded time while the first watcher takes this node's. Some may remain. */
    public void handOverLeases() {
        leaving = true;
        NodeRecord self = membership.getNode();
        List<NodeRecord> watchers = membership.getTopology().getWatchers(self);
        if (!watchers.isEmpty() && !owners.getOwnedVersions().isEmpty() && peers.awaitResponse(watchers.getFirst())) {
            peers.callPeer(
                            watchers.getFirst(),
                            PeerMethod.ADOPT_LEASES,
                            ByteString.copyFromUtf8(self.getNodeId()),
                            HANDOVER_TIMEOUT)
                    .exceptionally(failure -> ByteString.EMPTY)
                    .join();
        }
    }

    private boolean isDisplaced(DatabaseRecord database) {
        String groupName = membership.getNode().getGroupName();
        return database.preferredGroup().equals(groupName)
                && !database.lease().groupName().equals(groupName);
    }

    private void takeLeases(List<DatabaseRecord> databases) {
        for (List<DatabaseRecord> batch : Lists.partition(databases, BATCH_LEASE_COUNT)) {
            if (leaving) {
                return;
            }
            takeBatch(batch);
            batch.forEach(database ->
                    owners.awaitTakeover(database.id(), environment.options().heartbeatInterval()));
        }
    }

    private void takeBatch(List<DatabaseRecord> databases) {
        // Replaying while the old owner still serves leaves only the fence for the gap.
        var _ = databases.stream()
                .map(database -> replicas.openReplica(database.id()))
                .gather(Gatherers.mapConcurrent(BATCH_LEASE_COUNT, replica -> {
                    replica.confirmHead();
                    return replica;
                }))
                .toList();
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
