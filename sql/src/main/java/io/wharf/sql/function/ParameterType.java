package io.wharf.sql.function;

import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A type in a function signature: a concrete type or one of PostgreSQL's pseudo-types.
 *
 * @param concreteType present if {@code category} is CONCRETE
 */
record ParameterType(Category category, @Nullable SqlType concreteType) {
    enum Category {
        CONCRETE,
        /** Any type, independent of the other arguments. */
        ANY,
        /** Any type but an array, independent of the other arguments. */
        ANYNONARRAY,
        /** The common type of all ANYELEMENT arguments and of the elements of all ANYARRAY arguments. */
        ANYELEMENT,
        ANYARRAY
    }

    /** Parses a {@code pg_type} name, such a name followed by {@code []}, or the name of a pseudo-type. */
    static ParameterType parseType(String text) {
        if (text.startsWith("any")) {
            return new ParameterType(Category.valueOf(text.toUpperCase(Locale.ROOT)), null);
        }
        return new ParameterType(Category.CONCRETE, parseConcreteType(text));
    }

    private static SqlType parseConcreteType(String text) {
        if (text.endsWith("[]")) {
            return SqlType.createArray(parseConcreteType(text.substring(0, text.length() - 2)));
        }
        for (TypeKind kind : TypeKind.values()) {
            if (kind.getCatalogName().equals(text)) {
                return SqlType.of(kind);
            }
        }
        throw new IllegalArgumentException("unknown type name " + text);
    }

    /** Returns whether an argument of {@code type} can be cast to this type implicitly. */
    boolean acceptsType(SqlType type) {
        if (type.kind() == TypeKind.UNKNOWN) {
            return true;
        }
        return switch (category) {
            case CONCRETE -> TypeResolution.isImplicitlyCastable(type, Objects.requireNonNull(concreteType));
            case ANY, ANYELEMENT -> true;
            case ANYNONARRAY -> type.kind() != TypeKind.ARRAY;
            case ANYARRAY -> type.kind() == TypeKind.ARRAY;
        };
    }

    boolean matchesExactly(SqlType type) {
        return concreteType != null && concreteType.isSameType(type);
    }

    long getOid() {
        return concreteType != null
                ? concreteType.getOid()
                : PseudoType.valueOf(category.name()).getOid();
    }

    TypeCategory getTypeCategory() {
        return concreteType == null ? TypeCategory.PSEUDO : TypeCategory.of(concreteType);
    }

    boolean isPreferred() {
        return concreteType != null && TypeCategory.isPreferred(concreteType);
    }
}
