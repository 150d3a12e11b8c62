package io.wharf.executor.local.summary;

import io.wharf.executor.local.runtime.FallbackException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Table rows as the codes of {@link RollupKey}s and the lanes of {@link RollupMeasure}s. All rollups of the table share them. Thread-safe. */
final class EncodedRows {
    /** The rows from {@code start} up to {@code end}, which are added if {@code sign} is 1 and subtracted if it is -1. */
    record Slice(EncodedRows rows, int start, int end, int sign) {
        /** The fixed cost of a slice, in rows. */
        private static final int OVERHEAD_COST = 32;

        static long sumCosts(List<Slice> slices) {
            long cost = 0;
            for (Slice slice : slices) {
                cost += OVERHEAD_COST + slice.end - slice.start;
            }
            return cost;
        }
    }

    private static final int OVERHEAD_BYTES = 1024;

    /** An allowance for {@link #groupIds}, for each row and key. */
    private static final int GROUP_ID_BYTES = 6;

    private final long[] windowValues;
    private final List<RollupKey> keys;
    private final List<char[]> codes;
    private final List<RollupMeasure> measures;
    private final GroupSums values;
    private final Map<Rollup, char[]> groupIds = new ConcurrentHashMap<>();

    /** {@code windowValues} are the rows' ascending values of the window column, or are empty if the rows are never sliced. */
    EncodedRows(
            long[] windowValues,
            List<RollupKey> keys,
            List<char[]> codes,
            List<RollupMeasure> measures,
            GroupSums values) {
        this.windowValues = windowValues;
        this.keys = keys;
        this.codes = codes;
        this.measures = measures;
        this.values = values;
    }

    int getRowCount() {
        return values.getGroupCount();
    }

    GroupSums getValues() {
        return values;
    }

    long getSizeBytes() {
        return OVERHEAD_BYTES + values.getSizeBytes() + getRowCount() * estimateRowBytes(keys.size(), 0);
    }

    /** Assumes two lanes for each measure. */
    static long estimateRowBytes(int keyCount, int measureCount) {
        return Long.BYTES * (1 + 2L * measureCount) + (long) (Character.BYTES + GROUP_ID_BYTES) * keyCount;
    }

    /** Appends the rows in {@code range}, if there are any, to {@code output}. */
    void collectSlice(ValueRange range, int sign, List<Slice> output) {
        int rowCount = windowValues.length;
        if (rowCount == 0 || !range.overlapsValues(windowValues[0], windowValues[rowCount - 1])) {
            return;
        }
        int start = range.start() <= windowValues[0] ? 0 : findFirstAtLeast(range.start(), 0);
        if (range.overlapsValues(windowValues[start], windowValues[start])) {
            output.add(new Slice(
                    this,
                    start,
                    range.end() == Long.MAX_VALUE ? rowCount : findFirstAtLeast(range.end(), start),
                    sign));
        }
    }

    /** The search gallops from {@code fromIndex}, because most ranges select a few late rows at the start. */
    private int findFirstAtLeast(long value, int fromIndex) {
        int low = fromIndex;
        int high = fromIndex;
        for (int step = 1; high < windowValues.length && windowValues[high] < value; step *= 2) {
            low = high + 1;
            high = Math.min(windowValues.length, high + step);
        }
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (windowValues[middle] < value) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Throws {@link FallbackException} if the rows were encoded without {@code key}. */
    char[] getCodes(RollupKey key) {
        return codes.get(findColumn(keys, key));
    }

    /** Returns the index of each of {@code selected} in {@link #getValues}, or throws {@link FallbackException}. That of a failed one is {@link GroupSums#NO_MEASURE}. */
    int[] findMeasures(List<RollupMeasure> selected) {
        return findColumns(measures, selected);
    }

    static int[] findColumns(List<? extends RollupColumn> columns, List<? extends RollupColumn> selected) {
        int[] indexes = new int[selected.size()];
        for (int index = 0; index < indexes.length; index++) {
            indexes[index] = selected.get(index).hasFailed() && selected.get(index) instanceof RollupMeasure
                    ? GroupSums.NO_MEASURE
                    : findColumn(columns, selected.get(index));
        }
        return indexes;
    }

    private static int findColumn(List<? extends RollupColumn> columns, RollupColumn column) {
        int index = columns.indexOf(column);
        if (index < 0) {
            throw new FallbackException("rows were encoded without a column of a rollup");
        }
        return index;
    }

    /** Returns the group of each row in {@code rollup}. */
    char[] getGroupIds(Rollup rollup) {
        char[] ids = groupIds.get(rollup);
        if (ids == null) {
            ids = rollup.assignGroups(this);
            groupIds.put(rollup, ids);
        }
        return ids;
    }
}
