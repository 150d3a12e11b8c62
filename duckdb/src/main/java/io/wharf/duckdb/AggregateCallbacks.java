package io.wharf.duckdb;

import static io.wharf.duckdb.NativeFunction.AGGREGATE_FUNCTION_ADD_PARAMETER;
import static io.wharf.duckdb.NativeFunction.AGGREGATE_FUNCTION_SET_ERROR;
import static io.wharf.duckdb.NativeFunction.AGGREGATE_FUNCTION_SET_NAME;
import static io.wharf.duckdb.NativeFunction.AGGREGATE_FUNCTION_SET_RETURN_TYPE;
import static io.wharf.duckdb.NativeFunction.CREATE_AGGREGATE_FUNCTION;
import static io.wharf.duckdb.NativeFunction.DATA_CHUNK_GET_SIZE;
import static io.wharf.duckdb.NativeFunction.DATA_CHUNK_GET_VECTOR;
import static io.wharf.duckdb.NativeFunction.DESTROY_AGGREGATE_FUNCTION;
import static io.wharf.duckdb.NativeFunction.REGISTER_AGGREGATE_FUNCTION;
import static io.wharf.duckdb.NativeFunction.VECTOR_ENSURE_VALIDITY_WRITABLE;
import static io.wharf.duckdb.NativeFunction.VECTOR_GET_DATA;
import static io.wharf.duckdb.NativeFunction.VECTOR_GET_VALIDITY;
import static io.wharf.duckdb.NativeFunction.isError;
import static io.wharf.duckdb.NativeLibrary.MEMORY;
import static io.wharf.duckdb.VectorReader.isValid;
import static java.lang.foreign.ValueLayout.JAVA_DOUBLE_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.FloatAggregate;
import io.wharf.data.SqlType;
import java.lang.invoke.MethodHandle;

/** Registers a {@link FloatAggregate} in DuckDB, and serves its calls. DuckDB owns the states, so it can spill them. */
final class AggregateCallbacks {
    private static final MethodHandle SET_FUNCTIONS = NativeLibrary.linkFunction(
            "duckdb_aggregate_function_set_functions", NativeLibrary.describeIntegerFunction(6));

    private final FloatAggregate aggregate;
    private final int stateLength;

    AggregateCallbacks(FloatAggregate aggregate) {
        this.aggregate = aggregate;
        this.stateLength = aggregate.getStateLength();
    }

    void registerFunction(long connection, String name) {
        long function = CREATE_AGGREGATE_FUNCTION.call(0);
        AGGREGATE_FUNCTION_SET_NAME.callWithString(function, name);
        DuckDbTypes.applyToLogicalType(SqlType.DOUBLE, type -> {
            for (int index = 0; index < aggregate.getArgumentCount(); index++) {
                AGGREGATE_FUNCTION_ADD_PARAMETER.call(function, type);
            }
            return AGGREGATE_FUNCTION_SET_RETURN_TYPE.call(function, type);
        });
        setCallbacks(function);
        long status = REGISTER_AGGREGATE_FUNCTION.call(connection, function);
        DESTROY_AGGREGATE_FUNCTION.destroyHandle(function);
        if (isError(status)) {
            throw new WharfException(SqlState.INTERNAL_ERROR, "DuckDB refused to register the aggregate " + name);
        }
    }

    private void setCallbacks(long function) {
        try {
            SET_FUNCTIONS.invoke(
                    function,
                    NativeLibrary.exportCallback((_, _, _) -> (long) stateLength * Double.BYTES),
                    NativeLibrary.exportCallback((_, state, _) -> initializeState(state)),
                    NativeLibrary.exportCallback(
                            (info, chunk, states) -> guardCallback(info, () -> addRows(chunk, states))),
                    NativeLibrary.exportWideCallback((info, sources, targets, count, _) ->
                            guardCallback(info, () -> mergeStates(sources, targets, count))),
                    NativeLibrary.exportWideCallback((info, states, vector, count, offset) ->
                            guardCallback(info, () -> writeResults(states, vector, count, offset))));
        } catch (Throwable failure) {
            throw NativeLibrary.convertFailure(failure);
        }
    }

    private static long guardCallback(long info, Runnable body) {
        return DuckDbErrors.guardCallback(info, AGGREGATE_FUNCTION_SET_ERROR, body);
    }

    private long initializeState(long address) {
        for (long index = 0; index < stateLength; index++) {
            MEMORY.set(JAVA_DOUBLE_UNALIGNED, address + index * Double.BYTES, 0);
        }
        return 0;
    }

    /** {@code states} has one state pointer for each row of {@code chunk}. */
    private void addRows(long chunk, long states) {
        int rowCount = (int) DATA_CHUNK_GET_SIZE.call(chunk);
        long firstVector = DATA_CHUNK_GET_VECTOR.call(chunk, 0);
        long lastVector = DATA_CHUNK_GET_VECTOR.call(chunk, aggregate.getArgumentCount() - 1);
        long firstData = VECTOR_GET_DATA.call(firstVector);
        long lastData = VECTOR_GET_DATA.call(lastVector);
        long firstValidity = VECTOR_GET_VALIDITY.call(firstVector);
        long lastValidity = VECTOR_GET_VALIDITY.call(lastVector);
        double[] state = new double[stateLength];
        int row = 0;
        while (row < rowCount) {
            long address = readLong(states, row);
            readState(address, state);
            do {
                if (isValid(firstValidity, row) && isValid(lastValidity, row)) {
                    aggregate.addRow(state, 0, readDouble(firstData, row), readDouble(lastData, row));
                }
                row++;
            } while (row < rowCount && readLong(states, row) == address);
            writeState(address, state);
        }
    }

    private void mergeStates(long sources, long targets, long count) {
        double[] source = new double[stateLength];
        double[] target = new double[stateLength];
        for (long index = 0; index < count; index++) {
            readState(readLong(sources, index), source);
            readState(readLong(targets, index), target);
            aggregate.mergeState(target, source);
            writeState(readLong(targets, index), target);
        }
    }

    /** Writes the results of {@code count} states to {@code vector}, from the row {@code offset} on. */
    private void writeResults(long states, long vector, long count, long offset) {
        VECTOR_ENSURE_VALIDITY_WRITABLE.call(vector);
        long validity = VECTOR_GET_VALIDITY.call(vector);
        long data = VECTOR_GET_DATA.call(vector);
        double[] state = new double[stateLength];
        for (long row = offset; row < offset + count; row++) {
            readState(readLong(states, row - offset), state);
            Double result = aggregate.computeResult(state, 0);
            if (result == null) {
                long wordIndex = row / Long.SIZE;
                MEMORY.set(
                        JAVA_LONG_UNALIGNED,
                        validity + wordIndex * Long.BYTES,
                        readLong(validity, wordIndex) & ~(1L << row));
            } else {
                MEMORY.set(JAVA_DOUBLE_UNALIGNED, data + row * Double.BYTES, result);
            }
        }
    }

    private static void readState(long address, double[] state) {
        for (int index = 0; index < state.length; index++) {
            state[index] = readDouble(address, index);
        }
    }

    private static void writeState(long address, double[] state) {
        for (int index = 0; index < state.length; index++) {
            MEMORY.set(JAVA_DOUBLE_UNALIGNED, address + (long) index * Double.BYTES, state[index]);
        }
    }

    private static long readLong(long array, long index) {
        return MEMORY.get(JAVA_LONG_UNALIGNED, array + index * Long.BYTES);
    }

    private static double readDouble(long array, long index) {
        return MEMORY.get(JAVA_DOUBLE_UNALIGNED, array + index * Double.BYTES);
    }
}
