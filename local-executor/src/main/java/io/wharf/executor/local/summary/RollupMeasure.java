package io.wharf.executor.local.summary;

import io.wharf.data.Numerics;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.VectorKind;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.DecimalSlots;
import io.wharf.data.vector.DoubleVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.ObjectVector;
import io.wharf.executor.local.runtime.FallbackException;
import io.wharf.executor.vector.Vectors;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.plan.Plan;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The argument of {@code count}, {@code sum} and {@code avg} calls. Each value is split into lanes of at most 32 bits, whose
 * 64-bit sums are exact and can be subtracted. Lane 0 counts the NULLs. The others depend on the type:
 *
 * <ul>
 *   <li>integers and numerics with a fixed scale: the low and the high half;
 *   <li>other numerics: for each scale, those halves of the unscaled value, and a count;
 *   <li>floats: the 32-bit digits of a fixed-point number.
 * </ul>
 */
final class RollupMeasure extends RollupColumn {
    private static final int NULL_LANE = 0;
    private static final int FIRST_VALUE_LANE = 1;
    private static final int LANES_PER_SCALE = 3;

    private static final int FRACTION_BITS = 52;
    private static final int MAX_FLOAT_EXPONENT = 200;

    private enum Kind {
        FIXED_SCALE,
        VARIABLE_SCALE,
        FLOAT,
        COUNT_ONLY
    }

    private final Kind kind;

    RollupMeasure(Definition definition) {
        super(definition);
        this.kind = getKind(definition.expression().type());
    }

    private static Kind getKind(SqlType type) {
        if (Vectors.isInteger(type) || type.kind() == TypeKind.NUMERIC) {
            return type.getVectorKind() == VectorKind.LONG ? Kind.FIXED_SCALE : Kind.VARIABLE_SCALE;
        }
        return type.getVectorKind() == VectorKind.DOUBLE ? Kind.FLOAT : Kind.COUNT_ONLY;
    }

    /** Requires that {@code call} has a {@link Measure}. */
    static boolean supportsCall(Plan.AggregateCall call) {
        return !call.distinct()
                && Set.of("count", "sum", "avg").contains(call.function().name());
    }

    /** Returns the lanes of the values at {@code order}. Throws {@link EncodingException} if a value has no encoding. */
    long[][] encodeValues(ColumnVector values, int[] order) {
        LaneWriter writer = new LaneWriter(order.length);
        for (int index = 0; values.getNulls() != null && index < order.length; index++) {
            writer.setValue(NULL_LANE, index, values.isNull(order[index]) ? 1 : 0);
        }
        switch (kind) {
            case FIXED_SCALE -> writer.setLongs(((LongVector) values).getValues(), order);
            case VARIABLE_SCALE -> {
                long[] slots = ((ObjectVector) values).findDecimalSlots();
                for (int index = 0; index < order.length; index++) {
                    if (!values.isNull(order[index])) {
                        writer.setDecimal(
                                index,
                                slots == null
                                        ? encodeDecimal(
                                                (BigDecimal) Objects.requireNonNull(values.getValue(order[index])))
                                        : slots[order[index]]);
                    }
                }
            }
            case FLOAT -> {
                double[] slots = ((DoubleVector) values).getValues();
                for (int index = 0; index < order.length; index++) {
                    writer.setDouble(index, slots[order[index]]);
                }
            }
            case COUNT_ONLY -> {}
        }
        return writer.lanes;
    }

    private static long encodeDecimal(BigDecimal value) {
        long slot = DecimalSlots.encodeSlot(value.scale() < 0 ? value.setScale(0) : value);
        if (slot == DecimalSlots.NO_SLOT) {
            throw new EncodingException("a numeric has too many digits for a rollup");
        }
        return slot;
    }

    /** Returns the result of {@code function} for a group of {@code rowCount} rows. */
    @Nullable
    Object computeResult(AggregateFunction function, long[][] lanes, int groupId, long rowCount) {
        long count = rowCount - getSum(lanes, NULL_LANE, groupId);
        if (function.name().equals("count")) {
            return count;
        }
        if (count == 0) {
            return null;
        }
        if (count > Integer.MAX_VALUE) {
            throw FallbackException.createCostLimit("the lanes of a group of " + count + " rows may overflow");
        }
        boolean isAverage = function.name().equals("avg");
        if (kind == Kind.FLOAT) {
            return sumFloats(lanes, groupId) / (isAverage ? (double) count : 1);
        }
        BigDecimal sum = kind == Kind.FIXED_SCALE
                ? combineHalves(
                        lanes,
                        FIRST_VALUE_LANE,
                        groupId,
                        Math.max(0, getExpression().type().scale()))
                : sumScales(lanes, groupId);
        if (function.resultType().kind() != TypeKind.BIGINT) {
            return isAverage ? Numerics.divide(sum, BigDecimal.valueOf(count)) : sum;
        }
        // Fewer than 2^31 values of 32 bits cannot overflow.
        return sum.longValueExact();
    }

    private static long getSum(long[][] lanes, int lane, int groupId) {
        return lane < lanes.length && lanes[lane].length > 0 ? lanes[lane][groupId] : 0;
    }

    private static BigDecimal combineHalves(long[][] lanes, int lowLane, int groupId, int scale) {
        BigDecimal low = BigDecimal.valueOf(getSum(lanes, lowLane, groupId), scale);
        long high = getSum(lanes, lowLane + 1, groupId);
        return high == 0 ? low : low.add(new BigDecimal(BigInteger.valueOf(high).shiftLeft(Integer.SIZE), scale));
    }

    private static BigDecimal sumScales(long[][] lanes, int groupId) {
        BigDecimal sum = BigDecimal.ZERO;
        for (int scale = 0, lane = FIRST_VALUE_LANE; lane < lanes.length; scale++, lane += LANES_PER_SCALE) {
            if (getSum(lanes, lane + 2, groupId) > 0) {
                sum = sum.add(combineHalves(lanes, lane, groupId, scale));
            }
        }
        return sum;
    }

    private static double sumFloats(long[][] lanes, int groupId) {
        BigInteger sum = BigInteger.ZERO;
        for (int lane = lanes.length - 1; lane >= FIRST_VALUE_LANE; lane--) {
            sum = sum.shiftLeft(Integer.SIZE).add(BigInteger.valueOf(getSum(lanes, lane, groupId)));
        }
        return Math.scalb(sum.doubleValue(), -MAX_FLOAT_EXPONENT - FRACTION_BITS);
    }

    private static final class LaneWriter {
        private final int rowCount;
        private long[][] lanes = {};

        LaneWriter(int rowCount) {
            this.rowCount = rowCount;
        }

        void setValue(int lane, int index, long value) {
            if (value != 0) {
                if (lane >= lanes.length || lanes[lane].length == 0) {
                    lanes = GroupSums.reserveLane(lanes, lane, rowCount);
                }
                lanes[lane][index] = value;
            }
        }

        void setLongs(long[] slots, int[] order) {
            lanes = GroupSums.reserveLane(lanes, FIRST_VALUE_LANE, rowCount);
            long[] lowHalves = lanes[FIRST_VALUE_LANE];
            for (int index = 0; index < order.length; index++) {
                long value = slots[order[index]];
                if (value == (int) value) {
                    lowHalves[index] = value;
                } else {
                    setHalves(FIRST_VALUE_LANE, index, value);
                }
            }
        }

        /** The low half is signed, so that small negative values need no high lane. */
        private void setHalves(int lowLane, int index, long value) {
            int low = (int) value;
            setValue(lowLane, index, low);
            setValue(lowLane + 1, index, (value >> Integer.SIZE) + (low < 0 ? 1 : 0));
        }

        void setDecimal(int index, long slot) {
            int lane = FIRST_VALUE_LANE + LANES_PER_SCALE * DecimalSlots.getScale(slot);
            setHalves(lane, index, DecimalSlots.getUnscaledValue(slot));
            setValue(lane + 2, index, 1);
        }

        void setDouble(int index, double value) {
            long bits = Double.doubleToRawLongBits(value);
            if (bits == 0) {
                return;
            }
            // This includes -0, the infinities and NaN.
            if (Math.abs(Math.getExponent(value)) > MAX_FLOAT_EXPONENT) {
                throw new EncodingException("a float is outside the range of a rollup");
            }
            long mantissa = (bits & ((1L << FRACTION_BITS) - 1)) | (1L << FRACTION_BITS);
            int bitOffset = Math.getExponent(value) + MAX_FLOAT_EXPONENT;
            int lane = FIRST_VALUE_LANE + bitOffset / Integer.SIZE;
            int shift = bitOffset % Integer.SIZE;
            long sign = bits < 0 ? -1 : 1;
            long upperBits = mantissa >>> (Integer.SIZE - shift);
            setValue(lane, index, sign * Integer.toUnsignedLong((int) (mantissa << shift)));
            setValue(lane + 1, index, sign * Integer.toUnsignedLong((int) upperBits));
            setValue(lane + 2, index, sign * (upperBits >>> Integer.SIZE));
        }
    }
}
