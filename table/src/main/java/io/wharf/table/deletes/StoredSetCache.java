package io.wharf.table.deletes;

import io.wharf.common.memory.RevocableMemory;
import io.wharf.table.page.PageAddress;
import io.wharf.table.page.PageReader;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The decoded pages of one node's stored sets. Whole sets are evicted in the order of a clock. Thread-safe. */
public final class StoredSetCache implements RevocableMemory {
    private static final int BYTES_PER_SET = 400;
    private static final int BYTES_PER_DIRECTORY_ENTRY = 32;
    private static final ScopedValue<Boolean> READS_ARE_FORBIDDEN = ScopedValue.newInstance();

    /** What handles keep of an entry, so that a hit needs no lookup and an eviction releases the pages. Races on its fields are harmless. */
    static final class Slot {
        static final Slot EVICTED = new Slot();

        private @Nullable DecodedSet decoded;
        private boolean isUsed;

        @Nullable
        DecodedSet findSet() {
            if (!isUsed) {
                isUsed = true;
            }
            return decoded;
        }
    }

    private final PageReader reader;
    private final LongAdder readPageCount = new LongAdder();

    // Guarded by this.
    private final SequencedMap<StoredSet, DecodedSet> sets = new LinkedHashMap<>();

    private long heapBytes;

    private volatile long capacityBytes;

    public StoredSetCache(PageReader reader, long capacityBytes) {
        this.reader = reader;
        this.capacityBytes = capacityBytes;
    }

    /** Runs {@code task}, in which a read of a stored set's page throws. */
    public static <T> T callWithoutReads(Supplier<T> task) {
        return ScopedValue.where(READS_ARE_FORBIDDEN, true).call(task::get);
    }

    /** Returns how many decoded bytes one commit may prefetch without displacing the working set. */
    public long getPrefetchLimitBytes() {
        return capacityBytes / 4;
    }

    /** Returns the number of misses so far. */
    public long getReadPageCount() {
        return readPageCount.sum();
    }

    @Override
    public synchronized long getHeapBytes() {
        return heapBytes;
    }

    @Override
    public synchronized void setHeapCapacity(long newCapacityBytes) {
        capacityBytes = newCapacityBytes;
        evictSets(null);
    }

    synchronized DecodedSet openSet(StoredSet set) {
        DecodedSet decoded = sets.get(set);
        if (decoded == null) {
            decoded = new DecodedSet(set);
            decoded.slot.decoded = decoded;
            sets.put(set, decoded);
            addBytes(
                    decoded,
                    BYTES_PER_SET
                            + (long) BYTES_PER_DIRECTORY_ENTRY * decoded.pages.length
                            + (long) Long.BYTES * decoded.bitmapPages.length);
        }
        return decoded;
    }

    synchronized void addBytes(DecodedSet decoded, long addedBytes) {
        if (decoded.slot.decoded != null) {
            decoded.heapBytes += addedBytes;
            heapBytes += addedBytes;
            evictSets(decoded);
        }
    }

    List<ByteBuffer> readPages(List<PageAddress> addresses) {
        if (READS_ARE_FORBIDDEN.isBound()) {
            throw new IllegalStateException("checking or applying a commit needs a page of object "
                    + addresses.getFirst().object().getKey());
        }
        readPageCount.add(addresses.size());
        return reader.readPages(addresses);
    }

    /** {@code kept} stays, or its reader would load it again for every word. */
    private void evictSets(@Nullable DecodedSet kept) {
        // Readers may keep marking sets as used, so only one pass spares them.
        int remainingSpareCount = sets.size();
        while (heapBytes > capacityBytes && sets.size() > (kept == null ? 0 : 1)) {
            DecodedSet oldest = sets.pollFirstEntry().getValue();
            if (oldest.equals(kept) || (oldest.slot.isUsed && remainingSpareCount-- > 0)) {
                oldest.slot.isUsed = false;
                sets.put(oldest.set, oldest);
            } else {
                oldest.slot.decoded = null;
                heapBytes -= oldest.heapBytes;
            }
        }
    }
}
