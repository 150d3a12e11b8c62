package io.wharf.maintenance.compaction;

import com.google.common.base.Ticker;
import io.wharf.commit.node.CommitEnvironment;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.table.TableStorage;
import java.io.IOException;
import java.time.Duration;

/** Decides from this node's failed flushes and compactions whether other nodes should do its maintenance. Thread-safe. */
public final class RewriteFailures {
    /** A failure counts for this long, so that a node that fails again at once does not keep interrupting the flushes. */
    private static final Duration FAILURE_EXPIRY = Duration.ofSeconds(30);

    /** The first failure on a full disk evicts half of the cache, which often suffices. */
    private static final int MIN_DISK_FAILURE_COUNT = 3;

    /** Longer than a change of the owner takes. */
    private static final Duration UNREACHABLE_OWNER_TIMEOUT = Duration.ofSeconds(15);

    private final Ticker ticker;
    private final TableStorage tableStorage;

    // Guarded by this.
    private int diskFailureCount;
    private long diskFailureNanos;
    private boolean hasHeapFailure;
    private long heapFailureNanos;
    private int commitFailureCount;
    private long firstCommitFailureNanos;
    private long lastCommitFailureNanos;

    public RewriteFailures(CommitEnvironment environment) {
        this.ticker = environment.ticker();
        this.tableStorage = environment.tableStorage();
    }

    public synchronized boolean hasDiskFailure() {
        return diskFailureCount >= MIN_DISK_FAILURE_COUNT;
    }

    public synchronized boolean isFailing() {
        return hasDiskFailure()
                || hasHeapFailure
                || (commitFailureCount > 1
                        && lastCommitFailureNanos - firstCommitFailureNanos > UNREACHABLE_OWNER_TIMEOUT.toNanos());
    }

    /** Forgets old failures, but those of the disk only once it accepts files again. */
    public void expireFailures() {
        boolean isDiskUsable = !hasDiskFailure() || tableStorage.canCreateObjects();
        synchronized (this) {
            hasHeapFailure &= ticker.read() - heapFailureNanos <= FAILURE_EXPIRY.toNanos();
            if (isDiskUsable && ticker.read() - diskFailureNanos > FAILURE_EXPIRY.toNanos()) {
                diskFailureCount = 0;
            }
            if (ticker.read() - lastCommitFailureNanos > FAILURE_EXPIRY.toNanos()) {
                clearCommitFailures();
            }
        }
    }

    /** Call after a successful commit, and while storage is unavailable, which no other node could remedy. */
    public synchronized void clearCommitFailures() {
        commitFailureCount = 0;
    }

    /** Call when a database of this node does not fit in its heap. */
    public synchronized void recordHeapFailure() {
        hasHeapFailure = true;
        heapFailureNanos = ticker.read();
    }

    synchronized void recordFailure(RuntimeException failure) {
        SqlState state = failure instanceof WharfException error ? error.getSqlState() : SqlState.INTERNAL_ERROR;
        if (state == SqlState.IO_ERROR || (state == SqlState.DISK_FULL && failure.getCause() instanceof IOException)) {
            diskFailureCount++;
            diskFailureNanos = ticker.read();
        } else if (state == SqlState.CANNOT_CONNECT_NOW || state == SqlState.STATEMENT_COMPLETION_UNKNOWN) {
            lastCommitFailureNanos = ticker.read();
            if (commitFailureCount++ == 0) {
                firstCommitFailureNanos = lastCommitFailureNanos;
            }
        }
    }
}
