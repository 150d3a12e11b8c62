package io.wharf.executor.local.cache;

import io.wharf.data.ColumnDefinition;
import io.wharf.executor.local.column.ColumnFunction;
import io.wharf.executor.local.column.ColumnPacker;
import io.wharf.executor.local.column.EqualityIndex;
import io.wharf.executor.local.column.FunctionIndex;
import io.wharf.executor.local.column.IndexOrderDeletions;
import io.wharf.executor.local.column.OrderedIndex;
import io.wharf.executor.local.column.Positions;
import io.wharf.executor.local.column.RangeIndex;
import io.wharf.executor.local.column.StoredColumn;
import io.wharf.executor.local.column.ZoneMap;
import io.wharf.table.DeletionMask;
import io.wharf.table.SegmentData;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The structures of one column of a data file, which are evicted together. */
final class FileColumn implements ColumnStructures {
    /** A linked list with an entry for each index through which this column was read. */
    private record CopyEntry(
            ColumnDefinition indexedColumn,
            int bucketCount,
            IndexOrderCopy copy,
            @Nullable CopyEntry next) {}

    private final LazyStructure<ColumnPacker.Result> decoded;
    private final LazyStructure<EqualityIndex> index;
    private final LazyStructure<RangeIndex> rangeIndex;
    private final LazyStructure<OrderedIndex> orderedIndex;
    private final Map<ColumnFunction, LazyStructure<FunctionIndex>> functionIndexes = new ConcurrentHashMap<>();
    private final Function<ColumnFunction, LazyStructure<FunctionIndex>> functionIndexFactory;
    private final ColumnStorage.Allocation allocation;
    private final Executor copyBuilders;

    /** Whether the cache has room for a structure that queries can do without. */
    private final BooleanSupplier hasFreeCapacity;

    private final AtomicReference<@Nullable CopyEntry> copies = new AtomicReference<>();
    private final DeferredStructure<IndexOrderDeletions> indexOrderDeletions;
    private volatile long lastUseSeconds = ColumnCache.getClockSeconds();
    private volatile long lastScanSeconds;

    FileColumn(
            int rowCount,
            Supplier<ColumnPacker.Result> reader,
            ColumnStorage.Allocation allocation,
            LoaderPools loaders,
            Executor copyBuilders,
            BooleanSupplier hasFreeCapacity) {
        this.hasFreeCapacity = hasFreeCapacity;
        this.allocation = allocation;
        this.copyBuilders = copyBuilders;
        indexOrderDeletions = new DeferredStructure<>(rowCount, copyBuilders);
        decoded = new LazyStructure<>(reader, loaders);
        index = new LazyStructure<>(
                () -> EqualityIndex.buildIndex(
                        decoded.getStructure().values(), decoded.getStructure().zoneMap(), allocation),
                loaders);
        orderedIndex = new LazyStructure<>(
                () -> new OrderedIndex(decoded.getStructure().values(), allocation), loaders);
        functionIndexFactory = function -> new LazyStructure<>(
                () -> {
                    FunctionIndex built =
                            FunctionIndex.EMPTY.extendTo(decoded.getStructure().values(), function, allocation);
                    allocation.addHeapBytes(built.getHeapBytes());
                    return built;
                },
                loaders);
        rangeIndex =
                new LazyStructure<>(() -> buildRangeIndex(decoded.getStructure().values(), allocation), loaders);
    }

    private static RangeIndex buildRangeIndex(StoredColumn values, ColumnStorage.Allocation allocation) {
        RangeIndex built = new RangeIndex(values, allocation);
        allocation.addHeapBytes(built.getHeapBytes());
        return built;
    }

    ColumnStorage.Allocation getAllocation() {
        return allocation;
    }

    void recordUse(long clockSeconds, boolean isScan) {
        lastUseSeconds = Math.max(lastUseSeconds, clockSeconds);
        if (isScan) {
            lastScanSeconds = lastUseSeconds;
        }
    }

    long getLastUseSeconds() {
        return lastUseSeconds;
    }

    long getLastScanSeconds() {
        return lastScanSeconds;
    }

    /** Returns the lazy structure that a query needs for {@code use}. */
    LazyStructure<?> getLazyStructure(ColumnUse use) {
        ColumnFunction function = use.function();
        return switch (use.kind()) {
            case VALUES -> decoded;
            case EQUALITY ->
                function == null
                        ? index
                        : Objects.<LazyStructure<?>>requireNonNullElse(findLazyIndex(function), decoded);
            case ORDER -> orderedIndex;
            case RANGE ->
                decoded.isBuilt() && RangeIndex.isUseful(decoded.getStructure().zoneMap()) ? rangeIndex : decoded;
        };
    }

    @Override
    public StoredColumn getValues(SegmentData data) {
        return decoded.getStructure().values();
    }

    /** As {@link IndexOrderDeletions#findMask} for this column's index, unless {@code bucket} is from an evicted one with another order. */
    @Nullable
    DeletionMask findEntryDeletions(DeletionMask deletions, Positions bucket, int testCount) {
        IndexOrderDeletions translator = indexOrderDeletions.findStructure();
        if (translator == null) {
            indexOrderDeletions.recordReads(testCount, this::buildIndexOrderDeletions);
            return null;
        }
        return index.getStructure().getBucketCount() == bucket.getBucketCount()
                ? translator.findMask(deletions, testCount)
                : null;
    }

    private IndexOrderDeletions buildIndexOrderDeletions() {
        IndexOrderDeletions built = index.getStructure().createDeletions(allocation);
        allocation.addHeapBytes(
                IndexOrderDeletions.estimateHeapBytes(index.getStructure().getRowCount()));
        return built;
    }

    /** A copy outlives the eviction of its index. */
    IndexOrderCopy getCopy(ColumnDefinition indexedColumn, int bucketCount) {
        while (true) {
            CopyEntry first = copies.get();
            for (CopyEntry entry = first; entry != null; entry = entry.next()) {
                if (entry.bucketCount() == bucketCount && entry.indexedColumn().hasSameValues(indexedColumn)) {
                    return entry.copy();
                }
            }
            IndexOrderCopy copy = new IndexOrderCopy(decoded.getStructure().values(), allocation, copyBuilders);
            copies.compareAndSet(first, new CopyEntry(indexedColumn, bucketCount, copy, first));
        }
    }

    @Override
    public ZoneMap getZoneMap(SegmentData data) {
        return decoded.getStructure().zoneMap();
    }

    @Override
    public EqualityIndex getIndex(SegmentData data) {
        return index.getStructure();
    }

    @Override
    public @Nullable RangeIndex findRangeIndex(SegmentData data) {
        return RangeIndex.isUseful(getZoneMap(data)) && (rangeIndex.isBuilt() || hasFreeCapacity.getAsBoolean())
                ? rangeIndex.getStructure()
                : null;
    }

    @Override
    public @Nullable FunctionIndex findFunctionIndex(SegmentData data, ColumnFunction function) {
        LazyStructure<FunctionIndex> lazyIndex = findLazyIndex(function);
        return lazyIndex == null ? null : lazyIndex.getStructure();
    }

    private @Nullable LazyStructure<FunctionIndex> findLazyIndex(ColumnFunction function) {
        return functionIndexes.size() < ColumnFunction.MAX_INDEXES_PER_COLUMN
                ? functionIndexes.computeIfAbsent(function, functionIndexFactory)
                : functionIndexes.get(function);
    }

    @Override
    public OrderedIndex findOrderedIndex(SegmentData data) {
        return orderedIndex.getStructure();
    }
}
