package io.wharf.executor.local.summary;

import com.google.common.base.Throwables;
import io.wharf.common.cpu.CpuAccount;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The threads that help a query to summarize many rows. The query's own thread works too, so it never waits for a free one. */
final class SummaryWorkers implements AutoCloseable {
    /** The other half of the cores remains for other queries. */
    private final int threadCount = Math.max(1, Runtime.getRuntime().availableProcessors() / 2);

    private final ExecutorService threads = Executors.newFixedThreadPool(
            threadCount, Thread.ofPlatform().name("summary-worker-", 0).daemon().factory());

    /** Runs {@code consumer} on one or more threads, which share a queue of {@code tasks}, and returns the result of each. */
    <T, R> List<R> consumeTasks(List<T> tasks, Function<Queue<T>, R> consumer) {
        Queue<T> queue = new ConcurrentLinkedQueue<>(tasks);
        if (tasks.size() <= 1) {
            return List.of(consumer.apply(queue));
        }
        Queue<R> results = new ConcurrentLinkedQueue<>();
        AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
        Phaser runningThreads = new Phaser(1);
        Runnable work = () -> {
            try {
                results.add(consumer.apply(queue));
            } catch (RuntimeException | Error e) {
                failure.compareAndSet(null, e);
                queue.clear();
            } finally {
                runningThreads.arriveAndDeregister();
            }
        };
        for (int index = 0; index < Math.min(threadCount, tasks.size() - 1); index++) {
            CpuAccount.wrapExecutor(threads).execute(() -> {
                // The phaser terminates when its last party deregisters, and then refuses new ones.
                if (!queue.isEmpty() && runningThreads.register() >= 0) {
                    work.run();
                }
            });
        }
        work.run();
        runningThreads.awaitAdvance(0);
        Throwable cause = failure.get();
        if (cause != null) {
            Throwables.throwIfUnchecked(cause);
        }
        return List.copyOf(results);
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }
}
