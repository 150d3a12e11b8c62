package io.wharf.table.cache;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.MapMaker;
import com.google.common.util.concurrent.UncheckedExecutionException;
import com.google.protobuf.ByteString;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.common.memory.RevocableMemory;
import io.wharf.table.encoding.RowIdSet;
import io.wharf.table.state.DeleteFile;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/**
 * Decoded delete files by object key. The owner can check a commit only while its delete files are cached, so the newest file
 * must always be admitted: eviction is LRU, not by frequency as in Caffeine, and weights are capped. Thread-safe.
 */
public final class DeleteFileCache implements RevocableMemory {
    private static final int BYTES_PER_SLOT = 48;
    private static final int DOWNLOAD_COPY_COUNT = 3;
    private static final Duration EXPIRY = Duration.ofMinutes(5);

    private record Retention(DeleteFile file) {}

    private final Cache<String, DeleteFile> files;
    private volatile long heapCapacityBytes = Long.MAX_VALUE;
    /** The files of the commits that wait for their check, which need not fit the capacity together. */
    private final Map<String, Retention> retentions =
            new MapMaker().weakValues().makeMap();

    private final long capacityBytes;
    private final long maxLoadedBytes;

    /** Lets one file at a time be decoded that exceeds a quarter of the capacity. */
    private final ReentrantLock largeFileLock = new ReentrantLock();

    /** @param maxLoadedBytes bounds the retained files together with the one that is being loaded */
    public DeleteFileCache(long capacityBytes, long maxLoadedBytes) {
        this.capacityBytes = capacityBytes;
        this.maxLoadedBytes = maxLoadedBytes;
        int maxSlotCount = (int) (capacityBytes / BYTES_PER_SLOT);
        files = CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .maximumWeight(maxSlotCount)
                .weigher((String _, DeleteFile file) -> Math.min(file.getIds().getSlotCount(), maxSlotCount / 4))
                .expireAfterAccess(EXPIRY)
                .build();
    }

    public void putFile(String key, RowIdSet ids) {
        if (isLarge(measureSlots(ids.getSlotCount()))) {
            evictLargeFiles();
        }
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

    /** Throws 53000, before it allocates the memory, if the file of {@code sizeBytes} that {@code download} returns does not fit. */
    public DeleteFile loadFile(String key, long sizeBytes, Supplier<ByteString> download) {
        Retention retention = retentions.get(key);
        try {
            return files.get(
                    key, () -> retention != null ? retention.file : new DeleteFile(decodeFile(sizeBytes, download)));
        } catch (ExecutionException | UncheckedExecutionException exception) {
            throw exception.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(exception);
        }
    }

    private RowIdSet decodeFile(long sizeBytes, Supplier<ByteString> download) {
        // A slot takes at least 2 bytes, and a contiguous range almost none.
        boolean mayBeLarge = isLarge(measureSlots(sizeBytes / 2));
        if (mayBeLarge) {
            largeFileLock.lock();
        }
        try {
            admitBytes(DOWNLOAD_COPY_COUNT * sizeBytes);
            ByteString content = download.get();
            admitBytes(sizeBytes + measureSlots(RowIdSet.readSlotCount(content)));
            return RowIdSet.decodeSet(content);
        } finally {
            if (mayBeLarge) {
                largeFileLock.unlock();
            }
        }
    }

    private void admitBytes(long neededBytes) {
        long retainedBytes = retentions.values().stream()
                .mapToLong(retention -> measureSlots(retention.file.getIds().getSlotCount()))
                .sum();
        if (neededBytes + retainedBytes > maxLoadedBytes) {
            throw new WharfException(
                    SqlState.INSUFFICIENT_RESOURCES,
                    "the deleted row ids of bulk commits need %d bytes, which exceeds this node's limit of %d bytes; delete fewer rows in one transaction"
                            .formatted(neededBytes + retainedBytes, maxLoadedBytes));
        }
        if (isLarge(neededBytes)) {
            evictLargeFiles();
        }
    }

    /** The capped weights would let several files stay that each exceed the capacity. */
    private void evictLargeFiles() {
        files.asMap().values().removeIf(file -> measureSlots(file.getIds().getSlotCount()) > capacityBytes);
    }

    private boolean isLarge(long sizeBytes) {
        return sizeBytes > capacityBytes / 4;
    }

    private static long measureSlots(long slotCount) {
        return BYTES_PER_SLOT * slotCount;
    }
}
