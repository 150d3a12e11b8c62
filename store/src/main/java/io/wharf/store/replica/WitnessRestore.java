package io.wharf.store.replica;

import io.wharf.store.StoreUnavailableException;
import io.wharf.store.proto.MapShard;
import io.wharf.store.proto.WitnessRecord;
import io.wharf.store.proto.WitnessRequest;
import io.wharf.store.protocol.Records;
import io.wharf.store.protocol.ShardClient;
import io.wharf.store.protocol.ShardLayout;
import io.wharf.store.protocol.ShardRouter;
import io.wharf.store.protocol.Witnesses;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/** After a start, a witness cannot know whether its disk is old, so it raises its records to the replicas' state. */
final class WitnessRestore {
    private final ShardRouter router;
    private final int nodeIndex;
    private final BitSet restoredSlots = new BitSet();
    private volatile boolean finished;

    WitnessRestore(ShardRouter router, int nodeIndex) {
        this.router = router;
        this.nodeIndex = nodeIndex;
    }

    boolean isFinished() {
        return finished;
    }

    void restoreRecords() {
        router.refreshMap();
        ShardLayout layout = router.getLayout();
        for (MapShard shard : layout.getMap().getShardsList()) {
            if (!restoredSlots.get(shard.getFirstSlot())
                    && Witnesses.listNodes(shard).contains(nodeIndex)) {
                restoreRecord(new ShardClient(router, shard, 0));
            }
        }
        finished = restoredSlots.cardinality() == layout.getSlotCount();
        if (!finished) {
            throw new StoreUnavailableException(
                    "the storage nodes are catching up, or were started without this witness in storage.witnesses",
                    null);
        }
    }

    private void restoreRecord(ShardClient shard) {
        long incarnation = shard.requireReply(
                        nodeIndex, shard.createWitnessRequest(WitnessRequest.newBuilder()).toBuilder())
                .getStatus()
                .getIncarnation();
        deriveRecord(shard).ifPresent(update -> {
            WitnessRequest.Builder request = WitnessRequest.newBuilder()
                    .setKind(WitnessRequest.Kind.RESTORE)
                    .setIncarnation(incarnation)
                    .setUpdate(update);
            shard.requireReply(nodeIndex, shard.createWitnessRequest(request).toBuilder());
            int firstSlot = shard.getShard().getFirstSlot();
            restoredSlots.set(firstSlot, firstSlot + shard.getShard().getSlotCount());
        });
    }

    /** Returns empty unless all three replicas vote without an exclusion, or two are complete. */
    private static Optional<WitnessRecord.Builder> deriveRecord(ShardClient shard) {
        List<Peer> voters = Peer.pollReplicas(shard).values().stream()
                .filter(peer -> peer.status().getVoting() && peer.status().getVerified())
                .toList();
        if (voters.size() == ShardLayout.REPLICA_COUNT
                && voters.stream().noneMatch(peer -> peer.getState().hasExcludedNode())) {
            return Optional.of(WitnessView.createUpdate(voters));
        }
        for (int excludedNode : shard.getNodes()) {
            List<Peer> pair = voters.stream()
                    .filter(peer ->
                            peer.getState().getComplete() && Records.excludesNode(peer.getState(), excludedNode))
                    .toList();
            if (pair.size() == 2) {
                WitnessRecord.Builder update = WitnessView.createUpdate(pair);
                update.getEntriesBuilder(shard.getNodes().indexOf(excludedNode))
                        .setExcludedEpoch(Math.max(
                                pair.getFirst().getState().getSyncedEpoch(),
                                pair.getLast().getState().getSyncedEpoch()));
                return Optional.of(update);
            }
        }
        return Optional.empty();
    }
}
