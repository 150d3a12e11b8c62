package io.wharf.catalog;

import com.google.common.collect.FluentIterable;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** Chooses each node's watchers among its successors on a hash ring. The first watcher is the node's standby. Immutable. */
final class WatcherRing {
    private static final int MAX_SAME_GROUP_WATCHER_COUNT = 2;

    private final NavigableMap<Long, NodeRecord> ring = new TreeMap<>();
    private final Map<String, NavigableMap<Long, NodeRecord>> ringsByGroup =
            new TreeMap<>(Topology.MAINTENANCE_GROUP_ORDER);
    private final boolean hasSeveralZones;

    WatcherRing(List<NodeRecord> nodes) {
        for (NodeRecord node : nodes) {
            long position = Topology.hashText(node.getNodeId());
            ring.put(position, node);
            ringsByGroup
                    .computeIfAbsent(node.getGroupName(), _ -> new TreeMap<>())
                    .put(position, node);
        }
        hasSeveralZones =
                nodes.stream().map(node -> node.address().zone()).distinct().count() > 1;
    }

    /**
     * Returns the watchers by rank: nodes of the same group, then others, and within each those of other zones first. The only node of
     * a group gets its standby from the group that flushes its databases, and so follows their logs anyway. The immediate successor
     * is always included, so every node watches at least one other.
     */
    List<NodeRecord> listWatchers(NodeRecord node) {
        Set<NodeRecord> watchers = new LinkedHashSet<>();
        addWatchers(
                watchers,
                node,
                listSuccessors(ringsByGroup.getOrDefault(node.getGroupName(), Collections.emptyNavigableMap()), node),
                MAX_SAME_GROUP_WATCHER_COUNT);
        addWatchers(
                watchers,
                node,
                FluentIterable.from(ringsByGroup.values())
                        .transformAndConcat(groupRing -> listSuccessors(groupRing, node)),
                1);
        FluentIterable<NodeRecord> successors = listSuccessors(ring, node);
        addWatchers(
                watchers,
                node,
                successors.filter(other -> !other.getGroupName().equals(node.getGroupName())),
                Topology.WATCHER_COUNT);
        successors.limit(1).copyInto(watchers);
        return List.copyOf(watchers);
    }

    private void addWatchers(
            Set<NodeRecord> watchers, NodeRecord node, FluentIterable<NodeRecord> candidates, int maxCount) {
        Iterator<NodeRecord> ranked = hasSeveralZones
                ? candidates
                        .filter(other -> !other.address().sharesZoneWith(node.address()))
                        .append(candidates)
                        .iterator()
                : candidates.iterator();
        while (watchers.size() < maxCount && ranked.hasNext()) {
            watchers.add(ranked.next());
        }
    }

    private static FluentIterable<NodeRecord> listSuccessors(NavigableMap<Long, NodeRecord> nodes, NodeRecord node) {
        long position = Topology.hashText(node.getNodeId());
        return FluentIterable.concat(
                nodes.tailMap(position, false).values(),
                nodes.headMap(position, false).values());
    }
}
