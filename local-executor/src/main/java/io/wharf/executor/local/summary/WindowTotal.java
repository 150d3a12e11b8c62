package io.wharf.executor.local.summary;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The sums of a rollup's groups for one window and one state of the table. A query adds the rows by which its own window and
 * snapshot differ. The total moves there once such additions have cost as much as the move. Thread-safe.
 */
final class WindowTotal {
    /** Copying this many bytes of sums costs as much as one row of a query's slices. */
    private static final int COPIED_BYTES_PER_ROW = 16;

    /** A move adds all rows and measures of the slices, and a query only some. */
    private static final int MOVE_COST_FACTOR = 3;

    /** {@code sums} has the {@code rowCount} rows in {@code window} as of {@code node}. */
    record State(ValueRange window, ChangeLog.Node node, GroupSums sums, long rowCount) {
        /** Returns the state for {@code newWindow} and {@code newNode}, which differ from this one by {@code slices}. */
        State applySlices(Rollup rollup, List<EncodedRows.Slice> slices, ValueRange newWindow, ChangeLog.Node newNode) {
            GroupSums newSums = slices.isEmpty() ? sums : sums.createCopy(rollup.getGroupCount());
            long newRowCount = rowCount;
            for (EncodedRows.Slice slice : slices) {
                rollup.addSlice(slice, newSums);
                newRowCount += (long) slice.sign() * (slice.end() - slice.start());
            }
            return new State(newWindow, newNode, newSums, newRowCount);
        }
    }

    private final Rollup rollup;
    private final SlidingWindow window;
    private final AtomicLong queryCost = new AtomicLong();
    /** The first query that is many rows from a state moves it at once. */
    private final AtomicBoolean hasJumpingQuery = new AtomicBoolean();

    private volatile State state;
    private volatile long lastUseSeconds = SummaryCache.getClockSeconds();
    private volatile long idleRowCount;
    private volatile double maxDistance = Double.POSITIVE_INFINITY;

    WindowTotal(Rollup rollup, SlidingWindow window, State state) {
        this.window = window;
        this.rollup = rollup;
        this.state = state;
    }

    /** Returns a total with {@code newState} and the time of this one's last use. */
    WindowTotal forkTotal(State newState) {
        WindowTotal fork = new WindowTotal(rollup, window, newState);
        fork.lastUseSeconds = lastUseSeconds;
        return fork;
    }

    Rollup getRollup() {
        return rollup;
    }

    SlidingWindow getWindow() {
        return window;
    }

    State getState() {
        return state;
    }

    /** Every state is valid, so it does not matter which of two concurrent calls wins. */
    void setState(State newState) {
        state = newState;
        hasJumpingQuery.set(false);
    }

    long getLastUseSeconds() {
        return lastUseSeconds;
    }

    /** Records a query whose slices cost {@code cost}, and returns whether it should move the total. */
    boolean recordQuery(long cost, boolean canMove, boolean isJump) {
        long clockSeconds = SummaryCache.getClockSeconds();
        if (lastUseSeconds != clockSeconds || idleRowCount != 0) {
            lastUseSeconds = clockSeconds;
            idleRowCount = 0;
        }
        long spentCost = queryCost.addAndGet(cost);
        return canMove
                && (spentCost > MOVE_COST_FACTOR * cost + state.sums.getSizeBytes() / COPIED_BYTES_PER_ROW
                        || (isJump && !hasJumpingQuery.getAndSet(true)))
                && queryCost.compareAndSet(spentCost, 0);
    }

    /** Returns whether the rows between this window and one at {@code distance} may be few enough for a query. */
    boolean mayReach(double distance) {
        return distance <= maxDistance;
    }

    void recordUnreachable(double distance) {
        maxDistance = distance / 2;
    }

    /** Records that a sweep applies {@code rowCount} changes. Returns false if those since the last query exceed two scans. */
    boolean admitSweep(long rowCount) {
        long newIdleRowCount = idleRowCount + rowCount;
        idleRowCount = newIdleRowCount;
        maxDistance = Double.POSITIVE_INFINITY;
        return newIdleRowCount == rowCount || newIdleRowCount <= 2 * state.rowCount;
    }
}
