package io.wharf.data;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** {@link Numerics#divide} in 64-bit steps, for the operands that most columns hold. */
final class ShortDivision {
    private static final int LONG_DIGITS = 18;
    /** A longer divisor would leave few digits for each step. */
    private static final int MAX_DIVISOR_DIGITS = 14;

    private static final int MAX_QUOTIENT_DIGITS = 37;

    private ShortDivision() {}

    /** Returns the quotient, rounded half away from zero to {@code scale}, or null if the operands are too long. */
    static @Nullable BigDecimal divideDecimals(BigDecimal dividend, BigDecimal divisor, int scale) {
        int remainingDigits = scale + divisor.scale() - dividend.scale();
        if (dividend.precision() > LONG_DIGITS
                || divisor.precision() > MAX_DIVISOR_DIGITS
                || remainingDigits < 0
                || dividend.precision() + remainingDigits - divisor.precision() >= MAX_QUOTIENT_DIGITS) {
            return null;
        }
        long magnitude = getMagnitude(dividend);
        long denominator = getMagnitude(divisor);
        long high = 0;
        long low = magnitude / denominator;
        long remainder = magnitude % denominator;
        while (remainingDigits > 0) {
            int stepDigits = Math.min(remainingDigits, LONG_DIGITS - divisor.precision());
            long factor = Numerics.getPowerOfTen(stepDigits);
            long digits = remainder * factor / denominator;
            remainder = remainder * factor - digits * denominator;
            high = high * factor + Math.unsignedMultiplyHigh(low, factor);
            low = low * factor + digits;
            high += Long.compareUnsigned(low, digits) < 0 ? 1 : 0;
            remainingDigits -= stepDigits;
        }
        if (2 * remainder >= denominator && ++low == 0) {
            high++;
        }
        int signum = dividend.signum() * divisor.signum();
        if (high == 0 && low >= 0) {
            return BigDecimal.valueOf(signum * low, scale);
        }
        byte[] bytes =
                ByteBuffer.allocate(2 * Long.BYTES).putLong(high).putLong(low).array();
        return new BigDecimal(new BigInteger(signum, bytes), scale);
    }

    /** Returns the first {@code digitCount} digits of {@code value}, which is padded with zeros if it has fewer. */
    static int getLeadingDigits(BigDecimal value, int digitCount) {
        int droppedCount = value.precision() - digitCount;
        if (value.precision() > LONG_DIGITS) {
            return value.abs().scaleByPowerOfTen(value.scale() - droppedCount).intValue();
        }
        return (int)
                (droppedCount >= 0
                        ? getMagnitude(value) / Numerics.getPowerOfTen(droppedCount)
                        : getMagnitude(value) * Numerics.getPowerOfTen(-droppedCount));
    }

    private static long getMagnitude(BigDecimal value) {
        return Math.abs(value.scaleByPowerOfTen(value.scale()).longValue());
    }
}
