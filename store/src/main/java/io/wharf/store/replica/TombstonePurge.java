package io.wharf.store.replica;

import com.google.common.collect.Lists;
import io.wharf.store.proto.KeyRecord;
import io.wharf.store.proto.Purge;
import io.wharf.store.protocol.Records;
import io.wharf.store.protocol.ShardClient;
import io.wharf.store.protocol.ShardLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Removes the tombstones that all three replicas hold. A new epoch keeps delayed messages from restoring the deleted
 * values, and the recorded purge epochs keep an old disk from doing so.
 */
final class TombstonePurge {
    /** Tombstones are sent in requests of this many, which bounds how long one delays other writes. */
    private static final int TOMBSTONES_PER_REQUEST = 128;

    private TombstonePurge() {}

    /** Runs on one replica of the shard, and does nothing unless all three vote. */
    static void purgeTombstones(ShardClient shard, int nodeIndex) {
        Map<Integer, Peer> replicas = Peer.pollReplicas(shard);
        Peer self = replicas.get(nodeIndex);
        if (self == null
                || replicas.size() < ShardLayout.REPLICA_COUNT
                || !replicas.values().stream()
                        .allMatch(peer ->
                                peer.status().getVoting() && !peer.getState().hasExcludedNode())) {
            return;
        }
        long epoch = Peer.getNextEpoch(replicas.values());
        List<KeyRecord> tombstones = listTombstones(self, epoch - Records.PURGE_EPOCH_LAG + 1);
        if (tombstones.isEmpty()) {
            // Tombstones of the current epoch become eligible in the next one.
            if (!listTombstones(self, epoch).isEmpty()) {
                shard.requireReply(nodeIndex, shard.createRequest().setAdvanceEpoch(epoch));
            }
            return;
        }
        List<KeyRecord> confirmed = new ArrayList<>();
        for (List<KeyRecord> batch : Lists.partition(tombstones, TOMBSTONES_PER_REQUEST)) {
            List<KeyRecord> held = batch;
            for (Peer replica : replicas.values()) {
                held = replica.callIfUnfenced(shard.createRequest().setPreparePurge(createPurge(epoch, held)))
                        .getRecordsList();
            }
            confirmed.addAll(held);
        }
        for (List<KeyRecord> batch : Lists.partition(confirmed, TOMBSTONES_PER_REQUEST)) {
            replicas.values()
                    .forEach(replica ->
                            replica.callIfUnfenced(shard.createRequest().setPurge(createPurge(epoch, batch))));
        }
    }

    private static List<KeyRecord> listTombstones(Peer self, long endEpoch) {
        return self.queryReplica(self.shard().createRequest().setListTombstonesBeforeEpoch(endEpoch))
                .getRecordsList();
    }

    private static Purge.Builder createPurge(long epoch, List<KeyRecord> tombstones) {
        return Purge.newBuilder().setEpoch(epoch).addAllTombstones(tombstones);
    }
}
