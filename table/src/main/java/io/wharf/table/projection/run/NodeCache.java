package io.wharf.table.projection.run;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.wharf.common.memory.MemoryPool;
import io.wharf.common.memory.MemoryUse;
import io.wharf.table.page.PageAddress;
import org.jspecify.annotations.Nullable;

/** The decoded nodes of stored parts that are used most. Thread-safe. */
final class NodeCache {
    /** Object keys are never reused, so the process needs only one. */
    static final NodeCache SHARED = createShared();

    private record Key(String objectKey, long offset) {}

    private final Cache<Key, Node> nodes;

    NodeCache(long capacityBytes) {
        nodes = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(capacityBytes)
                .<Key, Node>weigher((_, node) -> node.estimateHeapBytes())
                .build();
    }

    private static NodeCache createShared() {
        NodeCache cache = new NodeCache(MemoryUse.PROJECTION_NODES.getLimitBytes());
        MemoryPool.HEAP.registerCache(MemoryUse.PROJECTION_NODES, cache.nodes);
        return cache;
    }

    @Nullable
    Node findNode(PageAddress address) {
        return nodes.getIfPresent(new Key(address.object().getKey(), address.offset()));
    }

    void putNode(PageAddress address, Node node) {
        nodes.put(new Key(address.object().getKey(), address.offset()), node);
    }
}
