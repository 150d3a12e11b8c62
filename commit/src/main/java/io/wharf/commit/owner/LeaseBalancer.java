package io.wharf.commit.owner;

import io.wharf.catalog.DatabaseRecord;
import io.wharf.catalog.NodeChooser;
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
 * so it cannot oscillate, and only once the group's nodes and leases have been unchanged for the stability period.
 */
final class LeaseBalancer {
    private record GroupState(List<NodeRecord> nodes, List<DatabaseRecord> databases) {}

    private final CommitEnvironment environment;
    private final NodeChooser nodeChooser;
    private GroupState observedState = new GroupState(List.of(), List.of());
    private long observedRevision = -1;
    private long observedAtNanos;
    /** A revision in which this node has nothing to take. */
    private long balancedRevision = -1;

    LeaseBalancer(CommitEnvironment environment, NodeChooser nodeChooser) {
        this.nodeChooser = nodeChooser;
        this.environment = environment;
    }

    synchronized List<DatabaseRecord> chooseDatabases(Topology topology, NodeRecord self) {
        long nowNanos = environment.ticker().read();
        if (topology.revision() != observedRevision) {
            observedRevision = topology.revision();
            GroupState state = new GroupState(
                    topology.getUpNodes().stream()
                            .filter(node -> node.getGroupName().equals(self.getGroupName()))
                            .toList(),
                    topology.getLiveDatabases().stream()
                            .filter(database -> database.preferredGroup().equals(self.getGroupName())
                                    && database.lease().groupName().equals(self.getGroupName()))
                            .toList());
            if (!state.equals(observedState)) {
                observedState = state;
                observedAtNanos = nowNanos;
                return List.of();
            }
        }
        if (topology.revision() == balancedRevision
                || nowNanos - observedAtNanos
                        < environment.options().stabilityPeriod().toNanos()) {
            return List.of();
        }
        List<DatabaseRecord> databases = observedState.databases();
        Map<String, Integer> leaseCounts = new HashMap<>();
        databases.forEach(database -> leaseCounts.merge(database.lease().nodeId(), 1, Integer::sum));
        List<DatabaseRecord> chosen = new ArrayList<>();
        for (DatabaseRecord database : databases) {
            String holderId = database.lease().nodeId();
            if (leaseCounts.getOrDefault(holderId, 0) >= leaseCounts.getOrDefault(self.getNodeId(), 0) + 2
                    && nodeChooser.chooseNode(topology, database).equals(Optional.of(self))) {
                chosen.add(database);
                leaseCounts.merge(holderId, -1, Integer::sum);
                leaseCounts.merge(self.getNodeId(), 1, Integer::sum);
            }
        }
        balancedRevision = chosen.isEmpty() ? topology.revision() : -1;
        return chosen;
    }
}
