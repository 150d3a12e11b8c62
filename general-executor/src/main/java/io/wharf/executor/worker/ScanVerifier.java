package io.wharf.executor.worker;

import io.wharf.common.FutureResults;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.duckdb.ChunkSource;
import io.wharf.duckdb.OutputChunk;
import io.wharf.table.cache.ScannedFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Verifies the cached files of one query after DuckDB has read them, because DuckDB verifies no checksum. Damage is error XX001.
 * The query's thread calls all methods but {@link #startStreamedFile}.
 */
final class ScanVerifier {
    /** Verification takes about this part of the time for which a long result is read. */
    private static final int TIME_SHARE_DIVISOR = 8;

    private final QueryWorker worker;
    private final NodeClient node;
    private final Set<OpenFile> openFiles = ConcurrentHashMap.newKeySet();
    private volatile @Nullable WharfException damage;
    private long dueNanos = System.nanoTime();

    ScanVerifier(QueryWorker worker, NodeClient node, List<ScannedFile> files) {
        this.worker = worker;
        this.node = node;
        files.forEach(file -> openFiles.add(new OpenFile(file)));
    }

    /** Throws XX001 if a file that the query has read or may still read is damaged, or was written since it was opened. */
    void verifyFiles() {
        long startNanos = System.nanoTime();
        Queue<OpenFile> queue = new ConcurrentLinkedQueue<>(openFiles);
        Runnable task = () -> {
            for (OpenFile file = queue.poll(); file != null && damage == null; file = queue.poll()) {
                node.throwIfClosed();
                file.recordDamage();
            }
        };
        FutureResults.awaitResult(CompletableFuture.allOf(
                Stream.generate(() -> CompletableFuture.runAsync(task, worker.getVerifierThreads()))
                        .limit(Math.min(queue.size(), worker.getThreadCount()))
                        .toArray(CompletableFuture<?>[]::new)));
        throwIfDamaged();
        dueNanos = startNanos + (System.nanoTime() - startNanos) * TIME_SHARE_DIVISOR;
    }

    /** Calls {@link #verifyFiles} the first time, and then within its share of the time. */
    void verifyFilesIfDue() {
        if (System.nanoTime() - dueNanos >= 0) {
            verifyFiles();
        }
        throwIfDamaged();
    }

    /** Returns the rows of {@code query}, which reads only {@code file}. The file is verified before and after it is read. */
    ChunkSource startStreamedFile(ScannedFile file, Supplier<ChunkSource> query) {
        OpenFile openFile = new OpenFile(file);
        openFile.recordDamage();
        throwIfDamaged();
        ChunkSource rows = query.get();
        openFiles.add(openFile);
        return new ChunkSource() {
            @Override
            public boolean fillChunk(OutputChunk chunk) {
                throwIfDamaged();
                return rows.fillChunk(chunk);
            }

            @Override
            public void close() {
                openFile.releaseFile();
                rows.close();
            }
        };
    }

    private void throwIfDamaged() {
        WharfException error = damage;
        if (error != null) {
            throw error;
        }
    }

    private final class OpenFile {
        private final ScannedFile file;

        /** Reveals a write that was undone before the verification. Unlike the modification time, it cannot be reset. */
        private final @Nullable FileTime changeTime;

        private boolean released;

        OpenFile(ScannedFile file) {
            this.file = file;
            changeTime = readChangeTime();
        }

        /** Sets {@link #damage} unless the file is intact. */
        synchronized void recordDamage() {
            if (released) {
                return;
            }
            try {
                file.verifyContent();
                if (changeTime == null || !changeTime.equals(readChangeTime())) {
                    throw new IOException("the file changed during the scan");
                }
            } catch (IOException | UncheckedIOException | WharfException failure) {
                damage = new WharfException(
                                SqlState.DATA_CORRUPTED,
                                "cache file %s is damaged: %s".formatted(file.path(), failure.getMessage()))
                        .withHint("Run the statement again. The node downloads a damaged file again.");
            }
        }

        /** Verifies the file for the last time, before the node may evict it. */
        synchronized void releaseFile() {
            recordDamage();
            released = true;
            openFiles.remove(this);
        }

        /** Returns null if the file is absent or unreadable. */
        private @Nullable FileTime readChangeTime() {
            try {
                return (FileTime) Files.getAttribute(Path.of(file.path()), "unix:ctime");
            } catch (IOException _) {
                return null;
            }
        }
    }
}
