package io.wharf.executor.local.summary;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.wharf.common.Cancellation;
import io.wharf.common.admission.ReadAdmission;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Lets one query do work that concurrent ones would repeat. Its release wakes all of them at once. */
final class WorkLock {
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

    private final AtomicReference<@Nullable CompletableFuture<Void>> release = new AtomicReference<>();

    /** Takes the lock and returns null, or returns a future for its release. */
    @Nullable
    CompletableFuture<Void> tryAcquire() {
        return release.compareAndExchange(null, new CompletableFuture<>());
    }

    /** Takes the lock and returns true, or waits for its release and returns false. */
    boolean acquireOrAwaitRelease(Cancellation cancellation) {
        CompletableFuture<Void> pending = tryAcquire();
        if (pending != null) {
            awaitCompletion(pending.copy(), cancellation);
        }
        return pending == null;
    }

    /** Runs {@code work} on {@code executor}, and then releases the lock, which the caller holds. */
    CompletableFuture<Void> runAndRelease(Runnable work, Executor executor) {
        return CompletableFuture.runAsync(
                () -> {
                    try {
                        work.run();
                    } finally {
                        releaseLock();
                    }
                },
                executor);
    }

    void releaseLock() {
        Objects.requireNonNull(release.getAndSet(null)).complete(null);
    }

    /** Waits for {@code future}, which is cancelled together with {@code cancellation}, or when {@link ReadAdmission#checkWait} refuses the wait. */
    static void awaitCompletion(CompletableFuture<?> future, Cancellation cancellation) {
        try (Cancellation.Registration _ = cancellation.addListener(() -> future.cancel(false))) {
            while (!future.isDone()) {
                ReadAdmission.checkWait();
                try {
                    var _ = Uninterruptibles.getUninterruptibly(future, CHECK_INTERVAL);
                } catch (ExecutionException | TimeoutException _) {
                    // The join reports a failure.
                }
            }
            future.join();
        } catch (CancellationException e) {
            cancellation.throwIfCancelled();
            throw e;
        } catch (CompletionException e) {
            Throwables.throwIfUnchecked(Objects.requireNonNull(e.getCause()));
            throw e;
        } finally {
            future.cancel(false);
        }
    }
}
