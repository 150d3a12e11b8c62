package io.wharf.catalog;

import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultimap;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The compute nodes and databases of a cluster. It is read from storage alone, so dead or paused nodes cost no time. */
public record ClusterStatus(
        List<NodeStatus> nodes, List<DatabaseStatus> databases, List<String> suspendedTasks, int formatVersion) {
    /** A node, and the last heartbeat of its current incarnation, if it has written one */
    public record NodeStatus(NodeRecord node, Optional<Heartbeat> heartbeat) {}

    /** A database, and whether the lease holder is up and has finished its takeover, as of its last heartbeat */
    public record DatabaseStatus(DatabaseRecord database, boolean writable, Optional<NodeRecord> standby) {}

    /** Returns a sentence for each group whose running nodes are all in one zone. It is empty if no node has a zone. */
    public static List<String> listZoneRisks(List<NodeRecord> nodes) {
        if (nodes.stream().allMatch(node -> node.address().zone().isEmpty())) {
            return List.of();
        }
        SetMultimap<String, String> zonesByGroup = TreeMultimap.create();
        nodes.stream()
                .filter(NodeRecord::isUp)
                .forEach(node ->
                        zonesByGroup.put(node.getGroupName(), node.address().zone()));
        return zonesByGroup.entries().stream()
                .filter(entry -> zonesByGroup.get(entry.getKey()).size() == 1)
                .map(entry -> entry.getValue().isEmpty()
                        ? "The nodes of group %s have no zone.".formatted(entry.getKey())
                        : "Group %s would not survive the loss of zone %s, which has all its running nodes."
                                .formatted(entry.getKey(), entry.getValue()))
                .toList();
    }

    public static ClusterStatus readStatus(Catalog catalog) {
        Topology topology = catalog.readTopology();
        Map<String, NodeStatus> nodes = new TreeMap<>();
        topology.nodes()
                .forEach((nodeId, node) -> nodes.put(nodeId, new NodeStatus(node, catalog.findCurrentHeartbeat(node))));
        WatcherRing ring = new WatcherRing(topology.getUpNodes());
        List<DatabaseStatus> databases = topology.getLiveDatabases().stream()
                .sorted(Comparator.comparing(DatabaseRecord::name))
                .map(database -> new DatabaseStatus(
                        database,
                        topology.findHolder(database.lease())
                                .map(holder -> nodes.get(holder.getNodeId()))
                                .flatMap(NodeStatus::heartbeat)
                                .filter(heartbeat -> heartbeat.ownedVersions().containsKey(database.id()))
                                .isPresent(),
                        topology.findHolder(database.lease())
                                .flatMap(holder ->
                                        ring.listWatchers(holder).stream().findFirst())))
                .toList();
        return new ClusterStatus(
                List.copyOf(nodes.values()), databases, catalog.listSuspendedTasks(), topology.formatVersion());
    }
}
