package io.wharf.server.node;

import io.wharf.common.UsageException;
import io.wharf.store.proto.MapNode;
import io.wharf.store.proto.MapShard;
import io.wharf.store.protocol.ShardLayout;
import io.wharf.store.protocol.Shards;
import io.wharf.store.protocol.StoreMembership;
import io.wharf.store.replica.RebalancePlanner;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An operator's changes to the nodes of the built-in store. */
public final class StorageNodes {
    private static final Logger LOG = LoggerFactory.getLogger(StorageNodes.class);
    private static final Duration WAIT_REPORT_PERIOD = Duration.ofSeconds(30);

    private final StoreMembership membership;

    StorageNodes(StoreMembership membership) {
        this.membership = membership;
    }

    /** Returns an index above that of every current or removed node. */
    public int readNextIndex() {
        return membership.readLayout().getMap().getNodesList().getLast().getIndex() + 1;
    }

    public void addNode(int index, String address) {
        applyChange(() -> membership.addNode(index, address));
    }

    /** Returns when the node holds no shard. The removal continues if this call is interrupted. */
    public void removeNode(int index, boolean isLost) throws IOException {
        applyChange(() -> membership.removeNode(index, isLost));
        Polling.Condition isRemoved = () -> StoreConnection.retryUntilAvailable(membership::readLayout)
                .listNodes(MapNode.State.REMOVED)
                .contains(index);
        while (!Polling.waitUntil(isRemoved, WAIT_REPORT_PERIOD)) {
            LOG.info(
                    "the shards of storage node {} are still moving, which needs all other storage nodes to be up",
                    index);
        }
    }

    public String formatStatus() {
        ShardLayout layout = membership.readLayout();
        List<MapShard> shards = layout.getMap().getShardsList();
        StringBuilder text = new StringBuilder("NODE  STATE     REPLICAS  KEYS  ZONE\n");
        for (MapNode node : layout.getMap().getNodesList()) {
            List<MapShard> heldShards = shards.stream()
                    .filter(shard -> Shards.listMemberNodes(shard).contains(node.getIndex()))
                    .toList();
            text.append("%-4d  %-8s  %8d  %3d%%  %s\n"
                    .formatted(
                            node.getIndex(),
                            node.getState().name().toLowerCase(Locale.ROOT),
                            heldShards.size(),
                            100
                                    * heldShards.stream()
                                            .mapToInt(MapShard::getSlotCount)
                                            .sum()
                                    / layout.getSlotCount(),
                            layout.getZone(node.getIndex())));
        }
        shards.stream()
                .filter(Shards::isMoving)
                .forEach(shard -> text.append("Shard %d is moving from %s to node %d.\n"
                        .formatted(
                                shard.getFirstSlot(),
                                Shards.findMoveSource(shard)
                                        .map(node -> "node " + node)
                                        .orElse("a lost node"),
                                Shards.getMoveTarget(shard))));
        layout.getMap().getNodesList().stream()
                .filter(node -> node.getTimedOut() && !node.getRemovalRequested())
                .forEach(node ->
                        text.append("Node %d was replaced because it was silent. It joins again if it returns.\n"
                                .formatted(node.getIndex())));
        listZoneRisks(layout).forEach(risk -> text.append(risk).append('\n'));
        return text.append("Map version %d: %s.\n"
                        .formatted(
                                layout.getVersion(), RebalancePlanner.isBalanced(layout) ? "balanced" : "rebalancing"))
                .toString();
    }

    List<String> listZoneRisks() {
        return listZoneRisks(membership.readLayout());
    }

    private static List<String> listZoneRisks(ShardLayout layout) {
        List<String> risks = new ArrayList<>();
        if (layout.getMap().getZonesCount() > 0) {
            layout.listCriticalZones()
                    .forEach(zone -> risks.add(
                            "Storage would not survive the loss of %s, with two replicas of a shard or all witnesses."
                                    .formatted(zone.isEmpty() ? "the nodes without a zone" : "zone " + zone)));
            if (layout.getMap().getShards(0).getWitnessCount() == 0) {
                risks.add(
                        "Storage has no witness, so it may not survive a restart of another node while a zone is lost.");
            }
        }
        return risks;
    }

    private static void applyChange(Runnable change) {
        try {
            change.run();
        } catch (IllegalArgumentException exception) {
            throw new UsageException(String.valueOf(exception.getMessage()), exception);
        }
    }
}
