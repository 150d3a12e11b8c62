package io.wharf.sql.function;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** One signature of a function. If {@code variadic}, the last parameter may repeat. */
record Overload(
        String name, List<ParameterType> parameters, boolean variadic, ParameterType result, Definition definition) {
    /** The types to which a call's arguments are cast, and the declared result type with its pseudo-type replaced. */
    record Binding(Overload overload, List<SqlType> argumentTypes, SqlType declaredResultType) {
        SqlType deriveResultType(Map<Integer, Object> constants) {
            return overload.definition.deriveResultType(new CallSite(argumentTypes, constants), declaredResultType);
        }

        ScalarFunction createFunction(Map<Integer, Object> constants) {
            return overload.definition.createFunction(
                    overload.name, new CallSite(argumentTypes, constants), deriveResultType(constants));
        }
    }

    ParameterType getParameter(int index) {
        return parameters.get(Math.min(index, parameters.size() - 1));
    }

    boolean acceptsTypes(List<SqlType> types) {
        if (variadic ? types.size() < parameters.size() : types.size() != parameters.size()) {
            return false;
        }
        for (int index = 0; index < types.size(); index++) {
            if (!getParameter(index).acceptsType(types.get(index))) {
                return false;
            }
        }
        return findElementType(types).isPresent();
    }

    Binding bindTypes(List<SqlType> types) {
        if (hasUndeterminedType(types)) {
            throw new WharfException(
                            SqlState.DATATYPE_MISMATCH, "could not determine the type of the argument of " + name)
                    .withHint("Cast the argument to its type.");
        }
        SqlType elementType = findElementType(types).orElseThrow();
        List<SqlType> argumentTypes = new ArrayList<>(types.size());
        for (int index = 0; index < types.size(); index++) {
            argumentTypes.add(bindType(getParameter(index), types.get(index), elementType));
        }
        return new Binding(this, List.copyOf(argumentTypes), bindType(result, SqlType.UNKNOWN, elementType));
    }

    /** Returns whether the first argument is polymorphic and of unknown type, and no other argument determines that type. */
    private boolean hasUndeterminedType(List<SqlType> types) {
        return !types.isEmpty()
                && types.getFirst().kind() == TypeKind.UNKNOWN
                && (getParameter(0).category() == ParameterType.Category.ANYARRAY
                        || (getParameter(0).category() == ParameterType.Category.ANYELEMENT
                                && FunctionCatalog.isWindowFunction(name)))
                && parameters.stream()
                        .skip(1)
                        .allMatch(parameter -> parameter.category() == ParameterType.Category.CONCRETE);
    }

    private static SqlType bindType(ParameterType parameter, SqlType actualType, SqlType elementType) {
        return switch (parameter.category()) {
            case CONCRETE -> TypeResolution.widenType(actualType, Objects.requireNonNull(parameter.concreteType()));
            case ANY, ANYNONARRAY -> actualType.kind() == TypeKind.UNKNOWN ? SqlType.TEXT : actualType;
            case ANYELEMENT -> elementType;
            case ANYARRAY -> SqlType.createArray(elementType);
        };
    }

    /** Returns the type that ANYELEMENT stands for, or empty if the arguments have no common type. */
    private Optional<SqlType> findElementType(List<SqlType> types) {
        List<SqlType> elementTypes = new ArrayList<>();
        boolean needsArray = result.category() == ParameterType.Category.ANYARRAY;
        for (int index = 0; index < types.size(); index++) {
            ParameterType.Category category = getParameter(index).category();
            if (category == ParameterType.Category.ANYELEMENT) {
                elementTypes.add(types.get(index));
            } else if (category == ParameterType.Category.ANYARRAY) {
                elementTypes.add(Objects.requireNonNullElse(types.get(index).elementType(), SqlType.UNKNOWN));
                needsArray = true;
            }
        }
        Optional<SqlType> commonType = TypeResolution.findCommonType(elementTypes);
        return needsArray ? commonType.filter(type -> type.kind() != TypeKind.ARRAY) : commonType;
    }
}
