package io.wharf.maintenance.compaction;

import com.google.common.base.Ticker;
import io.wharf.commit.node.CommitEnvironment;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.table.TableStorage;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Decides from this node's failed flushes and compactions whether other nodes should do its maintenance. Thread-safe. */
public final class RewriteFailures {
    /** A failure counts for this long, so that a node that fails again at once does not keep interrupting the flushes. */
    private static final Duration FAILURE_EXPIRY = Duration.ofSeconds(30);

    /** The first failure on a full disk evicts half of the cache, which often suffices. */
    private static final int MIN_DISK_FAILURE_COUNT = 3;

    /** Longer than a change of the owner takes. */
    private static final Duration UNREACHABLE_OWNER_TIMEOUT = Duration.ofSeconds(15);

    /** A node that gets a database back within this time, and fails again, gives up without another timeout. */
    private static final Duration FAILURE_PERIOD_RETENTION = Duration.ofMinutes(5);

    /** The failed commits to one database since its last successful one. */
    private record FailurePeriod(long firstNanos, long lastNanos) {}

    private final Ticker ticker;
    private final TableStorage tableStorage;

    // Guarded by this.
    private int diskFailureCount;
    private long diskFailureNanos;
    private boolean hasHeapFailure;
    private long heapFailureNanos;
    private final Map<String, FailurePeriod> periodsByDatabaseId = new HashMap<>();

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
                || periodsByDatabaseId.values().stream()
                        .anyMatch(
                                period -> period.lastNanos() - period.firstNanos() > UNREACHABLE_OWNER_TIMEOUT.toNanos()
                                        && ticker.read() - period.lastNanos() <= FAILURE_EXPIRY.toNanos());
    }

    /** Forgets old failures, but those of the disk only once it accepts files again. */
    public void expireFailures() {
        boolean isDiskUsable = !hasDiskFailure() || tableStorage.canCreateObjects();
        synchronized (this) {
            hasHeapFailure &= ticker.read() - heapFailureNanos <= FAILURE_EXPIRY.toNanos();
            if (isDiskUsable && ticker.read() - diskFailureNanos > FAILURE_EXPIRY.toNanos()) {
                diskFailureCount = 0;
            }
            periodsByDatabaseId
                    .values()
                    .removeIf(period -> ticker.read() - period.lastNanos() > FAILURE_PERIOD_RETENTION.toNanos());
        }
    }

    /** Call while storage is unavailable, which no other node could remedy. */
    public synchronized void clearCommitFailures() {
        periodsByDatabaseId.clear();
    }

    synchronized void recordCommit(String databaseId) {
        periodsByDatabaseId.remove(databaseId);
    }

    /** Call when a database of this node does not fit in its heap. */
    public synchronized void recordHeapFailure() {
        hasHeapFailure = true;
        heapFailureNanos = ticker.read();
    }

    synchronized void recordFailure(String databaseId, RuntimeException failure) {
        SqlState state = failure instanceof WharfException error ? error.getSqlState() : SqlState.INTERNAL_ERROR;
        if (state == SqlState.IO_ERROR || (state == SqlState.DISK_FULL && failure.getCause() instanceof IOException)) {
            diskFailureCount++;
            diskFailureNanos = ticker.read();
        } else if (state == SqlState.CANNOT_CONNECT_NOW || state == SqlState.STATEMENT_COMPLETION_UNKNOWN) {
            long nowNanos = ticker.read();
            periodsByDatabaseId.merge(
                    databaseId,
                    new FailurePeriod(nowNanos, nowNanos),
                    (earlier, later) -> new FailurePeriod(earlier.firstNanos(), later.lastNanos()));
        }
    }
}
