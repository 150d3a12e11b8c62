package io.wharf.duckdb;

import static io.wharf.duckdb.NativeFunction.DATA_CHUNK_GET_SIZE;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.Sketch;
import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.VectorBuilder;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** Runs an aggregate whose result is a serialized {@link Sketch}. The sketches are in the Java heap, so they cannot spill. */
final class SketchCallbacks extends AggregateCallbacks {
    /** The index in a state of a handle of {@link #sketches}, which is 0 until the first value. */
    private static final int HANDLE_WORD = 0;

    /** The index in a state of its share of {@link #USED_BYTES}. */
    private static final int SIZE_WORD = 1;

    private static final int HANDLE_BYTES = 64;
    private static final long MAX_BYTES = Runtime.getRuntime().maxMemory() / 2;
    private static final AtomicLong USED_BYTES = new AtomicLong();

    private final SqlType argumentType;
    private final Supplier<Sketch> factory;
    private final HandleTable<Sketch> sketches = new HandleTable<>();

    SketchCallbacks(SqlType argumentType, Supplier<Sketch> factory) {
        super(List.of(argumentType), SqlType.BYTEA, SIZE_WORD + 1);
        this.argumentType = argumentType;
        this.factory = factory;
    }

    @Override
    void addRows(long chunk, long states) {
        int rowCount = (int) DATA_CHUNK_GET_SIZE.call(chunk);
        for (int start = 0; start < rowCount; ) {
            ColumnVector values =
                    VectorReader.readChunk(chunk, List.of(argumentType), start).getColumn(0);
            addValues(values, states + (long) start * Long.BYTES);
            start += values.size();
        }
    }

    private void addValues(ColumnVector values, long states) {
        int row = 0;
        while (row < values.size()) {
            if (values.isNull(row)) {
                row++;
                continue;
            }
            long state = readLong(states, row);
            Sketch sketch = getOrCreateSketch(state);
            do {
                sketch.addValue(values, row++);
            } while (row < values.size() && readLong(states, row) == state && !values.isNull(row));
            accountSize(state, sketch);
        }
    }

    @Override
    void mergeState(long source, long target) {
        if (readLong(source, HANDLE_WORD) != 0) {
            Sketch sketch = getOrCreateSketch(target);
            sketch.mergeSketch(getOrCreateSketch(source).toByteArray());
            accountSize(target, sketch);
        }
    }

    @Override
    void writeResults(long states, long vector, int count, int offset) {
        for (int index = 0; index < count; index++) {
            long handle = readLong(readLong(states, index), HANDLE_WORD);
            if (handle == 0) {
                writeNull(vector, offset + index);
            } else {
                VectorBuilder result = new VectorBuilder(SqlType.BYTEA, 1);
                result.appendValue(sketches.getEntry(handle).toByteArray());
                VectorWriter.writeRange(vector, offset + index, SqlType.BYTEA, result.build(), 0, 1);
            }
        }
    }

    @Override
    LongConsumer findDestructor() {
        return state -> {
            sketches.removeEntry(readLong(state, HANDLE_WORD));
            USED_BYTES.addAndGet(-readLong(state, SIZE_WORD));
        };
    }

    private Sketch getOrCreateSketch(long state) {
        if (readLong(state, HANDLE_WORD) == 0) {
            writeLong(state, HANDLE_WORD, sketches.addEntry(factory.get()));
        }
        return sketches.getEntry(readLong(state, HANDLE_WORD));
    }

    private static void accountSize(long state, Sketch sketch) {
        long sizeBytes = (long) HANDLE_BYTES + sketch.estimateHeapBytes();
        long addedBytes = sizeBytes - readLong(state, SIZE_WORD);
        if (addedBytes > 0) {
            writeLong(state, SIZE_WORD, sizeBytes);
            if (USED_BYTES.addAndGet(addedBytes) > MAX_BYTES) {
                throw new WharfException(
                                SqlState.OUT_OF_MEMORY,
                                "the sketches of approximate aggregates exceed the query worker's limit of %d MiB"
                                        .formatted(MAX_BYTES >> 20))
                        .withHint("Use fewer groups, or an exact aggregate.");
            }
        }
    }
}
