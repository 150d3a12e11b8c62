package io.wharf.commit;

import io.wharf.commit.log.LogHead;
import io.wharf.commit.replica.Replica;
import io.wharf.table.DatabaseState;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * A committed state whose files the garbage collector keeps until it is closed. It is also the upload lease of the
 * files written from that state, so a writer closes it after its commit.
 */
public final class PinnedSnapshot implements AutoCloseable {
    private final Replica replica;
    private final LogHead head;
    private final AtomicBoolean closed = new AtomicBoolean();

    PinnedSnapshot(Replica replica) {
        this.replica = replica;
        this.head = replica.pinHead();
    }

    public DatabaseState getState() {
        return head.state();
    }

    public LogHead getHead() {
        return head;
    }

    @Override
    public void close() {
        if (closed.compareAndSet(false, true)) {
            replica.releaseSnapshot(head.getVersion());
        }
    }
}
