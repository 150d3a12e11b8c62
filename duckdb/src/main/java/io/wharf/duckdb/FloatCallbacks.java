package io.wharf.duckdb;

import static io.wharf.duckdb.NativeFunction.DATA_CHUNK_GET_SIZE;
import static io.wharf.duckdb.NativeFunction.DATA_CHUNK_GET_VECTOR;
import static io.wharf.duckdb.NativeFunction.VECTOR_GET_DATA;
import static io.wharf.duckdb.NativeFunction.VECTOR_GET_VALIDITY;
import static io.wharf.duckdb.NativeLibrary.MEMORY;
import static io.wharf.duckdb.VectorReader.isValid;
import static java.lang.foreign.ValueLayout.JAVA_DOUBLE_UNALIGNED;

import io.wharf.data.FloatAggregate;
import io.wharf.data.SqlType;
import java.util.Collections;

/** Runs a {@link FloatAggregate} in DuckDB. */
final class FloatCallbacks extends AggregateCallbacks {
    private final FloatAggregate aggregate;

    FloatCallbacks(FloatAggregate aggregate) {
        super(
                Collections.nCopies(aggregate.getArgumentCount(), SqlType.DOUBLE),
                SqlType.DOUBLE,
                aggregate.getStateLength());
        this.aggregate = aggregate;
    }

    @Override
    void addRows(long chunk, long states) {
        int rowCount = (int) DATA_CHUNK_GET_SIZE.call(chunk);
        long firstVector = DATA_CHUNK_GET_VECTOR.call(chunk, 0);
        long lastVector = DATA_CHUNK_GET_VECTOR.call(chunk, aggregate.getArgumentCount() - 1);
        long firstData = VECTOR_GET_DATA.call(firstVector);
        long lastData = VECTOR_GET_DATA.call(lastVector);
        long firstValidity = VECTOR_GET_VALIDITY.call(firstVector);
        long lastValidity = VECTOR_GET_VALIDITY.call(lastVector);
        double[] state = new double[aggregate.getStateLength()];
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

    @Override
    void mergeState(long source, long target) {
        double[] sourceState = new double[aggregate.getStateLength()];
        double[] targetState = new double[aggregate.getStateLength()];
        readState(source, sourceState);
        readState(target, targetState);
        aggregate.mergeState(targetState, sourceState);
        writeState(target, targetState);
    }

    @Override
    void writeResults(long states, long vector, int count, int offset) {
        long data = VectorLayout.getValueAddress(vector, SqlType.DOUBLE, offset);
        double[] state = new double[aggregate.getStateLength()];
        for (int index = 0; index < count; index++) {
            readState(readLong(states, index), state);
            Double result = aggregate.computeResult(state, 0);
            if (result == null) {
                writeNull(vector, offset + index);
            } else {
                MEMORY.set(JAVA_DOUBLE_UNALIGNED, data + (long) index * Double.BYTES, result);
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

    private static double readDouble(long array, long index) {
        return MEMORY.get(JAVA_DOUBLE_UNALIGNED, array + index * Double.BYTES);
    }
}
