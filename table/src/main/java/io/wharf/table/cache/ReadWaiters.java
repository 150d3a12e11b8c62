package io.wharf.table.cache;

import io.wharf.common.Cancellation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * The callers that share one read from the store. Each is represented by a test of whether it has abandoned the read, which stays true once it is.
 * Thread-safe.
 */
final class ReadWaiters {
    private static final ScopedValue<BooleanSupplier> CURRENT = ScopedValue.newInstance();

    private final List<BooleanSupplier> waiters = new ArrayList<>(1);
    private boolean isAbandoned;

    ReadWaiters(BooleanSupplier firstWaiter) {
        waiters.add(firstWaiter);
    }

    /** Returns the waiter for the reads of this thread: that of the enclosing {@link #runForWaiter}, or else the current statement, if any. */
    static BooleanSupplier getCurrentWaiter() {
        if (CURRENT.isBound()) {
            return CURRENT.get();
        }
        Cancellation statement = Cancellation.findCurrent();
        return statement == null ? () -> false : statement::isCancelled;
    }

    /** Runs {@code work}, whose reads may fail with 57014 once {@code waiter} is true. */
    static <T> T runForWaiter(BooleanSupplier waiter, Supplier<T> work) {
        return ScopedValue.where(CURRENT, waiter).call(work::get);
    }

    /** Returns a task for another thread, whose reads have the caller's waiter. */
    static <T> Supplier<T> propagateWaiter(Supplier<T> task) {
        BooleanSupplier waiter = getCurrentWaiter();
        return () -> runForWaiter(waiter, task);
    }

    /** Returns false if the read has been abandoned, so that {@code waiter} needs another. */
    synchronized boolean tryAddWaiter(BooleanSupplier waiter) {
        if (!isAbandoned && !waiters.getLast().equals(waiter)) {
            waiters.add(waiter);
        }
        return !isAbandoned;
    }

    /** Returns whether all waiters have abandoned the read. No further one can join it then. */
    synchronized boolean tryAbandonRead() {
        isAbandoned = isAbandoned || waiters.stream().allMatch(BooleanSupplier::getAsBoolean);
        return isAbandoned;
    }
}
