package io.wharf.store.replica;

import io.wharf.store.StoreUnavailableException;
import io.wharf.store.proto.DiskVersion;
import io.wharf.store.proto.Fence;
import io.wharf.store.proto.KeyRecord;
import io.wharf.store.proto.ShardState;
import io.wharf.store.protocol.ShardClient;
import io.wharf.store.protocol.Shards;
import io.wharf.store.protocol.Witnesses;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets the target of a move take the place of its predecessor. To the rest of the protocol, the replica at that position
 * stops and then restarts: with the predecessor's records and state, or with an empty disk if the predecessor is lost.
 * A copy from a complete pair replaces all votes of the replica that it has excluded, so a silent predecessor is no bad disk.
 * Only a node to which a redirected move returns the replica begins with a state that is not damaged.
 */
final class Handover {
    private static final Logger LOG = LoggerFactory.getLogger(Handover.class);

    private final ShardClient shard;
    private final Replica replica;
    private final NodeReplicas replicas;
    private final int nodeIndex;

    Handover(ShardClient shard, Replica replica, NodeReplicas replicas) {
        this.shard = shard;
        this.replica = replica;
        this.replicas = replicas;
        this.nodeIndex = replicas.getNodeIndex();
    }

    /** Copies the records while the predecessor still votes, which keeps the time with only two voters short. */
    void copyInAdvance() {
        if (!replica.isRestored()) {
            int predecessor = Shards.findMoveSource(shard.getShard()).orElseThrow();
            Peer source =
                    findSubstitute(predecessor, predecessor).orElseGet(() -> Peer.fetchReplica(shard, predecessor));
            RecordCopy.copyHigherRecords(
                    Peer.fetchReplica(shard, nodeIndex),
                    List.of(source),
                    RecordCopy.LostValues.SKIP,
                    this::requireSpace);
            replica.setRestored(true);
        }
    }

    private List<KeyRecord> requireSpace(List<KeyRecord> records) {
        if (!replicas.hasSpaceForBlobs()) {
            throw new StoreUnavailableException(
                    "shard " + shard.getShard().getFirstSlot()
                            + " is not copied, because less than storage.reserved_mb is free",
                    null);
        }
        return records;
    }

    /** The predecessor no longer votes, so a full disk takes the ballots of the log entries rather than stopping the copy. */
    private List<KeyRecord> omitValuesIfFull(List<KeyRecord> records) {
        if (replicas.hasSpaceForRecords() || records.stream().allMatch(OmittedValues::mayUseReserve)) {
            return records;
        }
        return OmittedValues.omitReplicatedValues(
                records,
                shard.getNodes().stream()
                        .filter(node -> node != nodeIndex)
                        .map(node -> Peer.fetchReplica(shard, node))
                        .toList());
    }

    void takeOverReplica() {
        if (!replica.getStatus().getState().getAwaitsHandover()) {
            return;
        }
        Peer self = Peer.fetchReplica(shard, nodeIndex);
        if (!self.getState().getAwaitsHandover()) {
            return;
        }
        // The new generation voids the delayed requests of earlier attempts, whose source may have had another disk.
        self = self.applyFence(Fence.newBuilder().setStopVoting(true));
        replica.setHoldsTransferredVotes(false);
        Optional<Peer> transferringPredecessor = Optional.empty();
        ShardState state = ShardState.newBuilder()
                .setEpoch(self.getState().getEpoch())
                .setDamaged(true)
                .setUnidentified(true)
                .build();
        if (shard.getShard().hasDeparting()) {
            // In this version of the shard the predecessor accepts no write, so one pass yields an exact copy of it.
            int predecessor = shard.getShard().getDeparting().getNode();
            Optional<Peer> substitute = findSubstitute(predecessor, nodeIndex);
            Peer source = substitute.orElseGet(() -> Peer.fetchReplica(shard, predecessor));
            if (substitute.isEmpty() && isAhead(self.getState(), source.getState())) {
                state = self.getState();
            } else {
                // A discard marks the disk as damaged, which an interruption of the copy would make a second bad disk.
                if (substitute.isEmpty() || !mayKeepRecords(self.getState(), source.getState())) {
                    RecordCopy.discardDifferingRecords(self, source);
                }
                RecordCopy.copyHigherRecords(self, List.of(source), RecordCopy.LostValues.COPY, this::omitValuesIfFull);
                state = substitute.isPresent() ? deriveExcludedState(source.getState()) : source.getState();
                transferringPredecessor =
                        Optional.of(source).filter(peer -> peer.status().getTransfersVotes());
            }
        }
        WitnessView witnesses = WitnessView.startPoll(shard).get();
        Map<Integer, Peer> peers = Peer.pollReplicas(shard);
        // A peer's later epoch may be that of an earlier successor, which has rejoined without the predecessor.
        long predecessorEpoch = state.getEpoch();
        boolean receivesVotes = transferringPredecessor.isPresent()
                && shard.getShard().getWitnessCount() > 0
                && witnesses.allowsExclusion()
                && peers.values().stream().anyMatch(peer -> peer.status().getVerified())
                && peers.values().stream().allMatch(peer -> peer.getState().getEpoch() <= predecessorEpoch);
        // Once both have this version, a predecessor that is unaware of it finds no partner for a quorum.
        // Witnesses refuse such a pair too, so with them a replica that has its predecessor's state need not wait.
        boolean mayPair = shard.getShard().hasDeparting() && (witnesses.allowsPairing() || receivesVotes);
        Set<Integer> awaitedNodes = new HashSet<>(shard.getNodes());
        awaitedNodes.remove(nodeIndex);
        awaitedNodes.removeAll(peers.keySet());
        // A lost member is the one bad disk, so the departing replica has this version for good.
        awaitedNodes.removeIf(node -> shard.getShard().hasDeparting() && replica.isNodeLost(shard, node));
        if (awaitedNodes.size() > (mayPair ? 1 : 0)) {
            throw new StoreUnavailableException("the handover needs an answer from both other replicas", null);
        }
        transferringPredecessor.ifPresent(
                peer -> peer.callIfUnfenced(shard.createRequest().setFence(Fence.newBuilder())));
        replica.setHoldsTransferredVotes(receivesVotes);
        self.callInGeneration(shard.createRequest().setFinishHandover(state));
        LOG.info("took over a replica of shard {}", shard.getShard().getFirstSlot());
    }

    /** Returns whether the local replica has left this position intact, and its predecessor holds no later vote of it. */
    private static boolean isAhead(ShardState localState, ShardState predecessorState) {
        return !localState.getDamaged()
                && Witnesses.VERSION_ORDER.compare(localState.getVersion(), predecessorState.getVersion()) > 0;
    }

    /** Returns whether the local records are earlier votes of this position, which no purge or trusted pairing has voided. */
    private static boolean mayKeepRecords(ShardState localState, ShardState completeState) {
        return !localState.getDamaged()
                && localState.getPurgePreparedEpoch() >= completeState.getPurgedEpoch()
                && localState.getTrustedEpoch() == completeState.getTrustedEpoch();
    }

    /** Returns the source to use instead of a silent {@code predecessor}, whose position {@code member} has in this version. */
    private Optional<Peer> findSubstitute(int predecessor, int member) {
        return shard.isNodeTimedOut(predecessor)
                ? Peer.findCompletePair(Peer.pollReplicas(shard).values(), member)
                : Optional.empty();
    }

    /** Returns the state of an intact replica that has every vote up to its exclusion by the owner of {@code completeState}. */
    private static ShardState deriveExcludedState(ShardState completeState) {
        return completeState.toBuilder()
                .clearExcludedNode()
                .clearComplete()
                .clearSyncedEpoch()
                .clearStampedJoinEpoch()
                .clearOwnStampIds()
                .clearPairStamp()
                .setVersion(DiskVersion.newBuilder()
                        .setJoinEpoch(Math.max(0, completeState.getSyncedEpoch() - 1))
                        .setChangeCount(Long.MAX_VALUE))
                .build();
    }
}
