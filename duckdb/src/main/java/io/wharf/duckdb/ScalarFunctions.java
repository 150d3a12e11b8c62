package io.wharf.duckdb;

import static io.wharf.duckdb.NativeFunction.CLIENT_CONTEXT_GET_CONNECTION_ID;
import static io.wharf.duckdb.NativeFunction.CREATE_SCALAR_FUNCTION;
import static io.wharf.duckdb.NativeFunction.DATA_CHUNK_GET_SIZE;
import static io.wharf.duckdb.NativeFunction.DESTROY_CLIENT_CONTEXT;
import static io.wharf.duckdb.NativeFunction.DESTROY_SCALAR_FUNCTION;
import static io.wharf.duckdb.NativeFunction.REGISTER_SCALAR_FUNCTION;
import static io.wharf.duckdb.NativeFunction.SCALAR_FUNCTION_ADD_PARAMETER;
import static io.wharf.duckdb.NativeFunction.SCALAR_FUNCTION_GET_BIND_DATA;
import static io.wharf.duckdb.NativeFunction.SCALAR_FUNCTION_GET_CLIENT_CONTEXT;
import static io.wharf.duckdb.NativeFunction.SCALAR_FUNCTION_GET_EXTRA_INFO;
import static io.wharf.duckdb.NativeFunction.SCALAR_FUNCTION_SET_BIND;
import static io.wharf.duckdb.NativeFunction.SCALAR_FUNCTION_SET_BIND_DATA;
import static io.wharf.duckdb.NativeFunction.SCALAR_FUNCTION_SET_BIND_DATA_COPY;
import static io.wharf.duckdb.NativeFunction.SCALAR_FUNCTION_SET_ERROR;
import static io.wharf.duckdb.NativeFunction.SCALAR_FUNCTION_SET_EXTRA_INFO;
import static io.wharf.duckdb.NativeFunction.SCALAR_FUNCTION_SET_FUNCTION;
import static io.wharf.duckdb.NativeFunction.SCALAR_FUNCTION_SET_NAME;
import static io.wharf.duckdb.NativeFunction.SCALAR_FUNCTION_SET_RETURN_TYPE;
import static io.wharf.duckdb.NativeFunction.SCALAR_FUNCTION_SET_SPECIAL_HANDLING;
import static io.wharf.duckdb.NativeFunction.SCALAR_FUNCTION_SET_VOLATILE;
import static io.wharf.duckdb.NativeFunction.isError;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Registers Java functions in DuckDB, and serves their calls. A call's bind data is its connection id plus one. */
final class ScalarFunctions {
    /** A {@link VectorFunction} that reads its arguments from the data chunk itself, from the row index {@code start}. */
    @FunctionalInterface
    interface ChunkFunction {
        ColumnVector apply(long chunk, int start, @Nullable Object context);
    }

    /** @param findContext returns the function context of a connection id */
    record Definition(
            List<SqlType> argumentTypes,
            SqlType resultType,
            ChunkFunction function,
            LongFunction<@Nullable Object> findContext) {}

    /** DuckDB's memory limit does not cover the vectors of an expression. */
    private static final long MAX_RESULT_BYTES = 1L << 30;

    private static final HandleTable<Definition> DEFINITIONS = new HandleTable<>();
    private static final long IDENTITY_CALLBACK = NativeLibrary.exportCallback((bindData, _, _) -> bindData);
    private static final long BIND_CALLBACK = NativeLibrary.exportCallback((info, _, _) -> bindCall(info));
    private static final long EXECUTE_CALLBACK = NativeLibrary.exportCallback((info, input, output) ->
            DuckDbErrors.guardCallback(info, SCALAR_FUNCTION_SET_ERROR, () -> executeCall(info, input, output)));
    private static final long DESTROY_CALLBACK = NativeLibrary.exportCallback((handle, _, _) -> {
        DEFINITIONS.removeEntry(handle);
        return 0;
    });

    private ScalarFunctions() {}

    static void registerFunction(long connection, String name, Definition definition, boolean isVolatile) {
        long function = CREATE_SCALAR_FUNCTION.call(0);
        SCALAR_FUNCTION_SET_NAME.callWithString(function, name);
        for (SqlType argumentType : definition.argumentTypes()) {
            DuckDbTypes.applyToLogicalType(argumentType, type -> SCALAR_FUNCTION_ADD_PARAMETER.call(function, type));
        }
        DuckDbTypes.applyToLogicalType(
                definition.resultType(), type -> SCALAR_FUNCTION_SET_RETURN_TYPE.call(function, type));
        SCALAR_FUNCTION_SET_SPECIAL_HANDLING.call(function);
        if (isVolatile) {
            SCALAR_FUNCTION_SET_VOLATILE.call(function);
        }
        SCALAR_FUNCTION_SET_EXTRA_INFO.call(function, DEFINITIONS.addEntry(definition), DESTROY_CALLBACK);
        SCALAR_FUNCTION_SET_BIND.call(function, BIND_CALLBACK);
        SCALAR_FUNCTION_SET_FUNCTION.call(function, EXECUTE_CALLBACK);
        long state = REGISTER_SCALAR_FUNCTION.call(connection, function);
        DESTROY_SCALAR_FUNCTION.destroyHandle(function);
        if (isError(state)) {
            throw new WharfException(SqlState.INTERNAL_ERROR, "DuckDB refused to register the function " + name);
        }
    }

    /** Returns the id of the connection whose client context {@code getContext} yields for {@code source}. */
    static long getConnectionId(NativeFunction getContext, long source) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment context = arena.allocate(ValueLayout.JAVA_LONG);
            getContext.call(source, context.address());
            long connectionId = CLIENT_CONTEXT_GET_CONNECTION_ID.call(context.get(ValueLayout.JAVA_LONG, 0));
            DESTROY_CLIENT_CONTEXT.call(context.address());
            return connectionId;
        }
    }

    private static long bindCall(long info) {
        SCALAR_FUNCTION_SET_BIND_DATA.call(info, getConnectionId(SCALAR_FUNCTION_GET_CLIENT_CONTEXT, info) + 1);
        return SCALAR_FUNCTION_SET_BIND_DATA_COPY.call(info, IDENTITY_CALLBACK);
    }

    private static void executeCall(long info, long input, long output) {
        Definition definition = DEFINITIONS.getEntry(SCALAR_FUNCTION_GET_EXTRA_INFO.call(info));
        Object context = definition.findContext().apply(SCALAR_FUNCTION_GET_BIND_DATA.call(info) - 1);
        int rowCount = (int) DATA_CHUNK_GET_SIZE.call(input);
        long sizeBytes = 0;
        for (int start = 0; start < rowCount; ) {
            ColumnVector values = definition.function().apply(input, start, context);
            int count = Math.clamp(values.size(), 1, rowCount - start);
            VectorWriter.writeRange(output, start, definition.resultType(), values, 0, count);
            start += count;
            sizeBytes += start < rowCount ? values.getSizeBytes() : 0;
            if (sizeBytes > MAX_RESULT_BYTES) {
                throw new WharfException(
                        SqlState.OUT_OF_MEMORY,
                        "the values of a function for %d rows exceed %d MiB"
                                .formatted(rowCount, MAX_RESULT_BYTES >> 20));
            }
        }
    }
}
