package io.wharf.table.key;

import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The {@link SharedKeyFilter} that has the keys of one segment. A segment joins the process's newest filter in the background,
 * once searches for absent keys have cost about as much as joining. See journal/key-search.md. Thread-safe.
 */
public final class FilterMembership {
    record Member(SharedKeyFilter filter, int memberIndex) {}

    /** The filters are outside the heap. Past this size, the oldest is evicted. */
    private static final long MAX_TOTAL_BYTES = Runtime.getRuntime().maxMemory() / 8;

    private static final long MAX_FILTER_BYTES = Math.min(MAX_TOTAL_BYTES / 4, 256 << 20);
    private static final long MIN_FILTER_BYTES = 1 << 20;
    private static final int GROWTH_FACTOR = 4;

    private static final Executor BUILDER = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("key-filter").daemon().factory());

    /** Oldest first. Only {@link #BUILDER} uses it. */
    private static final ArrayDeque<SharedKeyFilter> FILTERS = new ArrayDeque<>();

    private volatile @Nullable Member member;
    private long missCount;
    private boolean joining;

    /** Counts {@code count} searches for absent keys in the segment, whose {@code keyCount} keys never change. */
    public synchronized void recordMisses(int count, int keyCount, Supplier<KeyIndex> indexLoader) {
        missCount += count;
        if (missCount > keyCount / 2 && !joining && !isMember()) {
            joining = true;
            BUILDER.execute(() -> joinFilter(indexLoader));
        }
    }

    public boolean isMember() {
        Member current = member;
        return current != null && current.filter.findBlocks() != null;
    }

    @Nullable
    Member findMember() {
        return member;
    }

    private void joinFilter(Supplier<KeyIndex> indexLoader) {
        try {
            KeyIndex keys = indexLoader.get();
            SharedKeyFilter filter = FILTERS.peekLast();
            if (filter == null || !filter.hasCapacity(keys.size())) {
                filter = addFilter(keys.size());
            }
            member = new Member(filter, filter.addMember(keys));
        } catch (RuntimeException e) {
            LoggerFactory.getLogger(FilterMembership.class).warn("Could not add a segment to a shared key filter", e);
        } finally {
            synchronized (this) {
                joining = false;
                missCount = 0;
            }
        }
    }

    private static SharedKeyFilter addFilter(int keyCount) {
        long totalBytes =
                FILTERS.stream().mapToLong(SharedKeyFilter::getSizeBytes).sum();
        long requiredBytes = (long) BloomFilter.computeBlockCount(keyCount) * BloomFilter.BLOCK_BYTES;
        long sizeBytes =
                Math.min(MAX_FILTER_BYTES, Math.max(MIN_FILTER_BYTES, GROWTH_FACTOR * (totalBytes + requiredBytes)));
        while (totalBytes + sizeBytes > MAX_TOTAL_BYTES) {
            SharedKeyFilter oldest = FILTERS.removeFirst();
            oldest.releaseBlocks();
            totalBytes -= oldest.getSizeBytes();
        }
        FILTERS.add(new SharedKeyFilter((int) sizeBytes));
        return FILTERS.getLast();
    }
}
