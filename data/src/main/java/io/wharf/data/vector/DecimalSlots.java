package io.wharf.data.vector;

import io.wharf.data.Numerics;
import java.math.BigDecimal;

/** Represents a numeric of up to 17 digits as one long: its unscaled value, followed by its scale. */
public final class DecimalSlots {
    /** The result for a numeric that has no such representation. */
    public static final long NO_SLOT = Long.MIN_VALUE;

    private static final int SCALE_BITS = 5;
    public static final int MAX_SCALE = (1 << SCALE_BITS) - 1;
    private static final int MAX_PRECISION = 17;
    private static final long UNSCALED_LIMIT = Numerics.getPowerOfTen(MAX_PRECISION);

    private DecimalSlots() {}

    public static long encodeSlot(BigDecimal value) {
        return value.precision() > MAX_PRECISION
                ? NO_SLOT
                : encodeSlot(value.scaleByPowerOfTen(value.scale()).longValue(), value.scale());
    }

    public static long encodeSlot(long unscaledValue, int scale) {
        return scale < 0 || scale > MAX_SCALE || unscaledValue <= -UNSCALED_LIMIT || unscaledValue >= UNSCALED_LIMIT
                ? NO_SLOT
                : unscaledValue << SCALE_BITS | scale;
    }

    public static BigDecimal decodeSlot(long slot) {
        return BigDecimal.valueOf(getUnscaledValue(slot), getScale(slot));
    }

    public static long getUnscaledValue(long slot) {
        return slot >> SCALE_BITS;
    }

    public static int getScale(long slot) {
        return (int) slot & MAX_SCALE;
    }
}
