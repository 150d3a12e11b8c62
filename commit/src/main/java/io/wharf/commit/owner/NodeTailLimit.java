package io.wharf.commit.owner;

import io.wharf.commit.node.WriteProbe;
import io.wharf.commit.proto.OwnerResponse;
import io.wharf.table.state.DatabaseState;
import java.util.HashMap;
import java.util.Map;

/**
 * Caps the unflushed bytes of all databases that a node owns. Above twice the limit of one database it refuses the groups that wrote
 * most of them, at first only in the databases that have most. Above three times that limit it refuses all. Thread-safe.
 */
final class NodeTailLimit {
    private final long maxTailBytes;
    private final WriteProbe writeProbe;
    private final Map<String, GroupShares> sharesByDatabaseId = new HashMap<>();
    private long totalBytes;

    NodeTailLimit(long maxTailBytes, WriteProbe writeProbe) {
        this.maxTailBytes = maxTailBytes;
        this.writeProbe = writeProbe;
    }

    OwnerResponse createRefusal(String reason) {
        return writeProbe.createBacklogRefusal(reason);
    }

    synchronized void recordTailBytes(String databaseId, long tailBytes) {
        GroupShares shares = sharesByDatabaseId.computeIfAbsent(databaseId, _ -> new GroupShares());
        totalBytes += tailBytes - shares.getTotalSize();
        shares.setTotalSize(tailBytes);
    }

    /** Records an accepted commit before it is durable. It ignores a database that the node no longer owns. */
    synchronized void recordWrite(String databaseId, String groupName, long addedBytes) {
        GroupShares shares = sharesByDatabaseId.get(databaseId);
        if (shares != null) {
            shares.addShare(groupName, addedBytes);
            totalBytes += addedBytes;
        }
    }

    synchronized void removeDatabase(String databaseId) {
        recordTailBytes(databaseId, 0);
        sharesByDatabaseId.remove(databaseId);
    }

    /** Returns the unflushed bytes of {@code state} that count: spilled rows do not. */
    static long measureTail(DatabaseState state) {
        return Math.min(state.getTailBytes(), state.getTailHeapBytes());
    }

    synchronized boolean isExceeded() {
        return totalBytes > 2 * maxTailBytes;
    }

    synchronized long getTotalBytes() {
        return totalBytes;
    }

    /** @param hasUploads whether the commit also has files. Its refusal discards much work, and so starts later */
    synchronized boolean refusesWrite(String databaseId, String groupName, boolean hasUploads) {
        if (totalBytes <= 2 * maxTailBytes || totalBytes > 3 * maxTailBytes) {
            return totalBytes > 2 * maxTailBytes;
        }
        return (totalBytes > maxTailBytes * 5 / 2 || (!hasUploads && hasLargeTail(databaseId)))
                && GroupShares.sumShares(sharesByDatabaseId.values()).isMajorCause(groupName, maxTailBytes);
    }

    private boolean hasLargeTail(String databaseId) {
        GroupShares shares = sharesByDatabaseId.get(databaseId);
        return shares != null
                && sharesByDatabaseId.values().stream()
                        .allMatch(other -> other.getTotalSize() <= 2 * shares.getTotalSize());
    }
}
