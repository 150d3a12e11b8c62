package io.wharf.store.replica;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.wharf.store.proto.KeyRecord;
import io.wharf.store.proto.MapShard;
import io.wharf.store.proto.RecordList;
import io.wharf.store.protocol.ShardClient;
import io.wharf.store.protocol.ShardLayout;
import io.wharf.store.protocol.ShardRouter;
import io.wharf.store.protocol.Shards;
import java.util.List;
import java.util.Set;

/** Removes the records and blobs of the shards that have left the node. */
final class ShardDrop {
    /** Bounds how long one request delays other writes. */
    private static final int RECORDS_PER_REQUEST = 64;

    private final ShardRouter router;
    private final NodeReplicas replicas;
    private long cleanMapVersion;

    ShardDrop(ShardRouter router, NodeReplicas replicas) {
        this.router = router;
        this.replicas = replicas;
    }

    void dropUnassignedShards() {
        ShardLayout layout = replicas.getAssignment().layout();
        if (layout == null || layout.getVersion() == cleanMapVersion) {
            return;
        }
        boolean wasClean = true;
        for (MapShard shard : layout.getMap().getShardsList()) {
            if (Shards.findReplica(shard, replicas.getNodeIndex()).isEmpty()) {
                wasClean &= dropShard(layout, shard);
            }
        }
        if (wasClean) {
            cleanMapVersion = layout.getVersion();
        }
    }

    /** Returns whether nothing was left of the shard. The node ignores the requests if the shard has returned. */
    private boolean dropShard(ShardLayout layout, MapShard shard) {
        ShardClient client = new ShardClient(router, shard, 0);
        RecordTable table = replicas.openDurableTable(layout, shard);
        Set<Integer> buckets = table.getDigests().keySet();
        if (!buckets.isEmpty() && !hasVerifiedPair(client)) {
            return false;
        }
        buckets.forEach(bucket -> dropRecords(client, table.listBucket(bucket)));
        List<KeyRecord> blobs = table.listPendingBlobs(ByteString.EMPTY, Integer.MAX_VALUE);
        dropRecords(client, blobs);
        return buckets.isEmpty() && blobs.isEmpty();
    }

    /** The map alone does not show that other nodes hold the records, since it may be that of a copy of the cluster. */
    private static boolean hasVerifiedPair(ShardClient client) {
        return Peer.pollReplicas(client).values().stream()
                        .filter(member -> member.status().getVerified())
                        .count()
                >= 2;
    }

    private void dropRecords(ShardClient client, List<KeyRecord> records) {
        for (List<KeyRecord> batch : Lists.partition(records, RECORDS_PER_REQUEST)) {
            TransferPacer pacer = new TransferPacer(router.getEnvironment(), true);
            client.requireReply(
                    replicas.getNodeIndex(),
                    client.createRequest()
                            .setDropRecords(RecordList.newBuilder().addAllRecords(batch)));
            pacer.pauseAfterStep();
        }
    }
}
