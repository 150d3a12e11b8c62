package io.wharf.executor.local.summary;

import java.util.ArrayList;
import java.util.List;

/** A window that recurs in queries. The totals of all rollups for it follow the latest query on any of them. Thread-safe. */
final class SlidingWindow {
    /** The rows of {@code range} enter a window if {@code sign} is 1, and leave it if that is -1. */
    record Move(ValueRange range, int sign) {}

    record Slide(ValueRange from, ValueRange to) {
        boolean passesRange(ValueRange other) {
            return !movesBackward(from, other) && !movesBackward(other, to);
        }
    }

    private static final long PROVISIONAL_IDLE_SECONDS = 2;
    private static final long CONFIRMATION_SECONDS = 10;

    private final long creationSeconds = SummaryCache.getClockSeconds();
    private final boolean provisional;
    private volatile long lastUseSeconds = creationSeconds;
    private volatile ValueRange range;

    /** Only sweeps use it. */
    private ValueRange sweptRange;

    /** A {@code provisional} window may be that of a delayed query, which does not recur. It expires quickly until queries have confirmed it. */
    SlidingWindow(ValueRange range, boolean provisional) {
        this.provisional = provisional;
        this.sweptRange = range;
        this.range = range;
    }

    static List<Move> listMoves(ValueRange from, ValueRange to) {
        List<Move> moves = new ArrayList<>(2);
        if (from.start() != to.start()) {
            moves.add(new Move(
                    new ValueRange(Math.min(from.start(), to.start()), Math.max(from.start(), to.start())),
                    to.start() < from.start() ? 1 : -1));
        }
        if (from.end() != to.end()) {
            moves.add(new Move(
                    new ValueRange(Math.min(from.end(), to.end()), Math.max(from.end(), to.end())),
                    to.end() > from.end() ? 1 : -1));
        }
        return moves;
    }

    static boolean movesBackward(ValueRange from, ValueRange to) {
        return to.start() < from.start() || to.end() < from.end();
    }

    ValueRange getRange() {
        return range;
    }

    /** Returns the movement since the previous call. */
    Slide takeSlide() {
        Slide slide = new Slide(sweptRange, range);
        sweptRange = slide.to();
        return slide;
    }

    boolean isConfirmed() {
        return !provisional || lastUseSeconds - creationSeconds >= CONFIRMATION_SECONDS;
    }

    boolean hasExpired() {
        return !isConfirmed() && SummaryCache.getClockSeconds() - lastUseSeconds > PROVISIONAL_IDLE_SECONDS;
    }

    void advanceTo(ValueRange newRange) {
        lastUseSeconds = SummaryCache.getClockSeconds();
        if (!movesBackward(range, newRange)) {
            range = newRange;
        }
    }
}
