package io.wharf.sql.binder;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.CastContext;
import io.wharf.data.Interval;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.Values;
import io.wharf.sql.function.NumericTypes;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.function.Volatility;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.WindowCall.Frame;
import io.wharf.sql.plan.WindowCall.FrameUnit;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Gives the offsets of a RANGE frame the meaning that they have in PostgreSQL. */
final class RangeOffsets {
    private static final Interval ZERO = new Interval(0, 0, 0);
    private static final ScalarFunction TIME_OFFSET = new ScalarFunction(
            "offset of a time",
            List.of(SqlType.INTERVAL),
            SqlType.INTERVAL,
            Volatility.IMMUTABLE,
            true,
            null,
            (arguments, _) -> normalizeInterval((Interval) Objects.requireNonNull(arguments[0]), TypeKind.TIME));

    private RangeOffsets() {}

    /** Removes the months and days from the offset of a time, and throws 22013 for a negative interval constant. */
    static Expression normalizeOffset(Expression offset, SqlType keyType) {
        if (offset instanceof Expression.Constant(var type, var value)) {
            return value instanceof Interval interval
                    ? new Expression.Constant(type, normalizeInterval(interval, keyType.kind()))
                    : offset;
        }
        return keyType.kind() == TypeKind.TIME ? new Expression.Call(TIME_OFFSET, List.of(offset)) : offset;
    }

    /** Makes a numeric sort key unconstrained if its sum with an offset would otherwise be rounded to 38 digits. */
    static List<SortExpression> widenSortKey(List<SortExpression> orderBy, Frame frame) {
        int offsetScale =
                Math.max(getScale(frame.start().offset()), getScale(frame.end().offset()));
        return frame.unit() != FrameUnit.RANGE || offsetScale == 0
                ? orderBy
                : SortExpression.mapAll(
                        orderBy,
                        key -> !NumericTypes.isUnconstrained(key.type())
                                        && NumericTypes.countIntegerDigits(key.type()) + offsetScale
                                                >= SqlType.MAX_NUMERIC_PRECISION
                                        && offsetScale > key.type().scale()
                                ? new Expression.Cast(SqlType.NUMERIC, key, CastContext.IMPLICIT)
                                : key);
    }

    private static int getScale(@Nullable Expression offset) {
        if (offset == null || offset.type().kind() != TypeKind.NUMERIC) {
            return 0;
        }
        if (offset instanceof Expression.Constant(var _, BigDecimal value)) {
            return Math.max(0, value.stripTrailingZeros().scale());
        }
        return NumericTypes.isUnconstrained(offset.type())
                ? NumericTypes.MAX_STATIC_SCALE
                : offset.type().scale();
    }

    private static Interval normalizeInterval(Interval interval, TypeKind keyKind) {
        Interval offset = keyKind == TypeKind.TIME ? new Interval(0, 0, interval.microseconds()) : interval;
        if (Values.compareValues(offset, ZERO) < 0) {
            throw new WharfException(SqlState.INVALID_PRECEDING_OR_FOLLOWING_SIZE, "frame offset must not be negative");
        }
        return offset;
    }
}
