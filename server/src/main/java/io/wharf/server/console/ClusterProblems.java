package io.wharf.server.console;

import io.wharf.catalog.NodeRecord;
import io.wharf.server.node.NodeState;
import io.wharf.store.protocol.Witnesses;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Describes each node that does not serve, with its effect and the remedy. */
final class ClusterProblems {
    private ClusterProblems() {}

    static List<String> listProblems(ClusterSample sample, List<ConsolePage.StorageRow> storageNodes) {
        List<String> problems = new ArrayList<>();
        for (ConsolePage.StorageRow node : storageNodes) {
            if (node.state() != NodeState.UP) {
                problems.add(node.state().describeProblem(node.name())
                        + (Witnesses.isWitness(node.index())
                                ? " Without a witness, storage can stop if a storage node restarts while another is down."
                                : " Redundancy is reduced, so another failure of a storage node can stop the cluster.")
                        + (node.state() == NodeState.UNRESPONSIVE ? formatRemedy(node.name()) : ""));
            }
        }
        Set<String> runningGroups = sample.topology().nodes().values().stream()
                .filter(node -> sample.getNodeState(node.getNodeId()) == NodeState.UP)
                .map(NodeRecord::getGroupName)
                .collect(Collectors.toSet());
        for (NodeRecord node : sample.topology().nodes().values()) {
            NodeState state = sample.getNodeState(node.getNodeId());
            String effect = runningGroups.contains(node.getGroupName())
                    ? ""
                    : " Group %s has no other running node, so its clients cannot connect."
                            .formatted(node.getGroupName());
            if (node.state() == NodeRecord.State.STOPPED ? !effect.isEmpty() : state != NodeState.UP) {
                problems.add((node.state() == NodeRecord.State.STOPPED
                                ? node.getNodeId() + " was stopped or removed."
                                : state.describeProblem(node.getNodeId()))
                        + effect
                        + formatRemedy(node.getNodeId()));
            }
        }
        return problems;
    }

    private static String formatRemedy(String nodeId) {
        return " In a local cluster, wharf cluster start-node %s starts it.".formatted(nodeId);
    }
}
