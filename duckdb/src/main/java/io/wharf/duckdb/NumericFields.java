package io.wharf.duckdb;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.LargeNumerics;
import io.wharf.data.SqlType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The fields of the struct that holds an unconstrained numeric in DuckDB. The order of {@code (value, excess)} is the
 * order of the numbers. For {@link LargeNumerics}, {@code value} is the nearest limit and {@code excess} is the code.
 *
 * @param value the number rounded toward negative infinity to 20 fractional digits
 * @param excess the digits of the remainder from the 21st on, without trailing zeros; usually empty
 * @param scale the display scale
 */
public record NumericFields(BigDecimal value, String excess, int scale) {
    static final List<SqlType> TYPES = List.of(DuckDbTypes.UNCONSTRAINED_NUMERIC_VALUE, SqlType.TEXT, SqlType.SMALLINT);

    private static final int VALUE_SCALE = DuckDbTypes.UNCONSTRAINED_NUMERIC_VALUE.scale();

    /** PostgreSQL has the same limit. */
    private static final int MAX_SCALE = 16_383;

    /** Throws 22003 if {@code numeric} is out of range. */
    public static NumericFields splitNumeric(BigDecimal numeric) {
        checkRange(numeric);
        if (LargeNumerics.isLarge(numeric)) {
            return new NumericFields(
                    numeric.signum() > 0 ? LargeNumerics.LIMIT : LargeNumerics.LIMIT.negate(),
                    LargeNumerics.encodeNumeric(numeric),
                    Math.max(0, numeric.scale()));
        }
        BigDecimal value = numeric.setScale(VALUE_SCALE, RoundingMode.FLOOR);
        String excess = numeric.scale() <= VALUE_SCALE || value.compareTo(numeric) == 0
                ? ""
                : numeric.subtract(value).stripTrailingZeros().toPlainString().substring("0.".length() + VALUE_SCALE);
        return new NumericFields(value, excess, Math.max(0, numeric.scale()));
    }

    /** Returns the message of error 22003 for a {@code numeric} that is out of range. */
    public static String formatRangeError(BigDecimal numeric) {
        return "numeric value %s is out of range: without a declared precision, the limit is %d digits before and %d after the decimal point"
                .formatted(numeric, LargeNumerics.MAX_INTEGER_DIGITS, MAX_SCALE);
    }

    /** Throws 22003 if {@code boxedValue}, an unconstrained numeric or an array of them, is out of range. */
    public static void checkRange(@Nullable Object boxedValue) {
        if (boxedValue instanceof List<?> elements) {
            elements.forEach(NumericFields::checkRange);
        } else if (boxedValue instanceof BigDecimal numeric && !isInRange(numeric)) {
            throw new WharfException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, formatRangeError(numeric));
        }
    }

    public static boolean isInRange(BigDecimal numeric) {
        return numeric.scale() <= MAX_SCALE
                && (numeric.signum() == 0 || numeric.precision() - numeric.scale() <= LargeNumerics.MAX_INTEGER_DIGITS);
    }

    public BigDecimal joinFields() {
        BigDecimal numeric = excess.isEmpty()
                ? value
                : LargeNumerics.isCode(excess)
                        ? LargeNumerics.decodeNumeric(excess)
                        : value.add(new BigDecimal(new BigInteger(excess), VALUE_SCALE + excess.length()));
        return numeric.setScale(scale, RoundingMode.UNNECESSARY);
    }
}
