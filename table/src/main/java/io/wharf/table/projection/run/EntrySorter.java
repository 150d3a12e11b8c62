package io.wharf.table.projection.run;

import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.Indexes;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.encoding.BitPacking;
import io.wharf.table.projection.SignedRows;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Sorts entries, adds the counts of equal ones, and drops zeros. It is a natural merge sort, so it also merges sorted slices. */
final class EntrySorter {
    private static final int RADIX_BITS = 9;

    /** Fewer runs are merged in less time. */
    private static final int MIN_RADIX_RUN_COUNT = 16;

    private final RunLayout layout;
    private final RowBatch rows;

    /** Whether {@link #prefixes} and {@link #times} decide the order of keys. */
    private final boolean hasIntegerKeys;

    private final long[] prefixes;
    private final long[] times;

    /** The rows that are known to be greater than the row before them. It spares most comparisons of an old and a new version. */
    private final BitSet ascendingRows;

    /** The result of {@link #findRanks} for each column, once many keys have been equal, as those of one commit often are. */
    private long @Nullable [][] ranks;

    private int tieCount;

    private EntrySorter(RunLayout layout, RowBatch rows, BitSet ascendingRows) {
        this.ascendingRows = ascendingRows;
        this.layout = layout;
        this.rows = rows;
        times = layout.getTimes(rows).getValues();
        // Without a prefix, the first column is the time.
        prefixes = rows.getColumn(0) instanceof LongVector first ? first.getValues() : times;
        hasIntegerKeys = layout.getPrefixCount() <= 1
                && rows.getColumn(0) instanceof LongVector
                && !hasNulls(rows.getColumn(0))
                && !hasNulls(layout.getTimes(rows));
    }

    static SignedRows sortEntries(RunLayout layout, SignedRows entries) {
        return sortEntries(layout, entries, new BitSet(0));
    }

    /** Like {@link #sortEntries}, if {@code entries} is the concatenation of {@code slices}, each of which is sorted and distinct. */
    static SignedRows mergeSlices(RunLayout layout, SignedRows entries, List<Entries.Slice> slices) {
        BitSet ascendingRows = new BitSet(Entries.countEntries(entries));
        int start = 0;
        for (Entries.Slice slice : slices) {
            int end = start + slice.end() - slice.start();
            ascendingRows.set(start + 1, end);
            start = end;
        }
        return sortEntries(layout, entries, ascendingRows);
    }

    private static SignedRows sortEntries(RunLayout layout, SignedRows entries, BitSet ascendingRows) {
        EntrySorter sorter = new EntrySorter(layout, entries.rows(), ascendingRows);
        int[] order = sorter.sortRows();
        long[] counts = new long[order.length];
        int keptCount = 0;
        for (int index = 0; index < order.length; ) {
            int row = order[index++];
            long count = entries.counts()[row];
            while (index < order.length && sorter.compareRows(row, order[index]) == 0) {
                count = Math.addExact(count, entries.counts()[order[index++]]);
            }
            if (count != 0) {
                order[keptCount] = row;
                counts[keptCount++] = count;
            }
        }
        return new SignedRows(entries.rows().gather(order, keptCount), counts);
    }

    static boolean hasNulls(ColumnVector column) {
        boolean[] nulls = column.getNulls();
        for (int row = 0; nulls != null && row < column.size(); row++) {
            if (nulls[row]) {
                return true;
            }
        }
        return false;
    }

    private int compareRows(int left, int right) {
        if (!hasIntegerKeys) {
            return isKnownLess(left, right) ? -1 : layout.compareEntries(rows, left, rows, right);
        }
        if (prefixes[left] != prefixes[right]) {
            return prefixes[left] < prefixes[right] ? -1 : 1;
        }
        if (times[left] != times[right]) {
            return times[left] < times[right] ? -1 : 1;
        }
        return compareOtherColumns(left, right);
    }

    private boolean isKnownLess(int left, int right) {
        return right == left + 1 && ascendingRows.get(right);
    }

    private int compareOtherColumns(int left, int right) {
        if (isKnownLess(left, right)) {
            return -1;
        }
        if (ranks == null) {
            if (++tieCount > rows.rowCount() / 2) {
                ranks = rows.columns().stream().map(EntrySorter::findRanks).toArray(long[][]::new);
            }
            return layout.compareOtherColumns(rows, left, rows, right);
        }
        for (int index = layout.getPrefixCount() + 1; index < ranks.length; index++) {
            long[] columnRanks = ranks[index];
            int order = columnRanks.length > 0
                    ? Long.compare(columnRanks[left], columnRanks[right])
                    : ValueOrder.compareExactly(rows.getColumn(index), left, rows.getColumn(index), right);
            if (order != 0) {
                return order;
            }
        }
        return 0;
    }

    /** Returns integers with the order of the values, or an empty array if those would cost too much. */
    private static long[] findRanks(ColumnVector column) {
        if (column instanceof LongVector longs && !hasNulls(column)) {
            return longs.getValues();
        }
        if (!(column instanceof BytesVector)) {
            return new long[0];
        }
        ValueCodes dictionary = new ValueCodes(column.getType());
        long[] codes = dictionary.findCodes(column, Indexes.createRange(0, column.size()), column.size());
        if (dictionary.getSize() > column.size() / 4) {
            return new long[0];
        }
        ColumnVector values = dictionary.buildValues();
        List<Integer> sortedCodes = IntStream.range(0, values.size())
                .boxed()
                .sorted((left, right) -> ValueOrder.compareExactly(values, left, values, right))
                .toList();
        int[] codeRanks = new int[values.size()];
        for (int rank = 0; rank < codeRanks.length; rank++) {
            codeRanks[sortedCodes.get(rank)] = rank;
        }
        for (int row = 0; row < codes.length; row++) {
            codes[row] = codeRanks[(int) codes[row]];
        }
        return codes;
    }

    private int[] sortRows() {
        int rowCount = rows.rowCount();
        int[] order = Indexes.createRange(0, rowCount);
        int[] buffer = new int[rowCount];
        int[] runStarts = new int[rowCount + 1];
        int runCount = findRuns(order, runStarts);
        if (hasIntegerKeys && layout.getPrefixCount() == 1 && runCount > MIN_RADIX_RUN_COUNT) {
            sortByPrefix(order, buffer);
            runCount = findRuns(order, runStarts);
        }
        mergeRuns(order, buffer, runStarts, 0, runCount);
        return order;
    }

    /** Stores the starts of the ascending runs of {@code order} and the end of the last, and returns their number. */
    private int findRuns(int[] order, int[] runStarts) {
        int runCount = 0;
        for (int index = 0; index < order.length; index++) {
            if (index == 0 || compareRows(order[index - 1], order[index]) > 0) {
                runStarts[runCount++] = index;
            }
        }
        runStarts[runCount] = order.length;
        return runCount;
    }

    /** A stable radix sort. Rows mostly arrive in the order of their times, so it leaves little to merge. */
    private void sortByPrefix(int[] order, int[] buffer) {
        LongSummaryStatistics bounds = Arrays.stream(prefixes, 0, order.length).summaryStatistics();
        long minimum = bounds.getMin();
        int mask = (1 << RADIX_BITS) - 1;
        for (int shift = 0; shift < BitPacking.computeWidth(bounds.getMax() - minimum); shift += RADIX_BITS) {
            int[] positions = new int[mask + 2];
            for (int row = 0; row < order.length; row++) {
                positions[((int) ((prefixes[row] - minimum) >>> shift) & mask) + 1]++;
            }
            for (int digit = 0; digit < mask; digit++) {
                positions[digit + 1] += positions[digit];
            }
            for (int row : order) {
                buffer[positions[(int) ((prefixes[row] - minimum) >>> shift) & mask]++] = row;
            }
            System.arraycopy(buffer, 0, order, 0, order.length);
        }
    }

    /** Splits at the run that starts nearest to the middle row, so that a long run takes part in few merges. */
    private void mergeRuns(int[] order, int[] buffer, int[] runStarts, int firstRun, int endRun) {
        if (endRun - firstRun < 2) {
            return;
        }
        int start = runStarts[firstRun];
        int end = runStarts[endRun];
        int found = Arrays.binarySearch(runStarts, firstRun + 1, endRun - 1, (start + end) >>> 1);
        int middleRun = found < 0 ? -found - 1 : found;
        mergeRuns(order, buffer, runStarts, firstRun, middleRun);
        mergeRuns(order, buffer, runStarts, middleRun, endRun);
        int middle = runStarts[middleRun];
        int left = Entries.findFirst(start, middle, index -> compareRows(order[index], order[middle]) > 0);
        System.arraycopy(order, left, buffer, left, middle - left);
        int right = middle;
        int position = left;
        while (left < middle && right < end) {
            order[position++] = compareRows(buffer[left], order[right]) <= 0 ? buffer[left++] : order[right++];
        }
        System.arraycopy(buffer, left, order, position, middle - left);
    }
}
