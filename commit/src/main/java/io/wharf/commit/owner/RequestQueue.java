package io.wharf.commit.owner;

import com.google.common.base.Ticker;
import com.google.common.collect.Iterables;
import io.wharf.common.admission.Backlog;
import io.wharf.common.admission.DelayLimits;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A bounded queue for each group. Every batch gives each group the same quota, by count and by bytes, so a group's
 * backlog lengthens only its own wait. Not thread-safe.
 */
final class RequestQueue {
    static final int MAX_QUEUED_REQUESTS = 8192;
    static final int MAX_BATCH_REQUESTS = 512;
    private static final long MAX_QUEUED_BYTES = 64 << 20;

    /** The only group that writes may use this multiple of the byte quota, so that slow puts do not also make its batches small. */
    private static final int SOLE_WRITER_FACTOR = 4;

    static final Duration SOLE_WRITER_DELAY = Duration.ofSeconds(10);

    private final class GroupQueue {
        final Backlog backlog = new Backlog(DelayLimits.INTERACTIVE, ticker);
        final ArrayDeque<PendingRequest> requests = new ArrayDeque<>();
        long byteCount;

        /** Estimates how many requests do not fit the next batch. The others wait only for storage, however slow it is. */
        int countDeferredRequests() {
            long quota = Math.min(MAX_BATCH_REQUESTS, requests.size() * computeQuotaBytes() / Math.max(1, byteCount));
            return (int) Math.max(0, requests.size() - quota);
        }
    }

    private final Ticker ticker;
    private final ByteQuota byteQuota = new ByteQuota();
    private final List<GroupQueue> rotation = new ArrayList<>();
    private final Map<String, GroupQueue> queuesByGroup = new HashMap<>();
    private int requestCount;
    private @Nullable String lastWriterName;

    /** Until then, several groups count as writers. */
    private long sharedUntilNanos;

    // The requests that predictNextCommit has returned since the last batch.
    private int predictedCount;
    private long predictedBytes;

    RequestQueue(Ticker ticker) {
        this.ticker = ticker;
        this.sharedUntilNanos = ticker.read();
    }

    private long computeQuotaBytes() {
        return byteQuota.getSizeBytes() * (ticker.read() - sharedUntilNanos < 0 ? 1 : SOLE_WRITER_FACTOR);
    }

    /** A bulk commit is small, and refusing it would discard much work. */
    private static boolean isInline(PendingRequest request) {
        return request.changes().getWritesCount() > 0 && request.uploads().isEmpty();
    }

    /** Counts the group of {@code request} as a writer, also if the request does not pass this queue. */
    void recordWriter(PendingRequest request) {
        if (!isInline(request)) {
            return;
        }
        String groupName = request.request().getGroupName();
        if (lastWriterName != null && !lastWriterName.equals(groupName)) {
            sharedUntilNanos = ticker.read() + SOLE_WRITER_DELAY.toNanos();
        }
        lastWriterName = groupName;
    }

    ByteQuota getByteQuota() {
        return byteQuota;
    }

    boolean isEmpty() {
        return requestCount == 0;
    }

    /** Returns false if the queue of the request's group is full or overloaded. */
    boolean offerRequest(PendingRequest request) {
        GroupQueue queue = queuesByGroup.computeIfAbsent(request.request().getGroupName(), groupName -> {
            rotation.add(new GroupQueue());
            return rotation.getLast();
        });
        recordWriter(request);
        if ((!queue.backlog.tryAdmit(queue.countDeferredRequests()) && isInline(request))
                || queue.requests.size() >= MAX_QUEUED_REQUESTS
                || queue.byteCount >= MAX_QUEUED_BYTES) {
            return false;
        }
        queue.requests.add(request);
        queue.byteCount += request.getSizeBytes();
        requestCount++;
        return true;
    }

    /**
     * Returns each commit of the next batch's first group in turn, or null. The group stays first when others arrive, so only a
     * reservation can invalidate the prediction.
     */
    @Nullable
    PendingRequest predictNextCommit() {
        if (isEmpty() || predictedCount == MAX_BATCH_REQUESTS || predictedBytes >= computeQuotaBytes()) {
            return null;
        }
        while (rotation.getFirst().requests.isEmpty()) {
            Collections.rotate(rotation, 1);
        }
        PendingRequest request = Iterables.get(rotation.getFirst().requests, predictedCount, null);
        if (request == null || !request.request().hasCommit()) {
            return null;
        }
        predictedCount++;
        predictedBytes += request.getSizeBytes();
        return request;
    }

    /** Removes up to one quota from each group. A request that {@code admission} rejects keeps its position. */
    List<PendingRequest> takeBatch(Predicate<PendingRequest> admission) {
        long quotaBytes = Math.max(computeQuotaBytes(), predictedBytes);
        List<PendingRequest> batch = new ArrayList<>();
        for (GroupQueue queue : rotation) {
            queue.backlog.recordLength(queue.countDeferredRequests());
            int startIndex = batch.size();
            int endIndex = startIndex + MAX_BATCH_REQUESTS;
            long byteCount = 0;
            Iterator<PendingRequest> requests = queue.requests.iterator();
            while (requests.hasNext() && batch.size() < endIndex && byteCount < quotaBytes) {
                PendingRequest request = requests.next();
                if (admission.test(request)) {
                    requests.remove();
                    batch.add(request);
                    byteCount += request.getSizeBytes();
                }
            }
            queue.byteCount -= byteCount;
            queue.backlog.recordDepartures(batch.size() - startIndex);
        }
        requestCount -= batch.size();
        predictedCount = 0;
        predictedBytes = 0;
        // The first request in a batch wins a conflict, so each group is first in turn.
        Collections.rotate(rotation, 1);
        return batch;
    }

    List<PendingRequest> takeAll() {
        List<PendingRequest> requests = new ArrayList<>();
        while (!isEmpty()) {
            requests.addAll(takeBatch(request -> true));
        }
        return requests;
    }
}
