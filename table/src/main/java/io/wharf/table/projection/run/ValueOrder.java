package io.wharf.table.projection.run;

import io.wharf.data.Interval;
import io.wharf.data.SqlType;
import io.wharf.data.Values;
import io.wharf.data.VectorKind;
import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Compares values, with NULL last. The SQL order has ties between different representations, such as 1.0 and 1.00, or the two zeros. The
 * exact order refines it, and has no such ties.
 */
final class ValueOrder {
    private ValueOrder() {}

    /** Returns whether the SQL order of {@code type} has ties between different representations. */
    static boolean hasEqualRepresentations(SqlType type) {
        return type.getVectorKind() == VectorKind.DOUBLE || type.getVectorKind() == VectorKind.OBJECT;
    }

    static int compareInSql(ColumnVector left, int leftRow, ColumnVector right, int rightRow) {
        boolean isLeftNull = left.isNull(leftRow);
        boolean isRightNull = right.isNull(rightRow);
        if (isLeftNull || isRightNull) {
            return Boolean.compare(isLeftNull, isRightNull);
        }
        if (left instanceof LongVector leftLongs) {
            return Long.compare(leftLongs.getLong(leftRow), ((LongVector) right).getLong(rightRow));
        }
        if (left instanceof BytesVector leftBytes) {
            BytesVector rightBytes = (BytesVector) right;
            return Arrays.compareUnsigned(
                    leftBytes.getBytes(),
                    leftBytes.getOffsets()[leftRow],
                    leftBytes.getOffsets()[leftRow + 1],
                    rightBytes.getBytes(),
                    rightBytes.getOffsets()[rightRow],
                    rightBytes.getOffsets()[rightRow + 1]);
        }
        return Values.compareValues(
                Objects.requireNonNull(left.getValue(leftRow)), Objects.requireNonNull(right.getValue(rightRow)));
    }

    static int compareExactly(ColumnVector left, int leftRow, ColumnVector right, int rightRow) {
        int order = compareInSql(left, leftRow, right, rightRow);
        return order != 0 || left instanceof LongVector || left instanceof BytesVector
                ? order
                : compareRepresentations(left.getValue(leftRow), right.getValue(rightRow));
    }

    static int compareExactly(Object left, Object right) {
        int order = Values.compareValues(left, right);
        return order != 0 ? order : compareRepresentations(left, right);
    }

    /** The arguments are equal in SQL. */
    private static int compareRepresentations(@Nullable Object left, @Nullable Object right) {
        if (left instanceof BigDecimal decimal && right instanceof BigDecimal other) {
            return Integer.compare(decimal.scale(), other.scale());
        }
        if (left instanceof Double number && right instanceof Double other) {
            return Double.compare(number, other);
        }
        if (left instanceof Interval interval && right instanceof Interval other) {
            int order = Integer.compare(interval.months(), other.months());
            return order != 0 ? order : Integer.compare(interval.days(), other.days());
        }
        if (left instanceof List<?> elements && right instanceof List<?> others) {
            for (int index = 0; index < elements.size(); index++) {
                int order = compareRepresentations(elements.get(index), others.get(index));
                if (order != 0) {
                    return order;
                }
            }
        }
        return 0;
    }
}
