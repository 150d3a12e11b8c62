package io.wharf.store.replica;

import io.wharf.store.proto.MapNode;
import io.wharf.store.proto.MapNode.State;
import io.wharf.store.proto.MapShard;
import io.wharf.store.proto.Member;
import io.wharf.store.proto.ReplicaStatus;
import io.wharf.store.proto.ShardMap;
import io.wharf.store.protocol.MapRegister;
import io.wharf.store.protocol.ShardClient;
import io.wharf.store.protocol.ShardLayout;
import io.wharf.store.protocol.ShardRouter;
import io.wharf.store.protocol.Shards;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Computes the next version of the shard map from the current one and the state of the moving replicas. It keeps no
 * state, so any node can continue a move.
 */
public final class RebalancePlanner {
    /** Covers the growth of a shard during its move. */
    static final double SPACE_MARGIN_FACTOR = 1.1;

    private final ShardLayout layout;
    private final MoveSpace space;
    private final ShardRouter router;
    private final ShardPlacement placement;
    private final long nextVersion;
    private final int witnessCount;

    private RebalancePlanner(ShardLayout layout, ShardRouter router, MoveSpace space, int witnessCount) {
        this.space = space;
        this.witnessCount = witnessCount;
        this.layout = layout;
        this.router = router;
        this.placement = new ShardPlacement(layout, space);
        this.nextVersion = layout.getVersion() + 1;
    }

    /** Returns whether no node is leaving, and no shard is moving or due to be split or moved. */
    public static boolean isBalanced(ShardLayout layout) {
        ShardPlacement placement = new ShardPlacement(layout);
        return layout.listNodes(State.DRAINING, State.LOST).isEmpty()
                && layout.getMap().getShardsList().stream()
                        .noneMatch(shard -> Shards.isMoving(shard) || placement.isOversized(shard))
                && placement.reserveMove().isEmpty();
    }

    /** Returns the successor of {@code layout}, or empty if no step is possible now. {@code witnessCount} is the configured one. */
    static Optional<ShardMap> planNextMap(ShardLayout layout, ShardRouter router, MoveSpace space, int witnessCount) {
        space.expireMeasurements(layout.getVersion());
        RebalancePlanner planner = new RebalancePlanner(layout, router, space, witnessCount);
        ShardMap.Builder map = layout.getMap().toBuilder().clearShards();
        layout.getMap().getShardsList().forEach(shard -> map.addAllShards(planner.advanceShard(shard)));
        if (map.getShardsList().equals(layout.getMap().getShardsList())) {
            planner.startMoves(map);
        }
        planner.removeEmptyNodes(map);
        planner.establishClusterId(map);
        if (map.getWitnessAddressesCount() < witnessCount) {
            router.copyConfiguredAddresses(map);
        }
        return map.build().equals(layout.getMap())
                ? Optional.empty()
                : Optional.of(
                        ShardLayout.buildWithClusterId(map.setVersion(planner.nextVersion), router.getEnvironment()));
    }

    /** The first change gives every shard a new version, so that a replica without the cluster id is in no later quorum. */
    private void establishClusterId(ShardMap.Builder map) {
        map.getShardsBuilderList().stream()
                .filter(shard -> shard.getVersion() == ShardLayout.INITIAL_VERSION)
                .forEach(shard -> shard.setVersion(nextVersion));
        if (map.getClusterId() != 0
                && !map.getClusterIdRequired()
                && layout.listNodes(State.ACTIVE, State.DRAINING).stream().allMatch(this::hasClusterId)) {
            map.setClusterIdRequired(true).clearClusterIdPending();
        }
    }

    private boolean hasClusterId(int node) {
        ShardClient client = router.getShard(MapRegister.KEY);
        return client.callNodeWithinRound(node, client.createRequest().setGetMap(true))
                        .getMapVersion()
                > ShardLayout.INITIAL_VERSION;
    }

    private List<MapShard> advanceShard(MapShard shard) {
        int lostPosition = IntStream.range(0, ShardLayout.REPLICA_COUNT)
                .filter(position -> hasState(shard.getMembers(position), State.LOST))
                .findFirst()
                .orElse(-1);
        MapShard.Builder next = shard.toBuilder();
        if ((shard.hasDeparting() || shard.hasRebuilding()) && lostPosition != shard.getMovingPosition()) {
            finishMove(shard, next);
        } else if (lostPosition >= 0) {
            replaceLostMember(shard, lostPosition, next);
        } else if (shard.hasIncoming()) {
            swapMember(shard, next);
        } else if (placement.isOversized(shard)) {
            return splitShard(shard);
        } else if (shard.getWitnessCount() < witnessCount) {
            next.setWitnessCount(witnessCount);
        }
        return List.of(
                next.build().equals(shard)
                        ? shard
                        : next.setVersion(nextVersion).build());
    }

    private List<MapShard> splitShard(MapShard shard) {
        if (!placement.isOversized(shard)) {
            return List.of(shard);
        }
        MapShard lowerHalf = shard.toBuilder()
                .setSlotCount(shard.getSlotCount() / 2)
                .setVersion(nextVersion)
                .build();
        MapShard upperHalf = lowerHalf.toBuilder()
                .setFirstSlot(shard.getFirstSlot() + lowerHalf.getSlotCount())
                .build();
        return Stream.of(lowerHalf, upperHalf)
                .flatMap(half -> splitShard(half).stream())
                .toList();
    }

    private void startMoves(ShardMap.Builder map) {
        for (Optional<ShardPlacement.Move> move = placement.reserveMove();
                move.isPresent();
                move = placement.reserveMove()) {
            map.getShardsBuilder(move.get().shardIndex())
                    .setVersion(nextVersion)
                    .setMovingPosition(move.get().position())
                    .setIncoming(createMember(move.get().targetNode()));
        }
    }

    /** The swap stops one voter, so it waits until all three vote. One may lack blobs, since only a move relieves a full disk. A target that has reached its reserve drops its copy. */
    private void swapMember(MapShard shard, MapShard.Builder next) {
        if (!hasState(shard.getIncoming(), State.ACTIVE)
                || placement.hasOtherTimedOutMember(shard, shard.getMovingPosition())
                || space.findFreeBytes(shard.getIncoming().getNode()).equals(OptionalLong.of(0))) {
            next.clearMove().clearMovingPosition();
        } else if (fetchTargetStatus(shard).getRestored() && canSpareMovingMember(shard)) {
            next.setDeparting(shard.getMembers(shard.getMovingPosition()))
                    .setMembers(shard.getMovingPosition(), shard.getIncoming());
        }
    }

    private boolean canSpareMovingMember(MapShard shard) {
        int movingNode = shard.getMembers(shard.getMovingPosition()).getNode();
        if (layout.isTimedOut(movingNode)) {
            return Peer.findCompletePair(pollMembers(shard), movingNode).isPresent();
        }
        return pollMembers(shard).stream()
                        .filter(peer -> peer.status().getVoting()
                                && peer.status().getVerified()
                                && !peer.getState().hasExcludedNode())
                        .count()
                == ShardLayout.REPLICA_COUNT;
    }

    /** The departing replica may drop its data only when its successor votes and holds every blob. */
    private void finishMove(MapShard shard, MapShard.Builder next) {
        if (shard.hasDeparting() && hasState(shard.getDeparting(), State.LOST)) {
            next.setRebuilding(true);
        } else if (isUp(fetchTargetStatus(shard))) {
            next.clearMove().clearMovingPosition();
        } else if (hasState(shard.getMembers(shard.getMovingPosition()), State.DRAINING)
                && canSpareMovingMember(shard)) {
            redirectMove(shard, next);
        }
    }

    /**
     * A target that is being removed may be too full ever to hold every blob, so it hands its replica over. A departing node
     * takes it back, because it may hold one of only two copies of a blob.
     */
    private void redirectMove(MapShard shard, MapShard.Builder next) {
        Shards.findMoveSource(shard)
                .or(() -> placement.reserveReplacement(shard, shard.getMovingPosition()))
                .ifPresent(node -> next.setDeparting(shard.getMembers(shard.getMovingPosition()))
                        .setMembers(shard.getMovingPosition(), createMember(node)));
    }

    private void replaceLostMember(MapShard shard, int position, MapShard.Builder next) {
        int lostNode = shard.getMembers(position).getNode();
        if (pollMembers(shard).stream().filter(peer -> peer.node() != lostNode).count()
                == ShardLayout.REPLICA_COUNT - 1) {
            placement
                    .reserveReplacement(shard, position)
                    .ifPresent(node -> next.setMembers(position, createMember(node))
                            .setMovingPosition(position)
                            .setRebuilding(true));
        }
    }

    /** A node leaves the map when it holds no replica. A lost one stays until all its replicas are rebuilt. */
    private void removeEmptyNodes(ShardMap.Builder map) {
        List<MapShard> shards = layout.getMap().getShardsList();
        for (MapNode.Builder node : map.getNodesBuilderList()) {
            boolean isLeaving = node.getState() == State.DRAINING
                    || (node.getState() == State.LOST && shards.stream().noneMatch(this::mayBeRebuilding));
            if (isLeaving
                    && shards.stream()
                            .allMatch(shard ->
                                    Shards.findReplica(shard, node.getIndex()).isEmpty())) {
                node.setState(State.REMOVED)
                        .setTimedOut(node.getTimedOut() && !node.getRemovalRequested())
                        .clearRemovalRequested();
            }
        }
    }

    /** A redirected rebuild continues as a handover from a draining node. */
    private boolean mayBeRebuilding(MapShard shard) {
        return shard.hasRebuilding() || (shard.hasDeparting() && hasState(shard.getDeparting(), State.DRAINING));
    }

    private ReplicaStatus fetchTargetStatus(MapShard shard) {
        ShardClient client = new ShardClient(router, shard, 0);
        return client.callNodeWithinRound(
                        Shards.getMoveTarget(shard), client.createRequest().setGetStatus(true))
                .getStatus();
    }

    private Collection<Peer> pollMembers(MapShard shard) {
        return Peer.pollReplicas(new ShardClient(router, shard, 0)).values();
    }

    private static boolean isUp(ReplicaStatus status) {
        return status.getVoting() && status.getRestored();
    }

    private boolean hasState(Member member, State state) {
        return layout.listNodes(state).contains(member.getNode());
    }

    private Member createMember(int node) {
        return Member.newBuilder().setNode(node).setJoinedVersion(nextVersion).build();
    }
}
