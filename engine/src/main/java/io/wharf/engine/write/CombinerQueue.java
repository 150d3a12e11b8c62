package io.wharf.engine.write;

import io.wharf.common.admission.DelayLimits;
import io.wharf.common.admission.OverloadDetector;
import java.util.ArrayDeque;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** The requests that wait for a leader of a {@link WriteCombiner}, and their admission. Thread-safe. */
final class CombinerQueue<T> {
    private final OverloadDetector detector = new OverloadDetector(DelayLimits.INTERACTIVE);
    private final ArrayDeque<T> requests = new ArrayDeque<>();
    private final ToIntFunction<T> rowCounter;
    private int freeLeaderCount;
    private long waitingRowCount;
    private long nanosPerRow;
    private boolean batchWasFull;

    CombinerQueue(int leaderCount, ToIntFunction<T> rowCounter) {
        this.freeLeaderCount = leaderCount;
        this.rowCounter = rowCounter;
    }

    /** Throws 53000 if the queue is overloaded, and a request that arrives at {@code nowNanos} would wait too long. */
    synchronized void admitRequest(long nowNanos) {
        if (!detector.tryAdmit(nowNanos, nowNanos, requests.size(), waitingRowCount * nanosPerRow)) {
            throw DelayLimits.INTERACTIVE.createRefusal("earlier writes to the table");
        }
    }

    /** A batch that left no request behind could have held more rows, and most of its duration is that of the commit. */
    synchronized void recordBatch(int rowCount, long durationNanos) {
        nanosPerRow = durationNanos / Math.max(rowCount, batchWasFull ? 1 : WriteCombiners.MAX_COMBINED_ROW_COUNT);
    }

    /** Returns false, and makes the caller a leader, if another commit may start. */
    synchronized boolean enqueueRequest(T request) {
        if (freeLeaderCount > 0) {
            freeLeaderCount--;
            return false;
        }
        waitingRowCount += rowCounter.applyAsInt(request);
        return requests.add(request);
    }

    /** Returns false if a leader has taken {@code request}. */
    synchronized boolean removeRequest(T request) {
        boolean removed = requests.remove(request);
        waitingRowCount -= removed ? rowCounter.applyAsInt(request) : 0;
        return removed;
    }

    /** Removes the first request if it has at most {@code maxRowCount} rows and {@code filter} accepts it. */
    synchronized @Nullable T pollRequest(int maxRowCount, Predicate<T> filter) {
        T first = requests.peekFirst();
        batchWasFull = first != null && rowCounter.applyAsInt(first) > maxRowCount;
        return first != null && !batchWasFull && filter.test(first) && removeRequest(first) ? first : null;
    }

    /** Ends the caller's leadership, and returns the request that leads next, if one waits. */
    synchronized @Nullable T passLeadership() {
        T successor = pollRequest(Integer.MAX_VALUE, _ -> true);
        freeLeaderCount += successor == null ? 1 : 0;
        return successor;
    }
}
