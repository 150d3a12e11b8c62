package io.wharf.common;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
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
    private final Set<Object> passedAdmissions = new CopyOnWriteArraySet<>();
    private volatile @Nullable WharfException reason;
    private volatile RoleQuota quota = RoleQuota.NONE;
    private volatile OptionalLong deadlineNanos = OptionalLong.empty();
    private volatile OptionalLong admissionNanos = OptionalLong.empty();

    /** Returns an instance for a part of this statement, with its quota, deadline and admission. It is cancelled separately. */
    public Cancellation createPart() {
        Cancellation part = new Cancellation();
        part.quota = quota;
        part.deadlineNanos = deadlineNanos;
        part.admissionNanos = admissionNanos;
        return part;
    }

    /** Returns the {@link System#nanoTime} at which the statement was admitted as a whole. Queues do not refuse its work after that. */
    public OptionalLong getAdmissionNanos() {
        return admissionNanos;
    }

    public void recordAdmission(long nanos) {
        admissionNanos = OptionalLong.of(nanos);
    }

    /** Returns the mutable set of the queues that have admitted the statement, and so do not refuse its further work. */
    public Set<Object> getPassedAdmissions() {
        return passedAdmissions;
    }

    public RoleQuota getQuota() {
        return quota;
    }

    public void setQuota(RoleQuota quota) {
        this.quota = quota;
    }

    /** Returns the {@link System#nanoTime} at which the statement's timeout will cancel it. */
    public OptionalLong getDeadlineNanos() {
        return deadlineNanos;
    }

    public void setDeadlineNanos(OptionalLong deadlineNanos) {
        this.deadlineNanos = deadlineNanos;
    }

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

    /**
     * Returns the result of {@code work}, which blocks, unless the enclosing {@link #runWithCancellableWaits} is cancelled first.
     * The work then continues on another thread, so others who wait for it are unaffected, and {@code release} gets its result.
     */
    public static <T> T callCancellably(Supplier<T> work, Consumer<T> release) {
        if (!CURRENT.isBound()) {
            return work.get();
        }
        checkWait();
        CompletableFuture<T> result = CompletableFuture.supplyAsync(work, Thread::startVirtualThread);
        try {
            return awaitCancellably(result);
        } catch (WharfException failure) {
            var _ = result.thenAccept(release);
            throw failure;
        }
    }

    /** Like {@link #callCancellably(Supplier, Consumer)}, for a result that holds no resource. */
    public static <T> T callCancellably(Supplier<T> work) {
        return callCancellably(work, _ -> {});
    }

    /** Acquires {@code permitCount} permits, unless the enclosing {@link #runWithCancellableWaits} is cancelled first. */
    public static void acquireCancellably(Semaphore semaphore, int permitCount) {
        if (!Uninterruptibles.tryAcquireUninterruptibly(semaphore, permitCount, Duration.ZERO)) {
            var _ = callCancellably(
                    () -> {
                        semaphore.acquireUninterruptibly(permitCount);
                        return permitCount;
                    },
                    semaphore::release);
        }
    }

    /** Returns a task for another thread, whose waits the caller's enclosing {@link #runWithCancellableWaits} ends. */
    public static <T> Supplier<T> propagateCancellation(Supplier<T> task) {
        Cancellation cancellation = findCurrent();
        return cancellation == null ? task : () -> cancellation.runWithCancellableWaits(task);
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
