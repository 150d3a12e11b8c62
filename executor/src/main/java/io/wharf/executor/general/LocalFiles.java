package io.wharf.executor.general;

import io.wharf.common.Cancellation;
import io.wharf.table.DataFile;
import io.wharf.table.DataFileCache;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;

/** Keeps local copies of data files in the cache until it is closed. */
final class LocalFiles implements AutoCloseable {
    private static final int MAX_CONCURRENT_DOWNLOADS = 8;

    private final Map<String, DataFileCache.LocalFile> filesByKey = new ConcurrentHashMap<>();

    /** Downloads those of {@code files} that are not cached, several at a time. */
    LocalFiles(DataFileCache cache, Collection<DataFile> files, Cancellation cancellation) {
        ConcurrentLinkedQueue<DataFile> pending = new ConcurrentLinkedQueue<>(files);
        AtomicReference<RuntimeException> firstFailure = new AtomicReference<>();
        Runnable opener = () -> {
            try {
                for (DataFile file = pending.poll(); file != null; file = pending.poll()) {
                    cancellation.throwIfCancelled();
                    DataFileCache.LocalFile previous = filesByKey.put(file.getObjectKey(), cache.openFile(file));
                    if (previous != null) {
                        previous.close();
                    }
                }
            } catch (RuntimeException failure) {
                pending.clear();
                firstFailure.compareAndSet(null, failure);
            }
        };
        try (ExecutorService downloaders = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int count = 1; count < Math.min(files.size(), MAX_CONCURRENT_DOWNLOADS); count++) {
                downloaders.execute(opener);
            }
            opener.run();
        }
        RuntimeException failure = firstFailure.get();
        if (failure != null) {
            close();
            throw failure;
        }
    }

    Path getPath(DataFile file) {
        return Objects.requireNonNull(filesByKey.get(file.getObjectKey())).getPath();
    }

    @Override
    public void close() {
        filesByKey.values().forEach(DataFileCache.LocalFile::close);
        filesByKey.clear();
    }
}
