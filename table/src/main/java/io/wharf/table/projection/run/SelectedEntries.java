package io.wharf.table.projection.run;

import io.wharf.data.vector.RowBatch;
import io.wharf.table.projection.ProjectionReader.TimeOrder;
import io.wharf.table.projection.SignedRows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads some columns of the net entries of a selection on demand, optionally in the order of their times. */
final class SelectedEntries {
    /** A low estimate, so that the first round trip usually has the expected rows. */
    private static final int ENTRIES_PER_LEAF = 128;

    /** After this many entries without a row, totals find the next row. */
    private static final int MAX_CANCELLED_COUNT = 4096;

    private static final int MAX_SORTED_ENTRY_COUNT = 1 << 16;

    private final RunSelection selection;
    private final RunLayout layout;
    private final List<Integer> columnIndexes;
    private final boolean isDescending;
    private final int expectedRowCount;

    private SelectedEntries(
            RunSelection selection, List<Integer> columnIndexes, boolean isDescending, int expectedRowCount) {
        this.selection = selection;
        this.columnIndexes = columnIndexes;
        this.isDescending = isDescending;
        this.expectedRowCount = expectedRowCount;
        layout = selection.getLayout();
    }

    /** The ranges of {@code times} are adjacent. */
    static EntrySource openEntries(
            RunSelection selection,
            TimeRanges times,
            List<Integer> columnIndexes,
            TimeOrder order,
            int expectedRowCount) {
        SelectedEntries entries =
                new SelectedEntries(selection, columnIndexes, order == TimeOrder.DESCENDING, expectedRowCount);
        RowBatch prefixes = selection.prefixes();
        boolean isOneSeries = prefixes.rowCount() == 1
                && entries.layout.isSortedByTime(prefixes.columns().size());
        if (!isOneSeries && order == TimeOrder.UNORDERED) {
            return entries.readInKeyOrder(times);
        }
        List<EntrySource> sources = new ArrayList<>();
        if (!times.ranges().isEmpty()) {
            TimeRanges.Range range = new TimeRanges.Range(times.getFirstTime(), times.getLastTime(), 0);
            sources.add(isOneSeries ? entries.new OneSeries(range) : entries.new SeveralSeries(range));
        }
        if (times.includesNull()) {
            sources.add(entries.readInKeyOrder(new TimeRanges(List.of(), 0)));
        }
        return concatenateSources(new ArrayDeque<>(entries.isDescending ? sources.reversed() : sources));
    }

    private static EntrySource concatenateSources(Deque<EntrySource> sources) {
        return () -> {
            for (; !sources.isEmpty(); sources.removeFirst()) {
                SignedRows entries = sources.getFirst().readEntries();
                if (entries != null) {
                    return entries;
                }
            }
            return null;
        };
    }

    private static SignedRows selectColumns(SignedRows entries, List<Integer> indexes) {
        return new SignedRows(entries.rows().selectColumns(indexes), entries.counts());
    }

    private EntrySource readInKeyOrder(TimeRanges times) {
        EntryMerge merge = openMerge(times, layout.listColumns());
        return () -> {
            SignedRows entries = merge.readEntries();
            return entries == null ? null : selectColumns(entries, columnIndexes);
        };
    }

    private EntryMerge openMerge(TimeRanges times, List<Integer> mergedColumns) {
        List<KeyRange> ranges = KeyRange.listRanges(layout, selection.prefixes(), times);
        return new EntryMerge(
                selection.loader(),
                selection.runs(),
                new EntryMerge.Request(ranges, mergedColumns, isDescending, 1 + expectedRowCount / ENTRIES_PER_LEAF));
    }

    /** Merges only the needed columns while it can, and jumps over long ranges of cancelled entries. */
    private final class OneSeries implements EntrySource {
        private final TimeRanges.Range range;
        private List<Integer> mergedColumns = IntStream.concat(
                        IntStream.rangeClosed(0, layout.getPrefixCount()),
                        columnIndexes.stream().mapToInt(Integer::intValue))
                .distinct()
                .sorted()
                .boxed()
                .toList();
        private @Nullable EntryMerge merge;
        private long consumedCountAtLastRow;

        /** The time of the last row or jump. A jump from that time could repeat rows, or make no progress. */
        private long lastTime;

        OneSeries(TimeRanges.Range range) {
            this.range = range;
            startMerge(isDescending ? range.last() : range.first());
        }

        @Override
        public @Nullable SignedRows readEntries() {
            SignedRows entries = merge == null ? null : merge.readEntries();
            if (merge == null || entries == null) {
                return null;
            }
            SignedRows result = selectColumns(
                    entries, columnIndexes.stream().map(mergedColumns::indexOf).toList());
            int entryCount = Entries.countEntries(entries);
            if (entryCount > 0) {
                lastTime = layout.getTimes(entries.rows()).getLong(entryCount - 1);
                consumedCountAtLastRow = merge.getConsumedCount();
            } else if (merge.isStalled()) {
                mergedColumns = layout.listColumns();
                startMerge(merge.getLastConsumedTime());
            } else if (merge.getConsumedCount() - consumedCountAtLastRow > MAX_CANCELLED_COUNT
                    && !merge.isFinished()
                    && merge.getLastConsumedTime() != lastTime) {
                jumpToNextRow(merge.getLastConsumedTime());
            }
            return result;
        }

        private void jumpToNextRow(long time) {
            List<TimeRanges.Range> next =
                    new TimeWindows(selection, createRemainder(time), isDescending).takeRanges(MAX_CANCELLED_COUNT / 2);
            merge = null;
            if (!next.isEmpty()) {
                startMerge(
                        isDescending ? next.getLast().last() : next.getFirst().first());
            }
        }

        private TimeRanges.Range createRemainder(long time) {
            return new TimeRanges.Range(isDescending ? range.first() : time, isDescending ? time : range.last(), 0);
        }

        private void startMerge(long time) {
            merge = openMerge(new TimeRanges(List.of(createRemainder(time)), TimeRanges.NO_TAG), mergedColumns);
            consumedCountAtLastRow = 0;
            lastTime = time;
        }
    }

    /** Sorts one bounded window of times after another. */
    private final class SeveralSeries implements EntrySource {
        private final TimeWindows windows;
        private long maxEntryCount = Math.clamp(4L * expectedRowCount, MAX_CANCELLED_COUNT, MAX_SORTED_ENTRY_COUNT);

        /** The entries of a single time, which need no sorting and may be too many for it. */
        private @Nullable EntrySource equalTimes;

        SeveralSeries(TimeRanges.Range range) {
            windows = new TimeWindows(selection, range, isDescending);
        }

        @Override
        public @Nullable SignedRows readEntries() {
            while (true) {
                SignedRows entries = equalTimes == null ? null : equalTimes.readEntries();
                if (entries != null) {
                    return entries;
                }
                TimeRanges times = new TimeRanges(windows.takeRanges(maxEntryCount), TimeRanges.NO_TAG);
                maxEntryCount = Math.min(2 * maxEntryCount, MAX_SORTED_ENTRY_COUNT);
                if (times.ranges().isEmpty()) {
                    return null;
                } else if (times.getFirstTime() < times.getLastTime()) {
                    return sortByTime(selection.mergeEntries(times));
                }
                equalTimes = readInKeyOrder(times);
            }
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
                SignedRows entries = Entries.concatenateSlices(layout.getTypes(), slices);
                Comparator<Integer> order = Comparator.comparingLong(layout.getTimes(entries.rows())::getLong);
                int[] rows = IntStream.range(0, Entries.countEntries(entries))
                        .boxed()
                        .sorted(isDescending ? order.reversed() : order)
                        .mapToInt(Integer::intValue)
                        .toArray();
                return Entries.gatherEntries(selectColumns(entries, columnIndexes), rows, rows.length);
            }
        }
    }
}
