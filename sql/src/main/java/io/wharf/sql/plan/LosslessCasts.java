package io.wharf.sql.plan;

import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;

/** Recognizes the casts that keep every value and the order, and never fail. */
public final class LosslessCasts {
    private LosslessCasts() {}

    /** Returns the expression below any lossless casts. */
    public static Expression stripCasts(Expression expression) {
        return expression instanceof Expression.Cast cast && isLossless(cast) ? stripCasts(cast.operand()) : expression;
    }

    public static boolean isLossless(Expression.Cast cast) {
        SqlType source = cast.operand().type();
        SqlType target = cast.type();
        boolean unmodified = target.precision() == SqlType.UNSPECIFIED;
        return switch (target.kind()) {
            case INTEGER, BIGINT -> isInteger(source) && countDigits(source) <= countDigits(target);
            case NUMERIC ->
                (isInteger(source) || source.kind() == TypeKind.NUMERIC)
                        && (target.scale() == SqlType.UNSPECIFIED
                                || (Math.max(source.scale(), 0) == target.scale()
                                        && countDigits(source) <= target.precision()));
            case TEXT, VARCHAR ->
                unmodified
                        && (source.kind() == TypeKind.TEXT
                                || source.kind() == TypeKind.VARCHAR
                                || source.kind() == TypeKind.CHAR);
            case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> unmodified && source.kind() == target.kind();
            default -> false;
        };
    }

    private static boolean isInteger(SqlType type) {
        return type.kind() == TypeKind.SMALLINT || type.kind() == TypeKind.INTEGER || type.kind() == TypeKind.BIGINT;
    }

    private static int countDigits(SqlType type) {
        return switch (type.kind()) {
            case SMALLINT -> 5;
            case INTEGER -> 10;
            case BIGINT -> 19;
            default -> type.scale() == SqlType.UNSPECIFIED ? Integer.MAX_VALUE : type.precision();
        };
    }
}
