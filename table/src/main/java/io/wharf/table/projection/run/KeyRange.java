package io.wharf.table.projection.run;

import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.proto.ProjectionPart;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** The keys that have {@code times}, and whose leading columns equal row {@code row} of {@code prefixes}. */
record KeyRange(RunLayout layout, RowBatch prefixes, int row, TimeRanges times) {
    /** Returns the range of all keys. */
    static KeyRange createUnbounded(RunLayout layout) {
        return new KeyRange(layout, new RowBatch(List.of(), 1), 0, TimeRanges.ALL);
    }

    /** Returns a range for each distinct one of {@code prefixes}, in key order. */
    static List<KeyRange> listRanges(RunLayout layout, RowBatch prefixes, TimeRanges times) {
        if (prefixes.rowCount() == 1) {
            return List.of(new KeyRange(layout, prefixes, 0, times));
        }
        Set<KeyRange> ranges = new TreeSet<>((left, right) -> right.comparePrefix(prefixes, left.row));
        for (int row = 0; row < prefixes.rowCount(); row++) {
            ranges.add(new KeyRange(layout, prefixes, row, times));
        }
        return List.copyOf(ranges);
    }

    /** Returns the keys of this range that count in {@code run}. */
    KeyRange restrictTo(ProjectionRun run) {
        TimeRanges remainingTimes = times.clipRanges(run.getTimeFloor(), Long.MAX_VALUE);
        return new KeyRange(
                layout,
                prefixes,
                row,
                run.hasNullTimes() ? remainingTimes : new TimeRanges(remainingTimes.ranges(), TimeRanges.NO_TAG));
    }

    boolean isSortedByTime() {
        return layout.isSortedByTime(prefixes.columns().size());
    }

    int comparePrefix(RowBatch keys, int keyRow) {
        return RunLayout.compareLeadingColumns(
                keys, keyRow, prefixes, row, prefixes.columns().size());
    }

    /** Returns the first of the sorted {@code keys} from {@code start} that is not before this range. */
    int findStart(RowBatch keys, int start) {
        return Entries.findFirst(start, keys.rowCount(), index -> !followsKey(keys, index));
    }

    /** Returns the first of the sorted {@code keys} from {@code start} that is after this range. */
    int findEnd(RowBatch keys, int start) {
        return Entries.findFirst(start, keys.rowCount(), index -> precedesKey(keys, index));
    }

    /** Returns the adjacent parts of {@code run} whose keys are neither before nor after this range. */
    List<Part> selectParts(ProjectionRun run) {
        if (!times.includesNull() && !times.overlapsTimes(run.getMinTime(), run.getMaxTime())) {
            return List.of();
        }
        List<Part> parts = run.getParts();
        int start = Entries.findFirst(
                0, parts.size(), index -> !followsKey(parts.get(index).getKeyBounds(layout), 1));
        int end = Entries.findFirst(
                start, parts.size(), index -> precedesKey(parts.get(index).getKeyBounds(layout), 0));
        return parts.subList(start, end);
    }

    /** Returns whether all entries of {@code part} from {@link #findStart} to {@link #findEnd} have one of the times. */
    boolean includesAllTimes(Part part) {
        ProjectionPart descriptor = part.getDescriptor();
        return (isSortedByTime() && times.ranges().size() == 1 && !times.includesNull())
                || ((times.includesNull() || !descriptor.getHasNullTimes())
                        && times.findContainingTag(descriptor.getMinTime(), descriptor.getMaxTime())
                                != TimeRanges.NO_TAG);
    }

    boolean mayOverlapTimes(Part part) {
        ProjectionPart descriptor = part.getDescriptor();
        return (times.includesNull() && descriptor.getHasNullTimes())
                || times.overlapsTimes(descriptor.getMinTime(), descriptor.getMaxTime());
    }

    /** Returns whether this range may have a key from row {@code keyRow} to the next. It must be neither before nor after them. */
    boolean mayOverlapKeys(RowBatch keys, int keyRow) {
        boolean isOnePrefix = layout.comparePrefixes(keys, keyRow, keys, keyRow + 1) == 0;
        boolean hasFirstTime = isOnePrefix || (isSortedByTime() && comparePrefix(keys, keyRow) == 0);
        boolean hasLastTime = isOnePrefix || (isSortedByTime() && comparePrefix(keys, keyRow + 1) == 0);
        LongVector keyTimes = layout.getTimes(keys);
        boolean mayHaveNull = !hasLastTime || keyTimes.isNull(keyRow + 1);
        if (mayHaveNull && times.includesNull()) {
            return true;
        }
        return !(hasFirstTime && keyTimes.isNull(keyRow))
                && times.overlapsTimes(
                        hasFirstTime ? keyTimes.getLong(keyRow) : Long.MIN_VALUE,
                        mayHaveNull ? Long.MAX_VALUE : keyTimes.getLong(keyRow + 1));
    }

    private boolean followsKey(RowBatch keys, int keyRow) {
        int order = comparePrefix(keys, keyRow);
        if (order != 0 || !isSortedByTime()) {
            return order < 0;
        }
        LongVector keyTimes = layout.getTimes(keys);
        return !keyTimes.isNull(keyRow) && keyTimes.getLong(keyRow) < times.getFirstTime();
    }

    private boolean precedesKey(RowBatch keys, int keyRow) {
        int order = comparePrefix(keys, keyRow);
        if (order != 0 || !isSortedByTime()) {
            return order > 0;
        }
        LongVector keyTimes = layout.getTimes(keys);
        return !times.includesNull() && (keyTimes.isNull(keyRow) || keyTimes.getLong(keyRow) > times.getLastTime());
    }
}
