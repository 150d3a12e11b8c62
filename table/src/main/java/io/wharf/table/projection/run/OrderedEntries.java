package io.wharf.table.projection.run;

import io.wharf.data.vector.RowBatch;
import io.wharf.table.projection.SignedRows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The net entries of a selection in the order of their times, which it reads on demand. */
final class OrderedEntries {
    /** A low estimate, so that the first round trip usually has the expected rows. */
    private static final int ENTRIES_PER_LEAF = 128;

    /** After this many entries without a row, totals find the next row. */
    private static final int MAX_CANCELLED_COUNT = 4096;

    private static final int MAX_SORTED_ENTRY_COUNT = 1 << 16;

    private OrderedEntries() {}

    /** The ranges of {@code times} are adjacent. */
    static EntrySource openEntries(
            RunSelection selection, TimeRanges times, boolean isDescending, int expectedRowCount) {
        List<EntrySource> sources = new ArrayList<>();
        if (!times.ranges().isEmpty()) {
            TimeRanges.Range range = new TimeRanges.Range(times.getFirstTime(), times.getLastTime(), 0);
            RowBatch prefixes = selection.prefixes();
            sources.add(
                    prefixes.rowCount() == 1
                                    && selection
                                            .getLayout()
                                            .isSortedByTime(prefixes.columns().size())
                            ? new OneSeries(selection, range, isDescending, expectedRowCount)
                            : new SeveralSeries(selection, range, isDescending, expectedRowCount));
        }
        if (times.includesNull()) {
            sources.add(mergeOnDemand(selection, new TimeRanges(List.of(), 0), false, expectedRowCount));
        }
        Deque<EntrySource> remainingSources = new ArrayDeque<>(isDescending ? sources.reversed() : sources);
        return () -> {
            for (; !remainingSources.isEmpty(); remainingSources.removeFirst()) {
                SignedRows entries = remainingSources.getFirst().readEntries();
                if (entries != null) {
                    return entries;
                }
            }
            return null;
        };
    }

    /** Returns the entries in key order, and reads about {@code expectedRowCount} of them from each run at first. */
    static EntryMerge mergeOnDemand(
            RunSelection selection, TimeRanges times, boolean isDescending, int expectedRowCount) {
        return new EntryMerge(
                selection.loader(),
                selection.runs(),
                KeyRange.listRanges(selection.getLayout(), selection.prefixes(), times),
                isDescending,
                1 + expectedRowCount / ENTRIES_PER_LEAF);
    }

    /** Merges the runs, and jumps over long ranges of cancelled entries. */
    private static final class OneSeries implements EntrySource {
        private final RunSelection selection;
        private final TimeRanges.Range range;
        private final boolean isDescending;
        private final int expectedRowCount;
        private @Nullable EntryMerge merge;
        private long consumedCountAtLastRow;

        /** The time of the last row or jump. A jump from that time could repeat rows, or make no progress. */
        private long lastTime;

        OneSeries(RunSelection selection, TimeRanges.Range range, boolean isDescending, int expectedRowCount) {
            this.selection = selection;
            this.range = range;
            this.isDescending = isDescending;
            this.expectedRowCount = expectedRowCount;
            startMerge(isDescending ? range.last() : range.first());
        }

        @Override
        public @Nullable SignedRows readEntries() {
            SignedRows entries = merge == null ? null : merge.readEntries();
            if (merge == null || entries == null) {
                return null;
            }
            int entryCount = Entries.countEntries(entries);
            if (entryCount > 0) {
                lastTime = selection.getLayout().getTimes(entries.rows()).getLong(entryCount - 1);
                consumedCountAtLastRow = merge.getConsumedCount();
            } else if (merge.getConsumedCount() - consumedCountAtLastRow > MAX_CANCELLED_COUNT
                    && !merge.isFinished()
                    && merge.getLastConsumedTime() != lastTime) {
                List<TimeRanges.Range> next = new TimeWindows(
                                selection, createRemainder(merge.getLastConsumedTime()), isDescending)
                        .takeRanges(MAX_CANCELLED_COUNT / 2);
                merge = null;
                if (!next.isEmpty()) {
                    startMerge(
                            isDescending
                                    ? next.getLast().last()
                                    : next.getFirst().first());
                }
            }
            return entries;
        }

        private TimeRanges.Range createRemainder(long time) {
            return new TimeRanges.Range(isDescending ? range.first() : time, isDescending ? time : range.last(), 0);
        }

        private void startMerge(long time) {
            TimeRanges times = new TimeRanges(List.of(createRemainder(time)), TimeRanges.NO_TAG);
            merge = mergeOnDemand(selection, times, isDescending, expectedRowCount);
            consumedCountAtLastRow = 0;
            lastTime = time;
        }
    }

    /** Sorts one bounded window of times after another. */
    private static final class SeveralSeries implements EntrySource {
        private final RunSelection selection;
        private final boolean isDescending;
        private final TimeWindows windows;
        private long maxEntryCount;

        /** The entries of a single time, which need no sorting and may be too many for it. */
        private @Nullable EntryMerge equalTimes;

        SeveralSeries(RunSelection selection, TimeRanges.Range range, boolean isDescending, int expectedRowCount) {
            this.selection = selection;
            this.isDescending = isDescending;
            windows = new TimeWindows(selection, range, isDescending);
            maxEntryCount = Math.clamp(4L * expectedRowCount, MAX_CANCELLED_COUNT, MAX_SORTED_ENTRY_COUNT);
        }

        @Override
        public @Nullable SignedRows readEntries() {
            SignedRows entries = equalTimes == null ? null : equalTimes.readEntries();
            if (entries != null) {
                return entries;
            }
            List<TimeRanges.Range> ranges = windows.takeRanges(maxEntryCount);
            if (ranges.isEmpty()) {
                return null;
            }
            maxEntryCount = Math.min(2 * maxEntryCount, MAX_SORTED_ENTRY_COUNT);
            EntryMerge merge = selection.mergeEntries(new TimeRanges(ranges, TimeRanges.NO_TAG));
            if (ranges.getFirst().first() == ranges.getLast().last()) {
                equalTimes = merge;
                return Entries.concatenateSlices(selection.getLayout().getTypes(), List.of());
            }
            return sortByTime(merge);
        }

        private SignedRows sortByTime(EntryMerge merge) {
            try (Reservation memory = Reservation.openForQuery()) {
                List<Entries.Slice> slices = new ArrayList<>();
                long sizeBytes = 0;
                for (SignedRows batch = merge.readEntries(); batch != null; batch = merge.readEntries()) {
                    slices.add(new Entries.Slice(batch));
                    sizeBytes += Entries.getSizeBytes(batch);
                    memory.resizeTo(3 * sizeBytes);
                }
                SignedRows entries =
                        Entries.concatenateSlices(selection.getLayout().getTypes(), slices);
                Comparator<Integer> order =
                        Comparator.comparingLong(selection.getLayout().getTimes(entries.rows())::getLong);
                int[] rows = IntStream.range(0, Entries.countEntries(entries))
                        .boxed()
                        .sorted(isDescending ? order.reversed() : order)
                        .mapToInt(Integer::intValue)
                        .toArray();
                return Entries.gatherEntries(entries, rows, rows.length);
            }
        }
    }
}
