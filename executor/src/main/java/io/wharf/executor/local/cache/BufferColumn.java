package io.wharf.executor.local.cache;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.VectorKind;
import io.wharf.data.vector.LongVector;
import io.wharf.executor.local.column.BufferStore;
import io.wharf.executor.local.column.EqualityIndex;
import io.wharf.executor.local.column.PrefixIndex;
import io.wharf.executor.local.column.RangeIndex;
import io.wharf.executor.local.column.StoredColumn;
import io.wharf.executor.local.column.ZoneMap;
import io.wharf.table.MemoryRows;
import io.wharf.table.SegmentData;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The structures of one column of an append-only buffer. They are in the heap, and queries build them on their own threads. */
final class BufferColumn implements ColumnStructures {
    /** Scanning this many rows costs a few microseconds. A growing buffer is indexed again when more are not covered. */
    private static final int MAX_UNINDEXED_ROW_COUNT = 4096;

    private final ColumnDefinition column;
    private final ReentrantLock lock = new ReentrantLock();
    private volatile ZoneMap zoneMap = ZoneMap.EMPTY;
    private volatile EqualityIndex index = EqualityIndex.EMPTY;
    private volatile @Nullable RangeIndex rangeIndex;
    private volatile @Nullable PrefixIndex prefixIndex;

    BufferColumn(ColumnDefinition column) {
        this.column = column;
    }

    @Override
    public StoredColumn getValues(SegmentData data) {
        return StoredColumn.wrapVector(((MemoryRows) data).getColumn(column));
    }

    @Override
    public ZoneMap getZoneMap(SegmentData data) {
        if (column.type().getVectorKind() == VectorKind.LONG) {
            buildIfMissing(
                    () -> zoneMap.getRowCount() < data.getRowCount(),
                    () -> zoneMap = zoneMap.extendTo((LongVector) ((MemoryRows) data).getColumn(column)));
        }
        return zoneMap;
    }

    @Override
    public EqualityIndex getIndex(SegmentData data) {
        int requiredRowCount = data.getRowCount() - (((MemoryRows) data).isSealed() ? 0 : MAX_UNINDEXED_ROW_COUNT);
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
    public @Nullable PrefixIndex findPrefixIndex(SegmentData data) {
        buildIfMissing(
                () -> prefixIndex == null && ((MemoryRows) data).isSealed(),
                () -> prefixIndex = new PrefixIndex(getValues(data), BufferStore.HEAP));
        return prefixIndex;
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
