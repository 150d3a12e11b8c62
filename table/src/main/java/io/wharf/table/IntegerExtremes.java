package io.wharf.table;

import com.google.common.collect.Lists;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.TypeKind;
import io.wharf.data.vector.ColumnVector;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;

/** Finds the largest or smallest value of an integer column. It skips the files whose statistics exclude a better value. */
public final class IntegerExtremes {
    private static final Set<TypeKind> INTEGER_KINDS = Set.of(TypeKind.SMALLINT, TypeKind.INTEGER, TypeKind.BIGINT);
    private static final int BATCH_ROW_COUNT = 1 << 16;

    private IntegerExtremes() {}

    /** Considers the live values from {@code minValue} to {@code maxValue}. The result is empty for a column of another type. */
    public static OptionalLong findExtreme(
            TableSnapshot table, int columnId, boolean findsLargest, long minValue, long maxValue) {
        ColumnDefinition column = table.getDefinition().getColumnById(columnId);
        if (!INTEGER_KINDS.contains(column.type().kind())) {
            return OptionalLong.empty();
        }
        OptionalLong extreme = OptionalLong.empty();
        for (Segment segment : Lists.reverse(table.getSegments())) {
            SegmentData data = segment.data();
            ColumnStatistics statistics = data instanceof DataFile file && !file.inheritsColumn(column)
                    ? file.findStatistics(columnId)
                    : null;
            if (statistics != null
                    && (findsLargest ? statistics.upperBound() : statistics.lowerBound()) instanceof Long bound
                    && !isBeyond(bound, extreme, findsLargest)) {
                continue;
            }
            for (int start = 0; start < data.getRowCount(); start += BATCH_ROW_COUNT) {
                int[] positions = IntStream.range(start, Math.min(data.getRowCount(), start + BATCH_ROW_COUNT))
                        .filter(position -> !segment.deletions().isDeleted(position))
                        .toArray();
                if (positions.length == 0) {
                    continue;
                }
                ColumnVector values = RowReader.readPositions(data, List.of(column), positions)
                        .getColumn(0);
                for (int index = 0; index < values.size(); index++) {
                    if (values.getValue(index) instanceof Long value
                            && value >= minValue
                            && value <= maxValue
                            && isBeyond(value, extreme, findsLargest)) {
                        extreme = OptionalLong.of(value);
                    }
                }
            }
        }
        return extreme;
    }

    private static boolean isBeyond(long value, OptionalLong extreme, boolean findsLargest) {
        return extreme.isEmpty() || (findsLargest ? value > extreme.getAsLong() : value < extreme.getAsLong());
    }
}
