package io.wharf.store.protocol;

import com.google.protobuf.ByteString;
import io.wharf.store.AsyncRangeReader.ObjectRange;
import io.wharf.store.AsyncRangeReader.RangeConsumer;
import io.wharf.store.proto.ReadRanges;
import io.wharf.store.proto.Reply;
import io.wharf.store.proto.Request;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Reads ranges of many immutable objects from single replicas, in few requests and without a quorum. It avoids the nodes that have
 * just failed or are slow. See journal/page-reads.md. Thread-safe.
 */
final class ReplicaReads {
    /** A storage thread reads the ranges of a request in sequence. */
    private static final int MAX_REQUEST_RANGE_COUNT = 32;

    private static final int MAX_REQUEST_BYTES = 256 << 10;
    private static final int MAX_RUNNING_REQUEST_COUNT = 64;

    /** A node is avoided if its delay exceeds twice that of the fastest by this much. */
    private static final long DELAY_TOLERANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final long FAILURE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** A node's last delay counts for this long, so that an avoided node is tried again. */
    private static final long DELAY_VALIDITY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final ShardRouter router;
    private final RpcEnvironment network;
    private final String group;
    private final Map<Integer, NodeQueue> queuesByNode = new ConcurrentHashMap<>();

    ReplicaReads(ShardRouter router, RpcEnvironment network, String group) {
        this.router = router;
        this.network = network;
        this.group = group;
    }

    void startReads(List<ObjectRange> ranges, RangeConsumer consumer) {
        Map<Integer, Batch> batchesByNode = new HashMap<>();
        Map<String, Integer> nodesByKey = new HashMap<>();
        for (int index = 0; index < ranges.size(); index++) {
            ObjectRange range = ranges.get(index);
            int node = nodesByKey.computeIfAbsent(range.key(), key -> selectNode(key, batchesByNode));
            Batch batch = batchesByNode.computeIfAbsent(node, _ -> new Batch(consumer));
            batch.addRange(index, range);
            if (batch.isFull()) {
                batchesByNode.remove(node);
                nodesByKey.clear();
                getQueue(node).submitBatch(batch);
            }
        }
        batchesByNode.forEach((node, batch) -> getQueue(node).submitBatch(batch));
    }

    /** Among the fast replicas, it prefers the local zone, then a node that gets a request anyway, and then always the same one. */
    private int selectNode(String key, Map<Integer, Batch> batchesByNode) {
        List<Integer> nodes = router.getShard(ByteString.copyFromUtf8(key)).getNodes();
        long nowNanos = network.getTimeNanos();
        long[] delaysNanos = new long[nodes.size()];
        long minDelayNanos = Long.MAX_VALUE;
        for (int position = 0; position < nodes.size(); position++) {
            delaysNanos[position] = getQueue(nodes.get(position)).estimateDelayNanos(nowNanos);
            minDelayNanos = Math.min(minDelayNanos, delaysNanos[position]);
        }
        int bestNode = -1;
        int bestScore = -1;
        for (int step = 0; step < nodes.size(); step++) {
            int position = Math.floorMod((long) key.hashCode() + step, nodes.size());
            int node = nodes.get(position);
            int score = (router.isInLocalZone(node) ? 2 : 0) + (batchesByNode.containsKey(node) ? 1 : 0);
            if (delaysNanos[position] <= 2 * minDelayNanos + DELAY_TOLERANCE_NANOS && score > bestScore) {
                bestNode = node;
                bestScore = score;
            }
        }
        return bestNode;
    }

    private NodeQueue getQueue(int node) {
        return queuesByNode.computeIfAbsent(node, NodeQueue::new);
    }

    /** The ranges of one request. */
    private static final class Batch {
        private final RangeConsumer consumer;
        private final ReadRanges.Builder request = ReadRanges.newBuilder();
        private final Map<String, Integer> keyIndexes = new HashMap<>();
        private final List<Integer> rangeIndexes = new ArrayList<>();
        private long sizeBytes;
        private long sendTimeNanos;

        Batch(RangeConsumer consumer) {
            this.consumer = consumer;
        }

        void addRange(int rangeIndex, ObjectRange range) {
            int keyIndex = keyIndexes.computeIfAbsent(
                    range.key(),
                    key -> request.addKeys(ByteString.copyFromUtf8(key)).getKeysCount() - 1);
            request.addKeyIndexes(keyIndex).addOffsets(range.offset()).addLengths(range.length());
            rangeIndexes.add(rangeIndex);
            sizeBytes += range.length();
        }

        boolean isFull() {
            return rangeIndexes.size() >= MAX_REQUEST_RANGE_COUNT || sizeBytes >= MAX_REQUEST_BYTES;
        }

        /** Returns whether {@code reply} has every range. */
        boolean deliverContents(Reply reply) {
            boolean isComplete = true;
            for (int rank = 0; rank < rangeIndexes.size(); rank++) {
                boolean isPresent = rank < reply.getRangeContentsCount()
                        && reply.getRangeContents(rank).size() == request.getLengths(rank);
                consumer.acceptRange(rangeIndexes.get(rank), isPresent ? reply.getRangeContents(rank) : null);
                isComplete &= isPresent;
            }
            return isComplete;
        }
    }

    /** Bounds the requests in flight to one node, so that they fit its queue and its connection's. */
    private final class NodeQueue {
        private final int node;

        // Guarded by this.
        private final Queue<Batch> runningBatches = new ArrayDeque<>();
        private final Queue<Batch> waitingBatches = new ArrayDeque<>();
        private long lastDelayNanos;
        private long lastReplyTimeNanos;

        NodeQueue(int node) {
            this.node = node;
        }

        synchronized long estimateDelayNanos(long nowNanos) {
            Batch oldest = runningBatches.peek();
            return Math.max(
                    oldest == null ? 0 : nowNanos - oldest.sendTimeNanos,
                    nowNanos - lastReplyTimeNanos < DELAY_VALIDITY_NANOS ? lastDelayNanos : 0);
        }

        void submitBatch(Batch batch) {
            synchronized (this) {
                waitingBatches.add(batch);
            }
            sendNextBatch();
        }

        private synchronized @Nullable Batch takeNextBatch() {
            Batch batch = runningBatches.size() < MAX_RUNNING_REQUEST_COUNT ? waitingBatches.poll() : null;
            if (batch != null) {
                batch.sendTimeNanos = network.getTimeNanos();
                runningBatches.add(batch);
            }
            return batch;
        }

        private void sendNextBatch() {
            Batch batch = takeNextBatch();
            if (batch != null) {
                Request request = router.createRequest()
                        .setBulkGroup(group)
                        .setReadRanges(batch.request)
                        .build();
                network.sendRequest(node, request, reply -> finishBatch(batch, reply));
            }
        }

        /** The batches that wait for an unreachable node fail with the first one. */
        private void finishBatch(Batch batch, Reply reply) {
            boolean isComplete = batch.deliverContents(reply);
            List<Batch> failedBatches = new ArrayList<>();
            synchronized (this) {
                runningBatches.remove(batch);
                lastReplyTimeNanos = network.getTimeNanos();
                lastDelayNanos = lastReplyTimeNanos - batch.sendTimeNanos + (isComplete ? 0 : FAILURE_DELAY_NANOS);
                if (reply.getCode() != Reply.Code.OK) {
                    failedBatches.addAll(waitingBatches);
                    waitingBatches.clear();
                }
            }
            failedBatches.forEach(failed -> failed.deliverContents(reply));
            sendNextBatch();
        }
    }
}
