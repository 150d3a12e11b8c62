package io.wharf.engine.admission;

import com.google.common.base.Ticker;
import io.wharf.common.admission.Backlog;
import io.wharf.common.admission.DelayLimits;
import java.util.function.LongSupplier;

/**
 * Refuses a node's new writes to one database while its commits there are queuing. Unlike a refusal by the owner, this costs
 * no decoding. Thread-safe.
 */
public final class CommitAdmission {
    /** Fewer commits, or smaller ones, wait only for storage, whose latency no refusal shortens. */
    static final int GUARANTEED_COMMIT_COUNT = 256;

    static final long GUARANTEED_BYTES = 4 << 20;

    private final LongSupplier uncommittedBytes;

    // Guarded by this.
    private final Backlog backlog;
    private int commitCount;

    CommitAdmission(LongSupplier uncommittedBytes, Ticker ticker) {
        this.uncommittedBytes = uncommittedBytes;
        this.backlog = new Backlog(DelayLimits.INTERACTIVE, ticker);
    }

    /** Throws 53000 during an overload. */
    public synchronized void admitWrite() {
        if (!backlog.tryAdmit(commitCount)
                && commitCount > GUARANTEED_COMMIT_COUNT
                && uncommittedBytes.getAsLong() > GUARANTEED_BYTES) {
            throw DelayLimits.INTERACTIVE.createRefusal("a commit");
        }
    }

    public synchronized void startCommit() {
        backlog.recordLength(commitCount++);
    }

    public synchronized void finishCommit() {
        backlog.recordLength(commitCount--);
        backlog.recordDepartures(1);
    }
}
