package io.wharf.engine.history;

import com.google.protobuf.ByteString;
import io.wharf.common.memory.MemoryPool;
import io.wharf.store.ObjectStore;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/** Adds up entries, and stores them as a sequence of segments. Any thread may add an entry, and one at a time may flush. */
final class SegmentWriter {
    private static final int MAX_PENDING_COUNT = Math.clamp(MemoryPool.HEAP.getHeapBytes() / 100_000, 1000, 20_000);

    private final ObjectStore store;
    private final String nodeId;
    private final String groupName;
    private final int maxEntryCount;
    private final Map<HistoryEntry.Key, HistoryEntry.Usage> pendingEntries = new ConcurrentHashMap<>();
    private final Map<HistoryEntry.Key, HistoryEntry.Usage> segmentEntries = new HashMap<>();
    private Instant segmentStart = Instant.EPOCH;
    private String segmentKey = "";
    private boolean isStored = true;

    SegmentWriter(ObjectStore store, String nodeId, String groupName, int maxEntryCount) {
        this.store = store;
        this.nodeId = nodeId;
        this.groupName = groupName;
        this.maxEntryCount = Math.min(maxEntryCount, MAX_PENDING_COUNT);
    }

    void addEntry(HistoryEntry.Key key, HistoryEntry.Usage usage) {
        if (pendingEntries.size() < MAX_PENDING_COUNT || pendingEntries.containsKey(key)) {
            pendingEntries.merge(key, usage, HistoryEntry.Usage::addUsage);
        } else {
            // A client that is not authenticated can send any number of names.
            boolean hasRole = !key.roleId().isEmpty();
            pendingEntries.merge(
                    new HistoryEntry.Key(
                            key.kind(),
                            hasRole ? key.databaseName() : "",
                            hasRole ? key.userName() : "",
                            key.roleId(),
                            "<other>",
                            key.errorCode(),
                            0),
                    usage,
                    HistoryEntry.Usage::addUsage);
        }
    }

    /** Stores the new entries, with {@code clockErrorMicros} subtracted from their times. After a failure, the next call stores them. */
    void flushEntries(Instant now, long clockErrorMicros) {
        storeSegment();
        if (pendingEntries.isEmpty()) {
            return;
        }
        if (segmentEntries.size() >= maxEntryCount || now.isAfter(segmentStart.plus(HistorySegment.MAX_DURATION))) {
            segmentEntries.clear();
            segmentStart = now;
            segmentKey = HistorySegment.formatKeyPrefix(now) + "-" + UUID.randomUUID();
        }
        List<HistoryEntry> entries = List.copyOf(pendingEntries.keySet()).stream()
                .map(key -> new HistoryEntry(key, Objects.requireNonNull(pendingEntries.remove(key))))
                .toList();
        entries.forEach(entry -> segmentEntries.merge(
                entry.key(), entry.usage().shiftTimes(-clockErrorMicros), HistoryEntry.Usage::addUsage));
        isStored = false;
        storeSegment();
    }

    private void storeSegment() {
        if (isStored) {
            return;
        }
        // A write that has timed out can arrive later, and must not replace a newer one.
        ByteString content = new HistorySegment(
                        nodeId,
                        groupName,
                        segmentEntries.entrySet().stream()
                                .map(entry -> new HistoryEntry(entry.getKey(), entry.getValue()))
                                .toList())
                .encodeSegment();
        while (!isStored) {
            isStored = store.getObject(segmentKey)
                    .map(stored -> store.putObjectIfMatch(segmentKey, stored.etag(), content))
                    .orElseGet(() -> store.putObjectIfAbsent(segmentKey, content))
                    .isPresent();
        }
    }
}
