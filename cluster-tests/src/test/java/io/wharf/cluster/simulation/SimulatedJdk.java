package io.wharf.cluster.simulation;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.util.concurrent.Futures;
import io.wharf.common.FutureResults;
import io.wharf.common.memory.MemoryPool;
import io.wharf.common.memory.MemoryUse;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Condition;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Gatherer;
import org.slf4j.Logger;

/**
 * The replacements of library methods that depend on real time, randomness or threads. {@link SimulationClassLoader}
 * redirects each call that has the name and types of a public method here, with the receiver as the first parameter.
 */
public final class SimulatedJdk {
    private interface InterruptibleWait {
        void awaitEvent() throws InterruptedException, ExecutionException;
    }

    private SimulatedJdk() {}

    public static void offerPreemption() {
        Scheduler.getCurrent().offerPreemption();
    }

    public static long nanoTime() {
        Scheduler scheduler = Scheduler.getCurrent();
        return scheduler.getNowNanos() + scheduler.getRunningProcess().clockOffsetNanos;
    }

    public static UUID randomUUID() {
        Random random = Scheduler.getCurrent().random;
        return new UUID(random.nextLong(), random.nextLong());
    }

    public static long nextLong(ThreadLocalRandom receiver) {
        return Scheduler.getCurrent().random.nextLong();
    }

    public static long nextLong(ThreadLocalRandom receiver, long bound) {
        return Scheduler.getCurrent().random.nextLong(bound);
    }

    public static long nextLong(SecureRandom receiver) {
        return Scheduler.getCurrent().random.nextLong();
    }

    public static int nextInt(ThreadLocalRandom receiver) {
        return Scheduler.getCurrent().random.nextInt();
    }

    public static int nextInt(ThreadLocalRandom receiver, int bound) {
        return Scheduler.getCurrent().random.nextInt(bound);
    }

    public static Logger getLogger(Class<?> type) {
        return new SimulatedLogger();
    }

    public static ExecutorService newCachedThreadPool(ThreadFactory factory) {
        return new SimulatedExecutor();
    }

    public static ScheduledExecutorService newScheduledThreadPool(int threadCount, ThreadFactory factory) {
        return new SimulatedExecutor();
    }

    /** Replaces {@link io.wharf.store.ByteRanges#mapConcurrently}, whose class is not simulated. */
    public static <T, R> List<R> mapConcurrently(List<T> items, Function<T, R> mapper) {
        List<CompletableFuture<R>> results = items.stream()
                .map(item -> CompletableFuture.supplyAsync(() -> mapper.apply(item), SimulatedJdk::startThread))
                .toList();
        return results.stream().map(FutureResults::awaitResult).toList();
    }

    public static <T> CompletableFuture<T> supplyAsync(Supplier<T> task, Executor executor) {
        return CompletableFuture.supplyAsync(task, SimulatedJdk::startThread);
    }

    public static <T, R> Gatherer<T, ?, R> mapConcurrent(int maxConcurrency, Function<T, R> function) {
        return Gatherer.<T, List<CompletableFuture<R>>, R>ofSequential(
                ArrayList::new,
                (futures, input, _) -> futures.add(
                        CompletableFuture.supplyAsync(() -> function.apply(input), SimulatedJdk::startThread)),
                (futures, downstream) -> {
                    try {
                        futures.forEach(future -> downstream.push(future.join()));
                    } catch (CompletionException e) {
                        throw e.getCause() instanceof RuntimeException cause ? cause : e;
                    }
                });
    }

    public static void parkNanos(long durationNanos) {
        Scheduler.getCurrent().sleepNanos(durationNanos);
    }

    public static void sleepUninterruptibly(Duration duration) {
        parkNanos(duration.toNanos());
    }

    public static long awaitNanos(Condition condition, long timeoutNanos) {
        long deadlineNanos = nanoTime() + timeoutNanos;
        awaitWithTimeout(timeoutNanos, condition::await);
        return deadlineNanos - nanoTime();
    }

    public static boolean awaitUninterruptibly(CountDownLatch latch, Duration timeout) {
        awaitWithTimeout(timeout.toNanos(), latch::await);
        return latch.getCount() == 0;
    }

    public static <T> T getUninterruptibly(Future<T> future, Duration timeout)
            throws ExecutionException, TimeoutException {
        if (!future.isDone()) {
            awaitWithTimeout(timeout.toNanos(), future::get);
        }
        if (!future.isDone()) {
            throw new TimeoutException();
        }
        return Futures.getDone(future);
    }

    public static <T> CompletableFuture<T> completeOnTimeout(
            CompletableFuture<T> future, T value, long timeout, TimeUnit unit) {
        Scheduler scheduler = Scheduler.getCurrent();
        scheduler.scheduleThread(scheduler.getRunningProcess(), unit.toNanos(timeout), () -> future.complete(value));
        return future;
    }

    public static Caffeine<Object, Object> newBuilder() {
        return Caffeine.newBuilder().executor(Runnable::run).ticker(SimulatedJdk::nanoTime);
    }

    public static Executor delayedExecutor(long delay, TimeUnit unit, Executor executor) {
        return task -> startThread(() -> {
            sleepUninterruptibly(Duration.ofNanos(unit.toNanos(delay)));
            executor.execute(task);
        });
    }

    public static <T> CompletableFuture<T> completeAsync(
            CompletableFuture<T> future, Supplier<T> task, Executor unusedExecutor) {
        return future.completeAsync(task, SimulatedJdk::startThread);
    }

    /** {@link #newBuilder} has set the executor, which Caffeine allows once. */
    public static <K, V> Caffeine<K, V> executor(Caffeine<K, V> builder, Executor unusedExecutor) {
        return builder;
    }

    /** The pool is not simulated: it references another copy of Caffeine, and resizes caches on a real thread. */
    public static <K, V> Cache<K, V> registerCache(MemoryPool unusedPool, MemoryUse unusedUse, Cache<K, V> cache) {
        return cache;
    }

    /** The real method holds a monitor while {@code loader} waits for storage. */
    public static <K, V> V get(Cache<K, V> cache, K key, Function<K, V> loader) {
        V cachedValue = cache.getIfPresent(key);
        V value = cachedValue == null ? loader.apply(key) : cachedValue;
        return value == null ? null : cache.get(key, _ -> value);
    }

    private static void startThread(Runnable task) {
        Scheduler scheduler = Scheduler.getCurrent();
        scheduler.startThread(scheduler.getRunningProcess(), task);
    }

    /** Turns an untimed wait into a timed one, by an interrupt at the virtual deadline. */
    private static void awaitWithTimeout(long timeoutNanos, InterruptibleWait wait) {
        Scheduler scheduler = Scheduler.getCurrent();
        AtomicReference<Thread> waiter = new AtomicReference<>(Thread.currentThread());
        scheduler.scheduleEvent(
                scheduler.getRunningProcess(),
                Math.max(0, timeoutNanos),
                () -> Optional.ofNullable(waiter.get()).ifPresent(Thread::interrupt));
        try {
            wait.awaitEvent();
        } catch (InterruptedException | ExecutionException e) {
            // The caller inspects the object that it waited for.
        } finally {
            waiter.set(null);
            Thread.interrupted();
        }
    }

    /** Starts a simulated thread for each task, and never a thread of its superclass. */
    private static final class SimulatedExecutor extends ScheduledThreadPoolExecutor {
        SimulatedExecutor() {
            super(0);
        }

        @Override
        public void execute(Runnable task) {
            startThread(task);
        }

        @Override
        public ScheduledFuture<?> scheduleWithFixedDelay(Runnable task, long initialDelay, long delay, TimeUnit unit) {
            startThread(() -> {
                for (parkNanos(unit.toNanos(initialDelay)); !isShutdown(); parkNanos(unit.toNanos(delay))) {
                    task.run();
                }
            });
            return null;
        }
    }
}
