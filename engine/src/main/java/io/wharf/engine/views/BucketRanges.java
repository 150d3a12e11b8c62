package io.wharf.engine.views;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Bounds the timestamp column of a key such as {@code date_trunc('day', t)} or {@code t::date}, so that the recomputation of a group reads only its files. */
final class BucketRanges {
    private static final long DAY_MICROS = TimeUnit.DAYS.toMicros(1);

    /** No offset of a zone, and no change of one, is larger. */
    private static final long ZONE_MARGIN_MICROS = TimeUnit.HOURS.toMicros(26);

    /** About 2,700 years on both sides of 1970. It excludes infinity. */
    private static final long MAX_DAY_COUNT = 1_000_000;

    private static final int MAX_RANGE_COUNT = 200;
    private static final Set<TypeKind> TIMESTAMP_KINDS = Set.of(TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ);
    private static final Map<String, Duration> MAX_LENGTHS_BY_UNIT = Map.of(
            "second", Duration.ofSeconds(1),
            "minute", Duration.ofMinutes(1),
            "hour", Duration.ofHours(1),
            "day", Duration.ofDays(1),
            "week", Duration.ofDays(7),
            "month", Duration.ofDays(31),
            "quarter", Duration.ofDays(92),
            "year", Duration.ofDays(366));

    private BucketRanges() {}

    /** Returns a condition that holds wherever {@code key} is one of {@code values}, which are not NULL. {@code isUtc} describes the session's zone. */
    static Expression boundColumn(Expression key, List<Expression.Constant> values, boolean isUtc) {
        long lengthMicros = 0;
        long marginMicros = 0;
        Expression operand = key;
        while (!(operand instanceof Expression.Column)) {
            boolean changesZone = false;
            Expression step = operand;
            if (step instanceof Expression.Cast cast
                    && isTime(cast.type())
                    && cast.type().precision() == SqlType.UNSPECIFIED) {
                lengthMicros += cast.type().kind() == TypeKind.DATE ? DAY_MICROS : 0;
                operand = cast.operand();
            } else if (step instanceof Expression.Call(var function, List<Expression> arguments)
                    && arguments.size() == 2
                    && arguments.getFirst() instanceof Expression.Constant(var _, String text)) {
                Duration length = function.name().equals("date_trunc")
                        ? MAX_LENGTHS_BY_UNIT.get(text.toLowerCase(Locale.ROOT))
                        : null;
                // A POSIX name can have any offset.
                changesZone = function.name().equals("timezone") && text.chars().noneMatch(Character::isDigit);
                if (length == null && !changesZone) {
                    return Expressions.TRUE;
                }
                lengthMicros += length == null ? 0 : TimeUnit.MICROSECONDS.convert(length);
                operand = arguments.getLast();
            } else {
                return Expressions.TRUE;
            }
            if (!isTime(operand.type())) {
                return Expressions.TRUE;
            } else if (changesZone
                    || (!isUtc
                            && (step.type().kind().hasTimeZone()
                                    || operand.type().kind().hasTimeZone()))) {
                marginMicros += ZONE_MARGIN_MICROS;
            }
        }
        if (operand.equals(key) || !TIMESTAMP_KINDS.contains(operand.type().kind())) {
            return Expressions.TRUE;
        }
        long unitMicros = key.type().kind() == TypeKind.DATE ? DAY_MICROS : 1;
        RangeSet<Long> ranges = TreeRangeSet.create();
        for (Expression.Constant constant : values) {
            if (constant.type().kind() != key.type().kind()
                    || !(constant.value() instanceof Long value)
                    || Math.abs(value) > MAX_DAY_COUNT * DAY_MICROS / unitMicros) {
                return Expressions.TRUE;
            }
            ranges.add(
                    Range.closed(value * unitMicros - marginMicros, value * unitMicros + lengthMicros + marginMicros));
        }
        Expression column = operand;
        List<Expression> tests = (ranges.asRanges().size() > MAX_RANGE_COUNT
                        ? Set.of(ranges.span())
                        : ranges.asRanges())
                .stream()
                        .map(range -> Calls.testRange(
                                column,
                                new Expression.Constant(column.type().removeModifiers(), range.lowerEndpoint()),
                                new Expression.Constant(column.type().removeModifiers(), range.upperEndpoint())))
                        .toList();
        return tests.size() == 1 ? tests.getFirst() : new Expression.Or(tests);
    }

    private static boolean isTime(SqlType type) {
        return type.kind() == TypeKind.DATE || TIMESTAMP_KINDS.contains(type.kind());
    }
}
