package io.wharf.executor.general;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.common.Cancellation;
import io.wharf.table.DataFile;
import io.wharf.table.DataFileCache;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;

/** Keeps local copies of data files in the cache until it is closed. */
final class LocalFiles implements AutoCloseable {
    static final int MAX_CONCURRENT_DOWNLOADS = 8;
    /** The rest is left to streamed scans, key indexes and writers. */
    private static final double MAX_PINNED_CACHE_FRACTION = 0.75;

    private final DataFileCache cache;
    private final List<DataFileCache.Reservation> reservations = new ArrayList<>();
    private final Map<String, DataFile> reservedFilesByKey = new HashMap<>();
    private final Map<String, DataFileCache.LocalFile> openFilesByKey = new ConcurrentHashMap<>();

    LocalFiles(DataFileCache cache) {
        this.cache = cache;
    }

    /** Reserves room for all of {@code files}, or for none if the cache has too little. */
    @CanIgnoreReturnValue
    boolean tryReserveFiles(List<DataFile> files) {
        DataFileCache.Reservation reservation = cache.tryReserveFiles(files, MAX_PINNED_CACHE_FRACTION);
        if (reservation != null) {
            reservations.add(reservation);
            files.forEach(file -> reservedFilesByKey.put(file.getObjectKey(), file));
        }
        return reservation != null;
    }

    /** Downloads the reserved files that are not cached, several at a time. */
    void downloadFiles(Cancellation cancellation) {
        ConcurrentLinkedQueue<DataFile> missingFiles = new ConcurrentLinkedQueue<>();
        for (DataFile file : reservedFilesByKey.values()) {
            if (cache.isCached(file)) {
                openFile(file, cancellation);
            } else {
                missingFiles.add(file);
            }
        }
        AtomicReference<RuntimeException> firstFailure = new AtomicReference<>();
        Runnable downloader = () -> {
            try {
                for (DataFile file = missingFiles.poll(); file != null; file = missingFiles.poll()) {
                    cancellation.throwIfCancelled();
                    openFile(file, cancellation);
                }
            } catch (RuntimeException failure) {
                missingFiles.clear();
                firstFailure.compareAndSet(null, failure);
            }
        };
        try (ExecutorService downloaders = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int count = Math.min(missingFiles.size(), MAX_CONCURRENT_DOWNLOADS); count > 1; count--) {
                downloaders.execute(downloader);
            }
            downloader.run();
        }
        RuntimeException failure = firstFailure.get();
        if (failure != null) {
            throw failure;
        }
    }

    DataFileCache getCache() {
        return cache;
    }

    Path getPath(DataFile file) {
        return Objects.requireNonNull(openFilesByKey.get(file.getObjectKey())).getPath();
    }

    @Override
    public void close() {
        openFilesByKey.values().forEach(DataFileCache.LocalFile::close);
        reservations.forEach(DataFileCache.Reservation::close);
    }

    private void openFile(DataFile file, Cancellation cancellation) {
        openFilesByKey.put(file.getObjectKey(), cancellation.runWithCancellableWaits(() -> cache.openFile(file)));
    }
}
