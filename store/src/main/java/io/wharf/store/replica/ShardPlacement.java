package io.wharf.store.replica;

import io.wharf.store.proto.MapNode.State;
import io.wharf.store.proto.MapShard;
import io.wharf.store.protocol.ShardLayout;
import io.wharf.store.protocol.Shards;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** Decides which shards to split and where to put replicas, so that the active nodes hold equally many slots. */
final class ShardPlacement {
    /** The replica at {@code position} of the shard at {@code shardIndex} in the map moves to {@code targetNode}. */
    record Move(int shardIndex, int position, int targetNode) {}

    private final ShardLayout layout;
    private final List<Integer> activeNodes;

    /** The slots of each node once the moves are finished. */
    private final Map<Integer, Integer> slotCounts = new TreeMap<>();

    /** The sources and targets of moves. A node takes part in one move at a time. */
    private final Set<Integer> busyNodes = new HashSet<>();

    private final Set<Integer> movingShardIndexes = new HashSet<>();

    ShardPlacement(ShardLayout layout) {
        this.layout = layout;
        this.activeNodes = layout.listNodes(State.ACTIVE);
        for (int index = 0; index < layout.getMap().getShardsCount(); index++) {
            MapShard shard = layout.getMap().getShards(index);
            Shards.listFinalNodes(shard).forEach(node -> slotCounts.merge(node, shard.getSlotCount(), Integer::sum));
            if (Shards.isMoving(shard)) {
                movingShardIndexes.add(index);
                busyNodes.add(Shards.getMoveTarget(shard));
                Shards.findMoveSource(shard).ifPresent(busyNodes::add);
            }
        }
    }

    /** A shard has at most one node's share of the slots, so a node has three or more replicas to balance with. */
    boolean isOversized(MapShard shard) {
        return activeNodes.size() > ShardLayout.REPLICA_COUNT
                && shard.getSlotCount() > Math.max(1, layout.getSlotCount() / activeNodes.size());
    }

    /** Returns the node with the fewest slots that may replace a member of {@code shard}, and counts the shard for it. */
    Optional<Integer> reserveReplacement(MapShard shard) {
        Optional<Integer> target = findTarget(shard);
        target.ifPresent(node -> slotCounts.merge(node, shard.getSlotCount(), Integer::sum));
        return target;
    }

    /** Returns the most useful move between idle nodes, and counts it as started. */
    Optional<Move> reserveMove() {
        Move bestMove = null;
        int bestGain = 0;
        for (int index = 0; index < layout.getMap().getShardsCount(); index++) {
            MapShard shard = layout.getMap().getShards(index);
            Optional<Integer> target = findTarget(shard).filter(node -> !busyNodes.contains(node));
            if (movingShardIndexes.contains(index) || isOversized(shard) || target.isEmpty()) {
                continue;
            }
            for (int position = 0; position < ShardLayout.REPLICA_COUNT; position++) {
                int source = shard.getMembers(position).getNode();
                int gain = busyNodes.contains(source) ? 0 : computeGain(shard, source, target.get());
                if (gain > bestGain) {
                    bestGain = gain;
                    bestMove = new Move(index, position, target.get());
                }
            }
        }
        if (bestMove != null) {
            MapShard shard = layout.getMap().getShards(bestMove.shardIndex());
            int source = shard.getMembers(bestMove.position()).getNode();
            slotCounts.merge(source, -shard.getSlotCount(), Integer::sum);
            slotCounts.merge(bestMove.targetNode(), shard.getSlotCount(), Integer::sum);
            busyNodes.addAll(List.of(source, bestMove.targetNode()));
            movingShardIndexes.add(bestMove.shardIndex());
        }
        return Optional.ofNullable(bestMove);
    }

    /** A move between active nodes must narrow their difference, which makes every sequence of moves finite. */
    private int computeGain(MapShard shard, int source, int target) {
        if (!activeNodes.contains(source)) {
            return Integer.MAX_VALUE - getSlotCount(target);
        }
        // Draining comes first, because it changes which nodes have too few slots.
        return layout.listNodes(State.DRAINING, State.LOST).isEmpty()
                ? getSlotCount(source) - getSlotCount(target) - shard.getSlotCount()
                : 0;
    }

    private Optional<Integer> findTarget(MapShard shard) {
        List<Integer> members = Shards.listMemberNodes(shard);
        return activeNodes.stream()
                .filter(node -> !members.contains(node))
                .min(Comparator.comparingInt(this::getSlotCount).thenComparing(busyNodes::contains));
    }

    private int getSlotCount(int node) {
        return slotCounts.getOrDefault(node, 0);
    }
}
