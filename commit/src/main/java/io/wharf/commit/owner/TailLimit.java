package io.wharf.commit.owner;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/**
 * Caps a database's unflushed bytes. Above the limit it refuses the group that has recently written most, and above
 * twice the limit every group. Confined to the commit loop.
 */
final class TailLimit {
    private final long maxTailBytes;
    private final Map<String, Long> recentBytesByGroup = new HashMap<>();
    private long bytesSinceDecay;

    TailLimit(long maxTailBytes) {
        this.maxTailBytes = maxTailBytes;
    }

    boolean refusesGroup(String groupName, long tailBytes) {
        if (tailBytes <= maxTailBytes) {
            return false;
        }
        long groupBytes = recentBytesByGroup.getOrDefault(groupName, 0L);
        return tailBytes > 2 * maxTailBytes
                || (groupBytes > 0 && groupBytes == Collections.max(recentBytesByGroup.values()));
    }

    void recordWrite(String groupName, long byteCount) {
        recentBytesByGroup.merge(groupName, byteCount, Long::sum);
        bytesSinceDecay += byteCount;
        if (bytesSinceDecay > maxTailBytes) {
            bytesSinceDecay = 0;
            recentBytesByGroup.replaceAll((group, bytes) -> bytes / 2);
        }
    }
}
