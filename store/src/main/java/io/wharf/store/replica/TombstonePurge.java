package io.wharf.store.replica;

import com.google.common.collect.Lists;
import io.wharf.store.proto.KeyRecord;
import io.wharf.store.proto.Purge;
import io.wharf.store.proto.RecordList;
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
    private static final int TOMBSTONES_PER_REQUEST = 32;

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
                replicas.keySet()
                        .forEach(node ->
                                shard.requireReply(node, shard.createRequest().setAdvanceEpoch(epoch)));
            }
            return;
        }
        for (Peer replica : replicas.values()) {
            tombstones = selectHeldTombstones(replica, tombstones);
        }
        if (tombstones.isEmpty()) {
            return;
        }
        replicas.values()
                .forEach(
                        replica -> replica.callIfUnchanged(shard.createRequest().setPreparePurgeEpoch(epoch)));
        for (List<KeyRecord> batch : Lists.partition(tombstones, TOMBSTONES_PER_REQUEST)) {
            Purge purge =
                    Purge.newBuilder().setEpoch(epoch).addAllTombstones(batch).build();
            replicas.values()
                    .forEach(replica ->
                            replica.callIfUnfenced(shard.createRequest().setPurge(purge)));
        }
    }

    private static List<KeyRecord> listTombstones(Peer self, long endEpoch) {
        return self.queryReplica(self.shard().createRequest().setListTombstonesBeforeEpoch(endEpoch))
                .getRecordsList();
    }

    private static List<KeyRecord> selectHeldTombstones(Peer replica, List<KeyRecord> tombstones) {
        List<KeyRecord> held = new ArrayList<>();
        for (List<KeyRecord> batch : Lists.partition(tombstones, TOMBSTONES_PER_REQUEST)) {
            RecordList.Builder keys = RecordList.newBuilder().addAllRecords(batch);
            List<KeyRecord> records = replica.queryReplica(
                            replica.shard().createRequest().setFetchRecords(keys))
                    .getRecordsList();
            for (int i = 0; i < records.size(); i++) {
                if (records.get(i).getBallot().equals(batch.get(i).getBallot())) {
                    held.add(batch.get(i));
                }
            }
        }
        return held;
    }
}
