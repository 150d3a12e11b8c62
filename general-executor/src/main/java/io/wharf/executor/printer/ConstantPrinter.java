package io.wharf.executor.printer;

import io.wharf.data.DateTimes;
import io.wharf.data.Interval;
import io.wharf.data.SqlType;
import io.wharf.data.format.TextFormat;
import io.wharf.duckdb.DuckDbTypes;
import io.wharf.duckdb.NumericFields;
import io.wharf.sql.function.NumericTypes;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Prints boxed values as typed DuckDB expressions. This is the only way in which user text enters the SQL. */
public final class ConstantPrinter {

    private ConstantPrinter() {}

    public static String printConstant(SqlType type, @Nullable Object value) {
        return printCast(value == null ? "NULL" : printValue(type, value), type);
    }

    public static String printCast(String sql, SqlType type) {
        return "CAST(" + sql + " AS " + DuckDbTypes.formatType(type) + ")";
    }

    /** A value that is out of range fails only if it is evaluated. */
    private static String printNumeric(BigDecimal numeric) {
        if (!NumericFields.isInRange(numeric)) {
            return "error('22003:" + NumericFields.formatRangeError(numeric) + "')";
        }
        NumericFields fields = NumericFields.splitNumeric(numeric);
        return "struct_pack(value := " + printConstant(DuckDbTypes.UNCONSTRAINED_NUMERIC_VALUE, fields.value())
                + ", excess := '" + fields.excess() + "', scale := " + fields.scale() + ")";
    }

    private static String printValue(SqlType type, Object value) {
        return switch (value) {
            case String text -> DuckDbTypes.quoteString(text);
            case BigDecimal decimal when NumericTypes.isUnconstrained(type) -> printNumeric(decimal);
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
