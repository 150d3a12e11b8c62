package io.wharf.maintenance;

import io.wharf.catalog.JsonObjects;
import io.wharf.catalog.NodeRecord;
import io.wharf.catalog.Topology;
import io.wharf.store.ObjectStore;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The stored list of the nodes that cannot flush, and so get no maintenance. Each node corrects its own entry whenever it reads the list.
 *
 * @param revision rises with each change
 * @param incarnations the failing incarnation by node id
 */
record FailingNodes(long revision, SortedMap<String, Long> incarnations) {
    static final FailingNodes EMPTY = new FailingNodes(0, new TreeMap<>());

    private static final String KEY = "catalog/maintenance-failures";

    /** Returns the stored list, after making it say whether {@code node} is failing. */
    static FailingNodes exchangeState(ObjectStore store, NodeRecord node, boolean isFailing) {
        return new JsonObjects(store).updateValue(KEY, FailingNodes.class, EMPTY, current -> {
            SortedMap<String, Long> incarnations = new TreeMap<>(current.incarnations);
            if (isFailing) {
                incarnations.put(node.getNodeId(), node.incarnation());
            } else {
                incarnations.remove(node.getNodeId());
            }
            return incarnations.equals(current.incarnations)
                    ? current
                    : new FailingNodes(current.revision + 1, incarnations);
        });
    }

    /** Returns {@code topology} as if the failing nodes were down, unless no node would remain. */
    Topology excludeNodes(Topology topology) {
        List<NodeRecord> upNodes = topology.getUpNodes();
        List<NodeRecord> failingNodes = upNodes.stream()
                .filter(node -> Objects.equals(incarnations.get(node.getNodeId()), node.incarnation()))
                .toList();
        return failingNodes.size() == upNodes.size() ? topology : topology.evictNodes(failingNodes, _ -> false);
    }
}
