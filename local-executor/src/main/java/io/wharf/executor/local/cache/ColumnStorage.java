package io.wharf.executor.local.cache;

import com.google.common.collect.Iterables;
import io.wharf.common.DiskReserve;
import io.wharf.executor.local.column.BufferStore;
import io.wharf.executor.local.runtime.FallbackException;
import io.wharf.table.DataFile;
import io.wharf.table.encoding.CheckedBuffer;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Holds the buffers of cached structures, in the heap or in mapped files, within a budget for each. Thread-safe. */
final class ColumnStorage {
    private static final Logger LOGGER = LoggerFactory.getLogger(ColumnStorage.class);

    /** Compaction soon replaces a file with fewer rows, so writing its structures to disk would be wasted. */
    static final int MAX_HEAP_ROW_COUNT = 400_000;

    private static final long MAX_RESERVED_DISK_BYTES = 3L << 30;

    private final Path directory;
    private final ColumnSlabs slabs;
    private final long maxDiskBytes;
    private final AtomicLong heapBytes = new AtomicLong();
    private final AtomicLong diskBytes = new AtomicLong();
    private final AtomicLong unmapCount = new AtomicLong();

    private volatile long heapCapacityBytes;

    /** At most {@link #maxDiskBytes}, and less while the disk is nearly full. */
    private volatile long diskCapacityBytes;

    /** The cached column to which an allocation belongs. */
    interface AllocationOwner {
        /** Tries to close allocations of lower priority until the budgets hold. */
        default void evictOthers() {}

        default void recordWriteFailure() {}

        /** Evicts the column that has {@code allocation}, if it is still cached. */
        default void evictColumn(Allocation allocation) {}
    }

    ColumnStorage(ColumnCache.Settings settings) {
        this.directory = settings.directory();
        this.heapCapacityBytes = settings.heapBytes();
        this.maxDiskBytes = settings.diskBytes();
        this.diskCapacityBytes = maxDiskBytes;
        this.slabs = new ColumnSlabs(directory, maxDiskBytes);
    }

    static boolean prefersHeap(DataFile file) {
        return file.getRowCount() <= MAX_HEAP_ROW_COUNT;
    }

    Allocation createAllocation(DataFile file, AllocationOwner owner) {
        return new Allocation(prefersHeap(file), owner);
    }

    /** Adapts the disk budget to the free space of the disk. */
    void updateDiskCapacity() {
        if (Files.isDirectory(directory)) {
            diskCapacityBytes = Math.clamp(
                    diskBytes.get()
                            + DiskReserve.measureUnreservedBytes(directory, maxDiskBytes / 4, MAX_RESERVED_DISK_BYTES),
                    0,
                    maxDiskBytes);
        }
    }

    long getDiskCapacityBytes() {
        return diskCapacityBytes;
    }

    long getFreeDiskBytes() {
        return diskCapacityBytes - diskBytes.get();
    }

    /** Returns what small files may still take. The other half of the heap budget is for the zone maps of all files. */
    long getFreeHeapBytes() {
        return Math.max(0, heapCapacityBytes / 2 - heapBytes.get());
    }

    long getHeapBytes() {
        return heapBytes.get();
    }

    void setHeapCapacity(long capacityBytes) {
        heapCapacityBytes = capacityBytes;
    }

    boolean isHeapExceeded() {
        return heapBytes.get() > heapCapacityBytes;
    }

    long getUnmapCount() {
        return unmapCount.get();
    }

    /** The buffers of one column's structures in one data file. After {@link #close}, reading a mapped one throws IllegalStateException. */
    final class Allocation implements BufferStore {
        private final boolean prefersHeap;
        private final AllocationOwner owner;
        private volatile long checkedSeconds;

        // Guarded by this.
        private final List<ColumnSlabs.Extent> extents = new ArrayList<>(0);
        private @Nullable Arena arena;
        private long ownHeapBytes;
        private long ownDiskBytes;
        private volatile boolean closed;

        private Allocation(boolean prefersHeap, AllocationOwner owner) {
            this.owner = owner;
            this.prefersHeap = prefersHeap;
        }

        /** Throws {@link FallbackException} if there is no space. */
        @Override
        public List<CheckedBuffer> storeBuffers(List<ByteBuffer> buffers) {
            long sizeBytes = buffers.stream().mapToLong(ByteBuffer::capacity).sum();
            if (prefersHeap && sizeBytes <= getFreeHeapBytes()) {
                addHeapBytes(sizeBytes);
                return HEAP.storeBuffers(buffers);
            }
            List<ByteBuffer> checksums =
                    buffers.stream().map(CheckedBuffer::computeChecksums).toList();
            long chargedBytes = ColumnSlabs.alignSize(sizeBytes
                    + checksums.stream().mapToLong(ByteBuffer::capacity).sum());
            updateDiskCapacity();
            boolean exceedsBudget = diskBytes.addAndGet(chargedBytes) > diskCapacityBytes;
            if (exceedsBudget) {
                owner.evictOthers();
            }
            try {
                if (exceedsBudget && getFreeDiskBytes() < 0) {
                    throw new IOException("no space for %d bytes".formatted(sizeBytes));
                }
                ColumnSlabs.Extent extent = slabs.writeExtent(Iterables.concat(buffers, checksums), chargedBytes);
                return sliceMapping(addExtent(extent), buffers, sizeBytes, () -> {
                    throw evictDamagedColumn(extent.slab().path);
                });
            } catch (IOException exception) {
                diskBytes.addAndGet(-chargedBytes);
                if (!isClosed()) {
                    owner.recordWriteFailure();
                }
                throw new FallbackException(
                        "cannot write a column file in %s: %s".formatted(directory, exception.getMessage()));
            }
        }

        /** Returns the error of a read of an evicted column, after which a query starts again. */
        private IllegalStateException evictDamagedColumn(Path path) {
            LOGGER.warn("Column file {} is damaged, and is built again", path);
            owner.evictColumn(this);
            close();
            return new IllegalStateException("column file " + path + " is damaged");
        }

        /** Returns whether one of the mapped files was changed or deleted. It checks them once for each {@code clockSeconds}. */
        boolean isDamaged(long clockSeconds) {
            if (clockSeconds <= checkedSeconds) {
                return false;
            }
            synchronized (this) {
                boolean isIntact = closed
                        || extents.stream().noneMatch(extent -> extent.slab().isDamaged());
                checkedSeconds = isIntact ? clockSeconds : 0;
                return !isIntact;
            }
        }

        boolean isClosed() {
            return closed;
        }

        synchronized void addHeapBytes(long sizeBytes) {
            if (!closed) {
                ownHeapBytes += sizeBytes;
                heapBytes.addAndGet(sizeBytes);
            }
        }

        synchronized long getDiskBytes() {
            return ownDiskBytes;
        }

        synchronized void close() {
            if (closed) {
                return;
            }
            closed = true;
            heapBytes.addAndGet(-ownHeapBytes);
            diskBytes.addAndGet(-ownDiskBytes);
            if (arena != null) {
                unmapCount.incrementAndGet();
                arena.close();
            }
            extents.forEach(slabs::releaseExtent);
        }

        @SuppressWarnings("MustBeClosedChecker") // close() closes the arena.
        private synchronized MemorySegment addExtent(ColumnSlabs.Extent extent) throws IOException {
            if (closed) {
                slabs.releaseExtent(extent);
                throw new IOException("its column was evicted");
            }
            arena = arena == null ? Arena.ofShared() : arena;
            extents.add(extent);
            ownDiskBytes += extent.sizeBytes();
            return extent.openSegment(arena);
        }
    }

    /** The checksums follow the {@code contentBytes} of {@code buffers}. */
    private static List<CheckedBuffer> sliceMapping(
            MemorySegment mapping, List<ByteBuffer> buffers, long contentBytes, Supplier<CheckedBuffer> reloader) {
        List<CheckedBuffer> slices = new ArrayList<>();
        long offset = 0;
        long checksumOffset = contentBytes;
        for (ByteBuffer buffer : buffers) {
            int checksumBytes = CheckedBuffer.computeChecksumBytes(buffer.capacity());
            slices.add(CheckedBuffer.wrapMapping(
                    mapping.asSlice(offset, buffer.capacity()).asByteBuffer(),
                    mapping.asSlice(checksumOffset, checksumBytes).asByteBuffer(),
                    reloader));
            offset += buffer.capacity();
            checksumOffset += checksumBytes;
        }
        return slices;
    }
}
