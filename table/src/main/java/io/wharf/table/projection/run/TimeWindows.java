package io.wharf.table.projection.run;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** Uses totals to cut a range of times into windows that have rows, in ascending or descending order. One thread at a time uses it. */
final class TimeWindows {
    private static final int SPLIT_COUNT = 32;

    /** {@code entryCount} includes the cancelled entries. */
    private record Window(TimeRanges.Range range, long entryCount) {}

    private final RunSelection selection;
    private final boolean isDescending;
    private final Deque<Window> windows = new ArrayDeque<>();

    TimeWindows(RunSelection selection, TimeRanges.Range range, boolean isDescending) {
        this.selection = selection;
        this.isDescending = isDescending;
        selection
                .clipToEntries(new TimeRanges(List.of(range), TimeRanges.NO_TAG))
                .ranges()
                .forEach(clipped -> windows.add(new Window(clipped, Long.MAX_VALUE)));
    }

    /** Returns the next ranges, in ascending order, or none at the end. They have at most {@code maxEntryCount} entries, or are one time. */
    List<TimeRanges.Range> takeRanges(long maxEntryCount) {
        while (!windows.isEmpty()
                && windows.getFirst().entryCount > maxEntryCount
                && windows.getFirst().range.first() < windows.getFirst().range.last()) {
            splitWindow(windows.removeFirst());
        }
        List<TimeRanges.Range> ranges = new ArrayList<>();
        long remainingCount = maxEntryCount;
        while (!windows.isEmpty() && (ranges.isEmpty() || windows.getFirst().entryCount <= remainingCount)) {
            remainingCount -= windows.getFirst().entryCount;
            ranges.add(windows.removeFirst().range);
        }
        return isDescending ? ranges.reversed() : ranges;
    }

    private void splitWindow(Window window) {
        List<TimeRanges.Range> buckets =
                window.range.splitRange(TimeBuckets.getBuckets(selection.getLayout()), SPLIT_COUNT);
        Totals totals = new Totals(selection.getLayout(), List.of(), List.of());
        long[] entryCounts = selection.addSignedEntries(TimeRanges.numberRanges(buckets), totals);
        int[] tags = totals.listTags();
        boolean[] hasRows = new boolean[buckets.size()];
        for (int group = 0; group < tags.length; group++) {
            hasRows[tags[group]] = totals.getRowCount(group) != 0;
        }
        for (int index = 0; index < hasRows.length; index++) {
            int bucket = isDescending ? index : hasRows.length - 1 - index;
            if (hasRows[bucket]) {
                windows.addFirst(new Window(buckets.get(bucket), entryCounts[bucket]));
            }
        }
    }
}
