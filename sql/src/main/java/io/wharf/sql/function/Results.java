package io.wharf.sql.function;

import io.wharf.common.AllocationBudget;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.ValueSizes;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;

/** Range checks and errors that many functions share. */
final class Results {
    /** The longest string or array that a function builds from a length argument. */
    static final int MAX_GENERATED_LENGTH = 64 << 20;

    private Results() {}

    /** Returns {@code result} as a valid boxed value of {@code type}. An integer may be of any integer class. */
    static Object fitResult(Object result, SqlType type) {
        return switch (type.kind()) {
            case SMALLINT -> checkRange(((Number) result).longValue(), Short.MAX_VALUE, type);
            case INTEGER -> checkRange(((Number) result).longValue(), Integer.MAX_VALUE, type);
            case BIGINT -> result instanceof Integer number ? Long.valueOf(number) : result;
            case NUMERIC -> fitNumeric((BigDecimal) result, type);
            default -> result;
        };
    }

    static WharfException createOverflow(SqlType type) {
        return switch (type.kind()) {
            case NUMERIC -> new WharfException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value overflows numeric format");
            case DATE, TIME, INTERVAL ->
                new WharfException(SqlState.DATETIME_FIELD_OVERFLOW, type.kind().getCatalogName() + " out of range");
            case TIMESTAMP, TIMESTAMPTZ ->
                new WharfException(SqlState.DATETIME_FIELD_OVERFLOW, "timestamp out of range");
            default -> new WharfException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, type + " out of range");
        };
    }

    static WharfException createDivisionByZero() {
        return new WharfException(SqlState.DIVISION_BY_ZERO, "division by zero");
    }

    static WharfException createInvalidParameter(String message) {
        return new WharfException(SqlState.INVALID_PARAMETER_VALUE, message);
    }

    static int checkGeneratedLength(long length) {
        if (length > MAX_GENERATED_LENGTH) {
            throw new WharfException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "requested length " + length + " exceeds the limit of " + MAX_GENERATED_LENGTH);
        }
        AllocationBudget.checkValueSize(length);
        return (int) length;
    }

    /** Adds {@code element} to {@code elements}, which may be many times as large as the function's arguments. */
    static <T> void addElement(List<T> elements, T element) {
        AllocationBudget.checkBufferSize((long) ValueSizes.BOXED_VALUE_BYTES * elements.size());
        elements.add(element);
    }

    private static Long checkRange(long value, long maximum, SqlType type) {
        if (value > maximum || value < -maximum - 1) {
            throw createOverflow(type);
        }
        return value;
    }

    private static BigDecimal fitNumeric(BigDecimal value, SqlType type) {
        if (NumericTypes.isUnconstrained(type)) {
            return value.setScale(Math.clamp(value.scale(), 0, SqlType.MAX_NUMERIC_SCALE), RoundingMode.HALF_UP);
        }
        BigDecimal scaled = value.setScale(type.scale(), RoundingMode.HALF_UP);
        if (scaled.precision() > type.precision()) {
            throw createOverflow(type);
        }
        return scaled;
    }
}
