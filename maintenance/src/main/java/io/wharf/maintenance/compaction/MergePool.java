package io.wharf.maintenance.compaction;

import java.time.Duration;
import java.util.Comparator;
import java.util.concurrent.Executor;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The threads for the tasks of all merges of a node. Tasks run in the order of their deadlines. A merge that removes a run for fewer entries
 * has earlier deadlines, and since all are bounded, no merge starves another.
 */
final class MergePool implements AutoCloseable {
    private static final long DELAY_NANOS_PER_ENTRY = 1000;
    private static final Duration MAX_DELAY = Duration.ofSeconds(30);
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

    private record QueuedTask(long deadlineNanos, Runnable task) implements Runnable {
        @Override
        public void run() {
            task.run();
        }
    }

    private final ThreadPoolExecutor threads;

    MergePool(int threadCount) {
        threads = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                IDLE_TIMEOUT.toSeconds(),
                TimeUnit.SECONDS,
                new PriorityBlockingQueue<>(
                        threadCount, Comparator.comparingLong(task -> ((QueuedTask) task).deadlineNanos)),
                Thread.ofPlatform().name("merge-", 0).daemon().factory());
        threads.allowCoreThreadTimeOut(true);
    }

    /** Returns the executor for a merge that writes {@code entriesPerRun} entries for each run that it removes. */
    Executor createExecutor(long entriesPerRun) {
        long delayNanos = Math.min(entriesPerRun, MAX_DELAY.toNanos() / DELAY_NANOS_PER_ENTRY) * DELAY_NANOS_PER_ENTRY;
        return task -> threads.execute(new QueuedTask(System.nanoTime() + delayNanos, task));
    }

    /** The waiting tasks still run, and fail on the closed storage, since their merges wait for them. */
    @Override
    public void close() {
        threads.shutdown();
    }
}
