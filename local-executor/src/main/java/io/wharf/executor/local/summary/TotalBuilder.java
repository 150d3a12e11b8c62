package io.wharf.executor.local.summary;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.wharf.executor.local.runtime.Execution;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Computes new totals by a scan. Reading and encoding the rows costs the most, so one scan serves many rollups and windows. One thread uses it. */
final class TotalBuilder {
    /** A scan also covers the other known windows that make it at most this many times as long. */
    private static final int MAX_COST_FACTOR = 2;

    /** A window that has moved forward by at most this fraction of its rows is the same window. */
    private static final int SLIDE_DIVISOR = 3;

    private final RollupTotals totals;
    private final ChangeLog.Version head;
    private final ValueRange range;
    private final SlidingWindow window;
    private final LongPredicate admitsCost;
    private final Execution execution;
    private final RowEncoder estimator;

    /** {@code range} is the window of a query. {@code admitsCost} decides on the cost of the scan that this query alone would need. */
    TotalBuilder(
            RollupTotals totals,
            RowEncoder encoder,
            ValueRange range,
            boolean isDelayed,
            LongPredicate admitsCost,
            Execution execution) {

        this.totals = totals;
        this.head = totals.getLog().getHead();
        this.admitsCost = admitsCost;
        this.execution = execution;
        this.estimator = encoder.removeColumns();
        SlidingWindow closest = totals.findClosestWindow(range);
        this.range = range;
        this.window = closest == null ? new SlidingWindow(range, false) : chooseWindow(closest, isDelayed);
    }

    private SlidingWindow chooseWindow(SlidingWindow closest, boolean isDelayed) {
        ValueRange known = closest.getRange();
        long moveCost = estimateCost(SlidingWindow.listMoves(known, range));
        long rowCount = estimateCost(range);
        return moveCost <= totals.getMaxMoveCost(rowCount, range.measureDistance(known))
                        || (moveCost <= rowCount / SLIDE_DIVISOR && !SlidingWindow.movesBackward(known, range))
                ? closest
                : new SlidingWindow(range, isDelayed && moveCost <= rowCount / SLIDE_DIVISOR);
    }

    private long estimateCost(ValueRange scanned) {
        return estimator.openScan(scanned, head.snapshot(), execution).getCost();
    }

    private long estimateCost(List<SlidingWindow.Move> moves) {
        return moves.stream().mapToLong(move -> estimateCost(move.range())).sum();
    }

    /** Returns whether the cost of {@link #scanWindows} is admitted. */
    boolean admitScan() {
        return admitsCost.test(estimateCost(range));
    }

    /** Adds the query's window to {@code rollup}, which has totals for others. Returns false if the cost is not admitted. */
    boolean addWindow(Rollup rollup) {
        WindowTotal closest = totals.findClosest(rollup, range);
        ValueRange origin = closest == null ? range : closest.getState().window();
        List<SlidingWindow.Move> moves = SlidingWindow.listMoves(origin, range);
        long moveCost = estimateCost(moves);
        if (closest == null || moveCost >= estimateCost(range)) {
            if (!admitScan()) {
                return false;
            }
            scanWindows(
                    closest == null
                            ? List.of(rollup)
                            : Lists.transform(listSimilarTotals(closest), WindowTotal::getRollup),
                    Map.of(window, range));
            return true;
        }
        if (!admitsCost.test(moveCost)) {
            return false;
        }
        Map<Rollup, GroupSums> sums = new HashMap<>();
        for (WindowTotal total : listSimilarTotals(closest)) {
            WindowTotal.State state = totals.tryMoveTotal(total, origin, head, execution);
            if (state != null && state.window().equals(origin)) {
                sums.put(total.getRollup(), state.sums().createCopy(0));
            }
        }
        RowEncoder encoder = createEncoder(sums.keySet());
        for (SlidingWindow.Move move : moves) {
            encoder.openScan(move.range(), head.snapshot(), execution)
                    .sumRows(
                            sums.keySet(),
                            (other, part) ->
                                    Objects.requireNonNull(sums.get(other)).addSums(part, move.sign()));
        }
        sums.forEach((other, otherSums) -> addTotal(other, window, range, otherSums));
        return true;
    }

    /** Returns {@code total}, and the others of its window whose rollups are likely to need the query's window too. */
    private List<WindowTotal> listSimilarTotals(WindowTotal total) {
        List<WindowTotal> known = totals.listTotals();
        Set<Rollup> served = known.stream()
                .filter(other -> other.getWindow().equals(window)
                        && range.measureDistance(other.getState().window())
                                < range.measureDistance(total.getState().window()) / 2)
                .map(WindowTotal::getRollup)
                .collect(Collectors.toSet());
        return Stream.concat(
                        Stream.of(total),
                        known.stream()
                                .filter(other -> window.isConfirmed()
                                        && other.getWindow().equals(total.getWindow())
                                        && !other.getRollup().equals(total.getRollup())
                                        && other.getRollup().hasPartialKey()
                                                == total.getRollup().hasPartialKey()
                                        && !served.contains(other.getRollup())
                                        && totals.hasCapacity(other.getRollup())))
                .toList();
    }

    /** Computes the first totals of {@code rollups}, for the query's window and for the known ones that add little to its scan. */
    void addRollups(List<Rollup> rollups) {
        Map<SlidingWindow, ValueRange> ranges = new HashMap<>();
        long maxCost = MAX_COST_FACTOR * estimateCost(range);
        for (SlidingWindow other : totals.listWindows()) {
            ValueRange otherRange = other.getRange();
            if (other.isConfirmed()
                    && ranges.size() < RollupTotals.MAX_WINDOWS_PER_ROLLUP / 2
                    && otherRange.end() == range.end()
                    && estimateCost(otherRange) <= maxCost) {
                ranges.put(other, otherRange);
            }
        }
        ranges.put(window, range);
        scanWindows(rollups, ranges);
    }

    /** All of {@code ranges} have the same end, so each adds some earlier rows to the next shorter one. */
    private void scanWindows(List<Rollup> rollups, Map<SlidingWindow, ValueRange> ranges) {
        Map<Rollup, GroupSums> sums =
                Maps.toMap(rollups, rollup -> new GroupSums(rollup.getMeasures().size(), 0));
        RowEncoder encoder = createEncoder(rollups);
        long end = range.end();
        for (Map.Entry<SlidingWindow, ValueRange> entry : ranges.entrySet().stream()
                .sorted(Map.Entry.comparingByValue(
                        Comparator.comparingLong(ValueRange::start).reversed()))
                .toList()) {
            long start = entry.getValue().start();
            if (start < end) {
                encoder.openScan(new ValueRange(start, end), head.snapshot(), execution)
                        .sumRows(
                                sums.keySet(),
                                (rollup, part) ->
                                        Objects.requireNonNull(sums.get(rollup)).addSums(part, 1));
            }
            sums.forEach((rollup, rollupSums) ->
                    addTotal(rollup, entry.getKey(), entry.getValue(), rollupSums.createCopy(0)));
            end = start;
        }
    }

    private RowEncoder createEncoder(Collection<Rollup> rollups) {
        return estimator.extendEncoder(rollups, range.start());
    }

    private void addTotal(Rollup rollup, SlidingWindow totalWindow, ValueRange totalRange, GroupSums sums) {
        totalWindow.advanceTo(totalRange);
        if (!rollup.hasFailed()) {
            totals.addTotal(new WindowTotal(
                    rollup, totalWindow, new WindowTotal.State(totalRange, head.node(), sums, sums.countRows())));
        }
    }
}
