package io.wharf.table.cache;

import com.google.common.base.Suppliers;
import com.google.common.io.BaseEncoding;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.wharf.common.DiskReserve;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.common.WriteBack;
import io.wharf.table.DataFileCache;
import io.wharf.table.key.KeyIndex;
import io.wharf.table.proto.ObjectReference;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Immutable objects on local disk, by key. Above its capacity the cache evicts unpinned objects in CLOCK order, so that
 * using a mapped key index takes no lock. A download counts from before it starts. Only pinned objects can exceed
 * the capacity. The files of an earlier process are never synced, so each is verified at its first use. A file is verified
 * again if its {@link FileVersion} changes, and is loaded again if it is damaged or absent.
 */
public final class LocalObjectCache {
    /** Keeps the number of memory mappings well below Linux's default limit of 65,530 for a process. */
    private static final int MAX_ENTRY_COUNT = 30_000;

    /** About a second of downloads. Beyond it, {@link #tryPinObjects} fails, which bounds the queue at the store. */
    private static final long MAX_PENDING_BYTES = 512 << 20;

    /** Key indexes in use are evicted last while they take at most this part of the capacity: commits wait for them. */
    private static final int PROTECTED_INDEX_DIVISOR = 4;

    /** It exceeds the reserve of the column cache, so that this cache yields first. */
    private static final long MAX_RESERVED_DISK_BYTES = 6L << 30;

    private static final int MIN_SIZE_DIVISOR = 8;

    private static final Duration INDEX_PROTECTION_TIME = Duration.ofMinutes(1);

    private static final Pattern FILE_NAME_PATTERN = Pattern.compile("[-0-9a-f]{36}\\.(.+)");
    private static final BaseEncoding KEY_ENCODING = BaseEncoding.base64Url().omitPadding();
    private static final int MAX_ENCODED_KEY_LENGTH = 200;
    private static final long USE_TIME_RESOLUTION_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long INDEX_CHECK_INTERVAL_NANOS =
            Duration.ofMillis(100).toNanos();
    private static final Logger LOGGER = LoggerFactory.getLogger(LocalObjectCache.class);

    /** Creates the file of an object that is not cached. */
    public interface Loader {
        void writeFile(Path path) throws IOException;

        /** Returns the size and checksum of the object, after it was written or verified. Only key indexes need them. */
        default @Nullable ObjectReference describeContent() {
            return null;
        }

        /** Returns whether the file at {@code path} is known to be the object. */
        default boolean verifyFile(Path path) {
            return false;
        }
    }

    private final Path directory;
    private final long capacityBytes;

    // Guarded by this.
    private final Map<String, Entry> entries = new HashMap<>();
    private final ArrayDeque<Entry> evictionQueue = new ArrayDeque<>();
    private long sizeBytes;
    private long pinnedBytes;
    private int pinnedCount;
    private long indexBytes;
    /** Each key index has a second mapping, for its block checksums. */
    private int indexCount;
    /** The expected size of the pinned objects that are not loaded yet. */
    private long pendingBytes;

    public LocalObjectCache(Path directory, long capacityBytes) {
        this.directory = directory;
        this.capacityBytes = capacityBytes;
        try (Stream<Path> files = Files.list(Files.createDirectories(directory))) {
            files.forEach(this::restoreEntry);
        } catch (IOException exception) {
            throw createIoError(directory, exception);
        }
        evictObjects(capacityBytes);
    }

    private synchronized void restoreEntry(Path path) {
        Matcher name = FILE_NAME_PATTERN.matcher(path.getFileName().toString());
        Entry entry = name.matches() && KEY_ENCODING.canDecode(name.group(1))
                ? new Entry(new String(KEY_ENCODING.decode(name.group(1)), StandardCharsets.UTF_8), path)
                : null;
        if (entry == null || entries.putIfAbsent(entry.key, entry) != null) {
            deleteFile(path);
            return;
        }
        entry.sizeBytes = path.toFile().length();
        entry.loaded = true;
        sizeBytes += entry.sizeBytes;
        evictionQueue.addLast(entry);
    }

    /** A new name for each load: an evicted copy is deleted outside the lock, perhaps after the next load. */
    private Path createPath(String key) {
        String encodedKey = KEY_ENCODING.encode(key.getBytes(StandardCharsets.UTF_8));
        return directory.resolve(
                UUID.randomUUID() + (encodedKey.length() > MAX_ENCODED_KEY_LENGTH ? "" : "." + encodedKey));
    }

    /**
     * Pins the object, after one of the concurrent callers has loaded it if necessary. If the disk is full, it evicts half
     * of the cache and throws 53100.
     */
    public Pin openObject(String key, Loader loader) {
        return openObject(key, 0, loader);
    }

    private Pin openObject(String key, long expectedSizeBytes, Loader loader) {
        Pin pin = pinObject(key, expectedSizeBytes);
        try {
            pin.file = loadEntry(pin.entry, loader);
            return pin;
        } catch (RuntimeException | Error exception) {
            pin.close();
            if (isDiskFull(exception)) {
                evictObjects(getSizeBytes() / 2);
            }
            throw exception;
        }
    }

    /** Like {@link #openObject}, for a loader that may run twice. It does if the disk was full. */
    public Pin downloadObject(String key, long objectSizeBytes, Loader loader) {
        try {
            return openObject(key, objectSizeBytes, loader);
        } catch (WharfException exception) {
            if (!isDiskFull(exception)) {
                throw exception;
            }
            return openObject(key, objectSizeBytes, loader);
        }
    }

    /** Maps the key index that {@code opener} pins. A damaged file is loaded again, now or in the read that finds the damage. */
    public KeyIndex mapIndex(Supplier<Pin> opener) {
        try (Pin pin = opener.get()) {
            try {
                return pin.mapIndex(opener);
            } catch (WharfException exception) {
                LOGGER.info("Cannot map cached file {}: {}", pin.getPath(), exception.getMessage());
                pin.entry.verifiedFile = null;
            }
        }
        try (Pin pin = opener.get()) {
            return pin.mapIndex(opener);
        }
    }

    /** Returns a loader for an object that this node computes with {@code content}. */
    public static Loader createLoader(String key, Supplier<ByteBuffer> content) {
        return new Loader() {
            private @Nullable ObjectReference writtenContent;

            @Override
            public void writeFile(Path path) throws IOException {
                ByteString bytes = UnsafeByteOperations.unsafeWrap(content.get());
                Files.copy(bytes.newInput(), path);
                writtenContent = ObjectTransfers.describeBytes(key, bytes);
            }

            @Override
            public @Nullable ObjectReference describeContent() {
                return writtenContent;
            }
        };
    }

    /** Pins objects without loading them. See {@link DataFileCache#tryReserveFiles}. */
    synchronized @Nullable List<Pin> tryPinObjects(Map<String, Long> sizesByKey, double maxCapacityFraction) {
        long unpinnedBytes = 0;
        long absentBytes = 0;
        int unpinnedCount = 0;
        for (Map.Entry<String, Long> object : sizesByKey.entrySet()) {
            Entry entry = entries.get(object.getKey());
            if (entry == null || entry.pinCount == 0) {
                unpinnedCount++;
                unpinnedBytes += object.getValue();
                absentBytes += entry == null ? object.getValue() : 0;
            }
        }
        long protectedBytes = Math.min(indexBytes, capacityBytes / PROTECTED_INDEX_DIVISOR);
        boolean exceedsCapacity =
                (double) (pinnedBytes + protectedBytes + unpinnedBytes) > (double) capacityBytes * maxCapacityFraction
                        || pinnedCount + unpinnedCount > MAX_ENTRY_COUNT * maxCapacityFraction;
        if ((unpinnedCount > 0 && exceedsCapacity)
                || (absentBytes > 0 && pendingBytes + absentBytes > MAX_PENDING_BYTES)) {
            return null;
        }
        return sizesByKey.entrySet().stream()
                .map(object -> pinObject(object.getKey(), object.getValue()))
                .toList();
    }

    /**
     * Evicts objects until the disk has its reserve, or the cache its minimum size. Key indexes in use stay, since their mappings
     * would keep the space while they are downloaded again.
     */
    void releaseDiskSpace() {
        long maxSizeBytes = computeDiskLimit();
        removeExcessEntries(maxSizeBytes, Long.MAX_VALUE).forEach(LocalObjectCache::deleteFile);
    }

    /** Returns whether {@link #releaseDiskSpace} would leave the cache {@code objectBytes} more. */
    boolean hasDiskSpace(long objectBytes) {
        return getSizeBytes() + objectBytes <= computeDiskLimit();
    }

    private long computeDiskLimit() {
        return Math.max(
                capacityBytes / MIN_SIZE_DIVISOR,
                getSizeBytes() + DiskReserve.measureUnreservedBytes(directory, capacityBytes, MAX_RESERVED_DISK_BYTES));
    }

    /** Evicts the object, unless it is pinned or is a mapped key index. */
    public void evictObject(String key) {
        evictObject(key, false);
    }

    public void evictObject(String key, boolean evictsIndex) {
        Entry entry;
        synchronized (this) {
            entry = entries.get(key);
            if (entry == null || entry.pinCount > 0 || (entry.isIndex && !evictsIndex)) {
                return;
            }
            evictionQueue.removeLastOccurrence(entry);
            removeEntry(entry);
        }
        deleteFile(entry.path);
    }

    /** Makes the next {@link #openObject} verify the object's file. */
    void requireVerification(String key) {
        Entry entry = findEntry(key);
        if (entry != null) {
            entry.verifiedFile = null;
        }
    }

    /** Like {@link #requireVerification(String)}, for all objects but the key indexes, whose reads are verified. */
    synchronized void requireVerification() {
        entries.values().stream().filter(entry -> !entry.isIndex).forEach(entry -> entry.verifiedFile = null);
    }

    /** Returns the keys of the objects that are not pinned, and so are not being uploaded. */
    public synchronized List<String> listKeys() {
        return entries.values().stream()
                .filter(entry -> entry.pinCount == 0)
                .map(entry -> entry.key)
                .toList();
    }

    public synchronized boolean isLoaded(String key) {
        Entry entry = entries.get(key);
        return entry != null && entry.loaded;
    }

    public synchronized @Nullable Entry findEntry(String key) {
        return entries.get(key);
    }

    /** Returns the size of the objects, or only of the key indexes, that are pinned or were used within {@code period}. */
    synchronized long measureUsedBytes(Duration period, boolean onlyIndexes) {
        long startNanos = System.nanoTime() - period.toNanos();
        return entries.values().stream()
                .filter(entry ->
                        (entry.isIndex || !onlyIndexes) && (entry.pinCount > 0 || entry.lastUseNanos - startNanos > 0))
                .mapToLong(entry -> entry.sizeBytes)
                .sum();
    }

    /** Returns the size of the loaded objects. */
    public synchronized long getSizeBytes() {
        return sizeBytes - pendingBytes;
    }

    private synchronized Pin pinObject(String key, long expectedSizeBytes) {
        Entry entry = entries.get(key);
        if (entry == null) {
            entry = new Entry(key, createPath(key));
            entries.put(key, entry);
            entry.sizeBytes = expectedSizeBytes;
            sizeBytes += expectedSizeBytes;
            pendingBytes += expectedSizeBytes;
        }
        if (entry.pinCount++ == 0) {
            pinnedBytes += entry.sizeBytes;
            pinnedCount++;
        }
        entry.recordUse(System.nanoTime());
        return new Pin(entry);
    }

    private synchronized void unpinEntry(Entry entry) {
        if (--entry.pinCount > 0) {
            return;
        }
        pinnedBytes -= entry.sizeBytes;
        pinnedCount--;
        if (!entry.loaded) {
            entries.remove(entry.key);
            sizeBytes -= entry.sizeBytes;
            pendingBytes -= entry.sizeBytes;
        }
    }

    private VerifiedFile loadEntry(Entry entry, Loader loader) {
        VerifiedFile file = entry.findUnchangedFile();
        if (file != null) {
            return file;
        }
        entry.lock.lock();
        try {
            file = entry.findUnchangedFile();
            if (file == null) {
                entry.mappedIndex = null;
                file = entry.loaded ? verifyEntry(entry, loader) : null;
            }
            if (file == null) {
                evictObjects(capacityBytes);
                Files.createDirectories(directory);
                loader.writeFile(entry.path);
                file = new VerifiedFile(entry.path, FileVersion.readVersion(entry.path), loader.describeContent());
                markLoaded(entry, file.version.sizeBytes());
                WriteBack.scheduleFile(entry.path);
            }
            entry.verifiedFile = file;
        } catch (IOException exception) {
            throw createIoError(entry.path, exception);
        } catch (UncheckedIOException exception) {
            throw createIoError(entry.path, Objects.requireNonNull(exception.getCause()));
        } finally {
            if (!entry.loaded) {
                deleteFile(entry.path);
            }
            entry.lock.unlock();
        }
        evictObjects(capacityBytes);
        return file;
    }

    /** Returns null, and unloads {@code entry}, unless its file is intact. */
    private @Nullable VerifiedFile verifyEntry(Entry entry, Loader loader) {
        try {
            FileVersion version = FileVersion.readVersion(entry.path);
            if (loader.verifyFile(entry.path)) {
                return new VerifiedFile(entry.path, version, loader.describeContent());
            }
        } catch (IOException | WharfException exception) {
            LOGGER.debug("Cannot read cached file {}", entry.path, exception);
        }
        LOGGER.info("Cached file {} cannot be verified, and is loaded again", entry.path);
        deleteFile(entry.path);
        markUnloaded(entry);
        return null;
    }

    private synchronized void markUnloaded(Entry entry) {
        pendingBytes += entry.sizeBytes;
        entry.loaded = false;
        entry.path = createPath(entry.key);
        evictionQueue.remove(entry);
    }

    private synchronized void markLoaded(Entry entry, long fileSizeBytes) {
        pendingBytes -= entry.sizeBytes;
        sizeBytes += fileSizeBytes - entry.sizeBytes;
        pinnedBytes += fileSizeBytes - entry.sizeBytes;
        entry.sizeBytes = fileSizeBytes;
        entry.loaded = true;
        evictionQueue.addLast(entry);
    }

    private void evictObjects(long maxSizeBytes) {
        removeExcessEntries(maxSizeBytes, capacityBytes / PROTECTED_INDEX_DIVISOR)
                .forEach(LocalObjectCache::deleteFile);
    }

    /** Returns the files of the removed entries. */
    private synchronized List<Path> removeExcessEntries(long maxSizeBytes, long maxProtectedIndexBytes) {
        List<Path> evictedFiles = new ArrayList<>();
        long nowNanos = System.nanoTime();
        for (int stepsLeft = 2 * evictionQueue.size();
                stepsLeft > 0
                        && !evictionQueue.isEmpty()
                        && (sizeBytes > maxSizeBytes || entries.size() + indexCount > MAX_ENTRY_COUNT);
                stepsLeft--) {
            Entry entry = evictionQueue.removeFirst();

            boolean isProtected = entry.isIndex
                    && indexBytes <= maxProtectedIndexBytes
                    && nowNanos - entry.lastUseNanos < INDEX_PROTECTION_TIME.toNanos();
            if (entry.pinCount > 0 || entry.referenced || isProtected) {
                entry.referenced = false;
                evictionQueue.addLast(entry);
            } else {
                removeEntry(entry);
                evictedFiles.add(entry.path);
            }
        }
        return evictedFiles;
    }

    private synchronized void removeEntry(Entry entry) {
        entries.remove(entry.key);
        sizeBytes -= entry.sizeBytes;
        indexBytes -= entry.isIndex ? entry.sizeBytes : 0;
        indexCount -= entry.isIndex ? 1 : 0;
        entry.mappedIndex = null;
    }

    private static void deleteFile(Path path) {
        try {
            Files.deleteIfExists(path);
        } catch (IOException exception) {
            LOGGER.warn("Cannot delete cached file {}", path, exception);
        }
    }

    private static boolean isDiskFull(Throwable exception) {
        return exception instanceof WharfException error && error.getSqlState() == SqlState.DISK_FULL;
    }

    static WharfException createIoError(Path path, IOException cause) {
        // Java exposes ENOSPC only through its message.
        boolean diskFull = String.valueOf(cause.getMessage()).contains("No space left on device");
        return new WharfException(
                diskFull ? SqlState.DISK_FULL : SqlState.IO_ERROR,
                "cannot access cache file %s: %s".formatted(path, cause.getMessage()),
                cause);
    }

    private record VerifiedFile(
            Path path, FileVersion version, @Nullable ObjectReference content) {}

    /** One object. It may be held after its eviction. */
    public static final class Entry {
        private final String key;
        private volatile Path path;
        private final ReentrantLock lock = new ReentrantLock();
        private int pinCount;
        private long sizeBytes;
        private boolean isIndex;
        private volatile long lastUseNanos = System.nanoTime() - Long.MAX_VALUE / 2;
        private volatile @Nullable VerifiedFile verifiedFile;
        private volatile long indexCheckNanos = System.nanoTime();

        private volatile boolean loaded;
        private volatile boolean referenced;
        private volatile @Nullable KeyIndex mappedIndex;

        private Entry(String key, Path path) {
            this.key = key;
            this.path = path;
        }

        /** Returns the result of {@link #mapIndex}, or null after eviction or a change of the file. */
        public @Nullable KeyIndex findMappedIndex() {
            long nowNanos = System.nanoTime();
            recordUse(nowNanos);
            if (nowNanos - indexCheckNanos > INDEX_CHECK_INTERVAL_NANOS) {
                if (findUnchangedFile() == null) {
                    mappedIndex = null;
                }
                indexCheckNanos = nowNanos;
            }
            return mappedIndex;
        }

        private @Nullable VerifiedFile findUnchangedFile() {
            VerifiedFile file = verifiedFile;
            return file != null && file.version.matchesFile(file.path) ? file : null;
        }

        /** It seldom writes, since all cores read an index's entry. */
        private void recordUse(long nowNanos) {
            if (!referenced || nowNanos - lastUseNanos > USE_TIME_RESOLUTION_NANOS) {
                referenced = true;
                lastUseNanos = nowNanos;
            }
        }

        /** Maps the pinned object as a key index. The mapping outlives eviction for as long as it is reachable. */
        private KeyIndex mapIndex(VerifiedFile file, Supplier<KeyIndex> reloader) {
            lock.lock();
            try {
                KeyIndex index = mappedIndex;
                if (index == null) {
                    index = new KeyIndex(MappedObjects.mapObject(
                            Objects.requireNonNull(file.content), file.path, Suppliers.memoize(() -> {
                                LOGGER.warn("The mapping of cached file {} is damaged", file.path);
                                verifiedFile = null;
                                return reloader.get().getContent();
                            })));
                    mappedIndex = index;
                }
                return index;
            } catch (IOException exception) {
                throw createIoError(file.path, exception);
            } catch (UncheckedIOException exception) {
                throw createIoError(file.path, Objects.requireNonNull(exception.getCause()));
            } finally {
                lock.unlock();
            }
        }
    }

    /** Keeps an object's file until it is closed. */
    public final class Pin implements DataFileCache.LocalFile {
        private final Entry entry;
        private @Nullable VerifiedFile file;
        private boolean closed;

        private Pin(Entry entry) {
            this.entry = entry;
        }

        private KeyIndex mapIndex(Supplier<Pin> opener) {
            synchronized (LocalObjectCache.this) {
                indexBytes += entry.isIndex ? 0 : entry.sizeBytes;
                indexCount += entry.isIndex ? 0 : 1;
                entry.isIndex = true;
            }
            return entry.mapIndex(Objects.requireNonNull(file), () -> LocalObjectCache.this.mapIndex(opener));
        }

        @Override
        public Path getPath() {
            return file == null ? entry.path : file.path;
        }

        @Override
        public void close() {
            synchronized (LocalObjectCache.this) {
                if (!closed) {
                    closed = true;
                    unpinEntry(entry);
                }
            }
        }
    }
}
