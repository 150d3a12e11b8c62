package io.wharf.store.protocol;

import io.wharf.store.StoreFullException;
import io.wharf.store.proto.BlobBlocks;
import io.wharf.store.proto.Reply;
import io.wharf.store.protocol.Environment.Exchange;
import io.wharf.store.protocol.Environment.Response;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** One attempt to stream a blob to a shard's replicas, with several chunks in flight to each. */
public final class BlobUpload {
    private static final int WINDOW_CHUNK_COUNT = 6;

    /** A replica that alone holds up the upload for this long is left out, and copies the blob from a peer later. */
    private static final long STRAGGLER_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final ShardClient shard;
    private final Exchange exchange;
    private final RetryTimer timer;

    /** The unacknowledged chunks of each replica that is still receiving. */
    private final Map<Integer, Integer> pendingChunkCounts = new TreeMap<>();

    private int sealedCount;
    private int fullCount;
    private int unreachableCount;

    private BlobUpload(ShardClient shard, RetryTimer timer) {
        this.shard = shard;
        this.exchange = shard.openExchange();
        this.timer = timer;
        shard.getNodes().forEach(node -> pendingChunkCounts.put(node, 0));
    }

    /** Returns once two replicas hold the blob durably. Repeating an upload is harmless. */
    public static void uploadBlob(ShardRouter router, String group, BlobBlocks blob, BlobFormat.Source source) {
        for (RetryTimer timer = new RetryTimer(router, blob.getKey()); ; timer.awaitRetry()) {
            ShardClient shard = router.getShard(blob.getKey());
            // Progress extends only the attempt, so that attempts which fail late cannot repeat without end.
            BlobUpload upload = new BlobUpload(shard, shard.startTimer(blob.getKey()));
            if (upload.sendChunks(group, blob, source)) {
                return;
            }
            if (upload.fullCount > 0 && upload.fullCount + upload.unreachableCount >= 2) {
                throw new StoreFullException(blob.getKey().toStringUtf8());
            }
            if (!router.getShard(blob.getKey()).getNodes().equals(shard.getNodes())) {
                // The shard moved during the attempt, which may have lasted longer than the timeout.
                timer.recordProgress();
            }
        }
    }

    private boolean sendChunks(String group, BlobBlocks blob, BlobFormat.Source source) {
        long blockCount = BlobFormat.countBlocks(blob.getSizeBytes());
        for (long block = 0; block < blockCount && sealedCount < 2; block += BlobFormat.CHUNK_BLOCK_COUNT) {
            BlobBlocks chunk = BlobFormat.encodeBlocks(BlobFormat.selectChunk(blob, block, blockCount), source);
            if (!awaitWindow()) {
                return false;
            }
            pendingChunkCounts.replaceAll((_, count) -> count + 1);
            exchange.sendRequest(
                    List.copyOf(pendingChunkCounts.keySet()),
                    shard.createRequest()
                            .setBulkGroup(group)
                            .setWriteBlocks(chunk)
                            .build());
        }
        while (sealedCount < 2) {
            // A replica that acknowledged every chunk without sealing has restarted meanwhile.
            pendingChunkCounts.values().removeIf(count -> count == 0);
            if (!canSucceed() || !processResponse(timer.getDeadlineNanos())) {
                return false;
            }
        }
        return true;
    }

    private boolean awaitWindow() {
        while (canSucceed()) {
            long blockedCount = pendingChunkCounts.values().stream()
                    .filter(count -> count >= WINDOW_CHUNK_COUNT)
                    .count();
            if (blockedCount == 0) {
                return true;
            }
            if (sealedCount + pendingChunkCounts.size() - blockedCount < 2) {
                if (!processResponse(timer.getDeadlineNanos())) {
                    return false;
                }
            } else if (!processResponse(shard.getEnvironment().getTimeNanos() + STRAGGLER_TIMEOUT_NANOS)) {
                pendingChunkCounts.values().removeIf(count -> count >= WINDOW_CHUNK_COUNT);
            }
        }
        return false;
    }

    private boolean canSucceed() {
        return sealedCount + pendingChunkCounts.size() >= 2;
    }

    private boolean processResponse(long deadlineNanos) {
        Response response = exchange.takeResponse(deadlineNanos);
        if (response == null) {
            return false;
        }
        if (response.isOk() && !response.reply().getBlobSealed()) {
            timer.recordProgress();
            pendingChunkCounts.computeIfPresent(response.node(), (_, count) -> count - 1);
        } else if (pendingChunkCounts.remove(response.node()) != null) {
            sealedCount += response.isOk() ? 1 : 0;
            fullCount += response.reply().getCode() == Reply.Code.NO_SPACE ? 1 : 0;
            unreachableCount += response.reply().getCode() == Reply.Code.UNREACHABLE ? 1 : 0;
        }
        return true;
    }
}
