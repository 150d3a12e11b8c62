package io.wharf.store.replica;

import io.wharf.store.proto.MapShard;
import io.wharf.store.proto.ReplicaStatus;
import io.wharf.store.proto.ShardState;
import io.wharf.store.protocol.ShardClient;
import io.wharf.store.protocol.Shards;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** A node's replica of one version of a shard. Only the acceptor is confined to the writing thread. */
final class Replica {
    private final MapShard shard;
    private final Acceptor acceptor;
    private final ReplicaQueries queries;
    private final DiskPreserver preserver;
    private final Set<Integer> declaredLostNodes = ConcurrentHashMap.newKeySet();
    private volatile ReplicaStatus durableStatus;
    private volatile List<Integer> silentNodes = List.of();
    private volatile List<Integer> unresponsiveNodes = List.of();
    private volatile boolean restored;
    private volatile boolean superseded;
    private volatile boolean diskTrusted;
    private volatile boolean holdsTransferredVotes;
    private volatile @Nullable String suspensionCause;
    private volatile @Nullable String conflictCause;

    Replica(MapShard shard, Acceptor acceptor, ReplicaQueries queries, DiskPreserver preserver) {
        this.shard = shard;
        this.acceptor = acceptor;
        this.queries = queries;
        this.preserver = preserver;
        this.durableStatus = acceptor.getStatus();
    }

    /** Continues {@code predecessor}, the same replica of {@code nodeIndex} in an earlier version of the shard. */
    void inheritState(Replica predecessor, int nodeIndex) {
        ReplicaStatus status = predecessor.acceptor.getStatus();
        ShardState.Builder state = status.getState().toBuilder();
        state.setAwaitsHandover(state.getAwaitsHandover() && Shards.isMoveTarget(shard, nodeIndex));
        if (state.hasExcludedNode()) {
            // An exclusion concerns a position, and passes to the successor of the excluded node.
            int position = Shards.listMemberNodes(predecessor.shard).indexOf(state.getExcludedNode());
            state.setExcludedNode(shard.getMembers(position).getNode());
        }
        acceptor.inheritVotes(
                predecessor.acceptor, state, Shards.listMemberNodes(shard).contains(nodeIndex));
        restored = predecessor.restored && status.getVoting();
        diskTrusted = predecessor.diskTrusted;
        suspensionCause = predecessor.suspensionCause;
    }

    MapShard getShard() {
        return shard;
    }

    boolean isDeparting(int nodeIndex) {
        return shard.hasDeparting() && shard.getDeparting().getNode() == nodeIndex;
    }

    boolean isIncoming(int nodeIndex) {
        return shard.hasIncoming() && shard.getIncoming().getNode() == nodeIndex;
    }

    Acceptor getAcceptor() {
        return acceptor;
    }

    ReplicaQueries getQueries() {
        return queries;
    }

    DiskPreserver getPreserver() {
        return preserver;
    }

    /** Returns the durable status. */
    ReplicaStatus getStatus() {
        return durableStatus;
    }

    /** Returns the durable status with the observations of the replica's tasks. */
    ReplicaStatus getFullStatus() {
        return durableStatus.toBuilder()
                .addAllSilentNodes(silentNodes)
                .addAllUnresponsiveNodes(unresponsiveNodes)
                .setRestored(restored)
                .setDiskTrusted(diskTrusted)
                .build();
    }

    /** Call it when the acceptor's changes are durable. */
    void publishStatus() {
        if (durableStatus.getVoting() && !acceptor.getStatus().getVoting()) {
            restored = false;
        }
        durableStatus = acceptor.getStatus();
        if (durableStatus.getVoting()) {
            diskTrusted = false;
            holdsTransferredVotes = false;
        }
    }

    /** Applies {@code --trust-disk} until the replica votes, in this or a later version of the shard. */
    void trustDisk() {
        diskTrusted = true;
    }

    /** Keeps the replica and its records out of the shard until the node restarts. Its peers treat it as silent. */
    void suspendReplica(String cause) {
        suspensionCause = cause;
    }

    Optional<String> findSuspensionCause() {
        return Optional.ofNullable(suspensionCause);
    }

    /** Reports that the replica waits for a peer or the operator to show whether its disk is from a copy. Null ends that. */
    void setConflictCause(@Nullable String cause) {
        conflictCause = cause;
    }

    Optional<String> findRefusalCause() {
        return findSuspensionCause().or(() -> Optional.ofNullable(conflictCause));
    }

    boolean isDiskTrusted() {
        return diskTrusted;
    }

    /** Returns whether the replica has every vote of its position from a handover in this run, and has not voted or been excluded since. */
    boolean holdsTransferredVotes() {
        return holdsTransferredVotes;
    }

    void setHoldsTransferredVotes(boolean holdsTransferredVotes) {
        this.holdsTransferredVotes = holdsTransferredVotes;
    }

    void setSilentNodes(List<Integer> silentNodes, List<Integer> unresponsiveNodes) {
        this.unresponsiveNodes = unresponsiveNodes;
        this.silentNodes = silentNodes;
    }

    /** Returns the mutable set of nodes that the operator has declared lost outside the map, and that have not answered since. */
    Set<Integer> getDeclaredLostNodes() {
        return declaredLostNodes;
    }

    boolean isNodeLost(ShardClient client, int node) {
        return client.isNodeLost(node) || declaredLostNodes.contains(node);
    }

    /** See {@code ReplicaStatus.restored}. */
    boolean isRestored() {
        return restored;
    }

    void setRestored(boolean restored) {
        this.restored = restored;
    }

    /** Returns whether the node has adopted a later version of the shard. */
    boolean isSuperseded() {
        return superseded;
    }

    void markSuperseded() {
        superseded = true;
    }
}
