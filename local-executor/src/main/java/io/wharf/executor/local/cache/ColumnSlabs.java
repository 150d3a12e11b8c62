package io.wharf.executor.local.cache;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.wharf.common.WriteBack;
import io.wharf.table.cache.FileVersion;
import io.wharf.table.cache.SparseFiles;
import io.wharf.table.encoding.ByteRange;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of the column cache. Structures share them, so that the number of memory mappings, which Linux limits to 65,530 by default,
 * does not grow with the cache. Thread-safe.
 */
final class ColumnSlabs {
    private static final Logger LOGGER = LoggerFactory.getLogger(ColumnSlabs.class);

    /** A shared slab has this part of the budget. A structure of over half that size gets a slab of its own. */
    private static final int SLABS_PER_BUDGET = 4096;

    private static final int PAGE_BYTES = 4096;

    /** Bounds the direct buffer that the JDK keeps for each writing thread. */
    private static final int WRITE_STEP_BYTES = 1 << 18;

    private final Path directory;
    private final long sharedSlabBytes;

    /** Guarded by this. */
    private final Set<Slab> slabs = new LinkedHashSet<>();

    ColumnSlabs(Path directory, long maxDiskBytes) {
        this.directory = directory;
        sharedSlabBytes = Math.min(1 << 30, maxDiskBytes / SLABS_PER_BUDGET) & -PAGE_BYTES;
    }

    /** Returns the disk space of an extent with {@code contentBytes}. */
    static long alignSize(long contentBytes) {
        return Math.max(1, Math.ceilDiv(contentBytes, PAGE_BYTES)) * PAGE_BYTES;
    }

    /** Stores {@code buffers}, which have {@code contentBytes} in all, consecutively. */
    Extent writeExtent(Iterable<ByteBuffer> buffers, long contentBytes) throws IOException {
        Extent extent = allocateExtent(alignSize(contentBytes));
        try {
            extent.slab.changeFile(() -> writeBuffers(extent, buffers));
        } catch (IOException exception) {
            releaseExtent(extent);
            throw exception;
        }
        WriteBack.scheduleRange(extent.slab.path, extent.offset, extent.sizeBytes);
        return extent;
    }

    /** It writes through the channel, since a full disk would be a fatal signal in a write through the mapping. */
    private static void writeBuffers(Extent extent, Iterable<ByteBuffer> buffers) throws IOException {
        try (FileChannel channel = FileChannel.open(extent.slab.path, StandardOpenOption.WRITE)) {
            channel.position(extent.offset);
            for (ByteBuffer buffer : buffers) {
                for (int offset = 0; offset < buffer.capacity(); ) {
                    offset +=
                            channel.write(buffer.slice(offset, Math.min(WRITE_STEP_BYTES, buffer.capacity() - offset)));
                }
            }
        }
    }

    private synchronized Extent allocateExtent(long sizeBytes) throws IOException {
        boolean isShared = sizeBytes <= sharedSlabBytes / 2;
        for (Slab slab : isShared ? slabs : Set.<Slab>of()) {
            if (slab.maxFreeBytes >= sizeBytes && !slab.isDamaged()) {
                return slab.takeExtent(sizeBytes);
            }
        }
        Files.createDirectories(directory);
        Slab slab = Slab.createSlab(
                directory.resolve(UUID.randomUUID().toString()), isShared ? sharedSlabBytes : sizeBytes);
        slabs.add(slab);
        return slab.takeExtent(sizeBytes);
    }

    /** Frees the space of {@code extent}, whose segments nobody can read any longer. */
    void releaseExtent(Extent extent) {
        Slab slab = extent.slab;
        if (extent.sizeBytes < slab.mapping.byteSize()) {
            try {
                slab.changeFile(() -> SparseFiles.punchHoles(
                        slab.path, List.of(ByteRange.createRange(extent.offset, extent.offset + extent.sizeBytes))));
            } catch (IOException exception) {
                // The next extent reuses the space.
                LOGGER.debug("Cannot free space in column file {}", slab.path, exception);
            }
        }
        synchronized (this) {
            slab.freeRanges.add(Range.closedOpen(extent.offset, extent.offset + extent.sizeBytes));
            slab.updateMaxFreeBytes();
            if (slab.maxFreeBytes < slab.mapping.byteSize()) {
                return;
            }
            slabs.remove(slab);
        }
        slab.arena.close();
        deleteFile(slab.path);
    }

    private static void deleteFile(Path path) {
        try {
            Files.deleteIfExists(path);
        } catch (IOException exception) {
            LOGGER.warn("Cannot delete column file {}", path, exception);
        }
    }

    /** A range of one slab. */
    record Extent(Slab slab, long offset, long sizeBytes) {
        /** Returns the content, which can be read until {@code arena} is closed. It touches the pages, so that queries take no page faults. */
        MemorySegment openSegment(Arena arena) {
            MemorySegment segment = slab.mapping.asSlice(offset, sizeBytes);
            segment.load();
            return segment.reinterpret(arena, null).asReadOnly();
        }
    }

    private interface FileChange {
        void changeFile() throws IOException;
    }

    /** One sparse file, which is mapped whole. */
    static final class Slab {
        final Path path;
        private final Arena arena;
        private final MemorySegment mapping;

        // Guarded by the ColumnSlabs.
        private final RangeSet<Long> freeRanges = TreeRangeSet.create();
        private long maxFreeBytes;

        // Guarded by this.
        private FileVersion version;
        private int runningChangeCount;
        private boolean isDamaged;

        private Slab(Path path, Arena arena, MemorySegment mapping) throws IOException {
            this.path = path;
            this.arena = arena;
            this.mapping = mapping;
            version = FileVersion.readVersion(path);
            freeRanges.add(Range.closedOpen(0L, mapping.byteSize()));
        }

        @SuppressWarnings("MustBeClosedChecker") // The release of the last extent closes the arena.
        private static Slab createSlab(Path path, long sizeBytes) throws IOException {
            Arena arena = Arena.ofShared();
            try (FileChannel channel = FileChannel.open(
                    path, StandardOpenOption.CREATE_NEW, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
                return new Slab(path, arena, channel.map(FileChannel.MapMode.READ_ONLY, 0, sizeBytes, arena));
            } catch (IOException exception) {
                arena.close();
                deleteFile(path);
                throw exception;
            }
        }

        /** Returns whether another process has changed or deleted the file. Only the checksums reveal a change during one of this node. */
        synchronized boolean isDamaged() {
            isDamaged = isDamaged || (runningChangeCount == 0 && !version.matchesFile(path));
            return isDamaged;
        }

        private void changeFile(FileChange change) throws IOException {
            synchronized (this) {
                if (isDamaged()) {
                    throw new IOException("column file " + path + " is damaged");
                }
                runningChangeCount++;
            }
            try {
                change.changeFile();
            } finally {
                finishChange();
            }
        }

        private synchronized void finishChange() throws IOException {
            if (--runningChangeCount == 0) {
                FileVersion changed = FileVersion.readVersion(path);
                isDamaged |= changed.sizeBytes() != version.sizeBytes();
                version = changed;
            }
        }

        private Extent takeExtent(long sizeBytes) {
            long offset = freeRanges.asRanges().stream()
                    .filter(range -> measureRange(range) >= sizeBytes)
                    .findFirst()
                    .orElseThrow()
                    .lowerEndpoint();
            freeRanges.remove(Range.closedOpen(offset, offset + sizeBytes));
            updateMaxFreeBytes();
            return new Extent(this, offset, sizeBytes);
        }

        private void updateMaxFreeBytes() {
            maxFreeBytes = freeRanges.asRanges().stream()
                    .mapToLong(Slab::measureRange)
                    .max()
                    .orElse(0);
        }

        private static long measureRange(Range<Long> range) {
            return range.upperEndpoint() - range.lowerEndpoint();
        }
    }
}
