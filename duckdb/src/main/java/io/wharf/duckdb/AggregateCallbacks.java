package io.wharf.duckdb;

import static io.wharf.duckdb.NativeFunction.AGGREGATE_FUNCTION_ADD_PARAMETER;
import static io.wharf.duckdb.NativeFunction.AGGREGATE_FUNCTION_SET_DESTRUCTOR;
import static io.wharf.duckdb.NativeFunction.AGGREGATE_FUNCTION_SET_ERROR;
import static io.wharf.duckdb.NativeFunction.AGGREGATE_FUNCTION_SET_NAME;
import static io.wharf.duckdb.NativeFunction.AGGREGATE_FUNCTION_SET_RETURN_TYPE;
import static io.wharf.duckdb.NativeFunction.CREATE_AGGREGATE_FUNCTION;
import static io.wharf.duckdb.NativeFunction.DESTROY_AGGREGATE_FUNCTION;
import static io.wharf.duckdb.NativeFunction.REGISTER_AGGREGATE_FUNCTION;
import static io.wharf.duckdb.NativeFunction.VECTOR_ENSURE_VALIDITY_WRITABLE;
import static io.wharf.duckdb.NativeFunction.VECTOR_GET_VALIDITY;
import static io.wharf.duckdb.NativeFunction.isError;
import static io.wharf.duckdb.NativeLibrary.MEMORY;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import java.lang.invoke.MethodHandle;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Registers an aggregate in DuckDB, and serves its calls. A state is a fixed number of 64-bit words, initially 0. DuckDB owns the states,
 * so it can move and spill them.
 */
abstract class AggregateCallbacks {
    private static final MethodHandle SET_FUNCTIONS = NativeLibrary.linkFunction(
            "duckdb_aggregate_function_set_functions", NativeLibrary.describeIntegerFunction(6));

    private final List<SqlType> argumentTypes;
    private final SqlType resultType;
    private final int stateLength;

    AggregateCallbacks(List<SqlType> argumentTypes, SqlType resultType, int stateLength) {
        this.argumentTypes = argumentTypes;
        this.resultType = resultType;
        this.stateLength = stateLength;
    }

    /** {@code states} has one state pointer for each row of {@code chunk}. */
    abstract void addRows(long chunk, long states);

    /** Adds the rows of the state {@code source}, which other threads may be reading, to the state {@code target}. */
    abstract void mergeState(long source, long target);

    /** Writes the results of {@code count} states to {@code vector}, from the row {@code offset} on. */
    abstract void writeResults(long states, long vector, int count, int offset);

    /** Returns the action that frees the Java objects of a state, or null if states refer to none. It must not throw. */
    @Nullable
    LongConsumer findDestructor() {
        return null;
    }

    final void registerFunction(long connection, String name) {
        long function = CREATE_AGGREGATE_FUNCTION.call(0);
        AGGREGATE_FUNCTION_SET_NAME.callWithString(function, name);
        for (SqlType argumentType : argumentTypes) {
            DuckDbTypes.applyToLogicalType(argumentType, type -> AGGREGATE_FUNCTION_ADD_PARAMETER.call(function, type));
        }
        DuckDbTypes.applyToLogicalType(resultType, type -> AGGREGATE_FUNCTION_SET_RETURN_TYPE.call(function, type));
        setCallbacks(function);
        LongConsumer destructor = findDestructor();
        if (destructor != null) {
            AGGREGATE_FUNCTION_SET_DESTRUCTOR.call(function, NativeLibrary.exportCallback((states, count, _) -> {
                for (long index = 0; index < count; index++) {
                    destructor.accept(readLong(states, index));
                }
                return 0;
            }));
        }
        long status = REGISTER_AGGREGATE_FUNCTION.call(connection, function);
        DESTROY_AGGREGATE_FUNCTION.destroyHandle(function);
        if (isError(status)) {
            throw new WharfException(SqlState.INTERNAL_ERROR, "DuckDB refused to register the aggregate " + name);
        }
    }

    private void setCallbacks(long function) {
        long getSize = NativeLibrary.exportCallback((_, _, _) -> (long) stateLength * Long.BYTES);
        long initialize = NativeLibrary.exportCallback((_, state, _) -> initializeState(state));
        long update = NativeLibrary.exportCallback(
                (info, chunk, states) -> guardCallback(info, () -> addRows(chunk, states)));
        long combine = NativeLibrary.exportWideCallback(
                (info, sources, targets, count, _) -> guardCallback(info, () -> mergeStates(sources, targets, count)));
        long finish = NativeLibrary.exportWideCallback((info, states, vector, count, offset) ->
                guardCallback(info, () -> writeResults(states, vector, (int) count, (int) offset)));
        try {
            SET_FUNCTIONS.invoke(function, getSize, initialize, update, combine, finish);
        } catch (Throwable failure) {
            throw NativeLibrary.convertFailure(failure);
        }
    }

    private static long guardCallback(long info, Runnable body) {
        return DuckDbErrors.guardCallback(info, AGGREGATE_FUNCTION_SET_ERROR, body);
    }

    private long initializeState(long state) {
        for (int index = 0; index < stateLength; index++) {
            writeLong(state, index, 0);
        }
        return 0;
    }

    private void mergeStates(long sources, long targets, long count) {
        for (long index = 0; index < count; index++) {
            mergeState(readLong(sources, index), readLong(targets, index));
        }
    }

    static void writeNull(long vector, int row) {
        VECTOR_ENSURE_VALIDITY_WRITABLE.call(vector);
        long validity = VECTOR_GET_VALIDITY.call(vector);
        writeLong(validity, row / Long.SIZE, readLong(validity, row / Long.SIZE) & ~(1L << row));
    }

    static long readLong(long array, long index) {
        return MEMORY.get(JAVA_LONG_UNALIGNED, array + index * Long.BYTES);
    }

    static void writeLong(long array, long index, long value) {
        MEMORY.set(JAVA_LONG_UNALIGNED, array + index * Long.BYTES, value);
    }
}
