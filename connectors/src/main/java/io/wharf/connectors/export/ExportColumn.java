package io.wharf.connectors.export;

import io.wharf.common.UsageException;
import io.wharf.connectors.TextVectors;
import io.wharf.data.DateTimes;
import io.wharf.data.SqlType;
import io.wharf.data.format.TextFormat;
import io.wharf.data.vector.ColumnVector;
import io.wharf.duckdb.DuckDbTypes;
import io.wharf.sql.command.ResultColumn;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import java.util.function.LongPredicate;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Maps a result column to its Parquet type, and refuses the values that this type cannot represent. */
final class ExportColumn {
    private final String name;
    private final boolean isArray;
    private final SqlType scalarType;
    private int maxIntegerDigitCount;
    private int maxScale;

    ExportColumn(ResultColumn column) {
        name = column.name();
        isArray = column.type().elementType() != null;
        scalarType = Objects.requireNonNullElse(column.type().elementType(), column.type());
    }

    String getName() {
        return name;
    }

    /** Returns whether the Parquet type depends on the values, because the SQL type has no scale. */
    boolean isUnconstrainedNumeric() {
        return scalarType.equals(SqlType.NUMERIC);
    }

    /** Returns the type of the vectors that DuckDB receives. Parquet's INTERVAL has no sign and no microseconds. */
    SqlType getVectorType() {
        SqlType type = switch (scalarType.kind()) {
            case NUMERIC -> isUnconstrainedNumeric() ? SqlType.TEXT : scalarType;
            case VARCHAR, CHAR, NAME, INTERNAL_CHAR, UNKNOWN, JSON, JSONB, INTERVAL -> SqlType.TEXT;
            default -> scalarType.kind().isEncoded() ? SqlType.TEXT : scalarType;
        };
        return isArray ? SqlType.createArray(type) : type;
    }

    /** Returns {@code vector} with the type of {@link #getVectorType}. */
    ColumnVector convertVector(ColumnVector vector) {
        return Objects.requireNonNullElse(getVectorType().elementType(), getVectorType())
                        .equals(scalarType)
                ? vector
                : TextVectors.formatVector(vector);
    }

    /** Returns the select item that converts {@code sql}, an expression of {@link #getVectorType}. */
    String formatConversion(String sql) {
        return formatSelectItem(
                sql,
                switch (scalarType.kind()) {
                    case TIMESTAMPTZ -> "make_timestamptz(epoch_us(%s))";
                    case JSON, JSONB -> "%s::JSON";
                    default -> "%s";
                });
    }

    /** Returns the select item of the second pass, after {@link #checkVector} has received all values. */
    String formatDecimalConversion(String sql) {
        return formatSelectItem(
                sql,
                isUnconstrainedNumeric()
                        ? "%s::DECIMAL(" + SqlType.MAX_NUMERIC_PRECISION + "," + maxScale + ")"
                        : "%s");
    }

    void checkVector(ColumnVector vector, long firstRowNumber) {
        ObjLongConsumer<Object> check = findValueCheck();
        if (check == null) {
            return;
        }
        for (int index = 0; index < vector.size(); index++) {
            applyCheck(check, vector.getValue(index), firstRowNumber + index);
        }
    }

    UsageException createError(String cause) {
        return new UsageException("column \"" + name + "\": " + cause);
    }

    private String formatSelectItem(String sql, String scalarFormat) {
        String expression = isArray
                ? "list_transform(" + sql + ", lambda item: " + scalarFormat.formatted("item") + ")"
                : scalarFormat.formatted(sql);
        return expression + " AS " + DuckDbTypes.quoteIdentifier(name);
    }

    private static void applyCheck(ObjLongConsumer<Object> check, @Nullable Object value, long rowNumber) {
        if (value instanceof List<?> elements) {
            elements.forEach(element -> applyCheck(check, element, rowNumber));
        } else if (value != null) {
            check.accept(value, rowNumber);
        }
    }

    private @Nullable ObjLongConsumer<Object> findValueCheck() {
        return switch (scalarType.kind()) {
            case NUMERIC ->
                isUnconstrainedNumeric() ? (value, _) -> recordDigits(new BigDecimal((String) value)) : null;
            case DATE -> createRangeCheck(DateTimes::isInfiniteDate);
            case TIMESTAMP, TIMESTAMPTZ -> createRangeCheck(DateTimes::isInfiniteTimestamp);
            case TIME -> createRangeCheck(micros -> micros == DateTimes.MICROS_PER_DAY);
            default -> null;
        };
    }

    private ObjLongConsumer<Object> createRangeCheck(LongPredicate isOutOfRange) {
        return (value, rowNumber) -> {
            if (isOutOfRange.test((Long) value)) {
                throw createError(
                        "row %d has the value %s, which Parquet cannot represent; use nullif, or cast the column to text"
                                .formatted(rowNumber, TextFormat.formatValue(value, scalarType, ZoneOffset.UTC)));
            }
        };
    }

    private void recordDigits(BigDecimal value) {
        if (value.signum() != 0) {
            maxIntegerDigitCount = Math.max(maxIntegerDigitCount, value.precision() - value.scale());
        }
        maxScale = Math.max(maxScale, value.scale());
        if (maxIntegerDigitCount + maxScale > SqlType.MAX_NUMERIC_PRECISION) {
            throw createError(
                    "its values need %d integer digits and %d fractional digits, but a decimal has at most %d digits; use round, or cast the column to text"
                            .formatted(maxIntegerDigitCount, maxScale, SqlType.MAX_NUMERIC_PRECISION));
        }
    }
}
