package io.wharf.commit.owner;

import io.wharf.catalog.DatabaseRecord;
import io.wharf.catalog.NodeRecord;
import io.wharf.catalog.Topology;
import io.wharf.commit.node.CommitEnvironment;
import io.wharf.commit.node.Membership;
import io.wharf.commit.node.Peers;
import io.wharf.commit.replica.Replicas;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Moves leases to this node when no failure is involved: on request, back to the preferred group, and for balance. */
public final class LeaseTransfers {
    public static final Duration TAKEOVER_TIMEOUT = Duration.ofSeconds(30);

    private final Membership membership;
    private final Peers peers;
    private final Replicas replicas;
    private final Owners owners;
    private final LeaseBalancer balancer;

    public LeaseTransfers(
            Membership membership, Peers peers, Replicas replicas, Owners owners, CommitEnvironment environment) {
        this.balancer = new LeaseBalancer(environment);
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
                                && topology.chooseNode(self.getGroupName(), database.id())
                                        .equals(Optional.of(self))))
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

    private boolean isDisplaced(DatabaseRecord database) {
        String groupName = membership.getNode().getGroupName();
        return database.preferredGroup().equals(groupName)
                && !database.lease().groupName().equals(groupName);
    }

    private void takeLeases(List<DatabaseRecord> databases) {
        if (databases.isEmpty()) {
            return;
        }
        // Replaying while the old owner still serves leaves only the fence for the gap.
        databases.forEach(database -> replicas.openReplica(database.id()).confirmHead());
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
