package io.wharf.executor.local.column;

import io.wharf.data.vector.ColumnVector;
import io.wharf.data.Numerics;
import io.wharf.data.vector.LongVector;
import java.math.BigDecimal;

/** Represents a numeric of up to 17 digits as one long: its unscaled value, followed by its scale. */
final class PackedDecimals {
    private static final int SCALE_BITS = 5;
    private static final int MAX_SCALE = (1 << SCALE_BITS) - 1;
    private static final int MAX_PRECISION = 17;

    private PackedDecimals() {}

    /** Encodes {@code values} into {@code slots}, and returns false unless all are such numerics or NULL. */
    static boolean tryEncode(ColumnVector values, long[] slots) {
        for (int index = 0; index < values.size(); index++) {
            if (values.isNull(index)) {
                continue;
            }
            if (!(values.getValue(index) instanceof BigDecimal value)
                    || value.precision() > MAX_PRECISION
                    || value.scale() < 0
                    || value.scale() > MAX_SCALE) {
                return false;
            }
            slots[index] = value.scaleByPowerOfTen(value.scale()).longValue() << SCALE_BITS | value.scale();
        }
        return true;
    }

    /** Like {@link #tryEncode(ColumnVector, long[])}, for the arguments of {@link NumberPacker#addNumerics}. */
    static boolean tryEncode(LongVector values, LongVector scales, long[] slots) {
        int valueScale = values.getType().scale();
        for (int index = 0; index < values.size(); index++) {
            if (values.isNull(index)) {
                continue;
            }
            int scale = (int) scales.getLong(index);
            long unscaledValue = values.getLong(index) / Numerics.getPowerOfTen(valueScale - scale);
            if (Math.abs(unscaledValue) >= Numerics.getPowerOfTen(MAX_PRECISION)) {
                return false;
            }
            slots[index] = unscaledValue << SCALE_BITS | scale;
        }
        return true;
    }

    static BigDecimal decodeSlot(long slot) {
        return BigDecimal.valueOf(slot >> SCALE_BITS, (int) slot & MAX_SCALE);
    }
}
