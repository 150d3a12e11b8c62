package io.wharf.server.console;

import com.google.common.collect.Iterables;
import com.google.common.collect.Multimap;
import com.google.common.collect.TreeMultimap;
import io.wharf.catalog.DatabaseRecord;
import io.wharf.catalog.NodeRecord;
import io.wharf.engine.access.Visibility;
import io.wharf.server.node.NodeState;
import io.wharf.server.node.StorageProcess;
import io.wharf.store.protocol.Witnesses;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Describes each node that does not serve, with its effect and the remedy, each group that refuses work, each stopped subscription, and each view that is not refreshed. */
final class ClusterProblems {
    private static final Set<NodeState> CONNECTABLE_STATES = Set.of(NodeState.UP, NodeState.DEGRADED);

    private static final int REFUSAL_WINDOW_COUNT = 2;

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
        addRefusingGroups(sample, visibility, problems);
        addStoppedSubscriptions(sample, visibility, problems);
        addUnrefreshedViews(sample, runningGroups, visibility, problems);
        return problems;
    }

    private static void addRefusingGroups(ClusterSample sample, Visibility visibility, List<String> problems) {
        Map<String, Long> refusalCountsByGroup = new TreeMap<>();
        for (NodeRecord node : sample.topology().nodes().values()) {
            NodeReport report = sample.reports().get(node.getNodeId());
            if (report != null && visibility.showsUsage(node.getGroupName())) {
                report.windows().stream()
                        .limit(REFUSAL_WINDOW_COUNT)
                        .filter(window -> window.refusalCount() > 0)
                        .forEach(window ->
                                refusalCountsByGroup.merge(node.getGroupName(), window.refusalCount(), Long::sum));
            }
        }
        refusalCountsByGroup.forEach((groupName, refusalCount) -> problems.add(
                "Group %s is refusing work: %d of its requests in the last %d s. Reduce its load, or add a node."
                        .formatted(
                                groupName, refusalCount, REFUSAL_WINDOW_COUNT * ActivityRecorder.WINDOW.toSeconds())));
    }

    private static void addStoppedSubscriptions(ClusterSample sample, Visibility visibility, List<String> problems) {
        sample.reports().values().stream()
                .flatMap(report -> report.stoppedSubscriptions().stream())
                .distinct()
                .forEach(subscription -> {
                    DatabaseRecord database = sample.topology().databases().get(subscription.databaseId());
                    if (database != null && visibility.showsDatabase(database)) {
                        problems.add("Subscription %s of database %s has stopped. The page Subscriptions has its error."
                                .formatted(subscription.name(), database.name()));
                    }
                });
    }

    private static void addUnrefreshedViews(
            ClusterSample sample, Set<String> runningGroups, Visibility visibility, List<String> problems) {
        Multimap<String, String> namesByDatabaseId = TreeMultimap.create();
        sample.reports().values().stream()
                .flatMap(report -> report.failingViews().stream())
                .forEach(view -> namesByDatabaseId.put(view.databaseId(), view.name()));
        for (DatabaseRecord database :
                Iterables.filter(sample.topology().getLiveDatabases(), visibility::showsDatabase)) {
            namesByDatabaseId
                    .get(database.id())
                    .forEach(name -> problems.add(
                            "Materialized view %s of database %s fails to refresh. wharf_materialized_views has its error."
                                    .formatted(name, database.name())));
            database.refreshGroups().stream()
                    .filter(groupName -> !runningGroups.contains(groupName))
                    .forEach(groupName -> problems.add(
                            "Group %s has no running node, so its materialized views in database %s are not refreshed."
                                    .formatted(groupName, database.name())));
        }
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
