package io.wharf.table.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Policy;
import io.wharf.common.memory.MemoryPool;
import io.wharf.common.memory.MemoryUse;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The part of the block cache that is in the heap: the verified blocks that lookups read most often. A hit needs no system call,
 * checksum or copy, and an admission no write. Thread-safe.
 */
final class HeapBlocks {
    private static final int OVERHEAD_BYTES = 128;

    private final Cache<BlockKey, byte[]> blocks;
    private final Policy.Eviction<BlockKey, byte[]> eviction;

    /** It takes at most half of {@code cacheCapacityBytes}. */
    HeapBlocks(long cacheCapacityBytes) {
        blocks = MemoryPool.HEAP.registerCache(
                MemoryUse.LOOKUP_BLOCKS,
                Caffeine.newBuilder()
                        .maximumWeight(Math.min(cacheCapacityBytes / 2, MemoryUse.LOOKUP_BLOCKS.getLimitBytes()))
                        .weigher((BlockKey _, byte[] block) -> OVERHEAD_BYTES + block.length)
                        .executor(Runnable::run)
                        .build());
        eviction = blocks.policy().eviction().orElseThrow();
    }

    /** The caller must not modify the result. */
    byte @Nullable [] findBlock(BlockKey key) {
        return blocks.getIfPresent(key);
    }

    /** A full cache keeps the block only if it is read more often than the one that it would replace. */
    void addBlock(BlockKey key, byte[] content) {
        blocks.put(key, content);
    }

    long getSizeBytes() {
        return eviction.weightedSize().orElseThrow();
    }

    Set<String> listObjectKeys() {
        return blocks.asMap().keySet().stream().map(BlockKey::objectKey).collect(Collectors.toSet());
    }

    void evictObjects(Set<String> objectKeys) {
        blocks.asMap().keySet().removeIf(key -> objectKeys.contains(key.objectKey()));
    }

    void evictAllBlocks() {
        blocks.invalidateAll();
    }
}
