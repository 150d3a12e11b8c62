package io.wharf.server.console;

import io.wharf.catalog.NodeRecord;
import io.wharf.engine.access.Visibility;
import io.wharf.server.node.NodeState;
import io.wharf.server.node.StorageProcess;
import io.wharf.store.protocol.Witnesses;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Describes each node that does not serve, with its effect and the remedy. */
final class ClusterProblems {
    private static final Set<NodeState> CONNECTABLE_STATES = Set.of(NodeState.UP, NodeState.DEGRADED);

    private ClusterProblems() {}

    /** Omits the nodes that {@code visibility} hides. */
    static List<String> listProblems(
            ClusterSample sample, List<ConsolePage.StorageRow> storageNodes, Visibility visibility) {
        List<String> problems = new ArrayList<>();
        if (visibility.viewer().isSuperuser()) {
            storageNodes.forEach(node -> addStorageProblems(node, problems));
        } else if (storageNodes.stream().anyMatch(ConsolePage.StorageRow::isFull)) {
            problems.add("Storage is short of disk space, so writes can fail. A superuser sees the details.");
        }
        Set<String> runningGroups = sample.topology().nodes().values().stream()
                .filter(node -> CONNECTABLE_STATES.contains(sample.getNodeState(node.getNodeId())))
                .map(NodeRecord::getGroupName)
                .collect(Collectors.toSet());
        for (NodeRecord node : sample.topology().nodes().values()) {
            String nodeId = node.getNodeId();
            if (!visibility.showsNodes(node.getGroupName())
                    || sample.removedNodeIds().contains(nodeId)) {
                continue;
            }
            NodeState state = sample.getNodeState(nodeId);
            String effect = runningGroups.contains(node.getGroupName())
                    ? ""
                    : " Group %s has no other running node, so its clients cannot connect."
                            .formatted(node.getGroupName());
            if (node.state() == NodeRecord.State.STOPPED ? !effect.isEmpty() : state != NodeState.UP) {
                problems.add((node.state() == NodeRecord.State.STOPPED
                                ? nodeId + " was stopped."
                                : state.describeProblem(nodeId))
                        + effect
                        + formatRemedy(nodeId, state));
            }
            if (!sample.getCause(nodeId).isEmpty()) {
                problems.add("%s declines work: %s.".formatted(nodeId, sample.getCause(nodeId)));
            }
        }
        return problems;
    }

    private static void addStorageProblems(ConsolePage.StorageRow node, List<String> problems) {
        if (node.state() != NodeState.UP) {
            problems.add(node.state().describeProblem(node.name())
                    + (Witnesses.isWitness(node.index())
                            ? " Without a witness, storage can stop if a storage node restarts while another is down."
                            : " Redundancy is reduced, so another failure of a storage node can stop the cluster.")
                    + formatRemedy(node.name(), node.state()));
        }
        if (node.isFull()) {
            problems.add("%s is full: %s.".formatted(node.name(), StorageProcess.FULL_DISK_CAUSE));
        }
    }

    private static String formatRemedy(String nodeId, NodeState state) {
        return switch (state) {
            case DOWN -> " In a local cluster, wharf cluster start-node %s starts it.".formatted(nodeId);
            case UNRESPONSIVE ->
                " If it has exited, wharf cluster start-node %s starts it in a local cluster.".formatted(nodeId);
            default -> "";
        };
    }
}
