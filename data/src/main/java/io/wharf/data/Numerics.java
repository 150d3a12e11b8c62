package io.wharf.data;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.stream.LongStream;

/** Arithmetic and range checks of the numeric types, with PostgreSQL's results and errors. */
public final class Numerics {
    private static final int MIN_QUOTIENT_DIGITS = 16;
    private static final int MAX_QUOTIENT_SCALE = 1000;
    /** PostgreSQL stores numerics in base 10,000, which shows in the scale of a quotient. */
    private static final int DIGITS_PER_WORD = 4;

    private static final MathContext DOUBLE_DIGITS = new MathContext(15, RoundingMode.HALF_EVEN);
    private static final MathContext REAL_DIGITS = new MathContext(6, RoundingMode.HALF_EVEN);

    private static final long[] POWERS_OF_TEN = LongStream.iterate(1, power -> 10 * power)
            .limit(SqlType.MAX_SHORT_NUMERIC_PRECISION + 1)
            .toArray();

    private Numerics() {}

    /** {@code exponent} is from 0 to 18. */
    public static long getPowerOfTen(int exponent) {
        return POWERS_OF_TEN[exponent];
    }

    public static BigDecimal divide(BigDecimal dividend, BigDecimal divisor) {
        if (divisor.signum() == 0) {
            throw new WharfException(SqlState.DIVISION_BY_ZERO, "division by zero");
        }
        int scale = computeQuotientScale(dividend, divisor);
        BigDecimal quotient = ShortDivision.divideDecimals(dividend, divisor, scale);
        return quotient != null ? quotient : dividend.divide(divisor, scale, RoundingMode.HALF_UP);
    }

    /** Returns the scale that PostgreSQL gives to {@code dividend / divisor}. */
    public static int computeQuotientScale(BigDecimal dividend, BigDecimal divisor) {
        int quotientWeight = computeWeight(dividend) - computeWeight(divisor);
        if (computeFirstWord(dividend) <= computeFirstWord(divisor)) {
            quotientWeight--;
        }
        int scale = Math.max(
                MIN_QUOTIENT_DIGITS - quotientWeight * DIGITS_PER_WORD, Math.max(dividend.scale(), divisor.scale()));
        return Math.clamp(scale, 0, MAX_QUOTIENT_SCALE);
    }

    /** Rounds {@code value} to the scale of {@code type}, if it has one, and throws 22003 if it exceeds the precision. */
    public static BigDecimal enforceModifiers(BigDecimal value, SqlType type) {
        if (type.scale() == SqlType.UNSPECIFIED) {
            return value.scale() < 0 ? value.setScale(0, RoundingMode.UNNECESSARY) : value;
        }
        BigDecimal rounded = value.setScale(type.scale(), RoundingMode.HALF_UP);
        if (rounded.precision() > type.precision()) {
            int integerDigits = type.precision() - type.scale();
            throw new WharfException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "numeric field overflow")
                    .withDetail("A field with precision %d, scale %d must round to an absolute value less than %s."
                            .formatted(
                                    type.precision(), type.scale(), integerDigits == 0 ? "1" : "10^" + integerDigits));
        }
        return rounded;
    }

    /** Returns whether the integer type {@code kind} can hold {@code value}. */
    public static boolean isInRange(long value, TypeKind kind) {
        return switch (kind) {
            case SMALLINT -> value == (short) value;
            case INTEGER -> value == (int) value;
            case OID -> value >>> Integer.SIZE == 0;
            default -> true;
        };
    }

    /** Returns {@code value}, or throws 22003 if the integer type {@code kind} cannot hold it. */
    public static long checkRange(long value, TypeKind kind) {
        if (!isInRange(value, kind)) {
            throw createOutOfRange(kind);
        }
        return value;
    }

    /** Rounds half away from zero to the integer type {@code kind}. */
    public static long roundToInteger(BigDecimal value, TypeKind kind) {
        BigInteger rounded = value.setScale(0, RoundingMode.HALF_UP).toBigInteger();
        if (rounded.bitLength() >= Long.SIZE) {
            throw createOutOfRange(kind);
        }
        return checkRange(rounded.longValue(), kind);
    }

    /** Rounds half to even to the integer type {@code kind}. */
    public static long roundToInteger(double value, TypeKind kind) {
        double rounded = Math.rint(value);
        if (!(rounded >= -0x1p63 && rounded < 0x1p63)) {
            throw createOutOfRange(kind);
        }
        return checkRange((long) rounded, kind);
    }

    /** Rounds to the nearest real, and throws 22003 on overflow or underflow. */
    public static double roundToReal(double value) {
        float rounded = (float) value;
        if (Float.isInfinite(rounded) && !Double.isInfinite(value)) {
            throw new WharfException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value out of range: overflow");
        }
        if (rounded == 0 && value != 0) {
            throw new WharfException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value out of range: underflow");
        }
        return rounded;
    }

    /** Converts a float of type {@code kind} to a numeric of 6 or 15 significant digits, as PostgreSQL's cast does. */
    public static BigDecimal convertFloat(double value, TypeKind kind) {
        if (!Double.isFinite(value)) {
            throw createNonFiniteError();
        }
        BigDecimal rounded = new BigDecimal(value, kind == TypeKind.REAL ? REAL_DIGITS : DOUBLE_DIGITS);
        return enforceModifiers(rounded.stripTrailingZeros(), SqlType.NUMERIC);
    }

    public static WharfException createOutOfRange(TypeKind kind) {
        return new WharfException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, kind.getDisplayName() + " out of range");
    }

    public static WharfException createNonFiniteError() {
        return WharfException.createUnsupported("NaN or infinity as a numeric value");
    }

    /** Returns the base-10,000 exponent of the most significant word of {@code value}. */
    public static int computeWeight(BigDecimal value) {
        return value.signum() == 0 ? 0 : Math.floorDiv(value.precision() - value.scale() - 1, DIGITS_PER_WORD);
    }

    private static int computeFirstWord(BigDecimal value) {
        return ShortDivision.getLeadingDigits(
                value, Math.floorMod(value.precision() - value.scale() - 1, DIGITS_PER_WORD) + 1);
    }
}
