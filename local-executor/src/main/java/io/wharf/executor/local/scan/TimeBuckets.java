package io.wharf.executor.local.scan;

import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.DateTimes;
import io.wharf.data.SqlType;
import io.wharf.data.TimeZones;
import io.wharf.data.TypeKind;
import io.wharf.executor.local.runtime.Evaluator;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.TimeArithmetic;
import io.wharf.optimizer.pruning.ColumnComparison;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import java.time.Duration;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Derives a range of a timestamp column from a comparison of its day, month or other bucket, as in {@code created::date = $1}. */
final class TimeBuckets {
    private static final Map<String, Duration> MAX_LENGTHS = Map.of(
            "second",
            Duration.ofSeconds(1),
            "minute",
            Duration.ofMinutes(1),
            "hour",
            Duration.ofHours(1),
            "day",
            Duration.ofDays(1),
            "week",
            Duration.ofDays(7),
            "month",
            Duration.ofDays(31),
            "quarter",
            Duration.ofDays(92),
            "year",
            Duration.ofDays(366));

    /** The most that one conversion between UTC and a time zone moves a timestamp. */
    private static final long MAX_OFFSET_MICROS = TimeUnit.SECONDS.toMicros(ZoneOffset.MAX.getTotalSeconds());

    /** Keeps the arithmetic away from infinity and overflow. */
    private static final long MAX_TIMESTAMP = Long.MAX_VALUE / 2;

    /** An operand is at most {@code lengthMicros} before its column's value, apart from the conversions of time zones. */
    private record Distance(long lengthMicros, int sessionConversionCount, List<String> zoneNames) {}

    private TimeBuckets() {}

    /** Returns null if {@code condition} is no such comparison. */
    static RangeFinder.@Nullable Source findImpliedRange(Plan.TableScan scan, Expression condition) {
        ColumnComparison comparison = ColumnComparison.findComparison(scan, condition);
        if (comparison == null
                || !comparison.selectsRange()
                || !TimeArithmetic.isTemporal(comparison.operand().type())) {
            return null;
        }
        Duration length = Duration.ZERO;
        int sessionConversionCount = 0;
        List<String> zoneNames = new ArrayList<>();
        Expression operand = comparison.operand();
        while (!(operand instanceof Expression.Column)) {
            if (operand instanceof Expression.Cast cast
                    && TimeArithmetic.isTemporal(cast.operand().type())
                    && cast.type().precision() == SqlType.UNSPECIFIED) {
                length = length.plusDays(cast.type().kind() == TypeKind.DATE ? 1 : 0);
                sessionConversionCount += isZoned(cast) == isZoned(cast.operand()) ? 0 : 1;
                operand = cast.operand();
            } else if (operand instanceof Expression.Call(var function, var arguments)
                    && arguments.size() == 2
                    && arguments.getFirst() instanceof Expression.Constant(var _, String name)) {
                Duration bucketLength =
                        function.name().equals("date_trunc") ? MAX_LENGTHS.get(name.toLowerCase(Locale.ROOT)) : null;
                if (bucketLength == null && !function.name().equals("timezone")) {
                    return null;
                }
                if (bucketLength == null) {
                    zoneNames.add(name);
                }
                sessionConversionCount += bucketLength != null && isZoned(operand) ? 2 : 0;
                length = length.plus(Objects.requireNonNullElse(bucketLength, Duration.ZERO));
                operand = arguments.getLast();
            } else {
                return null;
            }
        }
        ColumnDefinition column = ScanColumns.findColumn(scan, operand);
        if (column == null || column.type().kind() == TypeKind.DATE) {
            return null;
        }
        Distance distance = new Distance(TimeUnit.MICROSECONDS.convert(length), sessionConversionCount, zoneNames);
        return new RangeFinder.Source(column, execution -> bindRange(column, comparison, distance, execution));
    }

    private static @Nullable ColumnRange bindRange(
            ColumnDefinition column, ColumnComparison comparison, Distance distance, Execution execution) {
        if (!(Evaluator.evaluateInAdvance(comparison.value(), execution) instanceof Long value)) {
            return null;
        }
        long unitMicros = comparison.value().type().kind() == TypeKind.DATE ? DateTimes.MICROS_PER_DAY : 1;
        if (value > MAX_TIMESTAMP / unitMicros || value < -MAX_TIMESTAMP / unitMicros) {
            return null;
        }
        ZoneId sessionZone = execution.getContext().session().getTimeZone();
        try {
            for (String name : distance.zoneNames()) {
                var _ = TimeZones.parseReference(name, sessionZone);
            }
        } catch (WharfException invalidZone) {
            // A range could exclude all rows, and then the condition would not report the error.
            return null;
        }
        boolean inUtc = sessionZone.normalized().equals(ZoneOffset.UTC);
        long margin =
                MAX_OFFSET_MICROS * (distance.zoneNames().size() + (inUtc ? 0 : distance.sessionConversionCount()));
        ComparisonOperator operator = comparison.operator();
        boolean hasMinimum = operator != ComparisonOperator.LESS && operator != ComparisonOperator.LESS_OR_EQUAL;
        boolean hasMaximum = operator != ComparisonOperator.GREATER && operator != ComparisonOperator.GREATER_OR_EQUAL;
        return new ColumnRange(
                column,
                hasMinimum ? value * unitMicros - margin : Long.MIN_VALUE,
                hasMaximum ? value * unitMicros + distance.lengthMicros() + margin : Long.MAX_VALUE);
    }

    private static boolean isZoned(Expression expression) {
        return expression.type().kind() == TypeKind.TIMESTAMPTZ;
    }
}
