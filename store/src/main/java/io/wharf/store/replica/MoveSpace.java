package io.wharf.store.replica;

import com.google.protobuf.ByteString;
import io.wharf.store.StoreUnavailableException;
import io.wharf.store.proto.KeyRecord;
import io.wharf.store.proto.ListKeys;
import io.wharf.store.proto.MapShard;
import io.wharf.store.proto.Reply;
import io.wharf.store.protocol.MapRegister;
import io.wharf.store.protocol.ShardClient;
import io.wharf.store.protocol.ShardRouter;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Measures the sizes of shards and the free space of nodes on demand, and caches both briefly. Not thread-safe. */
final class MoveSpace {
    private static final Logger LOG = LoggerFactory.getLogger(MoveSpace.class);
    private static final Duration MIN_CACHE_DURATION = Duration.ofSeconds(3);

    /** Measurements list all keys or blobs, so they take at most the reciprocal of this share of the time. */
    private static final int CACHE_DURATION_FACTOR = 10;

    /** The rows of a record besides its content, in the records and their mirror. */
    private static final int RECORD_OVERHEAD_BYTES = 512;

    private record SlotRange(int firstSlot, int slotCount) {}

    private final ShardRouter router;
    private final double marginFactor;
    private final Map<SlotRange, OptionalLong> shardBytes = new HashMap<>();
    private final Map<Integer, OptionalLong> freeBytes = new HashMap<>();
    private final Set<Integer> reportedNodes = new HashSet<>();
    private long mapVersion;
    private long expirationNanos;

    /** {@code marginFactor} multiplies the size of each shard, to cover its growth during a move. */
    MoveSpace(ShardRouter router, double marginFactor) {
        this.router = router;
        this.marginFactor = marginFactor;
        this.expirationNanos = router.getEnvironment().getTimeNanos();
    }

    /** Call it before each plan. A new {@code currentMapVersion} may have ended a move, which has used free space. */
    void expireMeasurements(long currentMapVersion) {
        long nowNanos = router.getEnvironment().getTimeNanos();
        if (nowNanos - expirationNanos >= 0) {
            shardBytes.clear();
            freeBytes.clear();
            expirationNanos = nowNanos + MIN_CACHE_DURATION.toNanos();
        }
        if (currentMapVersion != mapVersion) {
            mapVersion = currentMapVersion;
            freeBytes.clear();
            reportedNodes.clear();
        }
    }

    /** Returns the space that a new replica of {@code shard} needs, or empty if no member lists its keys. */
    OptionalLong findRequiredBytes(MapShard shard) {
        return shardBytes.computeIfAbsent(
                new SlotRange(shard.getFirstSlot(), shard.getSlotCount()),
                _ -> runMeasurement(() -> 1 + (long) (marginFactor * measureShard(shard))));
    }

    /** Returns the free space of {@code node} above its reserve, or empty if it does not answer. */
    OptionalLong findFreeBytes(int node) {
        ShardClient client = router.getShard(MapRegister.KEY);
        return freeBytes.computeIfAbsent(
                node,
                _ -> runMeasurement(() -> client.requireReply(
                                node,
                                client.createRequest().setGetDiskUsage(true).setBulkGroup(Peer.BULK_GROUP))
                        .getDiskUsage()
                        .getFreeBytes()));
    }

    /** Logs once for each node and map version. */
    void reportShortage(MapShard shard, int node, long requiredBytes) {
        if (reportedNodes.add(node)) {
            LOG.warn(
                    "shard {} does not move to storage node {}, which needs {} bytes free above storage.reserved_mb"
                            + " and has {}",
                    shard.getFirstSlot(),
                    node,
                    requiredBytes,
                    findFreeBytes(node).orElse(0));
        }
    }

    private OptionalLong runMeasurement(LongSupplier measurement) {
        long startNanos = router.getEnvironment().getTimeNanos();
        try {
            long sizeBytes = measurement.getAsLong();
            expirationNanos += CACHE_DURATION_FACTOR * (router.getEnvironment().getTimeNanos() - startNanos);
            return OptionalLong.of(sizeBytes);
        } catch (StoreUnavailableException e) {
            LOG.debug("cannot measure the space for a move: {}", e.getMessage());
            return OptionalLong.empty();
        }
    }

    /** Sums inline content and blobs alike. One log is in one slot, so shards of equal slot counts differ widely. */
    private long measureShard(MapShard shard) {
        ShardClient client = new ShardClient(router, shard, 0);
        Peer source = Peer.pollReplicas(client).values().stream()
                .filter(peer -> peer.status().getVoting())
                .max(Comparator.comparing(peer -> peer.status().getRestored()))
                .orElseThrow(() ->
                        new StoreUnavailableException("no replica of shard " + shard.getFirstSlot() + " votes", null));
        long sizeBytes = 0;
        ByteString lastKey = ByteString.EMPTY;
        Reply page;
        do {
            page = source.queryReplica(client.createRequest()
                    .setListKeys(ListKeys.newBuilder().setStartAfterKey(lastKey).setMaxLiveCount(Integer.MAX_VALUE)));
            for (KeyRecord record : page.getRecordsList()) {
                sizeBytes += RECORD_OVERHEAD_BYTES + record.getValue().getSizeBytes();
                lastKey = record.getKey();
            }
        } while (page.getTruncated());
        return sizeBytes;
    }
}
