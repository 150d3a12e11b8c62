package io.wharf.executor.worker;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.duckdb.ChunkSource;
import io.wharf.duckdb.OutputChunk;
import java.time.Duration;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One pass over files that cannot all be on local disk at once. The node keeps a window of files pinned, and DuckDB's
 * threads read them in any order. A thread holds a file only for one chunk: DuckDB may suspend its task between chunks,
 * and the others must not wait for it.
 */
final class StreamedScan implements ChunkSource {
    private record OpenFile(int fileIndex, ChunkSource rows) {}

    private static final Duration POLL_INTERVAL = Duration.ofMillis(5);
    private static final AtomicLong NEXT_PASS_ID = new AtomicLong();

    private final NodeClient node;
    private final long relationId;
    private final long passId = NEXT_PASS_ID.getAndIncrement();
    private final Function<PrintedQuery, ChunkSource> startFileQuery;
    private final BlockingDeque<OpenFile> partlyReadFiles = new LinkedBlockingDeque<>();
    private final AtomicInteger unreadFileCount;
    private volatile @Nullable RuntimeException failure;

    StreamedScan(NodeClient node, long relationId, int fileCount, Function<PrintedQuery, ChunkSource> startFileQuery) {
        this.node = node;
        this.relationId = relationId;
        this.startFileQuery = startFileQuery;
        this.unreadFileCount = new AtomicInteger(fileCount);
    }

    @Override
    public boolean fillChunk(OutputChunk chunk) {
        while (unreadFileCount.get() > 0) {
            RuntimeException firstFailure = failure;
            if (firstFailure != null) {
                throw firstFailure;
            }
            try {
                OpenFile file = pollFile();
                if (file != null && readChunk(file, chunk)) {
                    return true;
                }
            } catch (RuntimeException readFailure) {
                // The other threads must not wait for the file.
                failure = readFailure;
                throw readFailure;
            }
        }
        return false;
    }

    /** No thread may be in {@link #fillChunk}. */
    @Override
    public void close() {
        for (OpenFile file : partlyReadFiles) {
            try {
                file.rows().close();
            } catch (WharfException invalidatedInstance) {
                // DuckDB calls this method from a destructor, where an exception would end the process.
            }
        }
        node.sendMessage(new WorkerMessage.EndPass(passId));
    }

    private @Nullable OpenFile pollFile() {
        OpenFile file = partlyReadFiles.poll();
        if (file != null) {
            return file;
        }
        WorkerMessage.NextFile next =
                node.callNode(new WorkerMessage.TakeFile(relationId, passId), WorkerMessage.NextFile.class);
        if (next.query() != null) {
            return new OpenFile(next.fileIndex(), startFileQuery.apply(next.query()));
        }
        try {
            return partlyReadFiles.poll(POLL_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new WharfException(SqlState.QUERY_CANCELED, "the scan was interrupted", exception);
        }
    }

    private boolean readChunk(OpenFile file, OutputChunk chunk) {
        boolean isFilled = false;
        try {
            isFilled = file.rows().fillChunk(chunk);
        } finally {
            if (isFilled) {
                partlyReadFiles.addFirst(file);
            } else {
                file.rows().close();
            }
        }
        if (!isFilled) {
            node.sendMessage(new WorkerMessage.ReleaseFile(passId, file.fileIndex()));
            unreadFileCount.decrementAndGet();
        }
        return isFilled;
    }
}
