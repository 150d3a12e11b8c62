package io.wharf.commit.owner;

import io.wharf.catalog.DatabaseRecord;
import io.wharf.catalog.NodeRecord;
import io.wharf.catalog.Topology;
import io.wharf.commit.node.CommitEnvironment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Chooses the databases that a node takes from busier nodes of its group. A database moves only to its rendezvous node,
 * so it cannot oscillate, and only once the topology has been unchanged for the stability period.
 */
final class LeaseBalancer {
    private final CommitEnvironment environment;
    private long observedRevision = -1;
    private long observedAtNanos;
    /** A revision in which this node has nothing to take. */
    private long balancedRevision = -1;

    LeaseBalancer(CommitEnvironment environment) {
        this.environment = environment;
    }

    synchronized List<DatabaseRecord> chooseDatabases(Topology topology, NodeRecord self) {
        long nowNanos = environment.ticker().read();
        if (topology.revision() != observedRevision) {
            observedRevision = topology.revision();
            observedAtNanos = nowNanos;
            return List.of();
        }
        if (topology.revision() == balancedRevision
                || nowNanos - observedAtNanos
                        < environment.options().stabilityPeriod().toNanos()) {
            return List.of();
        }
        List<DatabaseRecord> databases = topology.getLiveDatabases().stream()
                .filter(database -> database.preferredGroup().equals(self.getGroupName())
                        && database.lease().groupName().equals(self.getGroupName()))
                .toList();
        Map<String, Integer> leaseCounts = new HashMap<>();
        databases.forEach(database -> leaseCounts.merge(database.lease().nodeId(), 1, Integer::sum));
        List<DatabaseRecord> chosen = new ArrayList<>();
        for (DatabaseRecord database : databases) {
            String holderId = database.lease().nodeId();
            if (leaseCounts.getOrDefault(holderId, 0) >= leaseCounts.getOrDefault(self.getNodeId(), 0) + 2
                    && topology.chooseNode(self.getGroupName(), database.id()).equals(Optional.of(self))) {
                chosen.add(database);
                leaseCounts.merge(holderId, -1, Integer::sum);
                leaseCounts.merge(self.getNodeId(), 1, Integer::sum);
            }
        }
        balancedRevision = chosen.isEmpty() ? topology.revision() : -1;
        return chosen;
    }
}
