package io.wharf.bench.reference;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Adds one pass over rows in ascending order of time to the totals of any number of windows. It keeps running sums, and a
 * bucket gets their difference between its bounds. So the cost is that of the rows plus the bounds, whatever the windows' lengths.
 */
final class WindowSweep implements ChangeSink {
    /** The running sums of each filter group that some window needs. They share one array, which saves cache misses. */
    private static final class RunningSums {
        static final int ABSENT = -1;

        final Attribute filter;
        final Attribute grouping;
        final int[] firstCells;
        long[] cells = {};
        int cellCount;

        RunningSums(Attribute filter, Attribute grouping) {
            this.filter = filter;
            this.grouping = grouping;
            this.firstCells = new int[filter.getGroupCount()];
            Arrays.fill(firstCells, ABSENT);
        }

        void addFilterGroup(int group) {
            if (firstCells[group] == ABSENT) {
                firstCells[group] = cellCount;
                cellCount += grouping.getGroupCount();
            }
        }

        void addRow(ShipmentRow row, long sign) {
            int firstCell = firstCells[row.getGroup(filter)];
            if (firstCell != ABSENT) {
                Totals.addToCell(cells, firstCell + row.getGroup(grouping), row, sign);
            }
        }

        void addToTotals(Totals totals, int bucket, int sign) {
            totals.addCells(
                    bucket, cells, firstCells[totals.getWindow().filterGroup()], grouping.getGroupCount(), sign);
        }
    }

    /** The maximum weights of each filter group, in the intervals between the bounds of its windows. */
    private static final class RunningMaxima {
        private record Interval(long endMicros, int maxWeightGrams) {}

        final Attribute filter;

        /** The maximum since the group's last bound. */
        final int[] openMaxima;

        /** The intervals that no later one exceeds. The first of them after a bound has the maximum since then. */
        final Map<Integer, Deque<Interval>> intervals = new HashMap<>();

        RunningMaxima(Attribute filter) {
            this.filter = filter;
            this.openMaxima = new int[filter.getGroupCount()];
        }

        /** Ends the open interval of the group of {@code window} at {@code micros}, and returns the window's maximum so far. */
        int closeInterval(Window window, long micros) {
            int maxWeight = openMaxima[window.filterGroup()];
            openMaxima[window.filterGroup()] = 0;
            Deque<Interval> closed = intervals.computeIfAbsent(window.filterGroup(), _ -> new ArrayDeque<>());
            while (!closed.isEmpty() && closed.getLast().maxWeightGrams() <= maxWeight) {
                closed.removeLast();
            }
            closed.add(new Interval(micros, maxWeight));
            for (Interval interval : closed) {
                if (interval.endMicros() > window.startMicros()) {
                    return interval.maxWeightGrams();
                }
            }
            return 0;
        }
    }

    /** The next bound of a window. */
    private static final class Bound implements Comparable<Bound> {
        final Totals totals;
        final RunningSums sums;
        final @Nullable RunningMaxima maxima;
        long micros;

        /** The bucket that ends at this bound, or -1 at the first bound. */
        int openBucket = -1;

        Bound(Totals totals, RunningSums sums, @Nullable RunningMaxima maxima, long micros) {
            this.totals = totals;
            this.sums = sums;
            this.maxima = maxima;
            this.micros = micros;
        }

        @Override
        public int compareTo(Bound other) {
            return Long.compare(micros, other.micros);
        }
    }

    private final List<RunningSums> sums = new ArrayList<>();
    private final List<RunningMaxima> maxima = new ArrayList<>();
    private final PriorityQueue<Bound> bounds = new PriorityQueue<>();
    private final long endMicros;
    private long nextBoundMicros = Long.MIN_VALUE;

    private WindowSweep(long endMicros) {
        this.endMicros = endMicros;
    }

    /** Adds the rows that {@code source} sends to each of {@code targets}. They were created from {@code startMicros} to before {@code endMicros}. */
    static void sweepRows(List<Totals> targets, long startMicros, long endMicros, Consumer<ChangeSink> source) {
        WindowSweep sweep = new WindowSweep(endMicros);
        for (Totals totals : targets) {
            long firstMicros = Math.max(startMicros, totals.getWindow().startMicros());
            if (firstMicros < Math.min(endMicros, totals.getWindow().endMicros())) {
                sweep.addWindow(totals, firstMicros);
            }
        }
        if (!sweep.bounds.isEmpty()) {
            sweep.sums.forEach(running -> running.cells = new long[running.cellCount * Totals.MEASURE_COUNT]);
            source.accept(sweep);
            sweep.passBounds(Long.MAX_VALUE);
        }
    }

    private void addWindow(Totals totals, long firstMicros) {
        Window window = totals.getWindow();
        RunningSums running = findSums(window);
        running.addFilterGroup(window.filterGroup());
        bounds.add(new Bound(totals, running, window.needsMaxWeight() ? findMaxima(window) : null, firstMicros));
    }

    private RunningSums findSums(Window window) {
        for (RunningSums candidate : sums) {
            if (candidate.filter == window.filter() && candidate.grouping == window.grouping()) {
                return candidate;
            }
        }
        sums.add(new RunningSums(window.filter(), window.grouping()));
        return sums.getLast();
    }

    private RunningMaxima findMaxima(Window window) {
        for (RunningMaxima candidate : maxima) {
            if (candidate.filter == window.filter()) {
                return candidate;
            }
        }
        maxima.add(new RunningMaxima(window.filter()));
        return maxima.getLast();
    }

    @Override
    public void addRow(ShipmentRow row, int sign) {
        if (row.getCreatedMicros() >= nextBoundMicros) {
            passBounds(row.getCreatedMicros());
        }
        for (int index = 0; index < sums.size(); index++) {
            sums.get(index).addRow(row, sign);
        }
        for (int index = 0; index < maxima.size(); index++) {
            RunningMaxima running = maxima.get(index);
            int group = row.getGroup(running.filter);
            running.openMaxima[group] = Math.max(running.openMaxima[group], row.getWeightGrams());
        }
    }

    private void passBounds(long micros) {
        while (!bounds.isEmpty() && bounds.element().micros <= micros) {
            Bound bound = bounds.remove();
            Window window = bound.totals.getWindow();
            if (bound.openBucket >= 0) {
                bound.sums.addToTotals(bound.totals, bound.openBucket, 1);
            }
            if (bound.maxima != null) {
                bound.totals.raiseMaxWeight(bound.maxima.closeInterval(window, bound.micros));
            }
            if (bound.micros < Math.min(endMicros, window.endMicros())) {
                bound.openBucket = window.getBucket(bound.micros);
                bound.sums.addToTotals(bound.totals, bound.openBucket, -1);
                bound.micros = window.getBucketEndMicros(bound.openBucket);
                bounds.add(bound);
            }
        }
        nextBoundMicros = bounds.isEmpty() ? Long.MAX_VALUE : bounds.element().micros;
    }
}
