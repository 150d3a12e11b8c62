package io.wharf.table.key;

import java.util.ArrayDeque;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/** One node's filters, each of which excludes a key from many segments with one probe. See journal/key-index.md. Thread-safe. */
public final class SharedKeyFilters {
    private static final long MIN_FILTER_BYTES = 64 << 10;
    private static final long MAX_FILTER_BYTES = 256 << 20;
    private static final int MIN_FILTER_COUNT = 4;
    private static final int GROWTH_FACTOR = 4;

    private final long capacityBytes;
    private final ReentrantLock lock = new ReentrantLock();

    /** Oldest first. */
    private final ArrayDeque<SharedKeyFilter> filters = new ArrayDeque<>();

    /** The filters are outside the heap. Past {@code capacityBytes}, the oldest is evicted. */
    public SharedKeyFilters(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** Adds the keys of the segment of {@code membership}, which never change, to the newest filter. */
    public void addSegment(FilterMembership membership, Supplier<KeyIndex> indexLoader) {
        try {
            if (!membership.isMember()) {
                membership.setMember(addKeys(indexLoader.get()));
            }
        } finally {
            membership.resetMisses();
        }
    }

    private FilterMembership.Member addKeys(KeyIndex keys) {
        lock.lock();
        try {
            SharedKeyFilter filter = filters.peekLast();
            if (filter == null || !filter.hasCapacity(keys.size())) {
                filter = addFilter(keys.size());
            }
            return new FilterMembership.Member(filter, filter.addMember(keys));
        } finally {
            lock.unlock();
        }
    }

    private SharedKeyFilter addFilter(int keyCount) {
        long totalBytes =
                filters.stream().mapToLong(SharedKeyFilter::getSizeBytes).sum();
        long requiredBytes = (long) BloomFilter.computeBlockCount(keyCount) * BloomFilter.BLOCK_BYTES;
        long sizeBytes = Math.min(
                Math.min(MAX_FILTER_BYTES, capacityBytes / MIN_FILTER_COUNT),
                Math.max(MIN_FILTER_BYTES, GROWTH_FACTOR * (totalBytes + requiredBytes)));
        while (totalBytes + sizeBytes > capacityBytes) {
            SharedKeyFilter oldest = filters.removeFirst();
            oldest.releaseBlocks();
            totalBytes -= oldest.getSizeBytes();
        }
        filters.add(new SharedKeyFilter((int) sizeBytes));
        return filters.getLast();
    }
}
