package io.wharf.table.cache;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * A blocking read, each attempt of which runs on its own thread. An interrupt reaches only the call of the store. It would close a shared
 * file channel if it reached the code that caches the result. Thread-safe.
 */
final class InterruptibleRead<T> implements Supplier<T> {
    private final Supplier<T> read;

    // Guarded by this.
    private final List<Thread> threads = new ArrayList<>(1);
    private boolean isAborted;

    InterruptibleRead(Supplier<T> read) {
        this.read = read;
    }

    @Override
    public T get() {
        synchronized (this) {
            throwIfAborted();
            threads.add(Thread.currentThread());
        }
        try {
            return read.get();
        } catch (RuntimeException failure) {
            throwIfAborted();
            throw failure;
        } finally {
            synchronized (this) {
                threads.remove(Thread.currentThread());
            }
            Thread.interrupted();
        }
    }

    private synchronized void throwIfAborted() {
        if (isAborted) {
            throw new WharfException(
                    SqlState.QUERY_CANCELED, "the read was aborted, because no statement waits for it");
        }
    }

    /** Interrupts the running attempts, and fails the later ones. */
    synchronized void abortAttempts() {
        isAborted = true;
        threads.forEach(Thread::interrupt);
    }
}
