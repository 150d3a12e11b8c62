package io.wharf.executor.general;

import com.google.common.util.concurrent.Uninterruptibles;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.table.DataFile;
import io.wharf.table.DataFileCache;
import io.wharf.table.Segment;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Supplies the files of one pass of a streamed scan. Download threads keep a window of files pinned until the worker has
 * read them. Cached files come first, before the downloads evict them.
 */
final class DownloadWindow implements AutoCloseable {
    /** The files that are downloaded ahead of those that DuckDB's threads read. */
    private static final int READ_AHEAD_FILE_COUNT = 8;

    private static final double MAX_PINNED_CACHE_FRACTION = 0.9;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    record PinnedFile(int fileIndex, Segment segment, Path path) {}

    private final DataFileCache cache;
    private final List<Segment> segments = new ArrayList<>();
    private final AtomicInteger nextFileIndex = new AtomicInteger();
    private final Queue<PinnedFile> readyFiles = new ConcurrentLinkedQueue<>();
    private final Map<Integer, CountDownLatch> releasesByFileIndex = new ConcurrentHashMap<>();
    private volatile @Nullable RuntimeException failure;
    private volatile boolean closed;

    /** Starts the downloads for {@code readerCount} threads of DuckDB. */
    DownloadWindow(DataFileCache cache, List<Segment> files, int readerCount) {
        this.cache = cache;
        Map<Boolean, List<Segment>> segmentsByCached =
                files.stream().collect(Collectors.partitioningBy(segment -> cache.isCached((DataFile) segment.data())));
        segments.addAll(segmentsByCached.getOrDefault(true, List.of()));
        segments.addAll(segmentsByCached.getOrDefault(false, List.of()));
        for (int index = 0; index < Math.min(segments.size(), readerCount + READ_AHEAD_FILE_COUNT); index++) {
            boolean ignoresCapacity = index == 0;
            Thread.startVirtualThread(() -> supplyFiles(ignoresCapacity));
        }
    }

    /** Returns a file that stays pinned until {@link #releaseFile}, or null if none is ready. Throws a download's failure. */
    @Nullable
    PinnedFile pollFile() {
        RuntimeException downloadFailure = failure;
        if (downloadFailure != null) {
            throw downloadFailure;
        }
        return readyFiles.poll();
    }

    void releaseFile(int fileIndex) {
        Objects.requireNonNull(releasesByFileIndex.remove(fileIndex)).countDown();
    }

    /** Downloads that have started complete in the background. */
    @Override
    public void close() {
        closed = true;
        releasesByFileIndex.values().forEach(CountDownLatch::countDown);
    }

    /** @param ignoresCapacity true for one thread of each scan, which therefore progresses even if the cache is full */
    private void supplyFiles(boolean ignoresCapacity) {
        try {
            for (int index = nextFileIndex.get(); !closed && index < segments.size(); index = nextFileIndex.get()) {
                Segment segment = segments.get(index);
                try (DataFileCache.Reservation reservation = ignoresCapacity
                        ? null
                        : cache.tryReserveFiles(List.of((DataFile) segment.data()), MAX_PINNED_CACHE_FRACTION)) {
                    if (!ignoresCapacity && reservation == null) {
                        Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
                    } else if (nextFileIndex.compareAndSet(index, index + 1)) {
                        supplyFile(index, segment);
                    }
                }
            }
        } catch (RuntimeException downloadFailure) {
            failure = downloadFailure;
        } catch (Error error) {
            failure = new WharfException(
                    SqlState.INTERNAL_ERROR, "the download of a scanned file failed: " + error, error);
            throw error;
        }
    }

    private void supplyFile(int fileIndex, Segment segment) {
        try (DataFileCache.LocalFile localFile = cache.openFile((DataFile) segment.data())) {
            CountDownLatch release = new CountDownLatch(1);
            releasesByFileIndex.put(fileIndex, release);
            readyFiles.add(new PinnedFile(fileIndex, segment, localFile.getPath()));
            if (!closed) {
                Uninterruptibles.awaitUninterruptibly(release);
            }
        }
    }
}
