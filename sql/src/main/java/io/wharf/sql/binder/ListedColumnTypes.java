package io.wharf.sql.binder;

import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.sql.ast.ListedRows;
import io.wharf.sql.ast.ListedRows.Kind;
import io.wharf.sql.function.TypeResolution;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Resolves the column types of a VALUES subquery from its {@link ListedRows}, as binding its rows would. */
public final class ListedColumnTypes {
    private ListedColumnTypes() {}

    /** Returns null if the types do not match, or if only the binder can resolve them. */
    public static @Nullable List<SqlType> findCommonTypes(ListedRows rows, List<SqlType> declaredTypes) {
        List<SqlType> commonTypes = new ArrayList<>();

        for (int columnIndex = 0; columnIndex < rows.getColumnCount(); columnIndex++) {
            List<SqlType> types = listDistinctTypes(rows, columnIndex, declaredTypes);
            SqlType type =
                    types == null ? null : TypeResolution.findCommonType(types).orElse(null);
            // The modifiers of these depend on the values, and only the binder validates the labels of an enum.
            if (type == null
                    || type.kind() == TypeKind.CHAR
                    || type.kind() == TypeKind.OID
                    || type.getEnumId() != 0
                    || TextForms.isUnboundedChar(type)) {
                return null;
            }
            commonTypes.add(type);
        }
        return commonTypes;
    }

    private static @Nullable List<SqlType> listDistinctTypes(
            ListedRows rows, int columnIndex, List<SqlType> declaredTypes) {
        List<SqlType> types = new ArrayList<>();
        for (int valueIndex = columnIndex; valueIndex < rows.getValueCount(); valueIndex += rows.getColumnCount()) {
            Kind kind = rows.getKind(valueIndex);
            SqlType type = getLiteralType(kind);
            if (kind == Kind.DEFAULT || kind == Kind.EXPRESSION) {
                return null;
            } else if (kind == Kind.PARAMETER) {
                int index = rows.getParameterIndex(valueIndex);

                type = index < declaredTypes.size() ? declaredTypes.get(index) : type;
            }
            SqlType castType = rows.findCastType(valueIndex);
            type = Objects.requireNonNullElse(castType, type);
            if ((kind != Kind.NULL || castType != null) && !types.contains(type)) {
                types.add(type);
            }
        }
        return types;
    }

    static SqlType getLiteralType(Kind kind) {
        return switch (kind) {
            case BOOLEAN -> SqlType.BOOLEAN;
            case INTEGER -> SqlType.INTEGER;
            case BIGINT -> SqlType.BIGINT;
            case DECIMAL -> SqlType.NUMERIC;
            default -> SqlType.UNKNOWN;
        };
    }
}
