package io.wharf.executor.local.runtime;

import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.VectorKind;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.DoubleVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.ObjectVector;
import io.wharf.executor.vector.Vectors;
import io.wharf.sql.function.ScalarFunction;
import java.math.BigDecimal;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Operators and casts of integers, short numerics and doubles, without boxed operands. Each method returns null for anything
 * else, and if a value overflows or a divisor is zero, so that the boxed form reports the error.
 */
final class Arithmetic {
    private static final String OPERATORS = "+-*/%";
    private static final long[] POWERS_OF_TEN = LongStream.iterate(1, power -> 10 * power)
            .limit(SqlType.MAX_SHORT_NUMERIC_PRECISION + 1)
            .toArray();

    private Arithmetic() {}

    static @Nullable ColumnVector tryOperator(ScalarFunction function, ColumnVector[] operands) {
        SqlType type = function.resultType();
        if (operands.length != 2 || function.name().length() != 1 || !OPERATORS.contains(function.name())) {
            return null;
        }
        char operator = function.name().charAt(0);
        if (type.kind() == TypeKind.DOUBLE
                && operands[0] instanceof DoubleVector left
                && operands[1] instanceof DoubleVector right) {
            return operator == '%' ? null : combineDoubles(operator, left, right);
        }
        if (!hasFixedScale(type) || !isExact(operands[0].getType()) || !isExact(operands[1].getType())) {
            return null;
        }
        int leftShift = getScale(type) - getScale(operands[0].getType());
        int rightShift = getScale(type) - getScale(operands[1].getType());
        boolean isSum = operator == '+' || operator == '-';
        boolean isSupported = isSum
                ? leftShift >= 0 && rightShift >= 0
                : operator == '*' ? leftShift + rightShift == getScale(type) : Vectors.isInteger(type);
        if (!isSupported) {
            return null;
        }
        boolean[] nulls = combineNulls(operands[0], operands[1]);
        long[] slots = new long[Math.max(operands[0].size(), operands[1].size())];
        try {
            combineSlots(
                    operator,
                    scaleSlots(operands[0], isSum ? leftShift : 0),
                    scaleSlots(operands[1], isSum ? rightShift : 0),
                    nulls,
                    slots);
        } catch (ArithmeticException failure) {
            return null;
        }
        return tryCreateVector(type, slots, slots.length, nulls);
    }

    static @Nullable ColumnVector tryCast(ColumnVector operand, SqlType type) {
        if (type.kind() == TypeKind.DOUBLE && Vectors.isInteger(operand.getType())) {
            long[] values = ((LongVector) operand).getValues();
            double[] results = new double[operand.size()];
            for (int index = 0; index < results.length; index++) {
                results[index] = (double) values[index];
            }
            return new DoubleVector(type, results.length, operand.getNulls(), results);
        }
        try {
            return hasFixedScale(type) && isExact(operand.getType())
                    ? tryCreateVector(
                            type,
                            scaleSlots(operand, getScale(type) - getScale(operand.getType()))
                                    .getValues(),
                            operand.size(),
                            operand.getNulls())
                    : null;
        } catch (ArithmeticException overflow) {
            return null;
        }
    }

    /** Returns the flags of the rows in which an operand is NULL, or null if there is none. Each operand has one value, or one for each row. */
    static boolean @Nullable [] combineNulls(ColumnVector left, ColumnVector right) {
        if (left.getNulls() == null && right.getNulls() == null) {
            return null;
        }
        int leftMask = Evaluator.getIndexMask(left);
        int rightMask = Evaluator.getIndexMask(right);
        boolean[] nulls = new boolean[Math.max(left.size(), right.size())];
        for (int index = 0; index < nulls.length; index++) {
            nulls[index] = left.isNull(index & leftMask) || right.isNull(index & rightMask);
        }
        return nulls;
    }

    /** Sets the slots of NULLs to zero, as a vector requires. */
    static ColumnVector createVector(SqlType type, long[] slots, boolean @Nullable [] nulls) {
        for (int index = 0; nulls != null && index < slots.length; index++) {
            slots[index] = nulls[index] ? 0 : slots[index];
        }
        return new LongVector(type, slots.length, nulls, slots);
    }

    /** Multiplies the slots by ten to the power of {@code shift}, and rounds half away from zero. */
    private static LongVector scaleSlots(ColumnVector operand, int shift) {
        if (shift == 0) {
            return (LongVector) operand;
        }
        long factor = POWERS_OF_TEN[Math.abs(shift)];
        long[] values = ((LongVector) operand).getValues();
        long[] slots = new long[operand.size()];
        for (int index = 0; index < slots.length; index++) {
            long value = values[index];
            slots[index] = shift > 0
                    ? Math.multiplyExact(value, factor)
                    : (value + Long.signum(value) * (factor / 2)) / factor;
        }
        return new LongVector(SqlType.BIGINT, slots.length, operand.getNulls(), slots);
    }

    private static void combineSlots(
            char operator, LongVector left, LongVector right, boolean @Nullable [] nulls, long[] slots) {
        long[] leftSlots = left.getValues();
        long[] rightSlots = right.getValues();
        int leftMask = Evaluator.getIndexMask(left);
        int rightMask = Evaluator.getIndexMask(right);
        for (int index = 0; index < slots.length; index++) {
            if (nulls != null && nulls[index]) {
                continue;
            }
            long leftValue = leftSlots[index & leftMask];
            long rightValue = rightSlots[index & rightMask];
            slots[index] = switch (operator) {
                case '+' -> Math.addExact(leftValue, rightValue);
                case '-' -> Math.subtractExact(leftValue, rightValue);
                case '*' -> Math.multiplyExact(leftValue, rightValue);
                case '/' -> Math.divideExact(leftValue, rightValue);
                default -> leftValue % rightValue;
            };
        }
    }

    /** Returns null for a result that is not finite, or that has underflowed. */
    private static @Nullable ColumnVector combineDoubles(char operator, DoubleVector left, DoubleVector right) {
        double[] leftValues = left.getValues();
        double[] rightValues = right.getValues();
        int leftMask = Evaluator.getIndexMask(left);
        int rightMask = Evaluator.getIndexMask(right);
        boolean[] nulls = combineNulls(left, right);
        double[] results = new double[Math.max(left.size(), right.size())];
        for (int index = 0; index < results.length; index++) {
            if (nulls != null && nulls[index]) {
                continue;
            }
            double leftValue = leftValues[index & leftMask];
            double rightValue = rightValues[index & rightMask];
            double result = switch (operator) {
                case '+' -> leftValue + rightValue;
                case '-' -> leftValue - rightValue;
                case '*' -> leftValue * rightValue;
                default -> leftValue / rightValue;
            };
            if (!Double.isFinite(result)
                    || (result == 0 && (operator == '*' || operator == '/') && leftValue != 0 && rightValue != 0)) {
                return null;
            }
            results[index] = result;
        }
        return new DoubleVector(SqlType.DOUBLE, results.length, nulls, results);
    }

    /** Returns null if one of the first {@code size} slots is out of the range of {@code type}. */
    private static @Nullable ColumnVector tryCreateVector(
            SqlType type, long[] slots, int size, boolean @Nullable [] nulls) {
        if (type.getVectorKind() == VectorKind.OBJECT) {
            @Nullable Object[] decimals = new Object[size];
            for (int index = 0; index < size; index++) {
                decimals[index] = BigDecimal.valueOf(slots[index], type.scale());
            }
            return new ObjectVector(type, size, nulls, decimals);
        }
        long limit = getMaxSlot(type);
        for (int index = 0; index < size; index++) {
            if (slots[index] > limit || slots[index] < -limit) {
                return null;
            }
        }
        return new LongVector(type, size, nulls, slots);
    }

    private static boolean isExact(SqlType type) {
        return hasFixedScale(type) && type.getVectorKind() == VectorKind.LONG;
    }

    private static boolean hasFixedScale(SqlType type) {
        return Vectors.isInteger(type)
                || (type.kind() == TypeKind.NUMERIC && type.scale() >= 0 && type.scale() < POWERS_OF_TEN.length);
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
