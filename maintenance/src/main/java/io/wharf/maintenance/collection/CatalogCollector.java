package io.wharf.maintenance.collection;

import com.google.common.base.Ticker;
import io.wharf.catalog.Catalog;
import io.wharf.catalog.NodePins;
import io.wharf.catalog.NodeRecord;
import io.wharf.catalog.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Removes the nodes that have long been down from the topology, and deletes the objects of its earlier revisions. */
final class CatalogCollector {
    /** Collectors do not read the pins of a removed node, so this must exceed {@link GarbageCollector#PIN_TIMEOUT}. */
    static final Duration NODE_RETENTION = Duration.ofHours(1);

    private record Observation(long pinSequence, long sinceNanos) {}

    private final Catalog catalog;
    private final Ticker ticker;
    private final Map<NodeRecord, Observation> observations = new HashMap<>();
    private long collectedRevision;

    CatalogCollector(Catalog catalog, Ticker ticker) {
        this.catalog = catalog;
        this.ticker = ticker;
    }

    void collectGarbage(Topology topology) {
        List<NodeRecord> expiredNodes = findExpiredNodes(topology);
        if (!expiredNodes.isEmpty()) {
            catalog.updateTopology(current -> {
                Topology updated = current;
                for (NodeRecord node : expiredNodes) {
                    updated = updated.removeNode(node);
                }
                return updated;
            });
        }
        if (topology.revision() != collectedRevision) {
            catalog.deleteUnusedTopologyBases();
            catalog.deleteExpiredTaskRecords();
            collectedRevision = topology.revision();
        }
    }

    private List<NodeRecord> findExpiredNodes(Topology topology) {
        observations.keySet().removeIf(node -> !node.equals(topology.nodes().get(node.getNodeId())));
        List<NodeRecord> expiredNodes = new ArrayList<>();
        for (NodeRecord node : topology.nodes().values()) {
            if (node.isUp()) {
                continue;
            }
            Observation previous = observations.computeIfAbsent(node, this::observeNode);
            if (ticker.read() - previous.sinceNanos() >= NODE_RETENTION.toNanos()) {
                Observation current = observeNode(node);
                observations.put(node, current);
                if (current.pinSequence() == previous.pinSequence()) {
                    expiredNodes.add(node);
                }
            }
        }
        return expiredNodes;
    }

    private Observation observeNode(NodeRecord node) {
        return new Observation(
                catalog.findPins(node.getNodeId()).map(NodePins::sequence).orElse(0L), ticker.read());
    }
}
