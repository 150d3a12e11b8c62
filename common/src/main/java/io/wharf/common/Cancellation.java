package io.wharf.common;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** Lets one thread cancel the statement that another thread runs. One instance serves one statement. */
public final class Cancellation {
    /** Removes a listener when closed. */
    public interface Registration extends AutoCloseable {
        @Override
        void close();
    }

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

    /** Runs {@code listener} at least once if the statement is, or becomes, cancelled. */
    public Registration addListener(Runnable listener) {
        listeners.add(listener);
        if (reason != null) {
            listener.run();
        }
        return () -> listeners.remove(listener);
    }
}
