package io.wharf.duckdb;

import java.lang.foreign.Arena;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.Locale;

/**
 * The functions of DuckDB's C API whose arguments and result are pointers or integers; each constant is the C name
 * without {@code duckdb_}. All are linked with four integer arguments, because the 64-bit calling conventions pass those
 * in registers and a callee ignores the unused ones. The caller narrows a result that is smaller than 64 bits.
 */
enum NativeFunction {
    AGGREGATE_FUNCTION_ADD_PARAMETER,
    AGGREGATE_FUNCTION_SET_DESTRUCTOR,
    AGGREGATE_FUNCTION_SET_ERROR,
    AGGREGATE_FUNCTION_SET_NAME,
    AGGREGATE_FUNCTION_SET_RETURN_TYPE,
    BIND_ADD_RESULT_COLUMN,
    BIND_BLOB,
    BIND_GET_PARAMETER,
    BIND_SET_BIND_DATA,
    BIND_SET_CARDINALITY,
    BIND_SET_ERROR,
    CLIENT_CONTEXT_GET_CONNECTION_ID,
    CLOSE,
    COLUMN_COUNT,
    COLUMN_LOGICAL_TYPE,
    CONNECT,
    CONNECTION_GET_CLIENT_CONTEXT,
    CREATE_AGGREGATE_FUNCTION,
    CREATE_CONFIG,
    CREATE_DECIMAL_TYPE,
    CREATE_LIST_TYPE,
    CREATE_LOGICAL_TYPE,
    CREATE_SCALAR_FUNCTION,
    CREATE_STRUCT_TYPE,
    CREATE_TABLE_FUNCTION,
    DATA_CHUNK_GET_SIZE,
    DATA_CHUNK_GET_VECTOR,
    DATA_CHUNK_SET_SIZE,
    DECIMAL_SCALE,
    DECIMAL_WIDTH,
    DESTROY_AGGREGATE_FUNCTION,
    DESTROY_CLIENT_CONTEXT,
    DESTROY_CONFIG,
    DESTROY_DATA_CHUNK,
    DESTROY_LOGICAL_TYPE,
    DESTROY_PENDING,
    DESTROY_PREPARE,
    DESTROY_RESULT,
    DESTROY_SCALAR_FUNCTION,
    DESTROY_TABLE_FUNCTION,
    DESTROY_VALUE,
    DISCONNECT,
    EXECUTE_PENDING,
    FREE,
    FUNCTION_GET_INIT_DATA,
    FUNCTION_SET_ERROR,
    GET_INT64,
    GET_TYPE_ID,
    INIT_GET_BIND_DATA,
    INIT_GET_COLUMN_COUNT,
    INIT_GET_COLUMN_INDEX,
    INIT_SET_ERROR,
    INIT_SET_INIT_DATA,
    INIT_SET_MAX_THREADS,
    INTERRUPT,
    LIST_TYPE_CHILD_TYPE,
    LIST_VECTOR_GET_CHILD,
    LIST_VECTOR_GET_SIZE,
    OPEN_EXT,
    PENDING_ERROR,
    PENDING_EXECUTE_TASK,
    PENDING_PREPARED,
    PENDING_PREPARED_STREAMING,
    PREPARE,
    PREPARE_ERROR,
    QUERY,
    REGISTER_AGGREGATE_FUNCTION,
    REGISTER_SCALAR_FUNCTION,
    REGISTER_TABLE_FUNCTION,
    RESULT_ERROR,
    SCALAR_FUNCTION_ADD_PARAMETER,
    SCALAR_FUNCTION_GET_BIND_DATA,
    SCALAR_FUNCTION_GET_CLIENT_CONTEXT,
    SCALAR_FUNCTION_GET_EXTRA_INFO,
    SCALAR_FUNCTION_SET_BIND,
    SCALAR_FUNCTION_SET_BIND_DATA,
    SCALAR_FUNCTION_SET_BIND_DATA_COPY,
    SCALAR_FUNCTION_SET_ERROR,
    SCALAR_FUNCTION_SET_EXTRA_INFO,
    SCALAR_FUNCTION_SET_FUNCTION,
    SCALAR_FUNCTION_SET_NAME,
    SCALAR_FUNCTION_SET_RETURN_TYPE,
    SCALAR_FUNCTION_SET_SPECIAL_HANDLING,
    SCALAR_FUNCTION_SET_VOLATILE,
    SET_CONFIG,
    STRUCT_TYPE_CHILD_COUNT,
    STRUCT_TYPE_CHILD_TYPE,
    STRUCT_VECTOR_GET_CHILD,
    TABLE_FUNCTION_ADD_PARAMETER,
    TABLE_FUNCTION_SET_BIND,
    TABLE_FUNCTION_SET_FUNCTION,
    TABLE_FUNCTION_SET_INIT,
    TABLE_FUNCTION_SET_NAME,
    TABLE_FUNCTION_SUPPORTS_PROJECTION_PUSHDOWN,
    // At the memory limit, these return an error. Their equivalents in version 1 throw, which aborts the process.
    V2_ARENA_ALLOCATE,
    V2_VECTOR_GET_ARENA,
    V2_VECTOR_SET_SIZE,

    VECTOR_ENSURE_VALIDITY_WRITABLE,
    VECTOR_GET_DATA,
    VECTOR_GET_VALIDITY;

    /** The row capacity of a data chunk: DuckDB's {@code STANDARD_VECTOR_SIZE}. */
    static final int CHUNK_CAPACITY = 2048;

    @SuppressWarnings("ImmutableEnumChecker") // A method handle is immutable, but is not annotated as such.
    private final MethodHandle handle = NativeLibrary.linkFunction(
            "duckdb_" + name().toLowerCase(Locale.ROOT), NativeLibrary.describeIntegerFunction(4));

    /** Returns whether a {@code duckdb_state} result is {@code DuckDBError}. */
    static boolean isError(long state) {
        return (int) state != 0;
    }

    long call(long first) {
        return call(first, 0, 0, 0);
    }

    long call(long first, long second) {
        return call(first, second, 0, 0);
    }

    long call(long first, long second, long third) {
        return call(first, second, third, 0);
    }

    long call(long first, long second, long third, long fourth) {
        try {
            return (long) handle.invokeExact(first, second, third, fourth);
        } catch (Throwable failure) {
            throw NativeLibrary.convertFailure(failure);
        }
    }

    /** Calls a function whose arguments are a handle and a C string. */
    long callWithString(long nativeHandle, String text) {
        try (Arena arena = Arena.ofConfined()) {
            return call(nativeHandle, arena.allocateFrom(text).address());
        }
    }

    /** Calls a destructor, which takes the address of the handle. */
    void destroyHandle(long nativeHandle) {
        try (Arena arena = Arena.ofConfined()) {
            call(arena.allocateFrom(ValueLayout.JAVA_LONG, nativeHandle).address());
        }
    }
}
