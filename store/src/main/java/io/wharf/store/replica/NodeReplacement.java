package io.wharf.store.replica;

import io.wharf.common.FormatFeature;
import io.wharf.store.StoreUnavailableException;
import io.wharf.store.proto.MapNode;
import io.wharf.store.proto.MapNode.State;
import io.wharf.store.proto.MapShard;
import io.wharf.store.proto.Reply;
import io.wharf.store.protocol.Environment;
import io.wharf.store.protocol.MapRegister;
import io.wharf.store.protocol.ShardClient;
import io.wharf.store.protocol.ShardLayout;
import io.wharf.store.protocol.ShardRouter;
import io.wharf.store.protocol.Shards;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drains a node that has long been the only silent one; see {@link Handover}. It runs on each member
 * of the map's shard. Several silent nodes suggest an outage of a zone or the network, which moving data would not end.
 */
final class NodeReplacement {
    private static final Logger LOG = LoggerFactory.getLogger(NodeReplacement.class);

    /** Covers the growth during the rebuild, and leaves space for the writes after it. */
    private static final double SPACE_MARGIN_FACTOR = 1.5;

    private final ShardRouter router;
    private final MapRegister register;
    private final int nodeIndex;
    private final Duration delay;
    private final Map<Integer, Long> silenceStartNanos = new HashMap<>();

    NodeReplacement(ShardRouter router, MapRegister register, int nodeIndex, Duration delay) {
        this.router = router;
        this.register = register;
        this.nodeIndex = nodeIndex;
        this.delay = delay;
    }

    void replaceSilentNode() {
        ShardLayout layout = router.getLayout();
        List<Integer> nodes = layout.listNodes(State.ACTIVE, State.DRAINING);
        Set<Integer> silentNodes = layout.allowsFeature(FormatFeature.AUTOMATIC_PLACEMENT)
                        && nodes.size() > ShardLayout.REPLICA_COUNT
                        && router.getShard(MapRegister.KEY).getNodes().contains(nodeIndex)
                ? findSilentNodes(router, nodes)
                : Set.of();
        // If most nodes are silent, this one is probably cut off, and knows nothing about them.
        silenceStartNanos.keySet().retainAll(2 * silentNodes.size() > nodes.size() ? Set.of() : silentNodes);
        long nowNanos = router.getEnvironment().getTimeNanos();
        silentNodes.forEach(node -> silenceStartNanos.putIfAbsent(node, nowNanos));
        if (silentNodes.size() != 1 || !layout.listNodes(State.LOST).isEmpty()) {
            return;
        }
        Map.Entry<Integer, Long> silence =
                silenceStartNanos.entrySet().iterator().next();
        int node = silence.getKey();
        if (nowNanos - silence.getValue() >= delay.toNanos() && isReplaceable(layout, node)) {
            checkOtherReplicas(layout, node);
            // Measuring the disks lists all blobs, so a refusal is not retried sooner.
            silence.setValue(nowNanos);
            checkSpace(layout, node);
            drainNode(layout, layout.findNode(node).orElseThrow());
        }
    }

    private static boolean isReplaceable(ShardLayout layout, int node) {
        return layout.listNodes(State.ACTIVE).contains(node)
                || (!layout.isTimedOut(node) && layout.allowsFeature(FormatFeature.SILENT_NODE_REMOVAL));
    }

    /** Returns those of {@code nodes} that do not answer, or whose disk hangs. */
    static Set<Integer> findSilentNodes(ShardRouter router, List<Integer> nodes) {
        Environment environment = router.getEnvironment();
        Environment.Exchange exchange = environment.openExchange();
        // The request names no version of a shard, so only the DiskWatchdog distinguishes the replies.
        exchange.sendRequest(nodes, router.createRequest().setGetStatus(true).build());
        long deadlineNanos = environment.getTimeNanos() + Peer.STATUS_TIMEOUT.toNanos();
        Set<Integer> silentNodes = new TreeSet<>(nodes);
        for (int i = 0; i < nodes.size(); i++) {
            Environment.Response response = exchange.takeResponse(deadlineNanos);
            if (response != null && response.reply().getCode() == Reply.Code.OTHER_VERSION) {
                silentNodes.remove(response.node());
            }
        }
        return silentNodes;
    }

    /** Without a complete pair, the handover would wait for the silent node. */
    private void checkOtherReplicas(ShardLayout layout, int node) {
        for (MapShard shard : layout.getMap().getShardsList()) {
            if (Shards.listMemberNodes(shard).contains(node)
                    && Peer.findCompletePair(
                                    Peer.pollReplicas(new ShardClient(router, shard, 0))
                                            .values(),
                                    node)
                            .isEmpty()) {
                throw new StoreUnavailableException(
                        "silent node " + node + " is not replaced until two other replicas hold all data of shard "
                                + shard.getFirstSlot(),
                        null);
            }
        }
    }

    /** Full disks would stop all writes, which is worse than a missing third copy. */
    private void checkSpace(ShardLayout layout, int silentNode) {
        if (layout.listNodes(State.ACTIVE).stream()
                        .filter(node -> node != silentNode)
                        .count()
                < ShardLayout.REPLICA_COUNT) {
            throw new StoreUnavailableException(
                    "silent node " + silentNode + " is not replaced, because that needs " + ShardLayout.REPLICA_COUNT
                            + " other active nodes",
                    null);
        }
        ShardPlacement placement = new ShardPlacement(layout, new MoveSpace(router, SPACE_MARGIN_FACTOR));
        for (MapShard shard : layout.getMap().getShardsList()) {
            int position = Shards.listMemberNodes(shard).indexOf(silentNode);
            if (position >= 0
                    && Shards.listFinalNodes(shard).contains(silentNode)
                    && placement.reserveReplacement(shard, position).isEmpty()) {
                throw new StoreUnavailableException(
                        "silent node " + silentNode + " is not replaced, because no node has space for shard "
                                + shard.getFirstSlot(),
                        null);
            }
        }
    }

    private void drainNode(ShardLayout layout, MapNode node) {
        MapNode drainingNode = node.toBuilder()
                .setState(State.DRAINING)
                .setTimedOut(true)
                .setRemovalRequested(node.getState() == State.DRAINING)
                .build();
        if (register.tryWriteMap(layout.startNextMap(drainingNode).build())) {
            LOG.warn(
                    "storage node {} has been silent for {} s; its replicas are being rebuilt on the other nodes",
                    node.getIndex(),
                    delay.toSeconds());
        }
    }
}
