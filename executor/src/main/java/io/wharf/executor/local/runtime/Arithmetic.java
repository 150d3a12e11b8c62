package io.wharf.executor.local.runtime;

import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.VectorKind;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.executor.local.vector.Vectors;
import io.wharf.sql.function.ScalarFunction;
import java.util.function.LongBinaryOperator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Sums, differences, products and casts of integers and short numerics, without boxing. Each method returns null for
 * anything else, and if a value overflows, so that the boxed form reports the error.
 */
final class Arithmetic {
    private static final long[] POWERS_OF_TEN = LongStream.iterate(1, power -> 10 * power)
            .limit(SqlType.MAX_SHORT_NUMERIC_PRECISION + 1)
            .toArray();

    private Arithmetic() {}

    static @Nullable ColumnVector tryOperator(ScalarFunction function, ColumnVector[] operands) {
        SqlType type = function.resultType();
        if (operands.length != 2
                || !isExact(type)
                || !isExact(operands[0].getType())
                || !isExact(operands[1].getType())) {
            return null;
        }
        int leftShift = getScale(type) - getScale(operands[0].getType());
        int rightShift = getScale(type) - getScale(operands[1].getType());
        if (leftShift < 0 || rightShift < 0) {
            return null;
        }
        long leftFactor = POWERS_OF_TEN[leftShift];
        long rightFactor = function.name().equals("-") ? -POWERS_OF_TEN[rightShift] : POWERS_OF_TEN[rightShift];
        return switch (function.name()) {
            case "+", "-" ->
                combineSlots(
                        type,
                        operands[0],
                        operands[1],
                        (left, right) -> Math.addExact(
                                Math.multiplyExact(left, leftFactor), Math.multiplyExact(right, rightFactor)));
            case "*" ->
                leftShift + rightShift == getScale(type)
                        ? combineSlots(type, operands[0], operands[1], Math::multiplyExact)
                        : null;
            default -> null;
        };
    }

    /** A smaller scale rounds half away from zero. */
    static @Nullable ColumnVector tryCast(ColumnVector operand, SqlType type) {
        if (!isExact(type) || !isExact(operand.getType())) {
            return null;
        }
        int shift = getScale(type) - getScale(operand.getType());
        long factor = POWERS_OF_TEN[Math.abs(shift)];
        return combineSlots(
                type,
                operand,
                operand,
                shift >= 0
                        ? (value, _) -> Math.multiplyExact(value, factor)
                        : (value, _) -> (value + Long.signum(value) * (factor / 2)) / factor);
    }

    private static @Nullable ColumnVector combineSlots(
            SqlType type, ColumnVector left, ColumnVector right, LongBinaryOperator operator) {
        long[] leftSlots = ((LongVector) left).getValues();
        long[] rightSlots = ((LongVector) right).getValues();
        int leftMask = Evaluator.getIndexMask(left);
        int rightMask = Evaluator.getIndexMask(right);
        long[] slots = new long[Math.max(left.size(), right.size())];
        boolean[] nulls = left.getNulls() == null && right.getNulls() == null ? null : new boolean[slots.length];
        long limit = getMaxSlot(type);
        try {
            for (int index = 0; index < slots.length; index++) {
                if (nulls != null && (left.isNull(index & leftMask) || right.isNull(index & rightMask))) {
                    nulls[index] = true;
                    continue;
                }
                slots[index] = operator.applyAsLong(leftSlots[index & leftMask], rightSlots[index & rightMask]);
                if (slots[index] > limit || slots[index] < -limit) {
                    return null;
                }
            }
        } catch (ArithmeticException overflow) {
            return null;
        }
        return new LongVector(type, slots.length, nulls, slots);
    }

    private static boolean isExact(SqlType type) {
        return Vectors.isInteger(type)
                || (type.kind() == TypeKind.NUMERIC
                        && type.getVectorKind() == VectorKind.LONG
                        && type.scale() >= 0
                        && type.scale() < POWERS_OF_TEN.length);
    }

    private static int getScale(SqlType type) {
        return type.kind() == TypeKind.NUMERIC ? type.scale() : 0;
    }

    private static long getMaxSlot(SqlType type) {
        return switch (type.kind()) {
            case SMALLINT -> Short.MAX_VALUE;
            case INTEGER -> Integer.MAX_VALUE;
            case NUMERIC -> POWERS_OF_TEN[type.precision()] - 1;
            default -> Long.MAX_VALUE;
        };
    }
}
