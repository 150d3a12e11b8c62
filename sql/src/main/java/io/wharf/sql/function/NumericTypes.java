package io.wharf.sql.function;

import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;

/** The precision and scale of numeric results. A precision is capped at 38; a larger value is error 22003 at run time. */
public final class NumericTypes {
    /** The scale of the field {@code value} of an unconstrained numeric. A capped result type with more is unconstrained. */
    public static final int MAX_STATIC_SCALE = 20;

    private NumericTypes() {}

    /** Returns whether {@code type} is a numeric whose values each have their own scale. */
    public static boolean isUnconstrained(SqlType type) {
        return type.kind() == TypeKind.NUMERIC && type.scale() == SqlType.UNSPECIFIED;
    }

    /** Returns the narrowest numeric type that holds every value of {@code type}. */
    public static SqlType findExactType(SqlType type) {
        return switch (type.kind()) {
            case SMALLINT -> SqlType.createNumeric(5, 0);
            case INTEGER -> SqlType.createNumeric(10, 0);
            case BIGINT -> SqlType.createNumeric(19, 0);
            case NUMERIC -> type;
            default -> SqlType.NUMERIC;
        };
    }

    /** Returns the number of digits before the decimal point. */
    public static int countIntegerDigits(SqlType type) {
        return isUnconstrained(type) ? SqlType.MAX_NUMERIC_PRECISION : type.precision() - type.scale();
    }

    static SqlType createType(int integerDigits, int scale) {
        int precision = Math.max(1, integerDigits + scale);
        if (precision <= SqlType.MAX_NUMERIC_PRECISION) {
            return SqlType.createNumeric(precision, scale);
        }
        return scale > MAX_STATIC_SCALE ? SqlType.NUMERIC : SqlType.createNumeric(SqlType.MAX_NUMERIC_PRECISION, scale);
    }

    static SqlType deriveAdditionType(SqlType left, SqlType right) {
        if (isUnconstrained(left) || isUnconstrained(right)) {
            return SqlType.NUMERIC;
        }
        return createType(
                Math.max(countIntegerDigits(left), countIntegerDigits(right)) + 1,
                Math.max(left.scale(), right.scale()));
    }

    static SqlType deriveProductType(SqlType left, SqlType right) {
        if (isUnconstrained(left) || isUnconstrained(right)) {
            return SqlType.NUMERIC;
        }
        return createType(countIntegerDigits(left) + countIntegerDigits(right), left.scale() + right.scale());
    }

    static SqlType deriveSumType(SqlType type) {
        return isUnconstrained(type) ? type : SqlType.createNumeric(SqlType.MAX_NUMERIC_PRECISION, type.scale());
    }

    /** Returns the type of a value of {@code type} rounded to {@code scale} fractional digits, which may be negative. */
    static SqlType deriveRoundedType(SqlType type, long scale) {
        return isUnconstrained(type) || Math.abs(scale) > SqlType.MAX_NUMERIC_PRECISION
                ? SqlType.NUMERIC
                : createType(countIntegerDigits(type) + 1, (int) Math.max(scale, 0));
    }
}
