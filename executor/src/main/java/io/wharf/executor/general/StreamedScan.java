package io.wharf.executor.general;

import com.google.common.util.concurrent.Uninterruptibles;
import io.wharf.common.Cancellation;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.duckdb.ChunkSource;
import io.wharf.duckdb.OutputChunk;
import io.wharf.table.DataFile;
import io.wharf.table.DataFileCache;
import io.wharf.table.Segment;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One pass over files that cannot all be on local disk at once. Download threads keep a window of files pinned, and
 * DuckDB's workers read them in any order. A worker holds a file only for one chunk: DuckDB may suspend a worker between
 * chunks, and the others must not wait for it. Cached files come first, before the downloads evict them.
 */
final class StreamedScan implements ChunkSource {
    /** The files that are downloaded ahead of those that the workers read. */
    private static final int READ_AHEAD_FILE_COUNT = 8;

    private static final double MAX_PINNED_CACHE_FRACTION = 0.9;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    /** Starts the query that yields the live rows of {@code segment}, whose file is at {@code path}. */
    interface FileQuery {
        ChunkSource startQuery(Segment segment, Path path);
    }

    /** A downloaded file, which one worker at a time reads. */
    private final class OpenFile {
        private final Segment segment;
        private final Path path;
        private final CompletableFuture<Boolean> finished = new CompletableFuture<>();
        private @Nullable ChunkSource rows;

        OpenFile(Segment segment, Path path) {
            this.segment = segment;
            this.path = path;
        }

        boolean fillChunk(OutputChunk chunk) {
            if (rows == null) {
                rows = fileQuery.startQuery(segment, path);
            }
            return rows.fillChunk(chunk);
        }

        void finishFile() {
            try (ChunkSource _ = rows) {
                unreadFileCount.decrementAndGet();
            } finally {
                finished.complete(true);
            }
        }
    }

    private final DataFileCache cache;
    private final List<Segment> segments;
    private final int workerCount;
    private final FileQuery fileQuery;
    private final Cancellation cancellation;
    private final AtomicBoolean started = new AtomicBoolean();
    private final AtomicInteger nextSegmentIndex = new AtomicInteger();
    /** Partly read files are at the front. */
    private final BlockingDeque<OpenFile> readyFiles = new LinkedBlockingDeque<>();

    private final AtomicInteger unreadFileCount;
    private volatile @Nullable RuntimeException failure;
    private volatile boolean closed;

    StreamedScan(
            DataFileCache cache,
            List<Segment> segments,
            int workerCount,
            FileQuery fileQuery,
            Cancellation cancellation) {
        this.cache = cache;
        this.segments = segments;
        this.workerCount = workerCount;
        this.fileQuery = fileQuery;
        this.cancellation = cancellation;
        this.unreadFileCount = new AtomicInteger(segments.size());
    }

    @Override
    public boolean fillChunk(OutputChunk chunk) {
        if (!started.get() && !started.getAndSet(true)) {
            Thread.startVirtualThread(this::startDownloads);
        }
        while (unreadFileCount.get() > 0) {
            cancellation.throwIfCancelled();
            RuntimeException firstFailure = failure;
            if (firstFailure != null) {
                throw firstFailure;
            }
            OpenFile file = pollReadyFile();
            if (file != null && readChunk(file, chunk)) {
                return true;
            }
        }
        return false;
    }

    /** No worker may be in {@link #fillChunk}. Downloads that have started complete in the background. */
    @Override
    public void close() {
        closed = true;
        finishReadyFiles();
    }

    private @Nullable OpenFile pollReadyFile() {
        try {
            return readyFiles.poll(POLL_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new WharfException(SqlState.QUERY_CANCELED, "the scan was interrupted", exception);
        }
    }

    private boolean readChunk(OpenFile file, OutputChunk chunk) {
        boolean isFilled;
        try {
            isFilled = file.fillChunk(chunk);
        } catch (RuntimeException readFailure) {
            // The other workers must not take this for the end of the file.
            failure = readFailure;
            file.finishFile();
            throw readFailure;
        }
        if (isFilled) {
            readyFiles.addFirst(file);
        } else {
            file.finishFile();
        }
        return isFilled;
    }

    private void finishReadyFiles() {
        for (OpenFile file = readyFiles.poll(); file != null; file = readyFiles.poll()) {
            file.finishFile();
        }
    }

    /** Runs on a thread of normal priority, like all uses of the cache, whose lock a worker of idle priority must not hold. */
    private void startDownloads() {
        Map<Boolean, List<Segment>> segmentsByCached = segments.stream()
                .collect(Collectors.partitioningBy(segment -> cache.isCached((DataFile) segment.data())));
        List<Segment> orderedSegments = new ArrayList<>(segmentsByCached.getOrDefault(true, List.of()));
        orderedSegments.addAll(segmentsByCached.getOrDefault(false, List.of()));
        for (int count = 1; count < Math.min(segments.size(), workerCount + READ_AHEAD_FILE_COUNT); count++) {
            Thread.startVirtualThread(() -> supplyFiles(orderedSegments, false));
        }
        supplyFiles(orderedSegments, true);
    }

    /** @param ignoresCapacity true for one thread of each scan, which therefore progresses even if the cache is full */
    private void supplyFiles(List<Segment> orderedSegments, boolean ignoresCapacity) {
        try {
            for (int index = nextSegmentIndex.get();
                    !closed && index < orderedSegments.size();
                    index = nextSegmentIndex.get()) {
                Segment segment = orderedSegments.get(index);
                try (DataFileCache.Reservation reservation = ignoresCapacity
                        ? null
                        : cache.tryReserveFiles(List.of((DataFile) segment.data()), MAX_PINNED_CACHE_FRACTION)) {
                    if (!ignoresCapacity && reservation == null) {
                        Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
                    } else if (nextSegmentIndex.compareAndSet(index, index + 1)) {
                        supplyFile(segment);
                    }
                }
            }
        } catch (RuntimeException downloadFailure) {
            failure = downloadFailure;
        }
    }

    private void supplyFile(Segment segment) {
        try (DataFileCache.LocalFile localFile = cache.openFile((DataFile) segment.data())) {
            OpenFile file = new OpenFile(segment, localFile.getPath());
            readyFiles.addLast(file);
            if (closed) {
                finishReadyFiles();
            }
            file.finished.join();
        }
    }
}
