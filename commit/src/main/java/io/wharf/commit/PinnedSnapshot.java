package io.wharf.commit;

import io.wharf.commit.log.LogHead;
import io.wharf.commit.replica.Replica;
import io.wharf.table.state.DatabaseState;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * A committed state whose files the garbage collector keeps until it is closed. It is also the upload lease of the
 * files written from that state, so a writer closes it after its commit.
 */
public final class PinnedSnapshot implements AutoCloseable {
    private final Replica replica;
    private final Runnable release;
    private final LogHead head;
    private final AtomicBoolean closed = new AtomicBoolean();

    PinnedSnapshot(Replica replica) {
        this.replica = replica;
        this.head = replica.pinHead();
        long version = head.getVersion();
        this.release = () -> replica.releaseSnapshot(version);
    }

    /** Pins {@code head}, which is a past version. */
    PinnedSnapshot(Replica replica, LogHead head) {
        this.replica = replica;
        this.head = head;
        this.release = replica.pinPastVersion(head.getVersion());
    }

    public DatabaseState getState() {
        return head.state();
    }

    public LogHead getHead() {
        return head;
    }

    /** Pins the version once more, while this snapshot is open. The caller runs the result once. It does not reference the state. */
    public Runnable duplicatePin() {
        return replica.pinPastVersion(head.getVersion());
    }

    /** Passes the open pin to the caller, who runs the result once instead of {@link #close}. The result does not reference the state. */
    public Runnable detachPin() {
        closed.set(true);
        return release;
    }

    @Override
    public void close() {
        if (closed.compareAndSet(false, true)) {
            release.run();
        }
    }
}
