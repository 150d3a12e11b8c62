package io.wharf.catalog;

import io.wharf.common.ClusterFormat;
import io.wharf.store.StoreUnavailableException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** Tells which nodes run an earlier release. It reads one heartbeat of each incarnation, and only during an upgrade. Thread-safe. */
public final class NodeReleases {
    private final Catalog catalog;
    private final Map<String, Heartbeat> heartbeatsByNodeId = new ConcurrentHashMap<>();

    public NodeReleases(Catalog catalog) {
        this.catalog = catalog;
    }

    public boolean mayRunEarlierRelease(Topology topology, NodeRecord node) {
        if (topology.formatVersion() == ClusterFormat.LATEST_VERSION) {
            return false;
        }
        try {
            Optional<Heartbeat> heartbeat = Optional.ofNullable(heartbeatsByNodeId.get(node.getNodeId()))
                    .filter(cached -> cached.incarnation() == node.incarnation())
                    .or(() -> catalog.findCurrentHeartbeat(node));
            heartbeat.ifPresent(current -> heartbeatsByNodeId.put(node.getNodeId(), current));
            return heartbeat.isEmpty() || heartbeat.get().supportedFormatVersion() < ClusterFormat.LATEST_VERSION;
        } catch (StoreUnavailableException _) {
            return true;
        }
    }
}
