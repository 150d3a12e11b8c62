package io.wharf.table.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import io.wharf.common.memory.MemoryPool;
import io.wharf.common.memory.MemoryUse;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The part of the block cache that is in the heap: the verified blocks and pages that lookups read most often. A hit needs no system call,
 * checksum or copy, and an admission no write. Thread-safe.
 */
final class HeapBlocks {
    /** Identifies a part of an object. */
    interface Key {
        String objectKey();
    }

    private static final int OVERHEAD_BYTES = 128;
    private static final int FULL_MARGIN_DIVISOR = 16;

    /** Hashes of keys. A race or a collision only changes which block is admitted. */
    private final int[] recentMisses;

    private final long capacityBytes;

    /** Reading the size from the cache would take its lock, for which a network thread must not wait. */
    private final AtomicLong sizeBytes = new AtomicLong();

    private final Cache<Key, byte[]> blocks;

    /** It takes at most half of {@code cacheCapacityBytes}. */
    HeapBlocks(long cacheCapacityBytes) {
        capacityBytes = Math.min(cacheCapacityBytes / 2, MemoryUse.LOOKUP_BLOCKS.getLimitBytes());
        recentMisses = new int[Blocks.countBlocks(capacityBytes) + 1];
        blocks = MemoryPool.HEAP.registerCache(
                MemoryUse.LOOKUP_BLOCKS,
                Caffeine.newBuilder()
                        .maximumWeight(capacityBytes)
                        .weigher((Key _, byte[] block) -> OVERHEAD_BYTES + block.length)
                        .removalListener((_, block, _) -> sizeBytes.addAndGet(-Objects.requireNonNull(block).length))
                        .executor(Runnable::run)
                        .build());
    }

    /** The caller must not change the result. */
    byte @Nullable [] findBlock(Key key) {
        return blocks.getIfPresent(key);
    }

    /** A full cache copies the block only at its second recent miss, and keeps it only if it is read more often than the one that it would replace. */
    void offerBlock(Key key, ByteString content) {
        int hash = HashCommon.murmurHash3(key.hashCode());
        int slot = Math.floorMod(hash, recentMisses.length);
        if (recentMisses[slot] == hash || sizeBytes.get() < capacityBytes - capacityBytes / FULL_MARGIN_DIVISOR) {
            // The content may be a slice of a larger reply.
            blocks.put(key, content.toByteArray());
            sizeBytes.addAndGet(content.size());
        }
        recentMisses[slot] = hash;
    }

    long getSizeBytes() {
        return sizeBytes.get();
    }

    Set<String> listObjectKeys() {
        return blocks.asMap().keySet().stream().map(Key::objectKey).collect(Collectors.toSet());
    }

    void evictObjects(Set<String> objectKeys) {
        blocks.asMap().keySet().removeIf(key -> objectKeys.contains(key.objectKey()));
    }

    void evictAllBlocks() {
        blocks.invalidateAll();
    }
}
