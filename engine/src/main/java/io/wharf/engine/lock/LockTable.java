package io.wharf.engine.lock;

import io.wharf.catalog.NodeRecord;
import io.wharf.catalog.Topology;
import io.wharf.data.LockRequest;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The granted and awaited locks of one database, as they are stored.
 *
 * @param repairId changes when a node has to prevent one of its failed writes from applying later
 */
public record LockTable(Set<Entry> entries, String repairId) {
    static final LockTable EMPTY = new LockTable(Set.of(), "");

    /** A session. Its entries count only while that incarnation of its node is up. */
    public record Holder(String nodeId, long incarnation, int processId) {
        boolean isOnNode(NodeRecord node) {
            return nodeId.equals(node.getNodeId()) && incarnation == node.incarnation();
        }

        boolean isUp(Topology topology) {
            NodeRecord node = topology.nodes().get(nodeId);
            return node != null && node.isUp() && isOnNode(node);
        }
    }

    public record Entry(Holder holder, LockRequest request, boolean granted) {
        private static final long UNUSED_INCARNATION = -1;

        /** Returns this entry with a holder that is never up, so that only a {@link LockFence} releases it. */
        Entry abandonEntry() {
            return new Entry(new Holder(holder.nodeId, UNUSED_INCARNATION, holder.processId), request, granted);
        }
    }

    /** Returns the other sessions whose granted locks conflict with {@code requested}. */
    List<Holder> listBlockers(Entry requested) {
        return entries.stream()
                .filter(entry -> entry.granted
                        && entry.request.conflictsWith(requested.request)
                        && !entry.holder.equals(requested.holder))
                .map(Entry::holder)
                .toList();
    }

    /** Returns whether the holder of {@code awaited} would wait, directly or not, for itself. */
    boolean causesDeadlock(Entry awaited) {
        Set<Holder> blockers = new HashSet<>();
        Deque<Entry> unvisited = new ArrayDeque<>(List.of(awaited));
        while (!unvisited.isEmpty()) {
            for (Holder blocker : listBlockers(unvisited.remove())) {
                if (blockers.add(blocker)) {
                    entries.stream()
                            .filter(entry -> !entry.granted && entry.holder.equals(blocker))
                            .forEach(unvisited::add);
                }
            }
        }
        return blockers.contains(awaited.holder);
    }
}
