package io.wharf.commit.owner;

import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Caps the unflushed bytes of all databases that a node owns. Above twice the limit of one database it refuses the databases
 * that have most, and above three times that limit all of them. Thread-safe.
 */
final class NodeTailLimit {
    private final long maxTailBytes;
    private final Map<String, Long> bytesByDatabaseId = new ConcurrentHashMap<>();
    private final AtomicLong totalBytes = new AtomicLong();

    NodeTailLimit(long maxTailBytes) {
        this.maxTailBytes = maxTailBytes;
    }

    /** {@code tailBytes} is 0 for a database that the node no longer owns. */
    void recordTailBytes(String databaseId, long tailBytes) {
        Long previousBytes =
                tailBytes == 0 ? bytesByDatabaseId.remove(databaseId) : bytesByDatabaseId.put(databaseId, tailBytes);
        totalBytes.addAndGet(tailBytes - Objects.requireNonNullElse(previousBytes, 0L));
    }

    long getTotalBytes() {
        return totalBytes.get();
    }

    boolean refusesDatabase(String databaseId) {
        if (totalBytes.get() <= 2 * maxTailBytes) {
            return false;
        }
        long tailBytes = bytesByDatabaseId.getOrDefault(databaseId, 0L);
        return totalBytes.get() > 3 * maxTailBytes
                || bytesByDatabaseId.values().stream().allMatch(bytes -> bytes <= 2 * tailBytes);
    }
}
