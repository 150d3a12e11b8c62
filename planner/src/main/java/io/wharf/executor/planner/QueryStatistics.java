package io.wharf.executor.planner;

import io.wharf.common.cost.ReadCosts;
import java.time.Duration;

/**
 * Keeps a slow analytic query away from the local executor until it has recurred often enough to repay its columns and
 * summaries, which cost about ten runs on the general executor. A plan that the local executor has ever answered, or that
 * runs concurrently with itself, is a dashboard's and is never kept away. Thread-safe.
 */
final class QueryStatistics {
    static final int BREAK_EVEN_RUN_COUNT = ReadCosts.SCANS_PER_LOAD_AND_SUMMARY;
    private static final long MIN_SLOW_NANOS = Duration.ofMillis(100).toNanos();
    private static final long MIN_TABLE_ROW_COUNT = 2_000_000;

    private volatile boolean answeredLocally;
    private boolean awaitsBreakEven;
    private boolean skipping;
    private long remainingSkipCount;

    /** Only a plan with an aggregate is analytic. The column cache decides alone when others load their columns. */
    QueryStatistics(boolean isAnalytic) {
        awaitsBreakEven = isAnalytic;
    }

    boolean hasRemainingSkips() {
        if (answeredLocally) {
            return false;
        }
        synchronized (this) {
            return remainingSkipCount > 0;
        }
    }

    /** Returns whether this run goes straight to the general executor. If so, the caller calls {@link #finishSkip}. */
    boolean tryStartSkip() {
        if (answeredLocally) {
            return false;
        }
        synchronized (this) {
            if (skipping || remainingSkipCount == 0) {
                return false;
            }
            remainingSkipCount--;
            skipping = true;
            return true;
        }
    }

    synchronized void finishSkip(long generalNanos) {
        skipping = false;
        if (generalNanos < MIN_SLOW_NANOS) {
            remainingSkipCount = 0;
        }
    }

    void recordLocalAnswer() {
        if (!answeredLocally) {
            answeredLocally = true;
        }
    }

    /** Records a run that wasted {@code localNanos}. After the first, the skips keep that waste to a tenth of the time. */
    synchronized void recordFallback(long localNanos, long generalNanos, long tableRowCount) {
        if (generalNanos >= MIN_SLOW_NANOS && tableRowCount >= MIN_TABLE_ROW_COUNT) {
            remainingSkipCount =
                    awaitsBreakEven ? BREAK_EVEN_RUN_COUNT : BREAK_EVEN_RUN_COUNT * localNanos / generalNanos;
            awaitsBreakEven = false;
        }
    }
}
