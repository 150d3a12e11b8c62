package io.wharf.table.partial;

import io.wharf.common.AllocationBudget;
import io.wharf.common.Cancellation;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.common.memory.MemoryPool;
import io.wharf.common.memory.MemoryUse;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.ColumnLists;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Divides a read of rows whose sizes are unknown into slices that fit the heap. Each vector of a slice is charged to the memory pool before
 * it is allocated. A slice that exceeds its limit or the pool is abandoned, and read again with fewer rows. A single row is never
 * abandoned, so the work always ends. One thread uses it.
 */
public final class SliceSizer {
    /** Reads the rows from {@code start} to before {@code end}. It must be safe to abandon and to repeat. */
    @FunctionalInterface
    public interface RangeReader<T> {
        T readRange(int start, int end);
    }

    private static final class SliceOverflow extends RuntimeException {
        private static final long serialVersionUID = 1;

        SliceOverflow() {
            super("a slice of rows exceeds its memory", null, false, false);
        }
    }

    /** The most that a reader which cannot divide its rows gets. */
    static final long MAX_RESULT_BYTES = MemoryPool.HEAP.getHeapBytes() / 8;

    /** Counts all allocations, and a read copies each value about five times. */
    private static final long MAX_SLICE_BYTES = Math.min(MemoryPool.HEAP.getHeapBytes() / 16, 1 << 30);

    private static final AllocationBudget BUDGET =
            new AllocationBudget(MemoryPool.HEAP.openAccount(MemoryUse.RESOLVED_ROWS), MAX_SLICE_BYTES, 1);
    private static final int MAX_CHANGE_FACTOR = 4;

    private final int maxRowCount;
    private int rowCount;

    /** The most that one step of the current slice has allocated. */
    private long maxStepBytes;

    SliceSizer(int initialRowCount, int maxRowCount) {
        this.rowCount = initialRowCount;
        this.maxRowCount = maxRowCount;
    }

    /** Passes the results of {@code reader} for consecutive slices of {@code rowCount} rows to {@code consumer}. */
    public static <T> void forEachSlice(
            int rowCount, int maxSliceRowCount, RangeReader<T> reader, Consumer<T> consumer) {
        var _ = acceptsAllSlices(rowCount, maxSliceRowCount, reader, slice -> {
            consumer.accept(slice);
            return true;
        });
    }

    /** Like {@link #forEachSlice}, but ends with false at the first slice that {@code isAccepted} rejects. */
    public static <T> boolean acceptsAllSlices(
            int rowCount, int maxSliceRowCount, RangeReader<T> reader, Predicate<T> isAccepted) {
        Iterator<T> slices = iterateSlices(rowCount, maxSliceRowCount, reader);
        while (slices.hasNext()) {
            if (!isAccepted.test(slices.next())) {
                return false;
            }
        }
        return true;
    }

    /** Like {@link #forEachSlice}, but reads each slice on demand. */
    public static <T> Iterator<T> iterateSlices(int rowCount, int maxSliceRowCount, RangeReader<T> reader) {
        SliceSizer sizer = new SliceSizer(maxSliceRowCount, maxSliceRowCount);
        return new Iterator<>() {
            private int position;

            @Override
            public boolean hasNext() {
                return position < rowCount;
            }

            @Override
            public T next() {
                while (hasNext()) {
                    int count = Math.min(sizer.rowCount, rowCount - position);
                    T slice = sizer.tryStep(count, () -> reader.readRange(position, position + count));
                    if (slice != null) {
                        sizer.finishSlice(count);
                        position += count;
                        return slice;
                    }
                }
                throw new NoSuchElementException();
            }
        };
    }

    /** Returns all {@code rowCount} rows in one batch, and charges the enclosing query. Throws 53200 beyond {@link #MAX_RESULT_BYTES}. */
    static RowBatch readAllRows(List<ColumnDefinition> columns, int rowCount, RangeReader<RowBatch> reader) {
        if (rowCount <= 1) {
            return reader.readRange(0, rowCount);
        }
        List<RowBatch> slices = new ArrayList<>();
        long[] totalBytes = {0};
        forEachSlice(rowCount, rowCount, reader, slice -> {
            long sizeBytes = slice.getSizeBytes();
            AllocationBudget.chargeBytes(sizeBytes, slice.rowCount() * Math.max(1, columns.size()));
            totalBytes[0] += sizeBytes;
            if (totalBytes[0] > MAX_RESULT_BYTES) {
                throw createResultError(rowCount);
            }
            slices.add(slice);
        });
        return RowBatch.concatenate(ColumnLists.listColumnTypes(columns), slices);
    }

    static WharfException createResultError(int rowCount) {
        return new WharfException(
                        SqlState.OUT_OF_MEMORY,
                        "the values of %d updated rows exceed this node's limit of %d bytes for one read"
                                .formatted(rowCount, MAX_RESULT_BYTES))
                .withHint("Process fewer rows in one statement, or increase the heap.");
    }

    /** Returns how many rows the next slice should have. */
    int getRowCount() {
        return rowCount;
    }

    /** Runs one step of a slice of {@code sliceRowCount} rows. Returns null if the slice must be read again with {@link #getRowCount} rows. */
    <T> @Nullable T tryStep(int sliceRowCount, Supplier<T> step) {
        if (sliceRowCount == 1) {
            return step.get();
        }
        try {
            return BUDGET.runWithinBudget(SliceOverflow::new, () -> {
                T result = step.get();
                maxStepBytes = Math.max(maxStepBytes, AllocationBudget.getChargedBytes());
                return result;
            });
        } catch (SliceOverflow _) {
            Cancellation.checkWait();
            abandonSlice(sliceRowCount);
            return null;
        }
    }

    void abandonSlice(int sliceRowCount) {
        rowCount = Math.ceilDiv(sliceRowCount, MAX_CHANGE_FACTOR);
        maxStepBytes = 0;
    }

    /** Aims at half of the limit, so that rows of similar sizes need no second read. */
    void finishSlice(int sliceRowCount) {
        long fittingRowCount = sliceRowCount * (MAX_SLICE_BYTES / 2) / Math.max(1, maxStepBytes);
        rowCount = Math.clamp(Math.min(fittingRowCount, (long) MAX_CHANGE_FACTOR * rowCount), 1, maxRowCount);
        maxStepBytes = 0;
    }
}
