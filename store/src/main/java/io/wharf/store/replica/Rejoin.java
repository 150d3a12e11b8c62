package io.wharf.store.replica;

import io.wharf.store.StoreUnavailableException;
import io.wharf.store.proto.Fence;
import io.wharf.store.proto.ShardState;
import io.wharf.store.protocol.Records;
import io.wharf.store.protocol.ShardClient;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a replica vote again. After a restart it cannot know whether its disk lost votes, so it first fences every
 * ballot that it may have voted on, and then copies from peers that together hold every chosen value.
 */
final class Rejoin {
    private static final Logger LOG = LoggerFactory.getLogger(Rejoin.class);

    private final ShardClient shard;
    private Peer self;
    private List<Peer> sources;

    private Rejoin(Peer self, List<Peer> sources) {
        this.shard = self.shard();
        this.self = self;
        this.sources = sources;
    }

    /**
     * Rejoins through {@code peers}, the other replicas that answer. Throws {@link StoreUnavailableException} with the
     * reason if that is not safe or not possible now.
     */
    static void rejoinShard(Peer self, List<Peer> peers, boolean trustDisk) {
        Optional<Peer> completePeer =
                peers.stream().filter(peer -> isCompleteSource(self, peer)).findFirst();
        if (completePeer.isPresent()) {
            Rejoin rejoin = new Rejoin(self, List.of(completePeer.get()));
            rejoin.fenceReplicas(Fence.newBuilder()
                    .setExcludedNode(completePeer.get().getState().getExcludedNode()));
            rejoin.catchUpAndVote(true);
        } else if (peers.size() == 2) {
            Rejoin rejoin = new Rejoin(self, peers);
            rejoin.fenceReplicas(Fence.newBuilder());
            rejoin.catchUpAndVote(false);
        } else if (peers.size() == 1 && trustDisk) {
            new Rejoin(self, peers).voteWithoutCatchUp();
        } else {
            throw new StoreUnavailableException(
                    "only " + peers.size() + " of 2 peers answer, and none is known to hold every acknowledged write",
                    null);
        }
    }

    /** A peer that is itself recovering may have an old disk, so its claim counts only if the local disk repeats it. */
    private static boolean isCompleteSource(Peer self, Peer peer) {
        int excludedNode = peer.getState().getExcludedNode();
        return peer.getState().getComplete()
                && excludedNode != self.node()
                && (peer.status().getVoting()
                        || (self.getState().getComplete() && Records.excludesNode(self.getState(), excludedNode)));
    }

    private void fenceReplicas(Fence.Builder fence) {
        checkDisks();
        fence.setEpoch(Peer.getNextEpoch(listParticipants()));
        self = self.applyFence(fence.clone().setStopVoting(true));
        sources = sources.stream().map(source -> source.applyFence(fence)).toList();
        checkDisks();
    }

    private void checkDisks() {
        for (Peer source : sources) {
            if (isOutdated(source)) {
                throw new StoreUnavailableException(
                        "node " + source.node() + " has an old disk and must catch up first", null);
            }
            if (isDamaged(self) && isDamaged(source)) {
                throw new StoreUnavailableException(
                        "the disks of nodes " + self.node() + " and " + source.node() + " are both empty or old", null);
            }
        }
    }

    private void voteWithoutCatchUp() {
        if (isDamaged(self)) {
            throw new StoreUnavailableException(
                    "--trust-disk does not apply to an empty, partly copied or provably old disk", null);
        }
        // The fence replaces the promises, which did not survive the restart.
        fenceReplicas(Fence.newBuilder());
        self.callInGeneration(shard.createRequest().setStartVoting(ShardState.getDefaultInstance()));
        LOG.warn(
                "shard {} votes on a trusted disk; writes that the disk has lost may be lost",
                shard.getShard().getFirstSlot());
    }

    private void catchUpAndVote(boolean isComplete) {
        if (isOutdated(self)) {
            // The disk may hold values whose tombstones are purged, so it keeps only what its peers confirm.
            sources.forEach(source -> RecordCopy.discardDifferingRecords(self, source));
            self.callInGeneration(shard.createRequest().setAdoptPurgedEpoch(getPurgedEpoch()));
        }
        for (Peer source : sources) {
            RecordCopy.copyHigherRecords(self, source);
        }
        long preparedEpoch = sources.stream()
                .mapToLong(source -> source.getState().getPurgePreparedEpoch())
                .max()
                .orElseThrow();
        self.callInGeneration(shard.createRequest()
                .setStartVoting(ShardState.newBuilder()
                        .setComplete(isComplete)
                        .setPurgePreparedEpoch(preparedEpoch)
                        .setPurgedEpoch(getPurgedEpoch())));
        LOG.info(
                "shard {} caught up from {} peers and votes in epoch {}",
                shard.getShard().getFirstSlot(),
                sources.size(),
                self.getState().getEpoch());
    }

    /** Returns whether the replica's disk predates a purge for which all three replicas were prepared. */
    private boolean isOutdated(Peer replica) {
        return replica.getState().getPurgePreparedEpoch() < getPurgedEpoch();
    }

    private boolean isDamaged(Peer replica) {
        return replica.getState().getDamaged() || isOutdated(replica);
    }

    private long getPurgedEpoch() {
        return listParticipants().stream()
                .mapToLong(peer -> peer.getState().getPurgedEpoch())
                .max()
                .orElseThrow();
    }

    private List<Peer> listParticipants() {
        return Stream.concat(Stream.of(self), sources.stream()).toList();
    }
}
