package io.wharf.commit.node;

import com.google.common.base.Ticker;
import io.wharf.catalog.DatabaseRecord;
import io.wharf.catalog.NodeRecord;
import io.wharf.catalog.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Keeps the parts of a partitioned cluster from taking leases from each other in turn. A node that has gained a lease while this
 * node could not reach it is in another part, and only a majority that needs one of its databases evicts it. Thread-safe.
 */
final class PartitionGuard {
    private final Ticker ticker;
    private final long failureTimeoutNanos;
    private final long startNanos;
    private final Map<String, Long> responseNanosByNodeId = new ConcurrentHashMap<>();

    // Guarded by this.
    private final Map<String, Long> transferNanosByDatabaseId = new HashMap<>();
    private Topology topology;

    PartitionGuard(Topology topology, CommitEnvironment environment) {
        this.topology = topology;
        this.ticker = environment.ticker();
        this.failureTimeoutNanos = environment.options().failureTimeout().toNanos();
        this.startNanos = ticker.read();
    }

    void recordResponse(NodeRecord node) {
        responseNanosByNodeId.put(node.getNodeId(), ticker.read());
    }

    synchronized void recordTopology(Topology newTopology) {
        for (DatabaseRecord database : newTopology.getLiveDatabases()) {
            DatabaseRecord previous = topology.databases().get(database.id());
            if (previous != null && !previous.lease().equals(database.lease())) {
                transferNanosByDatabaseId.put(database.id(), ticker.read());
            }
        }
        transferNanosByDatabaseId.keySet().retainAll(newTopology.databases().keySet());
        responseNanosByNodeId.keySet().retainAll(newTopology.nodes().keySet());
        topology = newTopology;
    }

    /** Returns whether {@code node} has a lease in {@code current} that it gained well after its last response. */
    synchronized boolean hasGainedLease(NodeRecord node, Topology current) {
        if (current.revision() > topology.revision()) {
            recordTopology(current);
        }
        long responseNanos = responseNanosByNodeId.getOrDefault(node.getNodeId(), startNanos);
        return current.getLiveDatabases().stream()
                .anyMatch(database -> database.lease().isHeldBy(node)
                        && transferNanosByDatabaseId.getOrDefault(database.id(), startNanos) - responseNanos
                                >= failureTimeoutNanos / 2);
    }

    /** Returns whether {@code self} and the nodes that have just responded are more than half of those that may be running. */
    synchronized boolean reachesMajority(NodeRecord self) {
        List<String> nodeIds = topology.nodes().values().stream()
                .filter(NodeRecord::mayBeRunning)
                .map(NodeRecord::getNodeId)
                .toList();
        long reachedCount = nodeIds.stream()
                .filter(nodeId -> nodeId.equals(self.getNodeId())
                        || ticker.read() - responseNanosByNodeId.getOrDefault(nodeId, startNanos)
                                < failureTimeoutNanos / 2)
                .count();
        return 2 * reachedCount > nodeIds.size();
    }
}
