package io.wharf.sql.function;

import io.wharf.data.CastContext;
import io.wharf.data.Casts;
import io.wharf.data.LargeNumerics;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.VectorKind;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.LosslessCasts;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Presents a cast as a scalar function: {@link Casts} is its Java form, and the common casts also have a template. */
public final class CastFunctions {
    public static final String NAME = "cast";

    private static final String NATIVE_CAST = "{0}";
    /** A decimal of up to this many digits converts to a double with one rounding. */
    private static final int EXACT_DOUBLE_DIGITS = 15;

    private static final Set<TypeKind> PARSED_KINDS =
            Set.of(TypeKind.TEXT, TypeKind.VARCHAR, TypeKind.JSON, TypeKind.JSONB);

    private CastFunctions() {}

    public static FailureMode getFailureMode(Expression.Cast cast) {
        SqlType source = cast.operand().type();
        SqlType sourceElement = source.elementType();
        SqlType targetElement = cast.type().elementType();
        if (sourceElement != null && targetElement != null) {
            Expression element = new Expression.Constant(sourceElement, null);
            if (LosslessCasts.isLossless(new Expression.Cast(targetElement, element, cast.context()))) {
                return FailureMode.NEVER;
            }
        }
        boolean isUnmodified = cast.type().precision() == SqlType.UNSPECIFIED;
        boolean acceptsAllValues = switch (cast.type().kind()) {
            case TEXT, VARCHAR, CHAR -> isUnmodified;
            case DOUBLE -> isExactNumber(source) || source.kind() == TypeKind.REAL;
            default -> false;
        };
        if (acceptsAllValues || LosslessCasts.isLossless(cast)) {
            return FailureMode.NEVER;
        } else if (isUnmodified && isDateOrTimestamp(source) && isDateOrTimestamp(cast.type())) {
            return FailureMode.AT_RANGE_LIMITS;
        }
        return PARSED_KINDS.contains(source.kind())
                        && !PARSED_KINDS.contains(cast.type().kind())
                ? FailureMode.ON_ORDINARY_INPUT
                : FailureMode.ON_UNUSUAL_INPUT;
    }

    public static ScalarFunction createFunction(SqlType from, SqlType to, CastContext context) {
        boolean usesTimeZone = from.kind().hasTimeZone() != to.kind().hasTimeZone();
        return new ScalarFunction(
                NAME,
                List.of(from),
                to,
                usesTimeZone ? Volatility.STABLE : Volatility.IMMUTABLE,
                true,
                findTemplate(from, to),
                (values, session) -> Casts.castValue(values[0], from, to, context, session.getTimeZone()));
    }

    private static @Nullable String findTemplate(SqlType from, SqlType to) {
        if (from.hasSameRepresentation(to)) {
            return NATIVE_CAST;
        }
        if (NumericTypes.isUnconstrained(from)) {
            return isExactNumber(to)
                    ? Definition.guardTemplate(
                            "CAST(struct_extract({0}, 'value') AS %s)".formatted(to),
                            "struct_extract({0}, 'excess') <> ''")
                    : null;
        }
        return switch (to.kind()) {
            case SMALLINT, INTEGER, BIGINT ->
                isExactNumber(from) || isFloat(from) || from.kind() == TypeKind.BOOLEAN ? NATIVE_CAST : null;
            case NUMERIC -> findNumericTemplate(from, to);
            case DOUBLE -> findDoubleTemplate(from);
            case TEXT, VARCHAR -> findTextTemplate(from, to);
            case DATE, TIMESTAMP, TIMESTAMPTZ ->
                isDateOrTimestamp(from) && to.precision() == SqlType.UNSPECIFIED ? NATIVE_CAST : null;
            case OID -> from.kind() == TypeKind.OID ? NATIVE_CAST : null;
            default -> from.kind() == to.kind() && to.equals(SqlType.of(to.kind())) ? NATIVE_CAST : null;
        };
    }

    private static @Nullable String findNumericTemplate(SqlType from, SqlType to) {
        if (!isExactNumber(from)) {
            return null;
        }
        if (!NumericTypes.isUnconstrained(to)) {
            return NATIVE_CAST;
        }
        int scale = Math.max(from.scale(), 0);
        if (scale > NumericTypes.MAX_STATIC_SCALE) {
            return null;
        }
        String template =
                "CASE WHEN {0} IS NOT NULL THEN struct_pack(value := CAST({0} AS DECIMAL(38,20)), excess := '', scale := "
                        + scale + "::SMALLINT) END";
        return NumericTypes.countIntegerDigits(NumericTypes.findExactType(from))
                        < SqlType.MAX_NUMERIC_PRECISION - NumericTypes.MAX_STATIC_SCALE
                ? template
                : Definition.guardTemplate(
                        template, "{0} NOT BETWEEN -%1$d AND %1$d".formatted(LargeNumerics.LIMIT.longValue()));
    }

    private static @Nullable String findDoubleTemplate(SqlType from) {
        if (from.kind() == TypeKind.NUMERIC && from.precision() > EXACT_DOUBLE_DIGITS) {
            return Definition.guardTemplate(NATIVE_CAST, "abs({0}) >= 1e" + (EXACT_DOUBLE_DIGITS - from.scale()));
        }
        return isExactNumber(from) || isFloat(from) ? NATIVE_CAST : null;
    }

    private static @Nullable String findTextTemplate(SqlType from, SqlType to) {
        boolean isUnbounded = to.precision() == SqlType.UNSPECIFIED;
        return switch (from.kind()) {
            case INTERNAL_CHAR -> Definition.guardTemplate(NATIVE_CAST, "strlen({0}) > 1");
            case TEXT, VARCHAR, CHAR, NAME, JSON, JSONB ->
                isUnbounded ? NATIVE_CAST : Definition.guardTemplate(NATIVE_CAST, "strlen({0}) > " + to.precision());
            case BOOLEAN, SMALLINT, INTEGER, BIGINT, OID, UUID -> isUnbounded ? NATIVE_CAST : null;
            default -> null;
        };
    }

    /** Returns whether {@code type} is an integer or a numeric with a static scale. */
    public static boolean isExactNumber(SqlType type) {
        return !NumericTypes.isUnconstrained(NumericTypes.findExactType(type));
    }

    private static boolean isFloat(SqlType type) {
        return type.getVectorKind() == VectorKind.DOUBLE;
    }

    public static boolean isDateOrTimestamp(SqlType type) {
        return type.kind() == TypeKind.DATE || type.kind() == TypeKind.TIMESTAMP || type.kind() == TypeKind.TIMESTAMPTZ;
    }
}
