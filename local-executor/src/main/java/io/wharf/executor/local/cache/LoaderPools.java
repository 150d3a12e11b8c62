package io.wharf.executor.local.cache;

import io.wharf.common.Cancellation;
import io.wharf.common.FutureResults;
import io.wharf.common.MemoryLimiter;
import io.wharf.table.cache.ReadStatistics;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * The platform threads that read data files for the column cache. Thread counts, not priorities, leave cores to queries:
 * a thread at idle priority starves on a busy node, with the locks that it holds.
 */
final class LoaderPools implements AutoCloseable {
    /** They mostly wait for storage. */
    private static final int ROW_READERS_PER_CORE = 8;

    /** A build for which a query waits. Small loads pass large ones. */
    private record AwaitedBuild(int sizeClass, long sequenceNumber, Runnable build) implements Runnable {
        static final Comparator<Runnable> ORDER = Comparator.comparing(
                AwaitedBuild.class::cast,
                Comparator.comparingInt(AwaitedBuild::sizeClass).thenComparingLong(AwaitedBuild::sequenceNumber));

        @Override
        public void run() {
            build.run();
        }
    }

    private final int threadCount = Runtime.getRuntime().availableProcessors();
    private final AtomicLong buildCount = new AtomicLong();
    private final Semaphore decoderPermits = new Semaphore(threadCount - threadCount / 4, true);
    private final ExecutorService loaders = new ThreadPoolExecutor(
            threadCount,
            threadCount,
            0,
            TimeUnit.SECONDS,
            new PriorityBlockingQueue<>(threadCount, AwaitedBuild.ORDER),
            createFactory("column-loader-"));
    private final ExecutorService abandonedLoader = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            createFactory("column-abandoned-"),
            new ThreadPoolExecutor.DiscardPolicy());
    private final ExecutorService warmers =
            Executors.newFixedThreadPool(Math.ceilDiv(threadCount, 2), createFactory("column-warming-"));
    private final ExecutorService backgroundLoaders =
            Executors.newFixedThreadPool(threadCount, createFactory("column-background-"));
    private final ExecutorService lookupLoaders =
            Executors.newFixedThreadPool(Math.ceilDiv(threadCount, 4), createFactory("column-lookup-loader-"));
    private final ExecutorService rowReaders =
            Executors.newFixedThreadPool(getRowReaderCount(), createFactory("row-reader-"));

    private static ThreadFactory createFactory(String namePrefix) {
        return Thread.ofPlatform().name(namePrefix, 0).daemon().factory();
    }

    static int getSizeClass(long awaitedBytes) {
        return (Long.SIZE - Long.numberOfLeadingZeros(awaitedBytes)) / 2;
    }

    /** Queues a build for which a query waits, before those of a higher {@code sizeClass}. */
    void queueAwaitedBuild(int sizeClass, Runnable build) {
        loaders.execute(new AwaitedBuild(sizeClass, buildCount.getAndIncrement(), build));
    }

    /** Queues a build whose queries were cancelled. Those run one at a time, which leaves the link to storage to later statements. */
    void queueAbandonedBuild(Runnable build) {
        abandonedLoader.execute(build);
    }

    /** Runs {@code decoder} on the calling thread. Together, decoders leave a quarter of the cores to sessions. */
    <T> T runDecoder(Supplier<T> decoder) {
        return MemoryLimiter.runWithPermits(decoderPermits, 1, decoder);
    }

    /** Returns the threads that build the structures of announced files, for which a writer waits. */
    Executor getWarmers() {
        return warmers;
    }

    /** Returns the threads that download files and build structures ahead of queries. */
    Executor getBackgroundLoaders() {
        return backgroundLoaders;
    }

    /** Returns the threads that read single rows, which must not queue behind whole columns. */
    Executor getRowReaders() {
        return ReadStatistics.wrapExecutor(rowReaders);
    }

    /** Returns the few threads that decode downloaded files, whose lookups are already fairly fast. */
    Executor getLookupLoaders() {
        return lookupLoaders;
    }

    int getRowReaderCount() {
        return ROW_READERS_PER_CORE * threadCount;
    }

    /** Queued tasks for which threads may be waiting still run. */
    @Override
    public void close() {
        loaders.shutdown();
        warmers.shutdown();
        abandonedLoader.shutdownNow();
        backgroundLoaders.shutdownNow();
        lookupLoaders.shutdownNow();
        rowReaders.shutdown();
    }

    /** Waits for all of {@code tasks}, or throws the exception of one or of {@code cancellation}. The tasks are not cancelled. */
    static void awaitTasks(List<? extends CompletableFuture<?>> tasks, Cancellation cancellation) {
        CompletableFuture<Void> completion = CompletableFuture.allOf(tasks.toArray(CompletableFuture<?>[]::new));
        try (Cancellation.Registration _ = cancellation.addListener(() -> completion.complete(null))) {
            FutureResults.awaitResult(completion);
        }
        cancellation.throwIfCancelled();
    }
}
