package io.wharf.sql.function;

import io.wharf.data.CastContext;
import io.wharf.data.Casts;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import java.util.List;
import java.util.Optional;

/** PostgreSQL's rules for the type of CASE, COALESCE, UNION, VALUES and similar constructs. */
public final class TypeResolution {
    private TypeResolution() {}

    /**
     * Returns the type to which all of {@code types} can be cast implicitly; text if all are UNKNOWN. The result has
     * modifiers only if they change no value: numerics of different scales, for example, have no common scale.
     */
    public static Optional<SqlType> findCommonType(List<SqlType> types) {
        List<SqlType> knownTypes =
                types.stream().filter(type -> type.kind() != TypeKind.UNKNOWN).toList();
        if (knownTypes.isEmpty()) {
            return Optional.of(SqlType.TEXT);
        }
        SqlType candidate = knownTypes.getFirst();
        for (SqlType type : knownTypes) {
            if (TypeCategory.of(type) != TypeCategory.of(candidate)) {
                return Optional.empty();
            }
            if (!TypeCategory.isPreferred(candidate)
                    && isImplicitlyCastable(candidate, type)
                    && !isImplicitlyCastable(type, candidate)) {
                candidate = type;
            }
        }
        SqlType commonType = knownTypes.size() < types.size() ? removeModifiers(candidate) : candidate;
        for (SqlType type : knownTypes) {
            if (!isImplicitlyCastable(type, candidate)) {
                return Optional.empty();
            }
            commonType = mergeModifiers(commonType, widenType(type, candidate));
        }
        return Optional.of(commonType);
    }

    /**
     * Returns the type of {@code target}'s kind that holds every value of {@code source} unchanged, with the tightest
     * known modifiers: an integer becomes numeric(10,0).
     */
    public static SqlType widenType(SqlType source, SqlType target) {
        if (source.elementType() != null && target.elementType() != null) {
            return SqlType.createArray(widenType(source.elementType(), target.elementType()));
        }
        if (source.kind() == target.kind()) {
            return source;
        }
        return target.kind() == TypeKind.NUMERIC ? NumericTypes.findExactType(source) : removeModifiers(target);
    }

    static boolean isImplicitlyCastable(SqlType source, SqlType target) {
        return source.isSameType(target)
                || Casts.findCastContext(source, target).orElse(CastContext.EXPLICIT) == CastContext.IMPLICIT;
    }

    private static SqlType removeModifiers(SqlType type) {
        return type.name() != null
                ? type
                : type.elementType() == null
                        ? SqlType.of(type.kind())
                        : SqlType.createArray(removeModifiers(type.elementType()));
    }

    private static SqlType mergeModifiers(SqlType first, SqlType second) {
        if (first.equals(second)) {
            return first;
        }
        if (first.elementType() != null && second.elementType() != null) {
            return SqlType.createArray(mergeModifiers(first.elementType(), second.elementType()));
        }
        if (first.scale() != SqlType.UNSPECIFIED && first.scale() == second.scale()) {
            return first.precision() > second.precision() ? first : second;
        }
        return removeModifiers(first);
    }
}
