package io.wharf.store.replica;

import io.wharf.store.StoreUnavailableException;
import io.wharf.store.proto.Fence;
import io.wharf.store.proto.ShardState;
import io.wharf.store.protocol.ShardClient;
import io.wharf.store.protocol.Shards;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets the target of a move take the place of its predecessor. To the rest of the protocol, the replica at that position
 * stops and then restarts: with the predecessor's records and state, or with an empty disk if the predecessor is lost.
 */
final class Handover {
    private static final Logger LOG = LoggerFactory.getLogger(Handover.class);

    private final ShardClient shard;
    private final Replica replica;
    private final int nodeIndex;

    Handover(ShardClient shard, Replica replica, int nodeIndex) {
        this.shard = shard;
        this.replica = replica;
        this.nodeIndex = nodeIndex;
    }

    /** Copies the records while the predecessor still votes, which keeps the time with only two voters short. */
    void copyInAdvance() {
        if (!replica.isRestored()) {
            Peer source = Peer.fetchReplica(
                    shard, Shards.findMoveSource(shard.getShard()).orElseThrow());
            RecordCopy.copyHigherRecords(
                    Peer.fetchReplica(shard, nodeIndex), List.of(source), RecordCopy.LostValues.SKIP);
            replica.setRestored(true);
        }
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
        ShardState state = ShardState.newBuilder()
                .setEpoch(self.getState().getEpoch())
                .setDamaged(true)
                .setUnidentified(true)
                .build();
        if (shard.getShard().hasDeparting()) {
            // In this version of the shard the source accepts no write, so one pass yields an exact copy.
            Peer source =
                    Peer.fetchReplica(shard, shard.getShard().getDeparting().getNode());
            RecordCopy.discardDifferingRecords(self, source);
            RecordCopy.copyHigherRecords(self, List.of(source), RecordCopy.LostValues.COPY);
            state = source.getState();
        }
        // Once both have this version, a predecessor that is unaware of it finds no partner for a quorum.
        // Witnesses refuse such a pair too, so with them a replica that has its predecessor's state need not wait.
        boolean mayPair = shard.getShard().hasDeparting()
                && WitnessView.startPoll(shard).get().allowsPairing();
        Set<Integer> awaitedNodes = new HashSet<>(shard.getNodes());
        awaitedNodes.remove(nodeIndex);
        awaitedNodes.removeAll(Peer.pollReplicas(shard).keySet());
        // A lost member is the one bad disk, so the departing replica has this version for good.
        awaitedNodes.removeIf(node -> shard.getShard().hasDeparting() && replica.isNodeLost(shard, node));
        if (awaitedNodes.size() > (mayPair ? 1 : 0)) {
            throw new StoreUnavailableException("the handover needs an answer from both other replicas", null);
        }
        self.callInGeneration(shard.createRequest().setFinishHandover(state));
        LOG.info("took over a replica of shard {}", shard.getShard().getFirstSlot());
    }
}
