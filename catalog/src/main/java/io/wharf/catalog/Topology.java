package io.wharf.catalog;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.google.common.hash.Hashing;
import io.wharf.common.ClusterFormat;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * The nodes, databases and leases of a cluster. Immutable. One conditional write of the {@link TopologyHead}
 * changes them, so that evicting a node and moving all its leases is atomic, and a node learns of any change with one request.
 *
 * @param revision rises with each stored change
 * @param nodes the nodes by id
 * @param databases the databases by id
 * @param maxRemovedIncarnation new nodes start above it, so that a removed node never repeats an incarnation
 * @param formatVersion the {@link ClusterFormat} version, which only the head stores
 */
public record Topology(
        long revision,
        SortedMap<String, NodeRecord> nodes,
        SortedMap<String, DatabaseRecord> databases,
        long maxRemovedIncarnation,
        @JsonIgnore int formatVersion) {
    public static final Topology EMPTY =
            new Topology(0, new TreeMap<>(), new TreeMap<>(), 0, ClusterFormat.LATEST_VERSION);

    public static final int WATCHER_COUNT = 3;

    /** The group that is meant for maintenance alone. */
    public static final String MAINTENANCE_GROUP = "maintenance";

    private static final List<String> MAINTENANCE_GROUPS = List.of(MAINTENANCE_GROUP, "etl", "dev");

    /** The first group name in this order that has a node flushes, compacts and collects. */
    public static final Comparator<String> MAINTENANCE_GROUP_ORDER = Comparator.<String>comparingInt(name ->
                    MAINTENANCE_GROUPS.contains(name) ? MAINTENANCE_GROUPS.indexOf(name) : MAINTENANCE_GROUPS.size())
            .thenComparing(Comparator.naturalOrder());

    public Topology {
        nodes = Collections.unmodifiableSortedMap(nodes);
        databases = Collections.unmodifiableSortedMap(databases);
    }

    public Topology withDatabases(SortedMap<String, DatabaseRecord> newDatabases) {
        return new Topology(revision, nodes, newDatabases, maxRemovedIncarnation, formatVersion);
    }

    public Topology withFormatVersion(int newFormatVersion) {
        return new Topology(revision, nodes, databases, maxRemovedIncarnation, newFormatVersion);
    }

    /** Returns the databases that are not dropped. */
    public List<DatabaseRecord> getLiveDatabases() {
        return databases.values().stream()
                .filter(database -> !database.dropped())
                .toList();
    }

    /** Returns the live databases whose lease {@code holder} has. */
    public List<DatabaseRecord> listHeldDatabases(NodeRecord holder) {
        return databases.values().stream()
                .filter(database -> !database.dropped() && database.lease().isHeldBy(holder))
                .toList();
    }

    /** Returns whether another node of the group of {@code node} is up. */
    public boolean hasGroupPeer(NodeRecord node) {
        return nodes.values().stream()
                .anyMatch(other -> other.isUp()
                        && other.getGroupName().equals(node.getGroupName())
                        && !other.getNodeId().equals(node.getNodeId()));
    }

    public Optional<DatabaseRecord> findDatabase(String name) {
        return databases.values().stream()
                .filter(database -> !database.dropped() && database.name().equals(name))
                .findAny();
    }

    public List<NodeRecord> getUpNodes() {
        return nodes.values().stream().filter(NodeRecord::isUp).toList();
    }

    /** Returns whether this incarnation of {@code node} is registered and up. */
    public boolean isUp(NodeRecord node) {
        NodeRecord current = nodes.get(node.getNodeId());
        return current != null && current.isUp() && current.incarnation() == node.incarnation();
    }

    /** Returns the holder of {@code lease}, or empty if that incarnation is not up. */
    public Optional<NodeRecord> findHolder(Lease lease) {
        return Optional.ofNullable(nodes.get(lease.nodeId())).filter(node -> node.isUp() && lease.isHeldBy(node));
    }

    /** Returns, by rank, the nodes that watch {@code node} and inherit its leases. The first is its standby. */
    public List<NodeRecord> getWatchers(NodeRecord node) {
        return new WatcherRing(getUpNodes()).listWatchers(node);
    }

    /** Returns the nodes that {@code watcher} watches, each with its index in their {@link #getWatchers}. */
    public Map<NodeRecord, Integer> rankWatchedNodes(NodeRecord watcher) {
        WatcherRing ring = new WatcherRing(getUpNodes());
        Map<NodeRecord, Integer> ranks = new LinkedHashMap<>();
        for (NodeRecord node : getUpNodes()) {
            int rank = ring.listWatchers(node).indexOf(watcher);
            if (rank >= 0) {
                ranks.put(node, rank);
            }
        }
        return ranks;
    }

    /** Registers a node without a {@link NodeRecord#processToken}. */
    public Topology registerNode(NodeAddress address) {
        return registerNode(address, 0);
    }

    /** Returns whether another process has registered under the id of {@code node} since its registration. */
    public boolean isReplaced(NodeRecord node) {
        NodeRecord current = nodes.get(node.getNodeId());
        return current != null
                && current.incarnation() > node.incarnation()
                && current.processToken() != node.processToken();
    }

    /** Registers the next incarnation of a node, which takes every lease whose holder is not up. */
    public Topology registerNode(NodeAddress address, int processToken) {
        NodeRecord previous = nodes.get(address.nodeId());
        int number = previous == null || previous.number() == 0 ? chooseNodeNumber() : previous.number();
        NodeRecord node = previous == null
                ? new NodeRecord(address, maxRemovedIncarnation + 1, NodeRecord.State.UP, false, number, processToken)
                : new NodeRecord(
                        address,
                        previous.incarnation() + 1,
                        NodeRecord.State.UP,
                        previous.state() != NodeRecord.State.STOPPED,
                        number,
                        processToken);
        Topology released =
                findNode(number).map(holder -> putNode(holder.releaseNumber())).orElse(this);
        return released.putNode(node).transferVacantLeases(node);
    }

    public Optional<NodeRecord> findNode(int number) {
        return nodes.values().stream()
                .filter(node -> number != 0 && node.number() == number)
                .findAny();
    }

    /** Returns the lowest unused number, or else that of a node that has exited. */
    private int chooseNodeNumber() {
        BitSet usedNumbers = new BitSet();
        nodes.values().forEach(node -> usedNumbers.set(node.number()));
        int maxNumber = (1 << NodeRecord.NUMBER_BIT_COUNT) - 1;
        int number = usedNumbers.nextClearBit(1);
        return number <= maxNumber
                ? number
                : nodes.values().stream()
                        .filter(node -> node.number() != 0 && !node.mayBeRunning())
                        .min(Comparator.comparing(NodeRecord::state))
                        .orElseThrow(() -> new WharfException(
                                SqlState.PROGRAM_LIMIT_EXCEEDED,
                                "the cluster has reached its limit of " + maxNumber + " compute nodes"))
                        .number();
    }

    /** Evicts {@code node} and gives its leases to {@code watcher}, unless either incarnation is no longer up. */
    public Topology evictNode(NodeRecord node, NodeRecord watcher) {
        return evictNode(node, watcher, NodeRecord.State.EVICTED);
    }

    /** Evicts {@code node} as {@link #evictNode} does, and records that its port refuses connections. */
    public Topology evictCrashedNode(NodeRecord node, NodeRecord watcher) {
        return evictNode(node, watcher, NodeRecord.State.CRASHED);
    }

    private Topology evictNode(NodeRecord node, NodeRecord watcher, NodeRecord.State newState) {
        return isUp(node) && isUp(watcher) ? putNode(node.withState(newState)).transferVacantLeases(watcher) : this;
    }

    /** Evicts those of {@code evictedNodes} that are still up. Their leases stay vacant until a node registers. */
    public Topology evictNodes(List<NodeRecord> evictedNodes, Predicate<NodeRecord> hasCrashed) {
        Topology result = this;
        for (NodeRecord node : evictedNodes) {
            if (isUp(node)) {
                result = result.putNode(
                        node.withState(hasCrashed.test(node) ? NodeRecord.State.CRASHED : NodeRecord.State.EVICTED));
            }
        }
        return result;
    }

    /** Records a graceful shutdown, and gives the node's leases to its first watcher if it has one. */
    public Topology stopNode(NodeRecord node) {
        if (!isUp(node)) {
            return this;
        }
        Topology stopped = putNode(node.withState(NodeRecord.State.STOPPED));
        List<NodeRecord> watchers = getWatchers(node);
        return watchers.isEmpty() ? stopped : stopped.transferVacantLeases(watchers.getFirst());
    }

    /** Marks the node {@code nodeId}, whose process is known to have exited, as stopped, unless it is up. */
    public Topology recordExit(String nodeId) {
        NodeRecord node = nodes.get(nodeId);
        return node == null || node.isUp() ? this : putNode(node.withState(NodeRecord.State.STOPPED));
    }

    /** Adds a database that {@code owner} holds in epoch 1. Repeating it with the same {@code id} changes nothing. */
    public Topology createDatabase(String id, String name, NodeRecord owner) {
        if (databases.containsKey(id)) {
            return this;
        }
        if (findDatabase(name).isPresent()) {
            throw new WharfException(SqlState.DUPLICATE_DATABASE, "database \"%s\" already exists".formatted(name));
        }
        if (!isUp(owner)) {
            throw new WharfException(
                    SqlState.CANNOT_CONNECT_NOW, "node %s is rejoining the cluster".formatted(owner.getNodeId()));
        }
        SortedMap<String, DatabaseRecord> newDatabases = new TreeMap<>(databases);
        newDatabases.put(id, new DatabaseRecord(id, name, owner.getGroupName(), Lease.createFor(owner, 1), false));
        return withDatabases(newDatabases);
    }

    /** Applies {@code update} to each database that matches {@code filter}. */
    public Topology updateDatabases(Predicate<DatabaseRecord> filter, UnaryOperator<DatabaseRecord> update) {
        SortedMap<String, DatabaseRecord> newDatabases = new TreeMap<>(databases);
        newDatabases.replaceAll((id, database) -> filter.test(database) ? update.apply(database) : database);
        return withDatabases(newDatabases);
    }

    /** Forgets a dropped database whose objects have been reclaimed. */
    public Topology removeDatabase(String id) {
        SortedMap<String, DatabaseRecord> newDatabases = new TreeMap<>(databases);
        newDatabases.remove(id);
        return withDatabases(newDatabases);
    }

    /** Removes {@code node} if it is down and unchanged. The last node of a group stays, because grants refer to the group. */
    public Topology removeNode(NodeRecord node) {
        SortedMap<String, NodeRecord> newNodes = new TreeMap<>(nodes);
        boolean removable = !node.isUp()
                && newNodes.remove(node.getNodeId(), node)
                && newNodes.values().stream()
                        .anyMatch(other -> other.getGroupName().equals(node.getGroupName()));
        return removable
                ? new Topology(
                        revision,
                        newNodes,
                        databases,
                        Math.max(maxRemovedIncarnation, node.incarnation()),
                        formatVersion)
                : this;
    }

    private Topology putNode(NodeRecord node) {
        SortedMap<String, NodeRecord> newNodes = new TreeMap<>(nodes);
        newNodes.put(node.getNodeId(), node);
        return new Topology(revision, newNodes, databases, maxRemovedIncarnation, formatVersion);
    }

    private Topology transferVacantLeases(NodeRecord holder) {
        return updateDatabases(
                database -> !database.dropped() && findHolder(database.lease()).isEmpty(),
                database -> database.transferLease(holder));
    }

    static long hashText(String text) {
        return Hashing.farmHashFingerprint64()
                .hashString(text, StandardCharsets.UTF_8)
                .asLong();
    }
}
