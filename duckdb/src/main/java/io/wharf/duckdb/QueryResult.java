package io.wharf.duckdb;

import static io.wharf.duckdb.NativeFunction.COLUMN_COUNT;
import static io.wharf.duckdb.NativeFunction.COLUMN_LOGICAL_TYPE;
import static io.wharf.duckdb.NativeFunction.DATA_CHUNK_GET_SIZE;
import static io.wharf.duckdb.NativeFunction.DESTROY_DATA_CHUNK;
import static io.wharf.duckdb.NativeFunction.DESTROY_RESULT;
import static io.wharf.duckdb.NativeFunction.RESULT_ERROR;
import static io.wharf.duckdb.NativeFunction.isError;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.vector.BatchQueue;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.lang.ref.Reference;
import java.util.List;
import java.util.function.LongToIntFunction;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** A {@code duckdb_result}, read as a stream. Several chunks are fetched at a time to amortize the thread handoff. */
final class QueryResult implements RowStream {
    private static final int CHUNKS_PER_FETCH = 16;
    private static final long BYTES_PER_FETCH = 1L << 20;
    private static final MemoryLayout LAYOUT =
            MemoryLayout.structLayout(MemoryLayout.sequenceLayout(6, ValueLayout.JAVA_LONG));
    private static final MethodHandle FETCH_CHUNK =
            NativeLibrary.linkFunction("duckdb_fetch_chunk", FunctionDescriptor.of(ValueLayout.JAVA_LONG, LAYOUT));

    private final MemorySegment result = Arena.ofAuto().allocate(LAYOUT);
    private final BatchQueue fetched = new BatchQueue(List.of());
    private final List<SqlType> types;
    private final NativeThreads threads;
    private long currentChunk;
    private int consumedRowCount;
    private boolean destroyed;

    QueryResult(List<SqlType> types, NativeThreads threads) {
        this.types = types;
        this.threads = threads;
    }

    /** Calls {@code execute} with the address of the result, and throws the error if the state that it returns is one. */
    void fillResult(LongUnaryOperator execute) {
        if (isError(execute.applyAsLong(result.address()))) {
            WharfException exception = DuckDbErrors.convertError(RESULT_ERROR.call(result.address()));
            destroyResult();
            throw exception;
        }
    }

    /** Guards the memory accesses of {@link VectorReader}. */
    void checkColumnTypes() {
        long columnCount = COLUMN_COUNT.call(result.address());
        for (int columnIndex = 0; columnIndex < types.size(); columnIndex++) {
            SqlType type = types.get(columnIndex);
            if (columnIndex >= columnCount
                    || !DuckDbTypes.matchLogicalType(COLUMN_LOGICAL_TYPE.call(result.address(), columnIndex), type)) {
                destroyResult();
                throw new WharfException(
                        SqlState.INTERNAL_ERROR,
                        "result column " + columnIndex + " does not have the DuckDB type "
                                + DuckDbTypes.formatType(type));
            }
        }
    }

    @Override
    public @Nullable RowBatch readBatch() {
        if (fetched.getBatchCount() == 0 && !destroyed) {
            threads.runBlocking(this::fetchBatches);
        }
        return fetched.readBatch();
    }

    @Override
    public long getBufferedBytes() {
        return fetched.getBufferedBytes();
    }

    @Override
    public void close() {
        fetched.close();
        destroyResult();
    }

    boolean isExhausted() {
        return destroyed;
    }

    void fetchBatches() {
        boolean hasMore = true;
        while (hasMore && fetched.getBatchCount() < CHUNKS_PER_FETCH && fetched.getBufferedBytes() < BYTES_PER_FETCH) {
            hasMore = consumeRows(chunk -> {
                RowBatch batch = VectorReader.readChunk(chunk, types, consumedRowCount);
                fetched.addBatch(batch);
                return batch.rowCount();
            });
        }
    }

    /**
     * Passes the next {@code duckdb_data_chunk} to {@code consumer}, or returns false. The consumer returns a row count, and gets
     * the same chunk until it has consumed all rows. A failure closes the result.
     */
    private boolean consumeRows(LongToIntFunction consumer) {
        try {
            if (currentChunk == 0) {
                currentChunk = (long) FETCH_CHUNK.invokeExact(result);
            }
            if (currentChunk == 0) {
                long message = RESULT_ERROR.call(result.address());
                if (message != 0) {
                    throw DuckDbErrors.convertError(message);
                }
                destroyResult();
                return false;
            }
            consumedRowCount += consumer.applyAsInt(currentChunk);
            if (consumedRowCount == DATA_CHUNK_GET_SIZE.call(currentChunk)) {
                destroyChunk();
            }
            return true;
        } catch (Throwable failure) {
            close();
            throw NativeLibrary.convertFailure(failure);
        }
    }

    private void destroyChunk() {
        if (currentChunk != 0) {
            DESTROY_DATA_CHUNK.destroyHandle(currentChunk);
            currentChunk = 0;
            consumedRowCount = 0;
        }
    }

    private void destroyResult() {
        destroyChunk();
        if (!destroyed) {
            destroyed = true;
            try {
                DESTROY_RESULT.call(result.address());
            } finally {
                Reference.reachabilityFence(result);
            }
        }
    }
}
