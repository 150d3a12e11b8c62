package io.wharf.store.protocol;

import com.google.protobuf.ByteString;
import io.wharf.store.ByteRanges;
import io.wharf.store.proto.BlobBlocks;
import io.wharf.store.proto.KeyRecord;
import io.wharf.store.proto.Reply;
import io.wharf.store.proto.Request;
import io.wharf.store.protocol.Environment.Exchange;
import io.wharf.store.protocol.Environment.Response;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Reads a range of a blob with several chunks in flight, and asks another replica for a chunk that fails or is late. */
public final class BlobDownload {
    private static final int WINDOW_CHUNK_COUNT = 4;
    public static final long FAILOVER_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final ShardClient shard;
    private final String group;
    private final BlobBlocks blob;
    private final Exchange exchange;
    private final List<Integer> sourceNodes;

    /** The replicas that were asked in vain for each outstanding chunk, by its first block. */
    private final Map<Long, Set<Integer>> failedNodes = new TreeMap<>();

    private int sourceNode;

    /** Prepares to read the blob of {@code record}, from {@code preferredNode} as long as it works. */
    public BlobDownload(ShardClient shard, String group, KeyRecord record, int preferredNode) {
        this.shard = shard;
        this.group = group;
        this.blob = BlobFormat.describeBlob(record.getKey(), record.getValue());
        this.exchange = shard.openExchange();
        this.sourceNodes = Shards.listBlobSources(shard.getShard());
        this.sourceNode = preferredNode;
    }

    /**
     * Passes each verified chunk that overlaps the range to {@code sink} once, in any order. Returns false if every
     * replica refused some chunk, as happens after the object is replaced or deleted.
     */
    public boolean readRange(long offset, long length, Consumer<BlobBlocks> sink) {
        RetryTimer timer = shard.startTimer(blob.getKey());
        long nextBlock = offset / BlobFormat.BLOCK_BYTES;
        long endBlock = BlobFormat.countBlocks(offset + length);
        while (nextBlock < endBlock || !failedNodes.isEmpty()) {
            for (;
                    nextBlock < endBlock && failedNodes.size() < WINDOW_CHUNK_COUNT;
                    nextBlock += BlobFormat.CHUNK_BLOCK_COUNT) {
                failedNodes.put(nextBlock, new HashSet<>());
                requestChunk(nextBlock, endBlock);
            }
            Response response = exchange.takeResponse(shard.getEnvironment().getTimeNanos() + FAILOVER_TIMEOUT_NANOS);
            if (response == null) {
                timer.checkDeadline();
                sourceNode = getNextNode(sourceNode);
                failedNodes.keySet().forEach(block -> requestChunk(block, endBlock));
                continue;
            }
            BlobBlocks chunk = BlobFormat.selectChunk(blob, response.tag(), endBlock).toBuilder()
                    .setData(response.reply().getData())
                    .build();
            Set<Integer> chunkFailures = failedNodes.get(chunk.getFirstBlock());
            if (chunkFailures == null) {
                continue;
            }
            if (response.isOk() && BlobFormat.verifyBlocks(chunk)) {
                failedNodes.remove(chunk.getFirstBlock());
                sourceNode = response.node();
                sink.accept(chunk);
                timer.recordProgress();
            } else if (chunkFailures.add(response.node())) {
                if (chunkFailures.size() == sourceNodes.size()) {
                    return false;
                }
                while (chunkFailures.contains(sourceNode)) {
                    sourceNode = getNextNode(sourceNode);
                }
                requestChunk(chunk.getFirstBlock(), endBlock);
            }
        }
        return true;
    }

    /**
     * Reads {@code chunks} with one request to the preferred replica, and returns the first of them, verified and with their data. Those are
     * none after a failure, and one from a replica of an earlier release.
     */
    public List<BlobBlocks> tryReadChunks(List<BlobBlocks> chunks, long timeoutNanos) {
        exchange.sendRequest(List.of(sourceNode), createRequest(shard, group, chunks), 0);
        Response response = exchange.takeResponse(shard.getEnvironment().getTimeNanos() + timeoutNanos);
        return response == null ? List.of() : verifyChunks(chunks, response.reply());
    }

    static Request createRequest(ShardClient shard, String group, List<BlobBlocks> chunks) {
        Request.Builder request = shard.createRequest().setBulkGroup(group).setReadBlocks(chunks.getFirst());
        for (BlobBlocks chunk : chunks.subList(1, chunks.size())) {
            request.addFurtherBlocksBuilder()
                    .setFirstBlock(chunk.getFirstBlock())
                    .setBlockCount(chunk.getBlockCount());
        }
        return request.build();
    }

    /** Returns the leading {@code chunks} for which {@code reply} has intact data, with that data. */
    static List<BlobBlocks> verifyChunks(List<BlobBlocks> chunks, Reply reply) {
        ByteString data = reply.getCode() == Reply.Code.OK ? reply.getData() : ByteString.EMPTY;
        List<BlobBlocks> results = new ArrayList<>();
        int offset = 0;
        for (BlobBlocks chunk : chunks) {
            BlobBlocks result = chunk.toBuilder()
                    .setData(ByteRanges.sliceContent(data, offset, BlobFormat.getEncodedLength(chunk)))
                    .build();
            if (!BlobFormat.verifyBlocks(result)) {
                break;
            }
            results.add(result);
            offset += result.getData().size();
        }
        return results;
    }

    private int getNextNode(int node) {
        return sourceNodes.get((sourceNodes.indexOf(node) + 1) % sourceNodes.size());
    }

    private void requestChunk(long firstBlock, long endBlock) {
        exchange.sendRequest(
                List.of(sourceNode),
                shard.createRequest()
                        .setBulkGroup(group)
                        .setReadBlocks(BlobFormat.selectChunk(blob, firstBlock, endBlock))
                        .build(),
                firstBlock);
    }
}
