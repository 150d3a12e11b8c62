package io.wharf.commit.node;

import com.google.common.base.Ticker;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.common.Cancellation;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.store.StoreUnavailableException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Runs a storage operation for any number of callers, one run at a time, so that its request rate does not grow with
 * theirs. A run counts from when it started, so a pause during it cannot make old information look fresh.
 */
public final class SharedRefresh {
    private static final CompletableFuture<@Nullable Void> COMPLETED = CompletableFuture.completedFuture(null);

    private final Runnable operation;
    private final Executor executor;
    private final Ticker ticker;
    private final AtomicLong lastStartNanos;

    // Guarded by this.
    private @Nullable CompletableFuture<@Nullable Void> currentRun;
    private long currentStartNanos;
    private @Nullable CompletableFuture<@Nullable Void> nextRun;

    public SharedRefresh(Runnable operation, Executor executor, Ticker ticker) {
        this.operation = operation;
        this.executor = executor;
        this.ticker = ticker;
        this.lastStartNanos = new AtomicLong(ticker.read() - Duration.ofDays(1).toNanos());
    }

    /** Records that an equivalent of the operation, begun at {@code startNanos}, has succeeded. */
    public void recordSuccess(long startNanos) {
        lastStartNanos.accumulateAndGet(startNanos, (last, start) -> start - last > 0 ? start : last);
    }

    /** Returns whether a run that started less than {@code maxAge} ago has succeeded. */
    public boolean isFresh(Duration maxAge) {
        return ticker.read() - lastStartNanos.get() < maxAge.toNanos();
    }

    /** Returns a future that completes with a run that started less than {@code maxAge} before this call, or later. */
    @CanIgnoreReturnValue
    public CompletableFuture<@Nullable Void> requestRefresh(Duration maxAge) {
        long notBeforeNanos = ticker.read() - maxAge.toNanos();
        if (lastStartNanos.get() - notBeforeNanos > 0) {
            return COMPLETED;
        }
        synchronized (this) {
            if (currentRun != null && currentStartNanos - notBeforeNanos > 0) {
                return currentRun;
            }
            if (nextRun == null) {
                if (currentRun == null) {
                    executor.execute(this::runRequested);
                }
                nextRun = new CompletableFuture<>();
            }
            return nextRun;
        }
    }

    /** Waits for {@link #requestRefresh}. Throws 57P03 if storage gives no answer within {@code timeout}. A statement's cancellation ends the wait. */
    public void awaitRefresh(Duration maxAge, Duration timeout) {
        try {
            CompletableFuture<@Nullable Void> run = requestRefresh(maxAge);
            if (!run.isDone() && Cancellation.findCurrent() != null) {
                var _ = Cancellation.awaitCancellably(
                        run.handle((_, _) -> true).completeOnTimeout(false, timeout.toNanos(), TimeUnit.NANOSECONDS));
                Uninterruptibles.getUninterruptibly(run, Duration.ZERO);
            } else {
                Uninterruptibles.getUninterruptibly(run, timeout);
            }
        } catch (TimeoutException e) {
            throw new WharfException(
                    SqlState.CANNOT_CONNECT_NOW,
                    "storage gave no answer within %d ms".formatted(timeout.toMillis()),
                    e);
        } catch (ExecutionException e) {
            Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
            if (cause instanceof StoreUnavailableException) {
                throw new WharfException(
                        SqlState.CANNOT_CONNECT_NOW, "storage is unavailable: " + cause.getMessage(), cause);
            }
            SqlState sqlState =
                    cause instanceof WharfException failure ? failure.getSqlState() : SqlState.INTERNAL_ERROR;
            throw new WharfException(sqlState, String.valueOf(cause.getMessage()), cause);
        }
    }

    private void runRequested() {
        while (true) {
            CompletableFuture<@Nullable Void> run;
            long startNanos;
            synchronized (this) {
                run = nextRun;
                startNanos = ticker.read();
                nextRun = null;
                currentRun = run;
                currentStartNanos = startNanos;
            }
            if (run == null) {
                return;
            }
            try {
                operation.run();
                recordSuccess(startNanos);
                run.complete(null);
            } catch (RuntimeException | Error e) {
                run.completeExceptionally(e);
            }
        }
    }
}
