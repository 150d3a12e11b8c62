package io.wharf.executor.local.cache;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;

/**
 * The platform threads that read data files for the column cache. Thread counts, not priorities, leave cores to queries:
 * a thread at idle priority starves on a busy node, with the locks that it holds.
 */
final class LoaderPools implements AutoCloseable {
    /** They mostly wait for storage. */
    private static final int ROW_READERS_PER_CORE = 8;

    private final int threadCount = Runtime.getRuntime().availableProcessors();
    private final ExecutorService loaders = Executors.newFixedThreadPool(threadCount, createFactory("column-loader-"));
    private final ExecutorService warmers =
            Executors.newFixedThreadPool(Math.ceilDiv(threadCount, 2), createFactory("column-warming-"));
    private final ExecutorService backgroundLoaders =
            Executors.newFixedThreadPool(Math.ceilDiv(threadCount, 3), createFactory("column-read-ahead-"));
    private final ExecutorService rowReaders =
            Executors.newFixedThreadPool(ROW_READERS_PER_CORE * threadCount, createFactory("row-reader-"));

    private static ThreadFactory createFactory(String namePrefix) {
        return Thread.ofPlatform().name(namePrefix, 0).daemon().factory();
    }

    /** Returns the threads that build structures for which queries wait. */
    Executor getLoaders() {
        return loaders;
    }

    /** Returns the threads that build the structures of announced files, for which a writer waits. */
    Executor getWarmers() {
        return warmers;
    }

    /** Returns the threads that build structures for which nothing waits. */
    Executor getBackgroundLoaders() {
        return backgroundLoaders;
    }

    /** Returns the threads that read single rows, which must not queue behind whole columns. */
    Executor getRowReaders() {
        return rowReaders;
    }

    /** Queued tasks for which threads may be waiting still run. */
    @Override
    public void close() {
        loaders.shutdown();
        warmers.shutdown();
        backgroundLoaders.shutdownNow();
        rowReaders.shutdown();
    }

    /** Returns the result of {@code task}, or throws its exception. */
    @CanIgnoreReturnValue
    static <T> T awaitResult(CompletableFuture<T> task) {
        try {
            return task.join();
        } catch (CompletionException exception) {
            throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
        }
    }
}
