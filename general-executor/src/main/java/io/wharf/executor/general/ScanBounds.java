package io.wharf.executor.general;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.VectorKind;
import io.wharf.data.vector.LongVector;
import io.wharf.table.ColumnStatistics;
import io.wharf.table.DataFile;
import io.wharf.table.MemoryRows;
import io.wharf.table.Segment;
import java.util.List;

/** The greatest absolute values of the exact numbers that the scans of one query read. */
final class ScanBounds {
    private ScanBounds() {}

    /** Returns the bound of {@code column} in {@code segments}, deleted rows included; infinity if it is unknown. */
    static double computeBound(ColumnDefinition column, List<Segment> segments) {
        double bound = 0;
        for (Segment segment : segments) {
            bound = Math.max(
                    bound,
                    segment.data() instanceof DataFile file
                            ? getFileBound(file, column)
                            : computeVectorBound((MemoryRows) segment.data(), column));
        }
        return bound;
    }

    private static double getFileBound(DataFile file, ColumnDefinition column) {
        ColumnStatistics statistics = file.findStatistics(column.id());
        if (statistics != null
                && statistics.lowerBound() instanceof Number lower
                && statistics.upperBound() instanceof Number upper) {
            return Math.max(Math.abs(lower.doubleValue()), Math.abs(upper.doubleValue()));
        }
        return statistics != null && statistics.nullCount() == file.getRowCount() ? 0 : Double.POSITIVE_INFINITY;
    }

    private static double computeVectorBound(MemoryRows rows, ColumnDefinition column) {
        if (column.type().getVectorKind() != VectorKind.LONG || !(rows.getColumn(column) instanceof LongVector longs)) {
            return Double.POSITIVE_INFINITY;
        }
        long[] values = longs.getValues();
        long magnitudeBits = 0;
        for (int index = 0; index < longs.size(); index++) {
            magnitudeBits |= values[index] ^ (values[index] >> (Long.SIZE - 1));
        }
        return ((double) magnitudeBits + 1)
                / Math.pow(10, Math.max(0, longs.getType().scale()));
    }
}
