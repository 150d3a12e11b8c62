package io.wharf.executor.local.cache;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.common.IdleThreads;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;

/** The platform threads that read data files for the column cache. */
final class LoaderPools implements AutoCloseable {
    private final int threadCount = Runtime.getRuntime().availableProcessors();
    private final ExecutorService loaders = Executors.newFixedThreadPool(threadCount, createFactory("column-loader-"));
    private final ExecutorService idleLoaders =
            Executors.newFixedThreadPool(threadCount, IdleThreads.wrapFactory(createFactory("column-warming-")));
    private final ThreadPoolExecutor rowReaders =
            (ThreadPoolExecutor) Executors.newFixedThreadPool(threadCount, createFactory("row-reader-"));

    private static ThreadFactory createFactory(String namePrefix) {
        return Thread.ofPlatform().name(namePrefix, 0).daemon().factory();
    }

    /** Returns the threads that build structures for which queries wait. */
    Executor getLoaders() {
        return loaders;
    }

    /** Returns the threads that build structures ahead of queries. */
    Executor getIdleLoaders() {
        return idleLoaders;
    }

    /** Returns the threads that read single rows, which must not queue behind whole columns. */
    Executor getRowReaders() {
        return rowReaders;
    }

    boolean hasRowReadBacklog() {
        return rowReaders.getQueue().size() > threadCount;
    }

    /** Queued tasks still run, since threads may be waiting for them. */
    @Override
    public void close() {
        loaders.shutdown();
        idleLoaders.shutdown();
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
