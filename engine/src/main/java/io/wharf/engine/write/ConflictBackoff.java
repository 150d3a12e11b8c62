package io.wharf.engine.write;

import io.wharf.commit.Database;
import io.wharf.table.state.DatabaseState;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Makes nodes that update the same rows of a table alternate. Once a batch has met a conflict, each later one waits for
 * another node's update after the previous own commit, until one wait times out. Otherwise the node with the smallest
 * batches wins every round, and the others' runs are wasted. See journal/point-writes.md. Thread-safe.
 */
final class ConflictBackoff {
    private static final Duration MAX_DELAY = Duration.ofMillis(40);

    /** Another node's run and commit may take this many times as long as this node's. */
    private static final int DELAY_FACTOR = 2;

    private record Delay(long updatedRowCount, long deadlineNanos) {}

    private final Database database;
    private final long tableId;
    private volatile boolean contended;
    private volatile @Nullable Delay delay;
    private volatile long roundStartNanos;

    ConflictBackoff(Database database, long tableId) {
        this.database = database;
        this.tableId = tableId;
    }

    /** Returns when the next batch may start. */
    void awaitStart() {
        Delay pending = delay;
        delay = null;
        contended = pending != null && awaitOtherUpdate(pending);
        roundStartNanos = System.nanoTime();
    }

    void recordConflict() {
        contended = true;
        roundStartNanos = System.nanoTime();
    }

    void recordCommit(long version) {
        if (contended) {
            long nowNanos = System.nanoTime();
            long delayNanos = Math.min(MAX_DELAY.toNanos(), DELAY_FACTOR * (nowNanos - roundStartNanos));
            DatabaseState state = database.peekState(version, Duration.ofNanos(delayNanos));
            delay = new Delay(state.getUpdatedRowCount(tableId), nowNanos + delayNanos);
        }
    }

    private boolean awaitOtherUpdate(Delay pending) {
        DatabaseState state = database.peekState(0, Duration.ZERO);
        while (state.getUpdatedRowCount(tableId) == pending.updatedRowCount) {
            long remainingNanos = pending.deadlineNanos - System.nanoTime();
            if (remainingNanos <= 0) {
                return false;
            }
            state = database.peekState(state.getVersion() + 1, Duration.ofNanos(remainingNanos));
        }
        return true;
    }
}
