package io.wharf.store.protocol;

import io.wharf.store.proto.MapShard;
import io.wharf.store.proto.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The roles of nodes in a shard. */
public final class Shards {
    private Shards() {}

    public static boolean containsSlot(MapShard shard, int slot) {
        return slot >= shard.getFirstSlot() && slot < shard.getFirstSlot() + shard.getSlotCount();
    }

    public static List<Integer> listMemberNodes(MapShard shard) {
        return shard.getMembersList().stream().map(Member::getNode).toList();
    }

    /** Returns the nodes that may hold the shard's blobs, a departing one first. */
    public static List<Integer> listBlobSources(MapShard shard) {
        return shard.hasDeparting()
                ? Stream.concat(Stream.of(shard.getDeparting().getNode()), listMemberNodes(shard).stream())
                        .toList()
                : listMemberNodes(shard);
    }

    /** Returns the member, incoming or departing replica on {@code node}. */
    public static Optional<Member> findReplica(MapShard shard, int node) {
        List<Member> replicas = new ArrayList<>(shard.getMembersList());
        if (shard.hasIncoming()) {
            replicas.add(shard.getIncoming());
        } else if (shard.hasDeparting()) {
            replicas.add(shard.getDeparting());
        }
        return replicas.stream().filter(replica -> replica.getNode() == node).findFirst();
    }

    public static boolean isMoving(MapShard shard) {
        return shard.getMoveCase() != MapShard.MoveCase.MOVE_NOT_SET;
    }

    /** Returns whether a move in progress creates the replica on {@code node}. */
    public static boolean isMoveTarget(MapShard shard, int node) {
        return isMoving(shard) && getMoveTarget(shard) == node;
    }

    /** Returns the node to which a moving shard moves. */
    public static int getMoveTarget(MapShard shard) {
        return (shard.hasIncoming() ? shard.getIncoming() : shard.getMembers(shard.getMovingPosition())).getNode();
    }

    /** Returns the node from which the shard moves, or empty if it does not move or that node is lost. */
    public static Optional<Integer> findMoveSource(MapShard shard) {
        if (shard.hasIncoming()) {
            return Optional.of(shard.getMembers(shard.getMovingPosition()).getNode());
        }
        return shard.hasDeparting() ? Optional.of(shard.getDeparting().getNode()) : Optional.empty();
    }

    /** Returns the members that the shard has once its move, if any, is finished. */
    public static List<Integer> listFinalNodes(MapShard shard) {
        List<Integer> nodes = new ArrayList<>(listMemberNodes(shard));
        if (shard.hasIncoming()) {
            nodes.set(shard.getMovingPosition(), shard.getIncoming().getNode());
        }
        return nodes;
    }
}
