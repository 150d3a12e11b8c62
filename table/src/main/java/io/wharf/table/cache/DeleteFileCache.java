package io.wharf.table.cache;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.MapMaker;
import com.google.common.util.concurrent.UncheckedExecutionException;
import io.wharf.common.memory.RevocableMemory;
import io.wharf.table.encoding.RowIdSet;
import io.wharf.table.state.DeleteFile;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;

/**
 * Decoded delete files by object key. The owner can check a commit only while its delete files are cached, so the newest file
 * must always be admitted: eviction is LRU, not by frequency as in Caffeine, and weights are capped. Thread-safe.
 */
public final class DeleteFileCache implements RevocableMemory {
    private static final int BYTES_PER_SLOT = 48;
    private static final Duration EXPIRY = Duration.ofMinutes(5);

    private record Retention(DeleteFile file) {}

    private final Cache<String, DeleteFile> files;
    private volatile long heapCapacityBytes = Long.MAX_VALUE;
    /** The files of the commits that wait for their check, which need not fit the capacity together. */
    private final Map<String, Retention> retentions =
            new MapMaker().weakValues().makeMap();

    public DeleteFileCache(long capacityBytes) {
        int maxSlotCount = (int) (capacityBytes / BYTES_PER_SLOT);
        files = CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .maximumWeight(maxSlotCount)
                .weigher((String _, DeleteFile file) -> Math.min(file.getIds().getSlotCount(), maxSlotCount / 4))
                .expireAfterAccess(EXPIRY)
                .build();
    }

    public void putFile(String key, RowIdSet ids) {
        files.put(key, new DeleteFile(ids));
    }

    @Override
    public long getHeapBytes() {
        return BYTES_PER_SLOT
                * files.asMap().values().stream()
                        .mapToLong(file -> file.getIds().getSlotCount())
                        .sum();
    }

    /** Guava cannot resize a cache, so each reduction empties it. The files of waiting commits stay. */
    @Override
    public void setHeapCapacity(long capacityBytes) {
        if (capacityBytes < heapCapacityBytes && capacityBytes < getHeapBytes()) {
            files.invalidateAll();
        }
        heapCapacityBytes = capacityBytes;
    }

    public boolean containsFile(String key) {
        return files.getIfPresent(key) != null || retentions.containsKey(key);
    }

    /** Returns an object that keeps {@code file} loaded while it is reachable. */
    public Object retainFile(String key, DeleteFile file) {
        return retentions.computeIfAbsent(key, _ -> new Retention(file));
    }

    public DeleteFile loadFile(String key, Supplier<RowIdSet> loader) {
        Retention retention = retentions.get(key);
        try {
            return files.get(key, () -> retention != null ? retention.file : new DeleteFile(loader.get()));
        } catch (ExecutionException | UncheckedExecutionException exception) {
            throw exception.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(exception);
        }
    }
}
