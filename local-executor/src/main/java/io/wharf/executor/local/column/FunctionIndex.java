package io.wharf.executor.local.column;

import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.Indexes;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.executor.local.vector.BufferValueIds;
import io.wharf.executor.vector.Vectors;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the positions at which a function of a column may have a given result. It consists of an index for each range of positions. */
public final class FunctionIndex {
    public static final FunctionIndex EMPTY = new FunctionIndex(List.of(), 0);

    private static final int CHUNK_ROW_COUNT = 256;

    /** {@code failedChunks} are the starts of the chunks for which the function failed. Their rows are always candidates. */
    private record Part(int start, EqualityIndex index, IntArrayList failedChunks) {}

    private final List<Part> parts;
    private final int rowCount;

    private FunctionIndex(List<Part> parts, int rowCount) {
        this.parts = parts;
        this.rowCount = rowCount;
    }

    /** Returns how many leading rows of the segment the index covers. */
    public int getRowCount() {
        return rowCount;
    }

    /** Returns the size of what is not in the {@link BufferStore}. */
    public long getHeapBytes() {
        return parts.stream()
                .mapToLong(part -> (long) Integer.BYTES * part.failedChunks.size())
                .sum();
    }

    /** Returns the index of {@code column}, of which this index covers a proper prefix. */
    public FunctionIndex extendTo(StoredColumn column, ColumnFunction function, BufferStore store) {
        VectorBuilder results = new VectorBuilder(SqlType.BIGINT, column.size() - rowCount);
        IntArrayList failedChunks = new IntArrayList();
        for (int start = rowCount; start < column.size(); start += CHUNK_ROW_COUNT) {
            int end = Math.min(column.size(), start + CHUNK_ROW_COUNT);
            ColumnVector chunk = function.tryApply(column.readRange(start, end));
            if (chunk != null) {
                results.appendRange(hashValues(chunk), 0, chunk.size());
                continue;
            }
            failedChunks.add(start);
            for (int position = start; position < end; position++) {
                results.appendNull();
            }
        }
        Part part = new Part(
                rowCount,
                EqualityIndex.buildIndex(
                        StoredColumn.wrapVector(results.build(), new BufferValueIds()), ZoneMap.EMPTY, store),
                failedChunks);
        return new FunctionIndex(Stream.concat(parts.stream(), Stream.of(part)).toList(), column.size());
    }

    /** Only hashes are indexed, so that a build needs no memory for long results. */
    private static ColumnVector hashValues(ColumnVector values) {
        long[] hashes = new long[values.size()];
        Arrays.setAll(hashes, index -> Vectors.hashValue(values, index));
        return new LongVector(SqlType.BIGINT, hashes.length, values.getNulls(), hashes);
    }

    /** Returns a superset of the first {@code segmentRowCount} positions whose result is one of {@code keys}, or null if the index lists over {@code maxCount}. */
    public @Nullable Positions findPositions(KeySet keys, int segmentRowCount, int maxCount) {
        KeySet hashes = new KeySet(hashValues(keys.getValues()));
        IntArrayList positions = new IntArrayList();
        for (Part part : parts) {
            int firstIndex = positions.size();
            for (int keyIndex = 0; keyIndex < keys.size(); keyIndex++) {
                Positions bucket = part.index.findPositions(hashes, keyIndex);
                if (positions.size() + bucket.size() > maxCount) {
                    return null;
                }
                bucket.appendTo(positions);
            }
            for (int index = firstIndex; index < positions.size(); index++) {
                positions.elements()[index] += part.start;
            }
            if (part.failedChunks.size() > maxCount / CHUNK_ROW_COUNT) {
                return null;
            }
            part.failedChunks.forEach((int start) ->
                    positions.addElements(positions.size(), Indexes.createRange(start, start + CHUNK_ROW_COUNT)));
        }
        positions.removeIf((int position) -> position >= segmentRowCount);
        positions.addElements(
                positions.size(), Indexes.createRange(Math.min(rowCount, segmentRowCount), segmentRowCount));
        return Positions.sortPositions(positions, segmentRowCount);
    }
}
