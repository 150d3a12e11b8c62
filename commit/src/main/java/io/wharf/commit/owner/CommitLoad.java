package io.wharf.commit.owner;

import com.google.common.base.Ticker;

/** A moving average of the work that one database causes its owner. One unit is 10 commits or 640 KiB a second. Thread-safe. */
final class CommitLoad {
    private static final double COMMITS_PER_UNIT = 10;
    private static final double BYTES_PER_COMMIT = 64 << 10;
    private static final double WINDOW_SECONDS = 10;

    private final Ticker ticker;
    private final long startNanos;

    // Guarded by this.
    private double recentCommits;
    private long updatedAtNanos;

    CommitLoad(Ticker ticker) {
        this.ticker = ticker;
        this.startNanos = ticker.read();
        this.updatedAtNanos = startNanos;
    }

    synchronized void recordEntry(int commitCount, int sizeBytes) {
        long nowNanos = ticker.read();
        recentCommits =
                recentCommits * computeDecay(nowNanos - updatedAtNanos) + commitCount + sizeBytes / BYTES_PER_COMMIT;
        updatedAtNanos = nowNanos;
    }

    /** A new owner averages over the time since its takeover, so that a database does not look idle after a move. */
    synchronized long measureLoad() {
        long nowNanos = ticker.read();
        double observedSeconds = Math.max(1, WINDOW_SECONDS * (1 - computeDecay(nowNanos - startNanos)));
        return (long) (recentCommits * computeDecay(nowNanos - updatedAtNanos) / observedSeconds / COMMITS_PER_UNIT);
    }

    private static double computeDecay(long elapsedNanos) {
        return Math.exp(-elapsedNanos / 1e9 / WINDOW_SECONDS);
    }
}
