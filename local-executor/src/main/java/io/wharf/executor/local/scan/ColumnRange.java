package io.wharf.executor.local.scan;

import io.wharf.data.CastContext;
import io.wharf.data.Casts;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.vector.LongVector;
import io.wharf.executor.local.cache.SegmentReader;
import io.wharf.executor.local.column.Bounds;
import io.wharf.executor.local.column.IndexOrderView;
import io.wharf.executor.local.column.Outliers;
import io.wharf.executor.local.column.Positions;
import io.wharf.executor.local.column.StoredColumn;
import io.wharf.executor.local.runtime.FallbackException;
import io.wharf.sql.plan.ComparisonOperator;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.ZoneId;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The slot values from {@code minimum} to {@code maximum} of a LONG column. A NULL is in no range. */
public record ColumnRange(ColumnDefinition column, long minimum, long maximum) {
    private static final long MICROSECONDS_PER_DAY = 86_400_000_000L;

    /** Returns the values for which {@code column operator value} is TRUE. {@code value} has the comparable {@code valueType}. */
    static ColumnRange createRange(
            ColumnDefinition column,
            ComparisonOperator operator,
            @Nullable Object value,
            SqlType valueType,
            ZoneId timeZone) {
        if (value == null) {
            return createEmpty(column);
        }
        long floor = roundToSlot(column.type(), value, valueType, RoundingMode.FLOOR, timeZone);
        long ceiling = roundToSlot(column.type(), value, valueType, RoundingMode.CEILING, timeZone);
        return switch (operator) {
            case EQUAL -> new ColumnRange(column, ceiling, floor);
            case LESS_OR_EQUAL -> new ColumnRange(column, Long.MIN_VALUE, floor);
            case GREATER_OR_EQUAL -> new ColumnRange(column, ceiling, Long.MAX_VALUE);
            case LESS ->
                ceiling == Long.MIN_VALUE ? createEmpty(column) : new ColumnRange(column, Long.MIN_VALUE, ceiling - 1);
            case GREATER ->
                floor == Long.MAX_VALUE ? createEmpty(column) : new ColumnRange(column, floor + 1, Long.MAX_VALUE);
            case NOT_EQUAL, DISTINCT, NOT_DISTINCT ->
                throw new IllegalArgumentException("operator " + operator + " selects no range");
        };
    }

    private static ColumnRange createEmpty(ColumnDefinition column) {
        return new ColumnRange(column, 1, 0);
    }

    private static long roundToSlot(
            SqlType columnType, Object value, SqlType valueType, RoundingMode mode, ZoneId timeZone) {
        if (value instanceof BigDecimal decimal) {
            BigInteger slot =
                    decimal.setScale(Math.max(columnType.scale(), 0), mode).unscaledValue();
            if (slot.bitLength() >= Long.SIZE) {
                throw new FallbackException("a bound exceeds 64 bits");
            }
            return slot.longValue();
        }
        if (columnType.kind() == TypeKind.DATE && valueType.kind() != TypeKind.DATE) {
            return roundToDate((Long) value, valueType, mode, timeZone);
        }
        return LongVector.unboxValue(valueType, value);
    }

    /** The start of a date is less than a day from its start in UTC, so only the neighboring dates need a test. */
    private static long roundToDate(long timestamp, SqlType timestampType, RoundingMode mode, ZoneId timeZone) {
        if (Math.abs(timestamp / MICROSECONDS_PER_DAY) > 500_000) {
            throw new FallbackException("a date is compared with a remote timestamp");
        }
        int step = mode == RoundingMode.FLOOR ? -1 : 1;
        long date = Math.floorDiv(timestamp, MICROSECONDS_PER_DAY) - 2L * step;
        while (Long.compare(
                        (Long) Objects.requireNonNull(
                                Casts.castValue(date, SqlType.DATE, timestampType, CastContext.IMPLICIT, timeZone)),
                        timestamp)
                == -step) {
            date += step;
        }
        return date;
    }

    ColumnRange intersectRange(ColumnRange other) {
        return new ColumnRange(column, Math.max(minimum, other.minimum), Math.min(maximum, other.maximum));
    }

    /** Returns the smallest range that holds both. */
    ColumnRange spanRange(ColumnRange other) {
        if (isEmpty() || other.isEmpty()) {
            return isEmpty() ? other : this;
        }
        return new ColumnRange(column, Math.min(minimum, other.minimum), Math.max(maximum, other.maximum));
    }

    boolean isEmpty() {
        return minimum > maximum;
    }

    boolean isSingleValue() {
        return minimum == maximum;
    }

    boolean excludesAll(Bounds bounds) {
        return bounds.maximum() < minimum || bounds.minimum() > maximum;
    }

    boolean includesAll(Bounds bounds) {
        return !bounds.hasNull() && bounds.minimum() >= minimum && bounds.maximum() <= maximum;
    }

    /** Returns the indexes of the {@code values} that are in the range. */
    IntArrayList findMatches(LongVector values) {
        IntArrayList indexes = new IntArrayList();
        long[] slots = values.getValues();
        for (int index = 0; index < values.size(); index++) {
            if (slots[index] >= minimum && slots[index] <= maximum && !values.isNull(index)) {
                indexes.add(index);
            }
        }
        return indexes;
    }

    /** Returns the entry numbers of the {@code candidates} that are in the range. {@code reader} is in index order. */
    IntArrayList findMatchingEntries(SegmentReader reader, Positions candidates) {
        StoredColumn values = reader.getValues(column);
        if (!(values instanceof IndexOrderView view)) {
            return values.findInRange(
                    candidates.getFirstEntry(), candidates.getFirstEntry() + candidates.size(), minimum, maximum);
        }
        view.recordReads(candidates.size());
        IntArrayList entries = candidates.listEntries();
        retainMatches(reader, entries);
        return entries;
    }

    /** Removes those of {@code rows}, numbered as for {@link SegmentReader#getValues}, that are outside the range. */
    void retainMatches(SegmentReader reader, IntArrayList rows) {
        StoredColumn values = reader.getValues(column);
        Outliers outliers = findOutliers(reader, rows.size());
        rows.size(
                outliers == null
                        ? values.retainInRange(rows.elements(), rows.size(), minimum, maximum)
                        : outliers.retainInRange(
                                values,
                                rows,
                                reader.resolvePositions(rows),
                                minimum,
                                maximum,
                                includesAll(outliers.getInlierBounds())));
    }

    /** The same for the bitmap {@code words} of the positions from {@code start}, a multiple of 64, up to {@code end}. */
    void retainMatches(SegmentReader reader, long[] words, int start, int end) {
        StoredColumn values = reader.getValues(column);
        Outliers outliers = findOutliers(reader, words.length);
        long inlierFlags = outliers != null && includesAll(outliers.getInlierBounds()) ? -1 : 0;
        for (int index = 0; index < words.length; index++) {
            int wordStart = start + index * Long.SIZE;
            words[index] &= words[index] == 0 || (outliers != null && !outliers.hasOutlier(wordStart))
                    ? inlierFlags
                    : values.matchRange(wordStart, Math.min(end, wordStart + Long.SIZE), minimum, maximum);
        }
    }

    /** Returns null unless the range has all inliers or none. */
    private @Nullable Outliers findOutliers(SegmentReader reader, int testCount) {
        Outliers outliers = isSingleValue() ? null : reader.findOutliers(column, testCount);
        return outliers != null && (includesAll(outliers.getInlierBounds()) || excludesAll(outliers.getInlierBounds()))
                ? outliers
                : null;
    }
}
