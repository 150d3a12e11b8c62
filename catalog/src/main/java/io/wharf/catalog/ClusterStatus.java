package io.wharf.catalog;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The compute nodes and databases of a cluster. It is read from storage alone, so dead or paused nodes cost no time. */
public record ClusterStatus(List<NodeStatus> nodes, List<DatabaseStatus> databases) {
    /** A node, and the last heartbeat of its current incarnation, if it has written one */
    public record NodeStatus(NodeRecord node, Optional<Heartbeat> heartbeat) {}

    /** A database, and whether the lease holder is up and has finished its takeover, as of its last heartbeat */
    public record DatabaseStatus(DatabaseRecord database, boolean writable) {}

    public static ClusterStatus readStatus(Catalog catalog) {
        Topology topology = catalog.readTopology();
        Map<String, NodeStatus> nodes = new TreeMap<>();
        topology.nodes()
                .forEach((nodeId, node) -> nodes.put(nodeId, new NodeStatus(node, catalog.findCurrentHeartbeat(node))));
        List<DatabaseStatus> databases = topology.getLiveDatabases().stream()
                .sorted(Comparator.comparing(DatabaseRecord::name))
                .map(database -> new DatabaseStatus(
                        database,
                        topology.findHolder(database.lease())
                                .map(holder -> nodes.get(holder.getNodeId()))
                                .flatMap(NodeStatus::heartbeat)
                                .filter(heartbeat -> heartbeat.ownedVersions().containsKey(database.id()))
                                .isPresent()))
                .toList();
        return new ClusterStatus(List.copyOf(nodes.values()), databases);
    }
}
