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
import java.util.Arrays;
import java.util.Objects;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;

/** Maps Wharf's types to DuckDB's. */
public final class DuckDbTypes {
    /** The type of the field {@code value} of an unconstrained numeric: see {@link NumericFields}. */
    public static final SqlType UNCONSTRAINED_NUMERIC_VALUE = SqlType.createNumeric(38, 20);

    private DuckDbTypes() {}

    /** Returns the DuckDB SQL for the type that represents {@code type}. */
    public static String formatType(SqlType type) {
        PhysicalType physicalType = PhysicalType.of(type);
        return switch (physicalType) {
            case DECIMAL -> "DECIMAL(" + type.precision() + "," + type.scale() + ")";
            case STRUCT ->
                "STRUCT(\"value\" " + formatType(UNCONSTRAINED_NUMERIC_VALUE) + ", excess VARCHAR, scale SMALLINT)";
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
        boolean matches = (int) GET_TYPE_ID.call(logicalType) == physicalType.getTypeId()
                && switch (physicalType) {
                    case DECIMAL ->
                        (byte) DECIMAL_WIDTH.call(logicalType) == type.precision()
                                && (byte) DECIMAL_SCALE.call(logicalType) == type.scale();
                    case STRUCT ->
                        STRUCT_TYPE_CHILD_COUNT.call(logicalType) == NumericFields.TYPES.size()
                                && IntStream.range(0, NumericFields.TYPES.size())
                                        .allMatch(index -> matchLogicalType(
                                                STRUCT_TYPE_CHILD_TYPE.call(logicalType, index),
                                                NumericFields.TYPES.get(index)));
                    case LIST -> matchLogicalType(LIST_TYPE_CHILD_TYPE.call(logicalType), getElementType(type));
                    default -> true;
                };
        DESTROY_LOGICAL_TYPE.destroyHandle(logicalType);
        return matches;
    }

    private static long createUnconstrainedNumericType() {
        long[] fieldTypes = NumericFields.TYPES.stream()
                .mapToLong(DuckDbTypes::createLogicalType)
                .toArray();
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment types = arena.allocateFrom(ValueLayout.JAVA_LONG, fieldTypes);
            MemorySegment names = arena.allocateFrom(
                    ValueLayout.JAVA_LONG,
                    arena.allocateFrom("value").address(),
                    arena.allocateFrom("excess").address(),
                    arena.allocateFrom("scale").address());
            return CREATE_STRUCT_TYPE.call(types.address(), names.address(), fieldTypes.length);
        } finally {
            Arrays.stream(fieldTypes).forEach(DESTROY_LOGICAL_TYPE::destroyHandle);
        }
    }
}
