package io.wharf.executor.local.column;

import io.wharf.data.SqlType;
import io.wharf.data.VectorKind;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.Indexes;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.executor.local.vector.BufferValueIds;
import io.wharf.executor.local.vector.ValueIds;
import io.wharf.table.parquet.ColumnConsumer;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The values of one column of one segment, with random access by position. */
public abstract sealed class StoredColumn permits VectorColumn, PackedColumn, IndexOrderView {
    private static final int CHUNK_ROW_COUNT = 4096;

    private final SqlType type;
    private final int size;

    StoredColumn(SqlType type, int size) {
        this.type = type;
        this.size = size;
    }

    /** Wraps {@code vector} without a copy. All prefixes of one column may share {@code valueIds}. */
    public static StoredColumn wrapVector(ColumnVector vector, BufferValueIds valueIds) {
        return new VectorColumn(vector, valueIds);
    }

    /** Copies {@code vector} into {@code store}, in the most compact form that keeps random access. */
    public static StoredColumn compressVector(ColumnVector vector, BufferStore store) {
        return ColumnPacker.packColumn(vector.getType(), vector.size(), packer -> packer.addValues(vector), store)
                .values();
    }

    final SqlType getType() {
        return type;
    }

    public final int size() {
        return size;
    }

    /** Appends the values at {@code positions[start]} up to {@code positions[end]}. */
    public abstract void appendValues(VectorBuilder builder, int[] positions, int start, int end);

    /** Moves those of the first {@code count} positions whose LONG value is in the range to the front, and returns their number. */
    public final int retainInRange(int[] positions, int count, long minimum, long maximum) {

        int matchCount = 0;
        for (int start = 0; start < count; start += Long.SIZE) {
            int end = Math.min(count, start + Long.SIZE);
            matchCount = Positions.moveFlagged(
                    positions, start, matchRange(positions, start, end, minimum, maximum), matchCount);
        }
        return matchCount;
    }

    /** Returns the positions from {@code start} up to {@code end} whose LONG value is in the range. */
    public IntArrayList findInRange(int start, int end, long minimum, long maximum) {
        int[] positions = Indexes.createRange(start, end);
        return IntArrayList.wrap(positions, retainInRange(positions, positions.length, minimum, maximum));
    }

    /** Like {@link #matchSlots} for the positions whose LONG value is in the range. */
    final long matchRange(int[] positions, int start, int end, long minimum, long maximum) {
        // Shifted like this, one signed comparison tests both bounds.
        long offset = Long.MIN_VALUE - minimum;
        return matchSlots(positions, start, end, offset, maximum + offset) & ~matchNulls(positions, start, end);
    }

    /**
     * Returns a flag, lowest bit first, for each of the at most 64 positions from {@code positions[start]} up to {@code positions[end]}:
     * whether its slot is at most {@code limit} after adding {@code offset}.
     */
    long matchSlots(int[] positions, int start, int end, long offset, long limit) {
        throw createNoSlotsError();
    }

    /**
     * Returns a flag, lowest bit first, for each of the at most 64 positions from {@code start}, a multiple of 64, up to {@code end}:
     * whether its LONG value is in the range. The other flags are arbitrary.
     */
    public long matchRange(int start, int end, long minimum, long maximum) {
        throw createNoSlotsError();
    }

    /** Like {@link #matchSlots} for the positions whose value is NULL. */
    public abstract long matchNulls(int[] positions, int start, int end);

    /** Returns the values from position {@code start} up to {@code end}. */
    final ColumnVector readRange(int start, int end) {
        return readValues(Indexes.createRange(start, end), end - start);
    }

    /** Passes all values to {@code consumer}, and returns false if it rejects some. */
    boolean streamValues(ColumnConsumer consumer) {
        return streamChunks((start, end) -> consumer.addValues(readRange(start, end)));
    }

    final boolean streamChunks(BiPredicate<Integer, Integer> acceptRange) {
        return IntStream.iterate(0, start -> start < size, start -> start + CHUNK_ROW_COUNT)
                .allMatch(start -> acceptRange.test(start, Math.min(size, start + CHUNK_ROW_COUNT)));
    }

    /** Returns the values at the first {@code count} of {@code positions}. */
    public final ColumnVector readValues(int[] positions, int count) {
        if (type.getVectorKind() == VectorKind.LONG && !hasNulls()) {
            long[] slots = new long[count];
            gatherSlots(positions, 0, count, slots);
            return new LongVector(type, count, null, slots);
        }
        VectorBuilder builder = new VectorBuilder(type, count);
        appendValues(builder, positions, 0, count);
        return builder.build();
    }

    /** Returns a position among each {@code stride} consecutive ones, at random so that periodic data is no special case. */
    final IntStream samplePositions(int stride) {
        SplittableRandom random = new SplittableRandom(0);
        return IntStream.range(0, size / stride).map(index -> index * stride + random.nextInt(stride));
    }

    /** Stores in {@code slots[i]} the slot value of a LONG column at {@code positions[i]}, for {@code i} from {@code start} up to {@code end}. It is arbitrary for a NULL. */
    public void gatherSlots(int[] positions, int start, int end, long[] slots) {
        throw createNoSlotsError();
    }

    /** Returns a copy that reads like an {@link IndexOrderView} of {@code bucket}, or null if the values have no fixed width. */
    public @Nullable StoredColumn copyInIndexOrder(Positions bucket, BufferStore store) {
        return null;
    }

    /** Returns whether the values are numbers, or codes of a small dictionary. */
    public boolean hasNarrowValues() {
        return false;
    }

    /** Returns the size of what a {@link #copyInIndexOrder} shares with this column. */
    public long getDictionaryBytes() {
        return 0;
    }

    /** Prefetches the first load of the value at {@code position}. */
    public void prefetchValue(int position, Prefetcher prefetcher) {}

    /** As {@link ValueIds#gatherIds}. */
    public long gatherValueIds(int[] positions, int start, int end, long firstId, long[] ids) {
        return ValueIds.usePositions(positions, start, end, firstId, size, ids);
    }

    /** Returns false only if no value is NULL. */
    public abstract boolean hasNulls();

    public abstract boolean isNull(int position);

    /** Returns an upper bound on the number of distinct values. */
    int getMaxDistinctCount() {
        return size;
    }

    private IllegalStateException createNoSlotsError() {
        return new IllegalStateException("column of type " + type + " has no long slots");
    }
}
