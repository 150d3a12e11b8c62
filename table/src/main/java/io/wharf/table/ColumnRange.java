package io.wharf.table;

import io.wharf.common.Cancellation;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.table.state.TableSegment;
import java.util.Arrays;
import java.util.List;

/** The values from {@code minimum} to {@code maximum} of an integer, date or timestamp column. NULL is outside every range. */
public record ColumnRange(ColumnDefinition column, long minimum, long maximum) {
    /** Returns the values before {@code end}, which exceeds {@link Long#MIN_VALUE}. */
    public static ColumnRange createBefore(ColumnDefinition column, long end) {
        return new ColumnRange(column, Long.MIN_VALUE, end - 1);
    }

    public boolean containsValue(LongVector values, int index) {
        return !values.isNull(index) && values.getLong(index) >= minimum && values.getLong(index) <= maximum;
    }

    /** Returns false if the statistics prove that no row of {@code files} is in the range. */
    public boolean mayContainRows(StatisticsSource files) {
        ColumnStatistics statistics = files.findStatistics(column.id());
        return statistics == null
                || !((statistics.lowerBound() instanceof Long lower && lower > maximum)
                        || (statistics.upperBound() instanceof Long upper && upper < minimum));
    }

    public boolean mayContainRowsOf(SegmentData segment) {
        return !(segment instanceof DataFile file) || mayContainRows(file);
    }

    /** Returns whether the statistics prove that all rows of {@code segment} are in the range. */
    public boolean containsAllRows(SegmentData segment) {
        ColumnStatistics statistics = segment instanceof DataFile file ? file.findStatistics(column.id()) : null;
        return statistics != null
                && statistics.nullCount() == 0
                && statistics.lowerBound() instanceof Long lower
                && statistics.upperBound() instanceof Long upper
                && lower >= minimum
                && upper <= maximum;
    }

    /**
     * Returns a word for each 64 positions of {@code segment}, with the bits of the rows in the range, deleted ones included. It reads
     * the column unless the statistics decide.
     */
    public long[] markRows(TableSegment segment) {
        SegmentData data = segment.asSegment().data();
        if (containsAllRows(data)) {
            return markAllRows(segment.getRowCount());
        }
        long[] words = new long[Math.ceilDiv(segment.getRowCount(), Long.SIZE)];
        if (mayContainRowsOf(data)) {
            try (RowStream rows = segment.getRows().readColumns(List.of(column))) {
                int position = 0;
                for (RowBatch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
                    Cancellation.checkWait();
                    markValues((LongVector) batch.getColumn(0), batch.rowCount(), words, position);
                    position += batch.rowCount();
                }
            }
        }
        return words;
    }

    /** Returns words with the first {@code rowCount} bits, which is positive. */
    public static long[] markAllRows(int rowCount) {
        long[] words = new long[Math.ceilDiv(rowCount, Long.SIZE)];
        Arrays.fill(words, -1L);
        words[words.length - 1] = -1L >>> -rowCount;
        return words;
    }

    private void markValues(LongVector values, int count, long[] words, int firstPosition) {
        for (int index = 0; index < count; index++) {
            int position = firstPosition + index;
            words[position >>> 6] |= (containsValue(values, index) ? 1L : 0L) << position;
        }
    }
}
