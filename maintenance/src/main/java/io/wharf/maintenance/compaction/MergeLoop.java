package io.wharf.maintenance.compaction;

import com.google.common.base.Ticker;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.table.merge.MergeStep;
import io.wharf.table.merge.WorkShare;
import io.wharf.table.proto.TransactionChanges;
import io.wharf.table.state.DatabaseState;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Commits this node's steps and shares of one merge, and takes over the shares of a node that is late. */
record MergeLoop(Supplier<PinnedSnapshot> snapshots, Supplier<WorkShare> shares, Ticker ticker, MergePool pool) {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    /** Another node is late after this time, plus a multiple of the time of this node's last step. */
    private static final Duration MIN_SHARE_TIMEOUT = Duration.ofSeconds(10);

    private static final int SHARE_TIMEOUT_FACTOR = 2;

    /**
     * Returns when the merge has ended, or after a conflict.
     *
     * @param committer runs a task that uploads parts, and commits the result
     */
    void runMerge(
            BiFunction<DatabaseState, WorkShare, Optional<MergeStep>> findStep,
            Consumer<Supplier<TransactionChanges>> committer) {
        long takeoverNanos = ticker.read() + MIN_SHARE_TIMEOUT.toNanos();
        while (!Thread.currentThread().isInterrupted()) {
            long startNanos = ticker.read();
            try (PinnedSnapshot pin = snapshots.get()) {
                WorkShare share = startNanos < takeoverNanos ? shares.get() : WorkShare.ALL;
                MergeStep step = findStep.apply(pin.getState(), share).orElse(null);
                if (step == null) {
                    return;
                } else if (step.writer().isEmpty()) {
                    LockSupport.parkNanos(POLL_INTERVAL.toNanos());
                    continue;
                }
                committer.accept(() -> step.writer().orElseThrow().apply(pool.createExecutor(step.entriesPerRun())));
            } catch (WharfException exception) {
                // Another node or a statement has done the same step, or has altered the table.
                if (exception.getSqlState() != SqlState.SERIALIZATION_FAILURE) {
                    throw exception;
                }
                return;
            }
            long endNanos = ticker.read();
            takeoverNanos = endNanos + MIN_SHARE_TIMEOUT.toNanos() + SHARE_TIMEOUT_FACTOR * (endNanos - startNanos);
        }
    }
}
