package io.wharf.executor.local.scan;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.executor.local.cache.ColdFile;
import io.wharf.executor.local.cache.TableCache.SegmentRows;
import io.wharf.executor.local.column.KeySet;
import io.wharf.executor.local.column.Positions;
import io.wharf.table.parquet.ParquetWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/** Finds the rows of one cold file that may match a scan, from the bounds of its pages and then from the filtered columns. */
final class PageFilter {
    /** Bounds the memory of a step. */
    private static final int STEP_ROW_COUNT = 2 * ParquetWriter.ROW_GROUP_ROW_COUNT;

    /** {@code findMatches} returns the indexes of the values that pass. */
    private record ColumnTest(ColumnDefinition column, Function<ColumnVector, IntArrayList> findMatches) {}

    private final ColdFile file;
    private final List<ColumnTest> tests = new ArrayList<>();
    private final BitSet candidates = new BitSet();

    /** Reads the bounds of the pages. */
    PageFilter(ColdFile file, ScanBounds bounds) {
        this.file = file;
        candidates.set(0, file.reader().getRowCount());
        for (IndexProbe probe : bounds.probes()) {
            if (probe instanceof IndexProbe.Keys(KeyFilter filter, KeySet keys)
                    && !file.hasLargeValues(filter.columns().getFirst())) {
                tests.add(new ColumnTest(filter.columns().getFirst(), values -> {
                    IntArrayList indexes = new IntArrayList();
                    keys.scanColumn(values, 0, indexes);
                    return indexes;
                }));
            }
        }
        for (ColumnRange range : bounds.ranges()) {
            file.retainPagesInRange(range.column(), range.minimum(), range.maximum(), candidates);
            tests.add(new ColumnTest(range.column(), values -> range.findMatches((LongVector) values)));
        }
    }

    /** Returns the size of the values that the first test reads. */
    long estimateReadBytes() {
        return tests.isEmpty() ? 0 : file.estimateValueBytes(tests.getFirst().column) * candidates.cardinality();
    }

    /** Returns live rows, and subtracts their number from {@code remainingCount}. The result is incomplete if that becomes negative. */
    SegmentRows findRows(AtomicLong remainingCount) {
        long[] words = candidates.toLongArray();
        Arrays.setAll(
                words, index -> words[index] & ~file.reader().getDeletions().getWord(index));
        IntArrayList found = new IntArrayList();
        for (int start = 0; start / Long.SIZE < words.length && remainingCount.get() >= 0; start += STEP_ROW_COUNT) {
            IntArrayList positions = Positions.listSetBits(
                    Arrays.copyOfRange(
                            words, start / Long.SIZE, Math.min(words.length, (start + STEP_ROW_COUNT) / Long.SIZE)),
                    start);
            for (int index = 0; index < tests.size() && !positions.isEmpty(); index++) {
                positions = applyTest(tests.get(index), positions.toIntArray());
            }
            found.addAll(positions);
            remainingCount.addAndGet(-positions.size());
        }
        return new SegmentRows(file.reader(), found);
    }

    private IntArrayList applyTest(ColumnTest test, int[] positions) {
        IntArrayList matches = test.findMatches.apply(file.readValues(test.column, positions));
        for (int index = 0; index < matches.size(); index++) {
            matches.set(index, positions[matches.getInt(index)]);
        }
        return matches;
    }
}
