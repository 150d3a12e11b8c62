package io.wharf.executor.local.cache;

import com.google.common.collect.Iterables;
import io.wharf.common.DiskReserve;
import io.wharf.common.WriteBack;
import io.wharf.executor.local.column.BufferStore;
import io.wharf.executor.local.runtime.FallbackException;
import io.wharf.table.DataFile;
import io.wharf.table.cache.FileVersion;
import io.wharf.table.encoding.CheckedBuffer;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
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

    /** Each file is charged at least this share of the budget, since Linux allows a process 65,530 mappings by default. */
    private static final int MAX_MAPPING_COUNT = 30_000;

    /** Bounds the direct buffer that the JDK keeps for each writing thread. */
    private static final int WRITE_STEP_BYTES = 1 << 18;

    private static final long MAX_RESERVED_DISK_BYTES = 3L << 30;

    private final Path directory;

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
        private final Map<Path, FileVersion> versionsByPath = new HashMap<>();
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
            long chargedBytes = Math.max(
                    sizeBytes
                            + checksums.stream().mapToLong(ByteBuffer::capacity).sum(),
                    maxDiskBytes / MAX_MAPPING_COUNT);
            updateDiskCapacity();
            boolean exceedsBudget = diskBytes.addAndGet(chargedBytes) > diskCapacityBytes;
            if (exceedsBudget) {
                owner.evictOthers();
            }
            Path path = directory.resolve(UUID.randomUUID().toString());
            try {
                Files.createDirectories(directory);
                if (exceedsBudget && getFreeDiskBytes() < 0) {
                    throw new IOException("no space for %d bytes".formatted(sizeBytes));
                }
                MemorySegment mapping = writeAndMap(path, Iterables.concat(buffers, checksums), chargedBytes);
                WriteBack.scheduleFile(path);
                return sliceMapping(mapping, buffers, sizeBytes, () -> {
                    throw evictDamagedColumn(path);
                });
            } catch (IOException exception) {
                diskBytes.addAndGet(-chargedBytes);
                deleteFile(path);
                if (!isClosed()) {
                    owner.recordWriteFailure();
                }
                throw new FallbackException("cannot write column file %s: %s".formatted(path, exception.getMessage()));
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
                        || versionsByPath.entrySet().stream()
                                .allMatch(file -> file.getValue().matchesFile(file.getKey()));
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
            versionsByPath.keySet().forEach(ColumnStorage::deleteFile);
        }

        /** It writes through the channel, since a full disk would be a fatal signal in a write through the mapping. */
        private MemorySegment writeAndMap(Path path, Iterable<ByteBuffer> buffers, long chargedBytes)
                throws IOException {
            try (FileChannel channel = FileChannel.open(
                    path, StandardOpenOption.CREATE_NEW, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
                for (ByteBuffer buffer : buffers) {
                    for (int offset = 0; offset < buffer.capacity(); ) {
                        offset += channel.write(
                                buffer.slice(offset, Math.min(WRITE_STEP_BYTES, buffer.capacity() - offset)));
                    }
                }
                return mapFile(channel, path, chargedBytes);
            }
        }

        @SuppressWarnings("MustBeClosedChecker") // close() closes the arena.
        private synchronized MemorySegment mapFile(FileChannel channel, Path path, long chargedBytes)
                throws IOException {
            if (closed) {
                throw new IOException("its column was evicted");
            }
            arena = arena == null ? Arena.ofShared() : arena;
            MemorySegment mapping = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
            versionsByPath.put(path, FileVersion.readVersion(path));
            ownDiskBytes += chargedBytes;
            return mapping;
        }
    }

    /** Touches the pages first, so that queries take no page faults while the file stays in memory. The checksums follow the {@code contentBytes} of {@code buffers}. */
    private static List<CheckedBuffer> sliceMapping(
            MemorySegment mapping, List<ByteBuffer> buffers, long contentBytes, Supplier<CheckedBuffer> reloader) {
        mapping.load();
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

    private static void deleteFile(Path path) {
        try {
            Files.deleteIfExists(path);
        } catch (IOException exception) {
            LOGGER.warn("Cannot delete column file {}", path, exception);
        }
    }
}
