package io.wharf.catalog;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Chooses a node of one group for each database, by rendezvous hashing. It updates its choices from the nodes that joined or
 * left, so that a change of the topology does not take time in nodes times databases. Thread-safe.
 */
public final class NodeChooser {
    private record Choice(Lease lease, Optional<NodeRecord> node) {}

    private final String groupName;
    private final boolean choosesRelays;

    // Guarded by this.
    private final Map<String, Choice> choicesByDatabaseId = new HashMap<>();
    private Topology lastTopology = Topology.EMPTY;
    private Set<NodeRecord> candidates = Set.of();

    private NodeChooser(String groupName, boolean choosesRelays) {
        this.groupName = groupName;
        this.choosesRelays = choosesRelays;
    }

    /** Returns a chooser of the node that owns or maintains a database for {@code groupName}. */
    public static NodeChooser createForGroup(String groupName) {
        return new NodeChooser(groupName, false);
    }

    /** Returns a chooser of the node that passes a database's versions on to {@code groupName}. It is never the owner. */
    public static NodeChooser createForRelays(String groupName) {
        return new NodeChooser(groupName, true);
    }

    @SuppressWarnings("ReferenceEquality") // An equal copy only repeats the update.
    public synchronized Optional<NodeRecord> chooseNode(Topology topology, DatabaseRecord database) {
        if (topology != lastTopology) {
            updateChoices(topology);
        }
        Choice choice = choicesByDatabaseId.get(database.id());
        if (choice == null || (choosesRelays && changesCandidates(choice.lease(), database.lease()))) {
            choice = computeChoice(database.id(), database.lease(), candidates.stream());
            choicesByDatabaseId.put(database.id(), choice);
        }
        return choice.node();
    }

    /** Returns the up nodes of the preferred group of {@code database}, beginning with the one that {@link #createForGroup} chooses. */
    public static List<NodeRecord> rankOwners(Topology topology, DatabaseRecord database) {
        return topology.getUpNodes().stream()
                .filter(node -> node.getGroupName().equals(database.preferredGroup()))
                .sorted(orderNodes(database.id() + '/').reversed())
                .toList();
    }

    private static Comparator<NodeRecord> orderNodes(String prefix) {
        return Comparator.comparingLong(node -> Topology.hashText(prefix + node.getNodeId()));
    }

    private boolean changesCandidates(Lease oldLease, Lease newLease) {
        return !oldLease.equals(newLease)
                && (oldLease.groupName().equals(groupName)
                        || newLease.groupName().equals(groupName));
    }

    private void updateChoices(Topology topology) {
        Set<NodeRecord> newCandidates = topology.getUpNodes().stream()
                .filter(node -> node.getGroupName().equals(groupName))
                .collect(ImmutableSet.toImmutableSet());
        List<NodeRecord> joinedNodes = List.copyOf(Sets.difference(newCandidates, candidates));
        choicesByDatabaseId.keySet().retainAll(topology.databases().keySet());
        choicesByDatabaseId
                .values()
                .removeIf(
                        choice -> choice.node().filter(newCandidates::contains).isEmpty());
        if (!joinedNodes.isEmpty()) {
            choicesByDatabaseId.replaceAll((databaseId, choice) -> computeChoice(
                    databaseId, choice.lease(), Stream.concat(choice.node().stream(), joinedNodes.stream())));
        }
        candidates = newCandidates;
        lastTopology = topology;
    }

    private Choice computeChoice(String databaseId, Lease lease, Stream<NodeRecord> nodes) {
        String prefix = (choosesRelays ? "relay/" : "") + databaseId + '/';
        return new Choice(
                lease,
                nodes.filter(node -> !(choosesRelays && lease.isHeldBy(node))).max(orderNodes(prefix)));
    }
}
