package io.wharf.duckdb;

import static io.wharf.duckdb.NativeFunction.CREATE_DECIMAL_TYPE;
import static io.wharf.duckdb.NativeFunction.CREATE_LIST_TYPE;
import static io.wharf.duckdb.NativeFunction.CREATE_LOGICAL_TYPE;
import static io.wharf.duckdb.NativeFunction.CREATE_STRUCT_TYPE;
import static io.wharf.duckdb.NativeFunction.DECIMAL_SCALE;
import static io.wharf.duckdb.NativeFunction.DECIMAL_WIDTH;
import static io.wharf.duckdb.NativeFunction.DESTROY_LOGICAL_TYPE;
import static io.wharf.duckdb.NativeFunction.GET_TYPE_ID;
import static io.wharf.duckdb.NativeFunction.LIST_TYPE_CHILD_TYPE;
import static io.wharf.duckdb.NativeFunction.STRUCT_TYPE_CHILD_COUNT;
import static io.wharf.duckdb.NativeFunction.STRUCT_TYPE_CHILD_TYPE;

import io.wharf.data.SqlType;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Objects;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;

/** Maps Wharf's types to DuckDB's. */
public final class DuckDbTypes {
    /** The type of the field {@code value} of an unconstrained numeric; the field {@code scale} is its display scale. */
    public static final SqlType UNCONSTRAINED_NUMERIC_VALUE = SqlType.createNumeric(38, 20);

    private DuckDbTypes() {}

    /** Returns the DuckDB SQL for the type that represents {@code type}. */
    public static String formatType(SqlType type) {
        PhysicalType physicalType = PhysicalType.of(type);
        return switch (physicalType) {
            case DECIMAL -> "DECIMAL(" + type.precision() + "," + type.scale() + ")";
            case STRUCT -> "STRUCT(\"value\" " + formatType(UNCONSTRAINED_NUMERIC_VALUE) + ", scale UTINYINT)";
            case LIST -> formatType(getElementType(type)) + "[]";
            default -> physicalType.name();
        };
    }

    /** Returns a DuckDB string literal. */
    public static String quoteString(String text) {
        return "'" + text.replace("'", "''") + "'";
    }

    /** Returns a quoted DuckDB identifier. */
    public static String quoteIdentifier(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }

    static SqlType getElementType(SqlType arrayType) {
        return Objects.requireNonNull(arrayType.elementType());
    }

    /** Returns a new {@code duckdb_logical_type}, which the caller destroys. */
    static long createLogicalType(SqlType type) {
        PhysicalType physicalType = PhysicalType.of(type);
        return switch (physicalType) {
            case DECIMAL -> CREATE_DECIMAL_TYPE.call(type.precision(), type.scale());
            case STRUCT -> createUnconstrainedNumericType();
            case LIST -> applyToLogicalType(getElementType(type), CREATE_LIST_TYPE::call);
            default -> CREATE_LOGICAL_TYPE.call(physicalType.getTypeId());
        };
    }

    /** Calls {@code function} with a temporary {@code duckdb_logical_type}. */
    static long applyToLogicalType(SqlType type, LongUnaryOperator function) {
        long logicalType = createLogicalType(type);
        try {
            return function.applyAsLong(logicalType);
        } finally {
            DESTROY_LOGICAL_TYPE.destroyHandle(logicalType);
        }
    }

    /** Returns whether vectors of {@code logicalType} have the layout of {@code type}, and destroys the former. */
    static boolean matchLogicalType(long logicalType, SqlType type) {
        PhysicalType physicalType = PhysicalType.of(type);
        return testLogicalType(logicalType, physicalType, handle -> switch (physicalType) {
            case DECIMAL ->
                (byte) DECIMAL_WIDTH.call(handle) == type.precision()
                        && (byte) DECIMAL_SCALE.call(handle) == type.scale();
            case STRUCT ->
                STRUCT_TYPE_CHILD_COUNT.call(handle) == 2
                        && matchLogicalType(STRUCT_TYPE_CHILD_TYPE.call(handle, 0), UNCONSTRAINED_NUMERIC_VALUE)
                        && testLogicalType(STRUCT_TYPE_CHILD_TYPE.call(handle, 1), PhysicalType.UTINYINT, _ -> true);
            case LIST -> matchLogicalType(LIST_TYPE_CHILD_TYPE.call(handle), getElementType(type));
            default -> true;
        });
    }

    private static boolean testLogicalType(long logicalType, PhysicalType expected, LongPredicate testModifiers) {
        boolean matches =
                (int) GET_TYPE_ID.call(logicalType) == expected.getTypeId() && testModifiers.test(logicalType);
        DESTROY_LOGICAL_TYPE.destroyHandle(logicalType);
        return matches;
    }

    private static long createUnconstrainedNumericType() {
        long valueType = createLogicalType(UNCONSTRAINED_NUMERIC_VALUE);
        long scaleType = CREATE_LOGICAL_TYPE.call(PhysicalType.UTINYINT.getTypeId());
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment types = arena.allocateFrom(ValueLayout.JAVA_LONG, valueType, scaleType);
            MemorySegment names = arena.allocateFrom(
                    ValueLayout.JAVA_LONG,
                    arena.allocateFrom("value").address(),
                    arena.allocateFrom("scale").address());
            return CREATE_STRUCT_TYPE.call(types.address(), names.address(), 2);
        } finally {
            DESTROY_LOGICAL_TYPE.destroyHandle(valueType);
            DESTROY_LOGICAL_TYPE.destroyHandle(scaleType);
        }
    }
}
