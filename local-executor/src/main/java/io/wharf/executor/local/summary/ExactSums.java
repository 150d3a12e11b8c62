package io.wharf.executor.local.summary;

import java.math.BigDecimal;
import java.math.BigInteger;

/**
 * Sums of finite doubles without rounding, so that subtracting a value restores the previous sum. A sum is a fixed-point
 * number in {@link #LIMB_COUNT} consecutive longs, of which limb {@code i} has the weight {@code 2^(32 * i - 1074)}.
 */
final class ExactSums {
    static final int LIMB_COUNT = 67;

    /** The number of additions after which {@link #propagateCarries} must run. */
    static final int MAX_ADDITION_COUNT = 1 << 29;

    private static final int FRACTION_BITS = 52;
    private static final int MIN_EXPONENT = -1074;
    private static final long LIMB_MASK = 0xFFFF_FFFFL;

    private ExactSums() {}

    static void addValue(long[] limbs, int offset, double value) {
        long bits = Double.doubleToRawLongBits(value);
        int biasedExponent = (int) (bits >>> FRACTION_BITS) & 0x7FF;
        long significand = (bits & ((1L << FRACTION_BITS) - 1)) | (biasedExponent == 0 ? 0 : 1L << FRACTION_BITS);
        int position = Math.max(biasedExponent - 1, 0);
        int index = offset + position / Integer.SIZE;
        int shift = position % Integer.SIZE;
        long sign = bits < 0 ? -1 : 1;
        long upperBits = significand >>> (Integer.SIZE - shift);
        limbs[index] += sign * ((significand << shift) & LIMB_MASK);
        limbs[index + 1] += sign * (upperBits & LIMB_MASK);
        limbs[index + 2] += sign * (upperBits >>> Integer.SIZE);
    }

    /** Reduces each limb but the last to a signed 32-bit value. */
    static void propagateCarries(long[] limbs, int offset) {
        for (int index = offset; index < offset + LIMB_COUNT - 1; index++) {
            long remainder = (int) limbs[index];
            limbs[index + 1] += (limbs[index] - remainder) >> Integer.SIZE;
            limbs[index] = remainder;
        }
    }

    static BigDecimal getValue(long[] limbs, int offset) {
        int firstIndex = 0;
        while (firstIndex < LIMB_COUNT && limbs[offset + firstIndex] == 0) {
            firstIndex++;
        }
        BigInteger integer = BigInteger.ZERO;
        for (int index = LIMB_COUNT - 1; index >= firstIndex; index--) {
            integer = integer.shiftLeft(Integer.SIZE).add(BigInteger.valueOf(limbs[offset + index]));
        }
        int exponent = Integer.SIZE * firstIndex + MIN_EXPONENT;
        return exponent >= 0
                ? new BigDecimal(integer.shiftLeft(exponent))
                : new BigDecimal(integer.multiply(BigInteger.valueOf(5).pow(-exponent)), -exponent);
    }
}
