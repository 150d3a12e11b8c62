package io.wharf.commit.node;

import io.wharf.catalog.Catalog;
import io.wharf.catalog.NodeRecord;
import io.wharf.catalog.Topology;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/** Tells writers whether an owner that misses their pings reports in its heartbeat that it is saturated. Thread-safe. */
public final class PeerSaturation {
    private final Catalog catalog;
    private final CommitEnvironment environment;
    private final Executor executor;
    private final Map<NodeRecord, SharedRefresh> refreshes = new ConcurrentHashMap<>();
    private final Set<NodeRecord> saturatedNodes = ConcurrentHashMap.newKeySet();

    public PeerSaturation(Catalog catalog, CommitEnvironment environment, Executor executor) {
        this.catalog = catalog;
        this.environment = environment;
        this.executor = executor;
    }

    /** Starts to read the heartbeat of {@code node}, at most once per heartbeat interval. */
    public void requestRefresh(NodeRecord node) {
        refreshes
                .computeIfAbsent(
                        node, _ -> new SharedRefresh(() -> readHeartbeat(node), executor, environment.ticker()))
                .requestRefresh(environment.options().heartbeatInterval());
    }

    /** Returns the result of a recent read, or else false, and requests the next read. */
    public boolean isSaturated(NodeRecord node) {
        requestRefresh(node);
        SharedRefresh refresh = refreshes.get(node);
        return refresh != null
                && refresh.isFresh(environment.options().responseTimeout().multipliedBy(2))
                && saturatedNodes.contains(node);
    }

    public void retainUpNodes(Topology topology) {
        refreshes.keySet().removeIf(node -> !topology.isUp(node));
        saturatedNodes.removeIf(node -> !topology.isUp(node));
    }

    private void readHeartbeat(NodeRecord node) {
        if (catalog.findCurrentHeartbeat(node)
                .filter(heartbeat -> ResponseDelay.isSaturated(heartbeat, environment.options()))
                .isPresent()) {
            saturatedNodes.add(node);
        } else {
            saturatedNodes.remove(node);
        }
    }
}
