package io.wharf.server.local;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.wharf.common.UsageException;
import io.wharf.server.config.Configuration;
import io.wharf.server.node.ComputeNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The credentials, nodes and ports of a local cluster: the content of its {@code cluster.json}. */
public record ClusterLayout(int formatVersion, String user, String password, int basePort, List<LocalNode> nodes) {
    static final JsonMapper JSON = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .defaultPropertyInclusion(JsonInclude.Value.ALL_NON_NULL)
            .enable(SerializationFeature.INDENT_OUTPUT)
            .build();

    private static final int FORMAT_VERSION = 1;
    private static final int MAX_PORT = 65_535;

    public ClusterLayout {
        if (formatVersion != FORMAT_VERSION) {
            throw new UsageException(
                    "cluster.json has format_version " + formatVersion + ", but this release reads " + FORMAT_VERSION);
        }
    }

    static ClusterLayout createEmpty(String password, int basePort) {
        return new ClusterLayout(FORMAT_VERSION, ComputeNode.ADMIN_USER, password, basePort, List.of());
    }

    public LocalNode getNode(String nodeId) {
        return nodes.stream()
                .filter(node -> node.id().equals(nodeId))
                .findFirst()
                .orElseThrow(() -> new UsageException("node \"" + nodeId + "\" does not exist; the nodes are "
                        + nodes.stream().map(LocalNode::id).toList()));
    }

    List<LocalNode> listGroupNodes(String groupName) {
        return nodes.stream()
                .filter(node -> !node.isWitness() && node.group().equals(groupName))
                .toList();
    }

    /** Adds nodes until each group has its count. Their ports follow all ports in use, the SQL ports first. */
    ClusterLayout growGroups(Map<String, Integer> nodeCounts) {
        return growGroups(nodeCounts, 0);
    }

    /** The ids of the new nodes end with at least {@code minIndex}. */
    ClusterLayout growGroups(Map<String, Integer> nodeCounts, int minIndex) {
        List<String> newGroupNames = new ArrayList<>();
        nodeCounts.forEach((name, count) -> newGroupNames.addAll(
                Collections.nCopies(Math.max(0, count - listGroupNodes(name).size()), name)));
        int lastSqlPort = getLastPort();
        int lastPort =
                lastSqlPort + newGroupNames.size() - Collections.frequency(newGroupNames, Configuration.STORAGE_GROUP);
        ClusterLayout layout = this;
        for (String groupName : newGroupNames) {
            int index = layout.listGroupNodes(groupName).stream()
                    .mapToInt(node -> node.parseIndex() + 1)
                    .reduce(minIndex, Math::max);
            boolean storage = groupName.equals(Configuration.STORAGE_GROUP);
            lastSqlPort += storage ? 0 : 1;
            lastPort += 2;
            LocalNode node = new LocalNode(
                    groupName + "-" + index,
                    storage ? LocalNode.STORAGE_ROLE : LocalNode.COMPUTE_ROLE,
                    groupName,
                    LocalNode.LOOPBACK_HOST,
                    storage ? null : lastSqlPort,
                    lastPort - 1,
                    lastPort);
            layout = layout.withNodes(
                    basePort,
                    Stream.concat(layout.nodes.stream(), Stream.of(node)).toList());
        }
        return layout;
    }

    /** A cluster with zones needs witnesses in two of them. */
    boolean lacksWitness(Configuration.Local settings) {
        return nodes.stream().anyMatch(LocalNode::isStorage)
                && listWitnesses().size() < (settings.zones() == null ? 1 : 2);
    }

    List<LocalNode> listWitnesses() {
        return nodes.stream().filter(LocalNode::isWitness).toList();
    }

    /** Returns the index of {@code node} in its group, or among the witnesses. */
    int getIndex(LocalNode node) {
        return node.isWitness() ? listWitnesses().indexOf(node) : node.parseIndex();
    }

    /** Spreads the nodes of each group, and the first nodes of all groups, over {@code zoneCount} zones. */
    String getZone(LocalNode node, int zoneCount) {
        int groupIndex =
                nodes.stream().map(LocalNode::group).distinct().toList().indexOf(node.group());
        return "zone-" + ((node.isCompute() ? groupIndex : 0) + getIndex(node)) % zoneCount;
    }

    /** Returns the temporary node that serves the SQL port of {@code node} while that restarts. It is not part of the layout. */
    LocalNode getSubstitute(LocalNode node) {
        return new LocalNode(
                node.id() + LocalNode.SUBSTITUTE_SUFFIX,
                node.role(),
                node.group(),
                node.host(),
                node.sqlPort(),
                getLastPort() + 1,
                getLastPort() + 2);
    }

    /** The id has no hyphen, so it differs from those of a compute group with the same name. */
    ClusterLayout addWitness() {
        LocalNode witness = new LocalNode(
                LocalNode.WITNESS_ROLE
                        + (listWitnesses().isEmpty()
                                ? ""
                                : Integer.toString(listWitnesses().size() + 1)),
                LocalNode.WITNESS_ROLE,
                LocalNode.WITNESS_ROLE,
                LocalNode.LOOPBACK_HOST,
                null,
                getLastPort() + 1,
                getLastPort() + 2);
        return withNodes(
                basePort, Stream.concat(nodes.stream(), Stream.of(witness)).toList());
    }

    ClusterLayout removeNode(LocalNode removedNode) {
        return withNodes(
                basePort,
                nodes.stream().filter(node -> !node.equals(removedNode)).toList());
    }

    ClusterLayout movePorts(int newBasePort) {
        int shift = newBasePort - basePort;
        return withNodes(
                newBasePort,
                nodes.stream()
                        .map(node -> new LocalNode(
                                node.id(),
                                node.role(),
                                node.group(),
                                node.host(),
                                node.sqlPort() == null ? null : node.sqlPort() + shift,
                                node.rpcPort() + shift,
                                node.httpPort() + shift))
                        .toList());
    }

    private int getLastPort() {
        return nodes.stream().mapToInt(LocalNode::httpPort).max().orElse(basePort);
    }

    private ClusterLayout withNodes(int newBasePort, List<LocalNode> newNodes) {
        if (newBasePort < 1 || newNodes.stream().anyMatch(node -> node.httpPort() > MAX_PORT)) {
            throw new UsageException(
                    "--base-port must be positive and leave room for 3 ports a node below 65536, but was "
                            + newBasePort);
        }
        return new ClusterLayout(formatVersion, user, password, newBasePort, newNodes);
    }
}
