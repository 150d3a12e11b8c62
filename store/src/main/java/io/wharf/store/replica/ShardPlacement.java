package io.wharf.store.replica;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.wharf.store.proto.MapNode.State;
import io.wharf.store.proto.MapShard;
import io.wharf.store.protocol.ShardLayout;
import io.wharf.store.protocol.Shards;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Decides which shards to split and where to put replicas, so that each shard spans as many zones as possible, and then the active nodes hold equally many slots. */
final class ShardPlacement {
    /** The replica at {@code position} of the shard at {@code shardIndex} in the map moves to {@code targetNode}. */
    record Move(int shardIndex, int position, int targetNode) {}

    /** Outweighs any difference of slot counts. */
    private static final int ZONE_WEIGHT = 1 << 24;

    private final ShardLayout layout;
    private final List<Integer> activeNodes;

    /** The slots of each node once the moves are finished. */
    private final Map<Integer, Integer> slotCounts = new TreeMap<>();

    /** The sources and targets of moves. A node takes part in one move at a time. */
    private final Set<Integer> busyNodes = new HashSet<>();

    private final Set<Integer> movingShardIndexes = new HashSet<>();

    /** The shards that are moving to each node. Their whole size counts as still to be copied. */
    private final ListMultimap<Integer, MapShard> incomingShards = ArrayListMultimap.create();

    private final @Nullable MoveSpace space;

    /** Ignores the free space of the nodes. */
    ShardPlacement(ShardLayout layout) {
        this(layout, null);
    }

    /** With {@code space}, a node becomes a target only if the shard fits above its reserve. */
    ShardPlacement(ShardLayout layout, @Nullable MoveSpace space) {
        this.space = space;
        this.layout = layout;
        this.activeNodes = layout.listNodes(State.ACTIVE);
        for (int index = 0; index < layout.getMap().getShardsCount(); index++) {
            MapShard shard = layout.getMap().getShards(index);
            Shards.listFinalNodes(shard).forEach(node -> slotCounts.merge(node, shard.getSlotCount(), Integer::sum));
            if (Shards.isMoving(shard)) {
                movingShardIndexes.add(index);
                busyNodes.add(Shards.getMoveTarget(shard));
                incomingShards.put(Shards.getMoveTarget(shard), shard);
                Shards.findMoveSource(shard).ifPresent(busyNodes::add);
            }
        }
    }

    /** A shard has at most one node's share of the slots, so a node has three or more replicas to balance with. */
    boolean isOversized(MapShard shard) {
        return activeNodes.size() > ShardLayout.REPLICA_COUNT
                && shard.getSlotCount() > Math.max(1, layout.getSlotCount() / activeNodes.size());
    }

    /** Returns the best node to replace the member of {@code shard} at {@code position}, and counts the shard for it. */
    Optional<Integer> reserveReplacement(MapShard shard, int position) {
        // A shard without a voter has no known size, and may need a third replica to recover.
        Optional<Integer> target = findTargetWithSpace(shard, position);
        target.ifPresent(node -> {
            slotCounts.merge(node, shard.getSlotCount(), Integer::sum);
            incomingShards.put(node, shard);
        });
        return target;
    }

    /** Returns the most useful move between idle nodes, and counts it as started. */
    Optional<Move> reserveMove() {
        Move bestMove = null;
        int bestGain = 0;
        for (int index = 0; index < layout.getMap().getShardsCount(); index++) {
            MapShard shard = layout.getMap().getShards(index);
            if (movingShardIndexes.contains(index) || isOversized(shard)) {
                continue;
            }
            for (int position = 0; position < ShardLayout.REPLICA_COUNT; position++) {
                int source = shard.getMembers(position).getNode();
                Optional<Integer> target =
                        listTargets(shard, position).stream().findFirst().filter(node -> !busyNodes.contains(node));
                if ((busyNodes.contains(source) && !layout.isTimedOut(source))
                        || target.isEmpty()
                        || hasOtherTimedOutMember(shard, position)
                        || computeGain(shard, position, target.get()) <= bestGain
                        || (space != null && space.findRequiredBytes(shard).isEmpty())) {
                    continue;
                }
                target = findTargetWithSpace(shard, position).filter(node -> !busyNodes.contains(node));
                int gain = target.isPresent() ? computeGain(shard, position, target.get()) : 0;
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

    /** Such a member blocks every move but its own. */
    boolean hasOtherTimedOutMember(MapShard shard, int position) {
        return Shards.listMemberNodes(shard).stream()
                .anyMatch(node -> node != shard.getMembers(position).getNode() && layout.isTimedOut(node));
    }

    /** Returns by how many zones {@code shard} grows if {@code target} replaces the member at {@code position}: -1, 0 or 1. */
    private int computeZoneGain(MapShard shard, int position, int target) {
        return Boolean.compare(
                sharesZone(shard, position, shard.getMembers(position).getNode()), sharesZone(shard, position, target));
    }

    private boolean sharesZone(MapShard shard, int ignoredPosition, int node) {
        for (int position = 0; position < ShardLayout.REPLICA_COUNT; position++) {
            if (position != ignoredPosition
                    && layout.getZone(shard.getMembers(position).getNode()).equals(layout.getZone(node))) {
                return true;
            }
        }
        return false;
    }

    /** A move between active nodes must add a zone, or else keep them and narrow the nodes' difference, which makes every sequence of moves finite. */
    private int computeGain(MapShard shard, int position, int target) {
        int source = shard.getMembers(position).getNode();
        if (!activeNodes.contains(source)) {
            return Integer.MAX_VALUE - getSlotCount(target);
        }
        // Draining comes first, because it changes which nodes have too few slots.
        return layout.listNodes(State.DRAINING, State.LOST).isEmpty()
                ? ZONE_WEIGHT * computeZoneGain(shard, position, target)
                        + getSlotCount(source)
                        - getSlotCount(target)
                        - shard.getSlotCount()
                : 0;
    }

    /** Returns empty if a preferable node does not answer, so that a short outage does not change the placement. */
    private Optional<Integer> findTargetWithSpace(MapShard shard, int position) {
        for (int node : listTargets(shard, position)) {
            if (space == null) {
                return Optional.of(node);
            }
            OptionalLong freeBytes = space.findFreeBytes(node);
            if (freeBytes.isEmpty()) {
                break;
            }
            long requiredBytes = space.findRequiredBytes(shard).orElse(0);
            for (MapShard incomingShard : incomingShards.get(node)) {
                requiredBytes += space.findRequiredBytes(incomingShard).orElse(0);
            }
            if (requiredBytes <= freeBytes.getAsLong()) {
                return Optional.of(node);
            }
            space.reportShortage(shard, node, requiredBytes);
        }
        return Optional.empty();
    }

    /** Returns the nodes that could replace the member at {@code position}, the best one first. */
    private List<Integer> listTargets(MapShard shard, int position) {
        List<Integer> members = Shards.listMemberNodes(shard);
        return activeNodes.stream()
                .filter(node -> !members.contains(node))
                .sorted(Comparator.comparing((Integer node) -> sharesZone(shard, position, node))
                        .thenComparingInt(this::getSlotCount)
                        .thenComparing(busyNodes::contains))
                .toList();
    }

    private int getSlotCount(int node) {
        return slotCounts.getOrDefault(node, 0);
    }
}
