package io.wharf.sql.system;

import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.sql.function.FunctionCatalog;
import io.wharf.sql.plan.Expression;
import java.util.List;
import java.util.Set;

/**
 * Represents {@code int2vector} and {@code oidvector} as array types with modifiers: the precision 0 means that the first
 * subscript is 0, and the scale 0 that the text form separates the elements by spaces.
 */
public final class CatalogVectors {
    private static final Set<String> SUBSCRIPT_FUNCTIONS = Set.of(
            "array_subscript",
            "array_slice",
            "array_lower",
            "array_upper",
            "array_dims",
            "array_position",
            "array_positions",
            "generate_subscripts");

    private CatalogVectors() {}

    public static boolean isVector(SqlType type) {
        return type.kind() == TypeKind.ARRAY && type.scale() == 0;
    }

    /** Returns the type of a cast from {@code source} to {@code target}, which keeps the first subscript of an array. */
    public static SqlType keepLowerBound(SqlType source, SqlType target) {
        return isZeroBased(source) && target.kind() == TypeKind.ARRAY
                ? new SqlType(TypeKind.ARRAY, 0, SqlType.UNSPECIFIED, target.elementType())
                : target;
    }

    /** Returns the name of the variant of the function {@code name} that fits the first subscript of its argument. */
    public static String selectFunction(String name, List<Expression> arguments) {
        if (name.equals("array_subscript")
                && !arguments.isEmpty()
                && arguments.getFirst().type().kind() == TypeKind.NAME) {
            return "wharf_name_subscript";
        }
        return SUBSCRIPT_FUNCTIONS.contains(name)
                        && !arguments.isEmpty()
                        && isZeroBased(arguments.getFirst().type())
                ? name + FunctionCatalog.ZERO_BASED_SUFFIX
                : name;
    }

    public static boolean isZeroBased(SqlType type) {
        return type.kind() == TypeKind.ARRAY && type.precision() == 0;
    }
}
