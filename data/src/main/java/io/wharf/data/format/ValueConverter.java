package io.wharf.data.format;

import io.wharf.data.CastContext;
import io.wharf.data.Casts;
import io.wharf.data.Numerics;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.VectorKind;
import io.wharf.data.vector.VectorBuilder;
import java.time.ZoneId;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Appends values of one type to a vector of another, through an optional explicit cast and then an assignment cast. The caller
 * has checked that both casts exist. Values are not boxed if the casts only enforce a range or the vector type's modifiers.
 */
public final class ValueConverter {
    private final SqlType sourceType;
    private final @Nullable SqlType castType;
    private final VectorBuilder builder;
    private final ZoneId castTimeZone;
    private final boolean parsesAsTarget;
    private final boolean convertsIntegers;

    /** Whether a string is cast to the target type, as drivers do for the types that they lack. */
    private final boolean castsText;

    /** {@code sourceType} has no modifiers. */
    public ValueConverter(SqlType sourceType, @Nullable SqlType castType, VectorBuilder builder, ZoneId castTimeZone) {
        this.sourceType = sourceType;
        this.castType = castType;
        this.builder = builder;
        this.castTimeZone = castTimeZone;
        SqlType targetType = builder.getType();
        SqlType middleType = Objects.requireNonNullElse(castType, sourceType);
        // An explicit cast differs from an assignment only in that it cuts a string.
        boolean castIsRedundant = middleType.equals(sourceType)
                || (middleType.equals(targetType)
                        && (targetType.kind() == TypeKind.NUMERIC || targetType.getVectorKind() == VectorKind.LONG))
                || (isText(middleType) && isText(sourceType) && middleType.precision() == SqlType.UNSPECIFIED);
        this.parsesAsTarget = castIsRedundant
                && (sourceType.equals(targetType.removeModifiers()) || (isText(sourceType) && isText(targetType)));
        this.castsText = isText(sourceType)
                && middleType.equals(targetType)
                && (targetType.kind() == TypeKind.JSONB || targetType.kind() == TypeKind.UUID);
        this.convertsIntegers = castIsRedundant && isInteger(sourceType) && isInteger(targetType);
    }

    public boolean convertsFrom(SqlType otherSourceType, @Nullable SqlType otherCastType) {
        // Unlike the method of a record, Objects.equals first compares the references.
        return Objects.equals(sourceType, otherSourceType) && Objects.equals(castType, otherCastType);
    }

    /** Appends a value in the text format. {@code timeZone} applies if it names none. */
    public void appendText(byte[] bytes, int offset, int length, ZoneId timeZone) {
        if (parsesAsTarget || castsText) {
            TextFormat.appendValue(bytes, offset, length, builder, timeZone);
        } else if (!convertsIntegers
                || !tryAppendInteger(CanonicalText.parseLong(bytes, offset, offset + length, sourceType, timeZone))) {
            appendValue(TextFormat.parseValue(Utf8.decodeText(bytes, offset, length), sourceType, timeZone));
        }
    }

    public void appendBinary(byte[] bytes, int offset, int length) {
        if (parsesAsTarget) {
            BinaryFormat.appendValue(bytes, offset, length, builder);
        } else if (castsText) {
            TextFormat.appendValue(bytes, offset, length, builder, castTimeZone);
        } else if (!convertsIntegers || !tryAppendInteger(BinaryFormat.parseLong(bytes, offset, length, sourceType))) {
            appendValue(BinaryFormat.parseValue(bytes, offset, length, sourceType));
        }
    }

    public void appendNull() {
        builder.appendNull();
    }

    public void appendValue(@Nullable Object value) {
        SqlType middleType = Objects.requireNonNullElse(castType, sourceType);
        Object middleValue = castValue(value, sourceType, middleType, CastContext.EXPLICIT);
        builder.appendValue(castValue(middleValue, middleType, builder.getType(), CastContext.ASSIGNMENT));
    }

    private @Nullable Object castValue(@Nullable Object value, SqlType from, SqlType to, CastContext context) {
        return Objects.equals(from, to) ? value : Casts.castValue(value, from, to, context, castTimeZone);
    }

    private boolean tryAppendInteger(long value) {
        boolean fits = value != CanonicalText.UNRECOGNIZED
                && Numerics.isInRange(value, builder.getType().kind());
        if (fits) {
            builder.appendLong(value);
        }
        return fits;
    }

    private static boolean isText(SqlType type) {
        return type.kind() == TypeKind.TEXT || type.kind() == TypeKind.VARCHAR;
    }

    private static boolean isInteger(SqlType type) {
        return type.kind() == TypeKind.SMALLINT || type.kind() == TypeKind.INTEGER || type.kind() == TypeKind.BIGINT;
    }
}
