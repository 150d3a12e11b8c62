package io.wharf.executor.local.cache;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.VectorKind;
import io.wharf.data.vector.ColumnVector;
import io.wharf.executor.local.cache.SegmentStructures.ColumnStructures;
import io.wharf.table.DataFile;
import io.wharf.table.DeletionMask;
import io.wharf.table.MemoryRows;
import io.wharf.table.SegmentData;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Reads one segment of a snapshot through the {@link ColumnCache}, and builds the structures that are missing. Thread-safe. */
public final class SegmentReader {
    /** Scanning this many rows costs a few microseconds. A growing buffer is indexed again when more are not covered. */
    private static final int MAX_UNINDEXED_ROW_COUNT = 4096;

    /** With fewer overlapping leaves than this, the zone map prunes well enough. */
    private static final int MIN_OVERLAPPING_LEAF_COUNT = 8;
    /** Sorting the positions of a wider range costs more than scanning the segment. */
    private static final int MAX_RANGE_FRACTION_DIVISOR = 16;

    private final TableCache table;
    private final SegmentData data;
    private final @Nullable DeletionMask deletions;
    private final SegmentStructures structures;

    /** {@code deletions} is null for a file that has not committed. */
    SegmentReader(TableCache table, SegmentData data, @Nullable DeletionMask deletions) {
        this.table = table;
        this.data = data;
        this.deletions = deletions;
        this.structures = table.getColumnCache().getStructures(data, ColumnCache.getClockSeconds());
    }

    /** Returns a number that identifies the rows. Of two segments with the same number, one is a prefix of the other. */
    public long getContentId() {
        return structures.id;
    }

    public long getFirstRowId() {
        return data.getFirstRowId();
    }

    public int getRowCount() {
        return data.getRowCount();
    }

    public DeletionMask getDeletions() {
        return Objects.requireNonNull(deletions);
    }

    @CanIgnoreReturnValue
    public StoredColumn getValues(ColumnDefinition column) {
        ColumnStructures cached = getColumn(column);
        if (data instanceof MemoryRows rows) {
            return StoredColumn.wrapVector(rows.getColumn(column));
        }
        if (cached.values == null) {
            buildOnce(
                    cached,
                    () -> cached.values == null,
                    () -> cached.values = table.getColumnCache().loadColumn((DataFile) data, column));
        }
        return Objects.requireNonNull(cached.values);
    }

    /** {@code column} is LONG. */
    @CanIgnoreReturnValue
    public ZoneMap getZoneMap(ColumnDefinition column) {
        ColumnStructures cached = getColumn(column);
        if (cached.zoneMap.getRowCount() < getRowCount()) {
            buildOnce(
                    cached,
                    () -> cached.zoneMap.getRowCount() < getRowCount(),
                    () -> cached.zoneMap = cached.zoneMap.extendTo(getValues(column)));
        }
        return cached.zoneMap;
    }

    /** Returns a superset of the positions, deleted or not, at which {@code column} equals one of {@code keys}. */
    public Positions findCandidates(ColumnDefinition column, KeySet keys) {
        EqualityIndex index = getIndex(column);
        ColumnVector values = keys.getValues();
        int indexedRowCount = Math.min(index.getRowCount(), getRowCount());
        if (values.size() == 1 && indexedRowCount == getRowCount()) {
            return index.findPositions(values, 0).selectRange(0, indexedRowCount);
        }
        IntArrayList positions = new IntArrayList();
        for (int keyIndex = 0; keyIndex < values.size(); keyIndex++) {
            index.findPositions(values, keyIndex)
                    .selectRange(0, indexedRowCount)
                    .appendTo(positions);
        }
        if (values.size() > 1) {
            sortAndDeduplicate(positions);
        }
        if (indexedRowCount < getRowCount()) {
            keys.scanColumn(getValues(column), indexedRowCount, positions);
        }
        return Positions.of(positions);
    }

    /**
     * Returns, in no order, a superset of the positions at which the LONG {@code column} is in the range, or null if a scan
     * by the zone map is cheaper or there are more than {@code maxCount}.
     */
    public @Nullable IntArrayList findInRange(ColumnDefinition column, long minimum, long maximum, int maxCount) {
        RangeIndex index = findRangeIndex(column);
        // A state that a fenced owner never committed can have sealed the same buffer at another length.
        return index == null || index.getRowCount() != getRowCount()
                ? null
                : index.findPositions(minimum, maximum, Math.min(maxCount, getRowCount() / MAX_RANGE_FRACTION_DIVISOR));
    }

    /** Returns null for a buffer that still grows, and where the zone map suffices. */
    @CanIgnoreReturnValue
    @Nullable
    RangeIndex findRangeIndex(ColumnDefinition column) {
        ColumnStructures cached = getColumn(column);
        if (isGrowing() || getZoneMap(column).getOverlappingLeafCount() < MIN_OVERLAPPING_LEAF_COUNT) {
            return null;
        }
        if (cached.rangeIndex == null) {
            table.recordRange(column);
            buildOnce(
                    cached,
                    () -> cached.rangeIndex == null,
                    () -> cached.rangeIndex = new RangeIndex(getValues(column)));
        }
        return cached.rangeIndex;
    }

    private static void sortAndDeduplicate(IntArrayList positions) {
        int[] array = positions.elements();
        IntArrays.unstableSort(array, 0, positions.size());
        int distinctCount = 0;
        for (int index = 0; index < positions.size(); index++) {
            if (distinctCount == 0 || array[index] != array[distinctCount - 1]) {
                array[distinctCount++] = array[index];
            }
        }
        positions.size(distinctCount);
    }

    @CanIgnoreReturnValue
    EqualityIndex getIndex(ColumnDefinition column) {
        ColumnStructures cached = getColumn(column);
        int requiredRowCount = isGrowing() ? getRowCount() - MAX_UNINDEXED_ROW_COUNT : getRowCount();
        if (cached.index.getRowCount() < requiredRowCount) {
            table.recordIndex(column);
            buildOnce(cached, () -> cached.index.getRowCount() < requiredRowCount, () -> {
                Bounds bounds = column.type().getVectorKind() == VectorKind.LONG
                        ? getZoneMap(column).getBounds(Zone.getRoot(getRowCount()))
                        : null;
                cached.index = EqualityIndex.buildIndex(getValues(column), bounds);
            });
        }
        return cached.index;
    }

    private boolean isGrowing() {
        return data instanceof MemoryRows rows && !rows.isSealed();
    }

    boolean isLoaded(ColumnDefinition column) {
        if (data instanceof MemoryRows) {
            return true;
        }
        ColumnStructures cached = structures.findColumn(column.id());
        return cached != null && cached.values != null;
    }

    /** Returns true once for each column, so that concurrent queries queue one prefetch between them. */
    boolean claimPrefetch(ColumnDefinition column) {
        return !getColumn(column).prefetchClaimed.getAndSet(true);
    }

    private ColumnStructures getColumn(ColumnDefinition column) {
        ColumnStructures cached = structures.findColumn(column.id());
        if (cached == null) {
            table.recordRead(column);
            return structures.addColumn(column.id());
        }
        return cached;
    }

    private void buildOnce(ColumnStructures cached, BooleanSupplier isMissing, Runnable builder) {
        cached.lock.lock();
        try {
            if (!isMissing.getAsBoolean()) {
                return;
            }
            builder.run();
        } finally {
            cached.lock.unlock();
        }
        if (data instanceof DataFile) {
            table.getColumnCache().evictFiles();
        }
    }
}
