package io.wharf.executor.local.runtime;

import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.executor.vector.Vectors;
import io.wharf.sql.plan.ComparisonOperator;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** Evaluates comparison operators on vectors. */
final class Comparisons {
    private Comparisons() {}

    static ColumnVector compareVectors(ComparisonOperator operator, ColumnVector left, ColumnVector right) {
        if (!Vectors.haveSameLayout(left.getType(), right.getType())) {
            ColumnVector converted = tryConvertSingleton(right, left);
            if (converted != null) {
                return compareVectors(operator, left, converted);
            }
            return compareVectors(
                    operator,
                    Vectors.convertExactly(left, SqlType.NUMERIC),
                    Vectors.convertExactly(right, SqlType.NUMERIC));
        }
        int size = Math.max(left.size(), right.size());
        int leftMask = Evaluator.getIndexMask(left);
        int rightMask = Evaluator.getIndexMask(right);
        int acceptedSigns = getAcceptedSigns(operator);
        boolean comparesNulls = operator == ComparisonOperator.DISTINCT || operator == ComparisonOperator.NOT_DISTINCT;
        if (!comparesNulls && left instanceof LongVector leftLongs && right instanceof LongVector rightLongs) {
            return compareLongs(acceptedSigns, leftLongs, rightLongs);
        }
        Booleans result = new Booleans(size);
        for (int index = 0; index < size; index++) {
            boolean leftNull = left.isNull(index & leftMask);
            boolean rightNull = right.isNull(index & rightMask);
            if ((leftNull || rightNull) && !comparesNulls) {
                result.setNull(index);
                continue;
            }
            int order = leftNull || rightNull
                    ? Boolean.compare(leftNull, rightNull)
                    : Vectors.compareValues(left, index & leftMask, right, index & rightMask);
            result.setValue(index, (acceptedSigns >> (Integer.signum(order) + 1) & 1) != 0);
        }
        return result.build();
    }

    /** Returns the one numeric of {@code vector} in the layout of {@code other}, whose values then need no boxing, or null if that is not exact. */
    private static @Nullable ColumnVector tryConvertSingleton(ColumnVector vector, ColumnVector other) {
        if (vector.size() != 1
                || !(other instanceof LongVector)
                || !(Vectors.convertExactly(vector, SqlType.NUMERIC).getValue(0) instanceof BigDecimal value)) {
            return null;
        }
        BigDecimal slot = value.scaleByPowerOfTen(Math.max(0, other.getType().scale()));
        return slot.compareTo(BigDecimal.valueOf(slot.longValue())) == 0
                ? new LongVector(other.getType(), 1, null, new long[] {slot.longValue()})
                : null;
    }

    private static ColumnVector compareLongs(int acceptedSigns, LongVector left, LongVector right) {
        long[] leftValues = left.getValues();
        long[] rightValues = right.getValues();
        int leftMask = Evaluator.getIndexMask(left);
        int rightMask = Evaluator.getIndexMask(right);
        long[] flags = new long[Math.max(left.size(), right.size())];
        for (int index = 0; index < flags.length; index++) {
            long leftValue = leftValues[index & leftMask];
            long rightValue = rightValues[index & rightMask];
            flags[index] = acceptedSigns
                            >> (1
                                    + Vectors.flagAtMost(rightValue, leftValue)
                                    - Vectors.flagAtMost(leftValue, rightValue))
                    & 1;
        }
        return Arithmetic.createVector(SqlType.BOOLEAN, flags, Arithmetic.combineNulls(left, right));
    }

    /** Returns three bits that tell, from the highest, whether the operator holds for greater, equal and less. */
    private static int getAcceptedSigns(ComparisonOperator operator) {
        return switch (operator) {
            case LESS -> 0b001;
            case EQUAL, NOT_DISTINCT -> 0b010;
            case LESS_OR_EQUAL -> 0b011;
            case GREATER -> 0b100;
            case NOT_EQUAL, DISTINCT -> 0b101;
            case GREATER_OR_EQUAL -> 0b110;
        };
    }
}
