package io.wharf.executor.local.column;

import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.ObjectVector;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** Represents a numeric of up to 17 digits as one long: its unscaled value, followed by its scale. */
final class PackedDecimals {
    private static final int SCALE_BITS = 5;
    private static final int MAX_SCALE = (1 << SCALE_BITS) - 1;
    private static final int MAX_PRECISION = 17;

    private PackedDecimals() {}

    /** Returns null unless all values of {@code vector} are such numerics or NULL. */
    static @Nullable LongVector tryEncode(ObjectVector vector) {
        if (vector.getType().kind() != TypeKind.NUMERIC) {
            return null;
        }
        long[] slots = new long[vector.size()];
        for (int index = 0; index < slots.length; index++) {
            if (vector.isNull(index)) {
                continue;
            }
            if (!(vector.getValue(index) instanceof BigDecimal value)
                    || value.precision() > MAX_PRECISION
                    || value.scale() < 0
                    || value.scale() > MAX_SCALE) {
                return null;
            }
            slots[index] = value.scaleByPowerOfTen(value.scale()).longValue() << SCALE_BITS | value.scale();
        }
        return new LongVector(SqlType.BIGINT, slots.length, vector.getNulls(), slots);
    }

    static BigDecimal decodeSlot(long slot) {
        return BigDecimal.valueOf(slot >> SCALE_BITS, (int) slot & MAX_SCALE);
    }
}
