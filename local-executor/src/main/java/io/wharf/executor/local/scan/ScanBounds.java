package io.wharf.executor.local.scan;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.local.column.ByteRange;
import io.wharf.executor.vector.Vectors;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What one execution of a scan knows about the values of the rows that it needs. */
record ScanBounds(List<ColumnRange> ranges, List<IndexProbe> probes) {
    ScanBounds addBounds(List<ColumnRange> moreRanges, List<IndexProbe> moreProbes) {
        return new ScanBounds(
                Stream.concat(ranges.stream(), moreRanges.stream()).toList(),
                Stream.concat(probes.stream(), moreProbes.stream()).toList());
    }

    @Nullable
    ColumnRange findRange(ColumnDefinition column) {
        return ranges.stream()
                .filter(range -> range.column().equals(column))
                .findFirst()
                .orElse(null);
    }

    /** Returns a range without NULL that holds the values of {@code column}, or null. */
    @Nullable
    ByteRange findByteRange(ColumnDefinition column) {
        for (IndexProbe probe : probes) {
            if (probe instanceof IndexProbe.Range range
                    && range.column().equals(column)
                    && !range.range().includesNull()) {
                return range.range();
            }
        }
        return null;
    }

    /** Returns the possible values, none of them NULL, of as many leading {@code columns} as one probe lists. Returns null if none does. */
    @Nullable
    RowBatch findValues(List<ColumnDefinition> columns) {
        RowBatch best = null;
        for (IndexProbe probe : probes) {
            if (probe instanceof IndexProbe.Keys(KeyFilter filter, var _)
                    && filter.columns().contains(columns.getFirst())) {
                RowBatch values = filter.keys()
                        .selectColumns(columns.stream()
                                .map(filter.columns()::indexOf)
                                .takeWhile(index -> index >= 0)
                                .toList());
                if (best == null || values.rowCount() < best.rowCount()) {
                    best = values;
                }
            }
        }
        if (best == null) {
            return null;
        }
        boolean[] nullRows = Vectors.findNullRows(best);
        int[] indexes = IntStream.range(0, nullRows.length)
                .filter(index -> !nullRows[index])
                .toArray();
        return best.gather(indexes, indexes.length);
    }
}
