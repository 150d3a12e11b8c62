package io.wharf.store.protocol;

import com.google.protobuf.ByteString;
import io.wharf.common.Phase;
import io.wharf.store.AsyncRangeReader.ObjectRange;
import io.wharf.store.AsyncRangeReader.RangeConsumer;
import io.wharf.store.proto.ReadRanges;
import io.wharf.store.proto.Reply;
import io.wharf.store.proto.Request;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Reads ranges of many immutable objects from single replicas, in few requests and without a quorum. It avoids the nodes that have
 * just failed or are slow, and asks another replica for what is late. See journal/page-reads.md. Thread-safe.
 */
final class ReplicaReads {
    /** A storage thread reads the ranges of a request in sequence. */
    private static final int MAX_REQUEST_RANGE_COUNT = 32;

    private static final int NO_NODE = -1;
    private static final int MAX_REQUEST_BYTES = 256 << 10;
    private static final int MAX_RUNNING_REQUEST_COUNT = 64;

    /** A node is avoided if its delay exceeds twice that of the fastest by this much. */
    private static final long DELAY_TOLERANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final long FAILURE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** A node's last delay counts for this long, so that an avoided node is tried again. */
    private static final long DELAY_VALIDITY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A read with fewer requests cannot tell a late one from a usual one. */
    private static final int MIN_HEDGED_REQUEST_COUNT = 3;

    private static final long MIN_HEDGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** A range is requested from at most this many replicas. */
    private static final int MAX_ATTEMPT_COUNT = 3;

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
        new Read(ranges, consumer).startAttempts();
    }

    /**
     * Among the fast replicas outside {@code excludedNodes}, it prefers the local zone, then a node that gets a request anyway, and then
     * always the same one. Returns {@link #NO_NODE} if there is no such replica.
     */
    private int selectNode(String key, Set<Integer> excludedNodes, Map<Integer, Batch> batchesByNode) {
        List<Integer> nodes = router.getShard(ByteString.copyFromUtf8(key)).getNodes();
        long nowNanos = network.getTimeNanos();
        long[] delaysNanos = new long[nodes.size()];
        long minDelayNanos = Long.MAX_VALUE;
        for (int position = 0; position < nodes.size(); position++) {
            delaysNanos[position] = getQueue(nodes.get(position)).estimateDelayNanos(nowNanos);
            minDelayNanos = Math.min(minDelayNanos, delaysNanos[position]);
        }
        int bestNode = NO_NODE;
        int bestScore = -1;
        for (int step = 0; step < nodes.size(); step++) {
            int position = Math.floorMod((long) key.hashCode() + step, nodes.size());
            int node = nodes.get(position);
            int score = (router.isInLocalZone(node) ? 2 : 0) + (batchesByNode.containsKey(node) ? 1 : 0);
            if (delaysNanos[position] <= 2 * minDelayNanos + DELAY_TOLERANCE_NANOS
                    && score > bestScore
                    && !excludedNodes.contains(node)) {
                bestNode = node;
                bestScore = score;
            }
        }
        return bestNode;
    }

    /**
     * One call of {@link #startReads}, which is as slow as its slowest request. Once half of the requests are answered, the rest get as
     * long again. Then their ranges are requested from other replicas, and once more at twice that time. The first content counts.
     */
    private final class Read {
        private final List<ObjectRange> ranges;
        private final RangeConsumer consumer;
        private final long startNanos = network.getTimeNanos();
        private final CompletableFuture<Boolean> completion = new CompletableFuture<>();

        // Guarded by this.
        private final List<Batch> runningBatches = new ArrayList<>();
        private final BitSet deliveredIndexes = new BitSet();
        /** For each range, the requests that have not been answered. */
        private final int[] runningAttemptCounts;

        private int firstRequestCount;
        private int attemptCount;
        private boolean isHedgeScheduled;

        Read(List<ObjectRange> ranges, RangeConsumer consumer) {
            this.ranges = ranges;
            this.consumer = consumer;
            this.runningAttemptCounts = new int[ranges.size()];
        }

        /** Requests each missing range from a replica that is not yet reading it. */
        void startAttempts() {
            createBatches().forEach(batch -> getQueue(batch.node).submitBatch(batch));
        }

        private synchronized List<Batch> createBatches() {
            Map<String, Set<Integer>> busyNodesByKey = new HashMap<>();
            runningBatches.forEach(batch -> batch.keyIndexes
                    .keySet()
                    .forEach(key -> busyNodesByKey
                            .computeIfAbsent(key, _ -> new HashSet<>())
                            .add(batch.node)));
            List<Batch> batches = new ArrayList<>();
            Map<Integer, Batch> batchesByNode = new HashMap<>();
            Map<String, Integer> nodesByKey = new HashMap<>();
            for (int index = deliveredIndexes.nextClearBit(0);
                    index < ranges.size();
                    index = deliveredIndexes.nextClearBit(index + 1)) {
                ObjectRange range = ranges.get(index);
                int node = nodesByKey.computeIfAbsent(
                        range.key(), key -> selectNode(key, busyNodesByKey.getOrDefault(key, Set.of()), batchesByNode));
                if (node == NO_NODE && attemptCount > 0) {
                    continue;
                }
                Batch batch = batchesByNode.computeIfAbsent(node, _ -> {
                    batches.add(new Batch(this, node));
                    return batches.getLast();
                });
                batch.addRange(index, range);
                runningAttemptCounts[index]++;
                if (batch.isFull()) {
                    batchesByNode.remove(node);
                    nodesByKey.clear();
                }
            }
            firstRequestCount = attemptCount++ == 0 ? batches.size() : firstRequestCount;
            runningBatches.addAll(batches);
            return batches;
        }

        /** Passes on the ranges of {@code batch} that have no result yet, and returns whether {@code reply} has all of them. */
        boolean deliverContents(Batch batch, Reply reply) {
            boolean isComplete = true;
            for (int rank = 0; rank < batch.rangeIndexes.size(); rank++) {
                boolean isPresent = rank < reply.getRangeContentsCount()
                        && reply.getRangeContents(rank).size() == batch.request.getLengths(rank);
                int index = batch.rangeIndexes.get(rank);
                if (finishAttempt(index, isPresent)) {
                    consumer.acceptRange(index, isPresent ? reply.getRangeContents(rank) : null);
                }
                isComplete &= isPresent;
            }
            finishBatch(batch);
            return isComplete;
        }

        /** Returns whether this attempt decides the range: it is the first with its content, or the last. */
        private synchronized boolean finishAttempt(int index, boolean isPresent) {
            boolean isLast = --runningAttemptCounts[index] == 0;
            if (deliveredIndexes.get(index) || !(isPresent || isLast)) {
                return false;
            }
            deliveredIndexes.set(index);
            return true;
        }

        private void finishBatch(Batch batch) {
            boolean isDone;
            boolean startsTimer;
            synchronized (this) {
                runningBatches.remove(batch);
                isDone = deliveredIndexes.nextClearBit(0) == ranges.size();
                startsTimer = !isHedgeScheduled
                        && firstRequestCount >= MIN_HEDGED_REQUEST_COUNT
                        && 2 * runningBatches.size() <= firstRequestCount;
                isHedgeScheduled |= startsTimer;
            }
            if (isDone) {
                completion.complete(true);
            } else if (startsTimer) {
                scheduleHedge(MAX_ATTEMPT_COUNT - 1);
            }
        }

        private void scheduleHedge(int remainingHedgeCount) {
            long delayNanos = network.getTimeNanos() - startNanos + MIN_HEDGE_DELAY_NANOS;
            var _ = completion
                    .copy()
                    .completeOnTimeout(false, delayNanos, TimeUnit.NANOSECONDS)
                    .thenAccept(isDone -> {
                        if (!isDone) {
                            startAttempts();
                        }
                        if (!isDone && remainingHedgeCount > 1) {
                            scheduleHedge(remainingHedgeCount - 1);
                        }
                    });
        }
    }

    private NodeQueue getQueue(int node) {
        return queuesByNode.computeIfAbsent(node, NodeQueue::new);
    }

    /** The ranges of one request. */
    private static final class Batch {
        private final Read read;
        private final int node;
        private final ReadRanges.Builder request = ReadRanges.newBuilder();
        private final Map<String, Integer> keyIndexes = new HashMap<>();
        private final List<Integer> rangeIndexes = new ArrayList<>();
        private long sizeBytes;
        private long sendTimeNanos;

        Batch(Read read, int node) {
            this.read = read;
            this.node = node;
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
            Phase.REPLICA_READ.recordSince(batch.sendTimeNanos);
            boolean isComplete = batch.read.deliverContents(batch, reply);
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
            failedBatches.forEach(failed -> failed.read.deliverContents(failed, reply));
            sendNextBatch();
        }
    }
}
