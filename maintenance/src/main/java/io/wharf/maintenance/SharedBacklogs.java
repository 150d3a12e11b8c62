package io.wharf.maintenance;

import com.google.common.collect.Iterables;
import io.wharf.catalog.JsonObjects;
import io.wharf.catalog.NodeRecord;
import io.wharf.store.ObjectStore;
import io.wharf.table.merge.WorkShare;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Lets the other nodes of the group help with a database whose own node stays busy. That node lists the database in a stored object, and
 * others add themselves. A node follows a database only while it is listed for it. Nodes that disagree on the list waste work, and nothing
 * else. One thread calls {@link #exchangeState}. See journal/parallel-maintenance.md.
 */
final class SharedBacklogs {
    record Member(String nodeId, long incarnation, boolean isBusy) {
        boolean isNode(NodeRecord node) {
            return nodeId.equals(node.getNodeId()) && incarnation == node.incarnation();
        }
    }

    /** The first member of each database is its assigned node. */
    record StoredBacklogs(SortedMap<String, List<Member>> membersByDatabaseId) {}

    /**
     * What a node knows of itself and of its group.
     *
     * @param usableNodes the nodes of the group that are up and not failing
     * @param canHelp whether this node can follow the database with this id
     * @param isBusy whether this node has a task of the kinds that are shared, in the database with this id
     */
    record NodeState(
            NodeRecord node,
            List<NodeRecord> usableNodes,
            Set<String> assignedDatabaseIds,
            Predicate<String> canHelp,
            Predicate<String> isBusy) {}

    /** A database is listed after its node has been busy at this many exchanges in a row. */
    static final int BUSY_EXCHANGE_COUNT = 5;

    /** It is removed after all of its members have been idle at this many. */
    static final int IDLE_EXCHANGE_COUNT = 30;

    private static final String KEY = "catalog/maintenance-backlogs";
    private static final int MAX_MEMBER_COUNT = 8;

    /** Each takes the heap of its unflushed rows. */
    private static final int MAX_HELPED_DATABASE_COUNT = 2;

    private final JsonObjects objects;
    private final Map<String, Integer> busyCounts = new HashMap<>();
    private final Map<String, Integer> idleCounts = new HashMap<>();

    SharedBacklogs(ObjectStore store) {
        this.objects = new JsonObjects(store);
    }

    /** Updates this node's entries, and returns its shares of the listed databases by id. */
    Map<String, WorkShare> exchangeState(NodeState state) {
        busyCounts.keySet().retainAll(state.assignedDatabaseIds);
        for (String id : state.assignedDatabaseIds) {
            busyCounts.put(id, state.isBusy.test(id) ? busyCounts.getOrDefault(id, 0) + 1 : 0);
        }
        StoredBacklogs stored = objects.updateValue(
                KEY,
                StoredBacklogs.class,
                new StoredBacklogs(new TreeMap<>()),
                current -> updateEntries(current, state));
        idleCounts.keySet().retainAll(stored.membersByDatabaseId.keySet());
        Map<String, WorkShare> shares = new HashMap<>();
        stored.membersByDatabaseId.forEach((id, members) -> {
            idleCounts.put(id, hasBusyMember(members) ? 0 : idleCounts.getOrDefault(id, 0) + 1);
            int rank = findRank(members, state.node);
            if (rank >= 0) {
                shares.put(id, new WorkShare(rank, members.size()));
            }
        });
        return shares;
    }

    private StoredBacklogs updateEntries(StoredBacklogs current, NodeState state) {
        SortedMap<String, List<Member>> entries = new TreeMap<>();
        Predicate<Member> isUsable = member -> state.usableNodes.stream().anyMatch(member::isNode);
        current.membersByDatabaseId.forEach((id, members) -> {
            boolean isListedNode = members.getFirst().isNode(state.node);
            boolean hasEnded = !isUsable.test(members.getFirst())
                    || isListedNode != state.assignedDatabaseIds.contains(id)
                    || (isListedNode && idleCounts.getOrDefault(id, 0) >= IDLE_EXCHANGE_COUNT);
            if (!hasEnded) {
                entries.put(
                        id, new ArrayList<>(members.stream().filter(isUsable).toList()));
            }
        });
        if (isUsable.test(describeNode(state, false))) {
            busyCounts.forEach((id, count) -> {
                if (count >= BUSY_EXCHANGE_COUNT) {
                    entries.putIfAbsent(id, new ArrayList<>(List.of(describeNode(state, true))));
                }
            });
            updateMemberships(entries, state);
        }
        return new StoredBacklogs(entries);
    }

    private static void updateMemberships(SortedMap<String, List<Member>> entries, NodeState state) {
        long helpedCount = entries.values().stream()
                .filter(members -> findRank(members, state.node) > 0)
                .count();
        for (Map.Entry<String, List<Member>> entry : entries.entrySet()) {
            List<Member> members = entry.getValue();
            Member self = describeNode(state, state.isBusy.test(entry.getKey()));
            int rank = findRank(members, state.node);
            boolean canWork = rank == 0 || state.canHelp.test(entry.getKey());
            if (rank >= 0 && canWork) {
                members.set(rank, self);
            } else if (rank >= 0) {
                members.remove(rank);
            } else if (canWork
                    && hasBusyMember(members)
                    && members.size() < MAX_MEMBER_COUNT
                    && helpedCount < MAX_HELPED_DATABASE_COUNT) {
                members.add(self);
                helpedCount++;
            }
        }
    }

    private static Member describeNode(NodeState state, boolean isBusy) {
        return new Member(state.node.getNodeId(), state.node.incarnation(), isBusy);
    }

    private static boolean hasBusyMember(List<Member> members) {
        return members.stream().anyMatch(Member::isBusy);
    }

    /** Returns -1 if {@code node} is not a member. */
    private static int findRank(List<Member> members, NodeRecord node) {
        return Iterables.indexOf(members, member -> member.isNode(node));
    }
}
