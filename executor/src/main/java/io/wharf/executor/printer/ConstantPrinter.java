package io.wharf.executor.printer;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.DateTimes;
import io.wharf.data.Interval;
import io.wharf.data.SqlType;
import io.wharf.data.format.TextFormat;
import io.wharf.duckdb.DuckDbTypes;
import io.wharf.sql.function.NumericTypes;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.ZoneOffset;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Prints boxed values as typed DuckDB expressions. This is the only way in which user text enters the SQL. */
public final class ConstantPrinter {
    private static final int MAX_DISPLAY_SCALE = 255;

    private ConstantPrinter() {}

    public static String printConstant(SqlType type, @Nullable Object value) {
        return printCast(value == null ? "NULL" : printValue(type, value), type);
    }

    public static String printCast(String sql, SqlType type) {
        return "CAST(" + sql + " AS " + DuckDbTypes.formatType(type) + ")";
    }

    /** Prints {@code value} as a DECIMAL of its own precision and scale. */
    static String printDecimal(BigDecimal value) {
        BigDecimal stripped = roundNumeric(value).stripTrailingZeros();
        BigDecimal decimal = stripped.setScale(Math.max(stripped.scale(), 0), RoundingMode.UNNECESSARY);
        int precision = Math.max(decimal.precision(), decimal.scale());
        if (precision > SqlType.MAX_NUMERIC_PRECISION) {
            throw new WharfException(
                    SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
                    "a numeric constant has more than " + SqlType.MAX_NUMERIC_PRECISION + " digits");
        }
        return printConstant(SqlType.createNumeric(precision, decimal.scale()), decimal);
    }

    /** Rounds a computed unconstrained numeric to the fractional digits that DuckDB holds, unless the rest are zeros. */
    static BigDecimal roundNumeric(BigDecimal value) {
        if (value.scale() <= NumericTypes.MAX_STATIC_SCALE) {
            return value;
        }
        BigDecimal rounded = value.setScale(NumericTypes.MAX_STATIC_SCALE, RoundingMode.HALF_UP);
        return rounded.compareTo(value) == 0 && value.scale() <= MAX_DISPLAY_SCALE ? value : rounded;
    }

    private static String printValue(SqlType type, Object value) {
        return switch (value) {
            case String text -> DuckDbTypes.quoteString(text);
            case BigDecimal decimal
            when NumericTypes.isUnconstrained(type) ->
                "struct_pack(value := " + printDecimal(decimal) + ", scale := "
                        + Math.max(roundNumeric(decimal).scale(), 0) + ")";
            case BigDecimal decimal -> "'" + decimal.toPlainString() + "'";
            case Long number -> printLong(type, number);
            case Interval interval ->
                "to_months(" + interval.months() + ") + to_days(" + interval.days() + ") + to_microseconds("
                        + interval.microseconds() + ")";
            case byte[] bytes -> "unhex('" + HexFormat.of().formatHex(bytes) + "')";
            case List<?> elements ->
                elements.stream()
                        .map(element -> printConstant(Objects.requireNonNull(type.elementType()), element))
                        .collect(Collectors.joining(", ", "[", "]"));
            default -> DuckDbTypes.quoteString(value.toString());
        };
    }

    private static String printLong(SqlType type, long value) {
        String infinity = value > 0 ? "'infinity'" : "'-infinity'";
        return switch (type.kind()) {
            case DATE -> DateTimes.isInfiniteDate(value) ? infinity : "DATE '1970-01-01' + " + value;
            case TIMESTAMP, TIMESTAMPTZ ->
                DateTimes.isInfiniteTimestamp(value) ? infinity : "make_timestamp(" + value + ")";
            case TIME -> "'" + TextFormat.formatValue(value, type, ZoneOffset.UTC) + "'";
            default -> Long.toString(value);
        };
    }
}
