package io.wharf.executor.local.cache;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.VectorKind;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.executor.local.column.BufferStore;
import io.wharf.executor.local.column.ColumnFunction;
import io.wharf.executor.local.column.EqualityIndex;
import io.wharf.executor.local.column.FunctionIndex;
import io.wharf.executor.local.column.OrderedIndex;
import io.wharf.executor.local.column.RangeIndex;
import io.wharf.executor.local.column.StoredColumn;
import io.wharf.executor.local.column.ZoneMap;
import io.wharf.executor.local.runtime.FallbackException;
import io.wharf.executor.local.vector.BufferValueIds;
import io.wharf.table.MemoryRows;
import io.wharf.table.SegmentData;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The structures of one column of an append-only buffer. They are in the heap, and queries build them on their own threads. */
final class BufferColumn implements ColumnStructures {
    /** Scanning this many rows costs a few microseconds. A growing buffer is indexed again when more are not covered. */
    private static final int MAX_UNINDEXED_ROW_COUNT = 4096;

    /** The same for an index of a function, which a query must call for each row that is not covered. */
    private static final int MAX_UNEVALUATED_ROW_COUNT = 1024;

    /** The most characters in all copies of a missing value. */
    private static final int MAX_MISSING_VALUE_LENGTH = 4 << 20;

    private static final int MAX_INHERITED_BYTES = 16 << 20;

    private final ColumnDefinition column;
    private final Map<ColumnFunction, FunctionIndex> functionIndexes = new ConcurrentHashMap<>();
    private final BufferValueIds valueIds = new BufferValueIds();
    private final ReentrantLock lock = new ReentrantLock();
    private volatile ZoneMap zoneMap = ZoneMap.EMPTY;
    private volatile EqualityIndex index = EqualityIndex.EMPTY;
    private volatile @Nullable RangeIndex rangeIndex;
    private volatile @Nullable OrderedIndex orderedIndex;

    BufferColumn(ColumnDefinition column) {
        this.column = column;
    }

    /** Throws {@link FallbackException} if the copies of the missing value of {@code column} would be too large. */
    static ColumnVector readVector(SegmentData data, ColumnDefinition column) {
        MemoryRows rows = (MemoryRows) data;
        String missingValue = column.missingValueText();
        if (missingValue != null
                && (long) missingValue.length() * rows.getRowCount() > MAX_MISSING_VALUE_LENGTH
                && !rows.storesColumn(column)) {
            throw new FallbackException("column " + column.name() + " has a long missing value");
        }
        checkInheritedBytes(rows, column, rows.getRowCount());
        return rows.getColumn(column);
    }

    /** Throws {@link FallbackException} if the values that {@code rowCount} partial rows inherit for {@code column} would be too large. */
    static void checkInheritedBytes(SegmentData rows, ColumnDefinition column, int rowCount) {
        if ((long) rows.estimateLargeValueBytes(column) * rowCount > MAX_INHERITED_BYTES) {
            throw new FallbackException("column " + column.name() + " has large inherited values");
        }
    }

    @Override
    public StoredColumn getValues(SegmentData data) {
        return StoredColumn.wrapVector(readVector(data, column), valueIds);
    }

    @Override
    public ZoneMap getZoneMap(SegmentData data) {
        if (zoneMap.getRowCount() < data.getRowCount() && column.type().getVectorKind() == VectorKind.LONG) {
            buildIfMissing(
                    () -> zoneMap.getRowCount() < data.getRowCount(),
                    () -> zoneMap = zoneMap.extendTo((LongVector) ((MemoryRows) data).getColumn(column)));
        }
        return zoneMap;
    }

    @Override
    public EqualityIndex getIndex(SegmentData data) {
        int requiredRowCount = data.getRowCount() - (((MemoryRows) data).isSealed() ? 0 : MAX_UNINDEXED_ROW_COUNT);
        if (index.getRowCount() >= requiredRowCount) {
            return index;
        }
        // Scanning the uncovered rows of a growing buffer is faster than waiting for another thread's build.
        if (!((MemoryRows) data).isSealed() && lock.isLocked()) {
            return index;
        }
        buildIfMissing(
                () -> index.getRowCount() < requiredRowCount,
                () -> index = EqualityIndex.buildIndex(getValues(data), getZoneMap(data), BufferStore.HEAP));
        return index;
    }

    @Override
    public @Nullable RangeIndex findRangeIndex(SegmentData data) {
        if (!((MemoryRows) data).isSealed() || !RangeIndex.isUseful(getZoneMap(data))) {
            return null;
        }
        buildIfMissing(() -> rangeIndex == null, () -> rangeIndex = new RangeIndex(getValues(data), BufferStore.HEAP));
        return rangeIndex;
    }

    @Override
    public @Nullable OrderedIndex findOrderedIndex(SegmentData data) {
        buildIfMissing(
                () -> orderedIndex == null && ((MemoryRows) data).isSealed(),
                () -> orderedIndex = new OrderedIndex(getValues(data), BufferStore.HEAP));
        return orderedIndex;
    }

    @Override
    public @Nullable FunctionIndex findFunctionIndex(SegmentData data, ColumnFunction function) {
        if (functionIndexes.size() >= ColumnFunction.MAX_INDEXES_PER_COLUMN && !functionIndexes.containsKey(function)) {
            return null;
        }
        int requiredRowCount = data.getRowCount() - (((MemoryRows) data).isSealed() ? 0 : MAX_UNEVALUATED_ROW_COUNT);
        Supplier<FunctionIndex> current = () -> functionIndexes.getOrDefault(function, FunctionIndex.EMPTY);
        buildIfMissing(
                () -> current.get().getRowCount() < requiredRowCount,
                () -> functionIndexes.put(
                        function, current.get().extendTo(getValues(data), function, BufferStore.HEAP)));
        return current.get();
    }

    private void buildIfMissing(BooleanSupplier isMissing, Runnable builder) {
        if (!isMissing.getAsBoolean()) {
            return;
        }
        lock.lock();
        try {
            if (isMissing.getAsBoolean()) {
                builder.run();
            }
        } finally {
            lock.unlock();
        }
    }
}
