package io.wharf.server.local;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.common.UsageException;
import io.wharf.server.node.MonitoringServer;
import io.wharf.server.node.NodeState;
import io.wharf.server.node.Polling;
import io.wharf.server.node.StoreConnection;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Restarts the nodes of a local cluster one at a time, with the release of this process. The caller holds the cluster's lock. */
record RollingRestart(ClusterDirectory directory, NodeProcesses processes) {
    private static final Duration STORAGE_TIMEOUT = Duration.ofMinutes(30);
    private static final Set<NodeState> WARM_STATES = Set.of(NodeState.UP, NodeState.WAITING);

    /** It also completes an interrupted call. */
    void restartNode(LocalNode node) throws IOException {
        if (node.isCompute()) {
            restartComputeNode(node);
        } else {
            awaitStorageRedundancy(List.of(node));
            processes.stopNodes(List.of(node));
            new NodeLauncher(directory).startNodes(List.of(node), Set.of(NodeState.UP, NodeState.RECOVERING));
            awaitStorageRedundancy(List.of());
        }
    }

    /**
     * Completes the restart of each of {@code nodes} whose substitute is running, and returns those. A substitute has the two ports after
     * the layout's last, so this precedes another restart, and any change of the layout.
     */
    @CanIgnoreReturnValue
    List<LocalNode> completeInterruptedRestarts(List<LocalNode> nodes) throws IOException {
        ClusterLayout layout = directory.readLayout();
        List<LocalNode> completedNodes = new ArrayList<>();
        for (LocalNode node : nodes) {
            if (node.isCompute()
                    && !processes
                            .findProcesses(List.of(layout.getSubstitute(node)))
                            .isEmpty()) {
                restartComputeNode(node);
                completedNodes.add(node);
            }
        }
        return completedNodes;
    }

    /** Each of the two replacements is warm before its predecessor stops, and then takes the SQL port. */
    private void restartComputeNode(LocalNode node) throws IOException {
        NodeLauncher launcher = new NodeLauncher(directory);
        if (!processes.findProcesses(List.of(node)).isEmpty()) {
            launcher.startNodes(List.of(directory.readLayout().getSubstitute(node)), WARM_STATES);
            processes.drainNode(node);
        }
        launcher.startNodes(List.of(node), WARM_STATES);
        processes.removeSubstitutes(List.of(node));
        launcher.startNodes(List.of(node), Set.of(NodeState.UP));
    }

    /** Waits until all storage nodes and witnesses but {@code ignoredNodes} are up, and no peer excludes them. */
    private void awaitStorageRedundancy(List<LocalNode> ignoredNodes) throws IOException {
        try (StoreConnection connection = new StoreConnection(directory.readConfiguration())) {
            for (LocalNode node : directory.readLayout().nodes()) {
                if (!node.isCompute()
                        && !ignoredNodes.contains(node)
                        && !Polling.waitUntil(() -> isServing(node, connection), STORAGE_TIMEOUT)) {
                    throw new UsageException("node %s is not up after %d minutes, so no further node was restarted"
                            .formatted(node.id(), STORAGE_TIMEOUT.toMinutes()));
                }
            }
        }
    }

    private boolean isServing(LocalNode node, StoreConnection connection) throws IOException {
        if (processes.findProcesses(List.of(node)).isEmpty()) {
            throw new UsageException(
                    "node %s is not running, so no other storage node can restart; start it with: wharf cluster start-node"
                            .formatted(node.id()));
        }
        return MonitoringServer.probeState(node.host(), node.httpPort()) == NodeState.UP
                && (node.isWitness() || !connection.fetchExcludedNodes().contains(node.parseIndex()));
    }
}
