package io.wharf.commit.node;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.wharf.catalog.Catalog;
import io.wharf.catalog.ClusterStore;
import io.wharf.catalog.Heartbeat;
import io.wharf.catalog.NodeAddress;
import io.wharf.catalog.NodeRecord;
import io.wharf.catalog.Topology;
import io.wharf.common.ClusterFormat;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.common.rpc.RpcException;
import io.wharf.store.ObjectStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node on a copy of a store from calling the original's nodes, which the copied topology lists as up. Before a
 * node registers, it waits until one listed node writes to this store, and evicts them all if none does. Every node has
 * done the same, so one such write proves that no record of another cluster is left.
 */
public final class RegistrationCheck {
    private static final Logger LOG = LoggerFactory.getLogger(RegistrationCheck.class);
    private static final int POLLS_PER_HEARTBEAT = 10;

    private RegistrationCheck() {}

    /**
     * Throws 55000 if a node of a release before the previous one renews its leases in {@code storage}. It writes nothing, and
     * blocks for the failure timeout if such a node has not shut down gracefully.
     */
    public static void checkNoEarlierRelease(ObjectStore storage, CommitOptions options) {
        Catalog catalog = new Catalog(ClusterStore.openExisting(storage));
        Topology topology = catalog.readTopology();
        if (topology.formatVersion() >= ClusterFormat.PREVIOUS_VERSION) {
            return;
        }
        Map<String, Heartbeat> heartbeats = new HashMap<>();
        topology.getUpNodes()
                .forEach(node -> findOutdatedHeartbeat(catalog, node.getNodeId())
                        .ifPresent(heartbeat -> heartbeats.put(node.getNodeId(), heartbeat)));
        if (!heartbeats.isEmpty()) {
            Uninterruptibles.sleepUninterruptibly(options.failureTimeout());
        }
        heartbeats.forEach((nodeId, heartbeat) -> {
            if (!findOutdatedHeartbeat(catalog, nodeId).orElse(heartbeat).equals(heartbeat)) {
                throw new WharfException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "node %s runs an earlier release; stop all nodes before the upgrade".formatted(nodeId));
            }
        });
    }

    private static Optional<Heartbeat> findOutdatedHeartbeat(Catalog catalog, String nodeId) {
        return catalog.findHeartbeat(nodeId)
                .filter(heartbeat -> heartbeat.supportedFormatVersion() < ClusterFormat.PREVIOUS_VERSION);
    }

    /**
     * Blocks for about the failure timeout at most. The record of {@code address} is left to its registration. The first node to register takes all
     * leases, so one whose group no database prefers waits for that timeout even if all others refuse connections.
     */
    public static void evictUnconfirmedNodes(NodeAddress address, CommitEnvironment environment) {
        Catalog catalog = new Catalog(environment.store());
        Topology topology = catalog.readTopology();
        List<NodeRecord> nodes = topology.getUpNodes().stream()
                .filter(node -> !node.getNodeId().equals(address.nodeId()))
                .toList();
        if (nodes.isEmpty()) {
            return;
        }
        CommitOptions options = environment.options();
        boolean isPreferred = topology.getLiveDatabases().stream()
                .anyMatch(database -> database.preferredGroup().equals(address.groupName()));
        Set<NodeRecord> crashedNodes = ConcurrentHashMap.newKeySet();
        Map<NodeRecord, Optional<Heartbeat>> firstHeartbeats = new HashMap<>();
        long deadlineNanos =
                environment.ticker().read() + options.failureTimeout().toNanos();
        try (Peers peers = new Peers(environment)) {
            for (NodeRecord node : nodes) {
                var _ = peers.callPeer(node, PeerMethod.PING, ByteString.EMPTY, options.failureTimeout())
                        .whenComplete((_, failure) -> {
                            if (failure instanceof RpcException e
                                    && e.getReason() == RpcException.Reason.CONNECTION_REFUSED) {
                                crashedNodes.add(node);
                            }
                        });
            }
            // A firewall refuses connections too, so the heartbeats must have stopped as well.
            long minSilenceNanos = FailureDetector.MISSED_HEARTBEAT_COUNT
                    * options.heartbeatInterval().toNanos();
            nodes.forEach(node -> firstHeartbeats.put(node, catalog.findHeartbeat(node.getNodeId())));
            long firstReadNanos = environment.ticker().read();
            long silenceNanos = 0;
            while (silenceNanos < minSilenceNanos
                    || ((!isPreferred || crashedNodes.size() < nodes.size())
                            && environment.ticker().read() - deadlineNanos < 0)) {
                silenceNanos = environment.ticker().read() - firstReadNanos;
                for (NodeRecord node : nodes) {
                    if (!catalog.findHeartbeat(node.getNodeId()).equals(firstHeartbeats.get(node))) {
                        return;
                    }
                }
                LockSupport.parkNanos(options.heartbeatInterval().toNanos() / POLLS_PER_HEARTBEAT);
            }
        }
        LOG.warn("evicting {} registered nodes: none of them renews its leases in this store", nodes.size());
        catalog.updateTopology(current -> current.evictNodes(nodes, crashedNodes::contains));
    }
}
