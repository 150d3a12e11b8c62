package io.wharf.server.console;

import com.google.common.collect.Maps;
import io.wharf.catalog.ClusterStore;
import io.wharf.catalog.NodeRecord;
import io.wharf.catalog.SplitStore;
import io.wharf.catalog.Topology;
import io.wharf.commit.CommitService;
import io.wharf.server.node.NodeState;
import io.wharf.store.CircuitBreakingStore;
import io.wharf.store.ReplicatedObjectStore;
import io.wharf.store.StorageNodeStatus;
import io.wharf.store.protocol.Witnesses;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The state of the cluster at one time.
 *
 * @param reports by node id; a node that did not answer has none
 * @param storageNodes by index; there are none on S3
 */
record ClusterSample(
        Instant time,
        Topology topology,
        Map<String, NodeReport> reports,
        Map<Integer, Optional<StorageNodeStatus>> storageNodes) {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    /** Asks all nodes at once, so that dead or paused nodes cost one timeout together. */
    static ClusterSample collectSample(CommitService commits, int witnessCount) {
        Topology topology = commits.getTopology();
        Map<String, NodeReport> reports = new ConcurrentHashMap<>();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<CompletableFuture<Void>> calls = topology.nodes().values().stream()
                    .filter(NodeRecord::isUp)
                    .map(node -> commits.fetchActivityReport(node, TIMEOUT)
                            .thenAcceptAsync(
                                    payload -> reports.put(node.getNodeId(), NodeReport.parseReport(payload)), threads)
                            .exceptionally(_ -> null))
                    .toList();
            Map<Integer, CompletableFuture<Optional<StorageNodeStatus>>> storageCalls = new HashMap<>();
            if (commits.getEnvironment().store() instanceof SplitStore split
                    && split.logStore() instanceof CircuitBreakingStore breaker
                    && breaker.getDelegate() instanceof ClusterStore cluster
                    && cluster.getStorage() instanceof ReplicatedObjectStore store) {
                Stream.concat(
                                store.listNodes().stream(),
                                IntStream.range(0, witnessCount).mapToObj(Witnesses::getNodeIndex))
                        .forEach(index -> storageCalls.put(
                                index,
                                CompletableFuture.supplyAsync(() -> store.fetchNodeStatus(index, TIMEOUT), threads)));
            }
            calls.forEach(CompletableFuture::join);
            return new ClusterSample(
                    Instant.now(),
                    topology,
                    reports,
                    new TreeMap<>(Maps.transformValues(storageCalls, CompletableFuture::join)));
        }
    }

    NodeState getNodeState(String nodeId) {
        if (reports.containsKey(nodeId)) {
            return NodeState.UP;
        }
        NodeRecord node = topology.nodes().get(nodeId);
        return node != null && node.isUp() ? NodeState.UNRESPONSIVE : NodeState.DOWN;
    }
}
