package io.wharf.table;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.TypeKind;
import io.wharf.data.vector.ColumnVector;
import java.math.BigDecimal;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the largest or smallest integer in a column of numbers or strings. It skips the files whose statistics exclude a better value. */
public final class IntegerExtremes {
    private static final Set<TypeKind> SUPPORTED_KINDS = Set.of(
            TypeKind.SMALLINT,
            TypeKind.INTEGER,
            TypeKind.BIGINT,
            TypeKind.OID,
            TypeKind.NUMERIC,
            TypeKind.REAL,
            TypeKind.DOUBLE,
            TypeKind.TEXT,
            TypeKind.VARCHAR,
            TypeKind.CHAR,
            TypeKind.NAME);
    private static final int BATCH_ROW_COUNT = 1 << 16;

    private IntegerExtremes() {}

    /** Considers the live values from {@code minValue} to {@code maxValue}. The result is empty for a column of another type. */
    public static OptionalLong findExtreme(
            TableSnapshot table, int columnId, boolean findsLargest, long minValue, long maxValue) {
        ColumnDefinition column = table.getDefinition().getColumnById(columnId);
        if (!SUPPORTED_KINDS.contains(column.type().kind())) {
            return OptionalLong.empty();
        }
        OptionalLong extreme = OptionalLong.empty();
        for (Segment segment : Lists.reverse(table.getSegments())) {
            SegmentData data = segment.data();
            ColumnStatistics statistics = data instanceof DataFile file && !file.inheritsColumn(column)
                    ? file.findStatistics(columnId)
                    : null;
            Long bound = statistics != null
                            && (findsLargest ? statistics.upperBound() : statistics.lowerBound())
                                    instanceof Number number
                    ? convertToLong(number)
                    : null;
            if (bound != null && !isBeyond(bound, extreme, findsLargest)) {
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
                    Long value = convertToLong(values.getValue(index));
                    if (value != null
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

    /** Returns null unless {@code value} represents an integer in the range of a long. */
    private static @Nullable Long convertToLong(@Nullable Object value) {
        return switch (value) {
            case Long integer -> integer;
            case String text -> Longs.tryParse(text);
            case BigDecimal decimal
            when decimal.compareTo(BigDecimal.valueOf(decimal.longValue())) == 0 -> decimal.longValue();
            case Double number when number == (double) number.longValue() -> number.longValue();
            case null, default -> null;
        };
    }

    private static boolean isBeyond(long value, OptionalLong extreme, boolean findsLargest) {
        return extreme.isEmpty() || (findsLargest ? value > extreme.getAsLong() : value < extreme.getAsLong());
    }
}
