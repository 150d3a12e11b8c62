package io.wharf.server.console;

import com.google.common.collect.Maps;
import io.wharf.catalog.ClusterStore;
import io.wharf.catalog.NodeRecord;
import io.wharf.catalog.NodeRemovals;
import io.wharf.catalog.SplitStore;
import io.wharf.catalog.Topology;
import io.wharf.commit.CommitService;
import io.wharf.server.local.LocalNode;
import io.wharf.server.node.NodeState;
import io.wharf.store.CircuitBreakingStore;
import io.wharf.store.ReplicatedObjectStore;
import io.wharf.store.StorageNodeStatus;
import io.wharf.store.StoreUnavailableException;
import io.wharf.store.protocol.Witnesses;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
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
        Map<Integer, Optional<StorageNodeStatus>> storageNodes,
        Set<String> removedNodeIds) {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    /** Asks all nodes at once, so that dead or paused nodes cost one timeout together. */
    static ClusterSample collectSample(CommitService commits, int witnessCount) {
        Topology topology = commits.getTopology();
        Map<String, NodeReport> reports = new ConcurrentHashMap<>();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<CompletableFuture<Void>> calls = topology.nodes().values().stream()
                    .filter(NodeRecord::isUp)
                    .map(node -> commits.fetchActivityReport(node, NodeReport.HEALTH_REQUEST, TIMEOUT)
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
                    new TreeMap<>(Maps.transformValues(storageCalls, CompletableFuture::join)),
                    listRemovedNodeIds(commits, topology));
        }
    }

    /** The topology keeps the last node of a group, and the substitutes of restarts. They count as stopped while storage is unavailable. */
    private static Set<String> listRemovedNodeIds(CommitService commits, Topology topology) {
        NodeRemovals removals = new NodeRemovals(commits.getEnvironment().store());
        try {
            return topology.nodes().values().stream()
                    .filter(node -> node.state() == NodeRecord.State.STOPPED
                            && (node.getNodeId().endsWith(LocalNode.SUBSTITUTE_SUFFIX)
                                    || (!topology.hasGroupPeer(node) && removals.isRemoved(node))))
                    .map(NodeRecord::getNodeId)
                    .collect(Collectors.toSet());
        } catch (StoreUnavailableException _) {
            return Set.of();
        }
    }

    NodeState getNodeState(String nodeId) {
        NodeReport report = reports.get(nodeId);
        if (report != null) {
            return report.health() == null ? NodeState.UP : report.health().state();
        }
        NodeRecord node = topology.nodes().get(nodeId);
        return node != null && node.mayBeRunning() ? NodeState.UNRESPONSIVE : NodeState.DOWN;
    }

    /** Returns why the node declines work, or an empty string. */
    String getCause(String nodeId) {
        NodeReport report = reports.get(nodeId);
        return report == null || report.health() == null ? "" : report.health().cause();
    }
}
