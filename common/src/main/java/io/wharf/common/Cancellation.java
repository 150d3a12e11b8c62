package io.wharf.common;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Lets one thread cancel the statement that another thread runs. One instance serves one statement. */
public final class Cancellation {
    /** Removes a listener when closed. */
    public interface Registration extends AutoCloseable {
        @Override
        void close();
    }

    private static final ScopedValue<Cancellation> CURRENT = ScopedValue.newInstance();

    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private volatile @Nullable WharfException reason;

    /** Makes {@link #throwIfCancelled} throw {@code reason}, and runs the listeners. */
    public void cancel(WharfException reason) {
        this.reason = reason;
        listeners.forEach(Runnable::run);
    }

    public boolean isCancelled() {
        return reason != null;
    }

    public void throwIfCancelled() {
        WharfException currentReason = reason;
        if (currentReason != null) {
            throw currentReason;
        }
    }

    /** Runs {@code work}, whose calls of {@link #awaitCancellably} end when this statement is cancelled. */
    public <T> T runWithCancellableWaits(Supplier<T> work) {
        return ScopedValue.where(CURRENT, this).call(work::get);
    }

    /** Returns the statement of the enclosing {@link #runWithCancellableWaits}, if any. */
    public static @Nullable Cancellation findCurrent() {
        return CURRENT.isBound() ? CURRENT.get() : null;
    }

    /** Runs {@code work}, whose waits no enclosing {@link #runWithCancellableWaits} ends. */
    public static <T> T runUncancellably(Supplier<T> work) {
        return CURRENT.isBound() ? new Cancellation().runWithCancellableWaits(work) : work.get();
    }

    /** Throws if the enclosing {@link #runWithCancellableWaits} is cancelled. A wait that polls calls it. */
    public static void checkWait() {
        if (CURRENT.isBound()) {
            CURRENT.get().throwIfCancelled();
        }
    }

    /** Waits for {@code future}, which must be safe to abandon, unless the enclosing {@link #runWithCancellableWaits} is cancelled first. */
    public static <T> T awaitCancellably(CompletableFuture<T> future) {
        if (!CURRENT.isBound()) {
            return FutureResults.awaitResult(future);
        }
        Cancellation cancellation = CURRENT.get();
        CompletableFuture<T> result = future.copy();
        try (var _ = cancellation.addListener(
                () -> result.completeExceptionally(Objects.requireNonNull(cancellation.reason)))) {
            return FutureResults.awaitResult(result);
        }
    }

    /** Runs {@code listener} at least once if the statement is, or becomes, cancelled. */
    public Registration addListener(Runnable listener) {
        listeners.add(listener);
        if (reason != null) {
            listener.run();
        }
        return () -> listeners.remove(listener);
    }
}
