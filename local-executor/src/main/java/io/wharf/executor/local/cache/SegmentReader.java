package io.wharf.executor.local.cache;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.local.column.ByteRange;
import io.wharf.executor.local.column.ColumnFunction;
import io.wharf.executor.local.column.EqualityIndex;
import io.wharf.executor.local.column.FunctionIndex;
import io.wharf.executor.local.column.KeySet;
import io.wharf.executor.local.column.OrderedIndex;
import io.wharf.executor.local.column.Outliers;
import io.wharf.executor.local.column.Positions;
import io.wharf.executor.local.column.Prefetcher;
import io.wharf.executor.local.column.RangeIndex;
import io.wharf.executor.local.column.StoredColumn;
import io.wharf.executor.local.column.ZoneMap;
import io.wharf.table.DeletionMask;
import io.wharf.table.MemoryRows;
import io.wharf.table.RowReader;
import io.wharf.table.Segment;
import io.wharf.table.SegmentData;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads one segment of a snapshot through the {@link ColumnCache}, and builds the structures that are missing. Thread-safe. */
public final class SegmentReader {
    /** Sorting the positions of a wider range costs more than scanning the segment. */
    private static final int MAX_RANGE_FRACTION_DIVISOR = 16;

    private final SegmentData data;
    private final DeletionMask deletions;
    private final SegmentStructures<?> structures;
    private final int rowCount;
    private final @Nullable IndexOrder order;

    private record IndexOrder(ColumnDefinition column, Positions bucket) {}

    SegmentReader(Segment segment, SegmentStructures<?> structures) {
        this(segment.data(), segment.deletions(), structures, null);
    }

    private SegmentReader(
            SegmentData data, DeletionMask deletions, SegmentStructures<?> structures, @Nullable IndexOrder order) {
        this.data = data;
        this.deletions = deletions;
        this.structures = structures;
        this.rowCount = data.getRowCount();
        this.order = order;
    }

    /**
     * Returns the reader for {@code bucket}, the candidates for one key of {@code column}. That of a file is in index order: {@link #getValues}
     * and {@link #getRowAddress} then take the numbers of the index's entries instead of positions.
     */
    public SegmentReader openBucket(ColumnDefinition column, Positions bucket) {
        return structures instanceof FileStructures && bucket.size() > 0
                ? new SegmentReader(data, deletions, structures, new IndexOrder(column, bucket))
                : this;
    }

    public boolean isInIndexOrder() {
        return order != null;
    }

    /** Returns an array that starts with the positions of {@code rows}, which are numbered as for {@link #getValues}. It may be their own. */
    public int[] resolvePositions(IntArrayList rows) {
        return order == null ? rows.elements() : order.bucket.resolveEntries(rows.elements(), 0, rows.size());
    }

    static SegmentReader wrapGatheredRows(GatheredRows rows) {
        return new SegmentReader(new Segment(rows, rows), SegmentStructures.createForBuffer());
    }

    /** Returns a reader of a copy of {@code rows} if the whole columns of {@code uses} would need the bases of all partial rows, and otherwise null. */
    public @Nullable SegmentReader tryGatherPartialRows(List<ColumnUse> uses, IntArrayList rows) {
        if (!data.isPartial() || rows.isEmpty() || uses.stream().noneMatch(this::needsBaseRows)) {
            return null;
        }
        List<ColumnDefinition> columns = ColdLookups.listColumns(uses);
        columns.forEach(column -> BufferColumn.checkInheritedBytes(data, column, rows.size()));
        int[] positions = Arrays.copyOf(resolvePositions(rows), rows.size());
        RowBatch values = structures instanceof FileStructures file
                ? gatherFileRows(file, columns, positions)
                : RowReader.readPositions(data, columns, positions);
        return wrapGatheredRows(new GatheredRows(data.getFirstRowId(), positions, columns, values));
    }

    private boolean needsBaseRows(ColumnUse use) {
        return structures instanceof FileStructures file
                ? file.needsBaseRows(use)
                : ((MemoryRows) data).needsBaseRows(use.column());
    }

    private static RowBatch gatherFileRows(FileStructures file, List<ColumnDefinition> columns, int[] positions) {
        int[] sorted = positions.clone();
        Arrays.sort(sorted);
        RowBatch rows = file.getCache().readRows(file.getFile(), columns, sorted);
        return Arrays.equals(sorted, positions)
                ? rows
                : rows.gather(
                        Arrays.stream(positions)
                                .map(position -> Arrays.binarySearch(sorted, position))
                                .toArray(),
                        positions.length);
    }

    public long getRowAddress(int row) {
        int position = order == null ? row : order.bucket.getEntry(row);
        return data instanceof GatheredRows rows ? rows.getAddress(position) : data.getFirstRowId() + position;
    }

    public int getRowCount() {
        return rowCount;
    }

    public DeletionMask getDeletions() {
        return deletions;
    }

    /** Returns the deletions, numbered as for {@link #getValues}, or null if {@code testCount} rows should be tested by position. */
    public @Nullable DeletionMask findRowDeletions(int testCount) {
        return order == null || deletions.getDeletedCount() == 0
                ? deletions
                : ((FileStructures) structures)
                        .getColumn(order.column)
                        .findEntryDeletions(deletions, order.bucket, testCount);
    }

    public StoredColumn getValues(ColumnDefinition column) {
        return order == null
                ? structures.getColumn(column).getValues(data)
                : ((FileStructures) structures)
                        .getColumn(column)
                        .getCopy(order.column, order.bucket.getBucketCount())
                        .getValues(order.bucket);
    }

    /** As {@link ZoneMap#findOutliers}. */
    public @Nullable Outliers findOutliers(ColumnDefinition column, int testCount) {
        ColumnStructures columnStructures = structures.getColumn(column);
        return columnStructures.getZoneMap(data).findOutliers(columnStructures.getValues(data), testCount);
    }

    /** {@code column} is LONG. */
    public ZoneMap getZoneMap(ColumnDefinition column) {
        return structures.getColumn(column).getZoneMap(data);
    }

    /**
     * Returns a superset of the positions, deleted or not, at which {@code column} equals one of {@code keys}, or null if
     * several keys have more than {@code maxCount}.
     */
    public @Nullable Positions findCandidates(ColumnDefinition column, KeySet keys, int maxCount) {
        EqualityIndex index = structures.getColumn(column).getIndex(data);
        if (keys.size() == 1 && index.getRowCount() == rowCount) {
            return index.findPositions(keys, 0);
        }
        int indexedRowCount = Math.min(index.getRowCount(), rowCount);
        List<Positions> buckets = new ArrayList<>(keys.size());
        long candidateCount = 0;
        for (int keyIndex = 0; keyIndex < keys.size(); keyIndex++) {
            buckets.add(index.findPositions(keys, keyIndex));
            candidateCount += buckets.getLast().size();
        }
        if (candidateCount > maxCount && keys.size() > 1) {
            return null;
        }
        IntArrayList positions = new IntArrayList((int) candidateCount);
        buckets.forEach(bucket -> bucket.selectRange(0, indexedRowCount).appendTo(positions));
        if (indexedRowCount < rowCount) {
            keys.scanColumn(BufferColumn.readVector(data, column), indexedRowCount, positions);
        }
        return keys.size() > 1 ? Positions.sortPositions(positions, rowCount) : Positions.of(positions);
    }

    /**
     * Returns, in no order, a superset of the positions at which the LONG {@code column} is in the range, or null if a scan
     * by the zone map is cheaper or there are more than {@code maxCount}.
     */
    public @Nullable IntArrayList findInRange(ColumnDefinition column, long minimum, long maximum, int maxCount) {
        RangeIndex index = structures.getColumn(column).findRangeIndex(data);
        // A state that a fenced owner never committed can have sealed the same buffer at another length.
        return index == null || index.getRowCount() != rowCount
                ? null
                : index.findPositions(minimum, maximum, Math.min(maxCount, rowCount / MAX_RANGE_FRACTION_DIVISOR));
    }

    /** Returns a superset of the positions at which the BYTES {@code column} is in {@code range}, or null if that may exceed {@code maxCount}. */
    public @Nullable Positions findInRange(ColumnDefinition column, ByteRange range, int maxCount) {
        OrderedIndex index = structures.getColumn(column).findOrderedIndex(data);
        if (index != null && index.getRowCount() == rowCount) {
            IntArrayList candidates = index.findPositions(range, maxCount);
            return candidates == null ? null : Positions.sortPositions(candidates, rowCount);
        }
        BytesVector values = (BytesVector) BufferColumn.readVector(data, column);
        IntArrayList positions = new IntArrayList();
        for (int position = 0; position < rowCount; position++) {
            if (range.includesValue(values, position)) {
                positions.add(position);
            }
        }
        return Positions.of(positions);
    }

    /** Prefetches what {@link #findCandidates} reads first. {@code keys} is not empty. */
    public void prefetchIndex(ColumnDefinition column, KeySet keys, Prefetcher prefetcher) {
        structures.getColumn(column).getIndex(data).prefetchBucket(keys, 0, prefetcher);
    }

    /** Returns whether {@link #findCandidates} returns only positions that hold a key. */
    public boolean hasExactIndex(ColumnDefinition column) {
        EqualityIndex index = structures.getColumn(column).getIndex(data);
        // The index of a buffer that still grows may be replaced between two calls.
        return index.isExact()
                && index.getRowCount() == rowCount
                && !(data instanceof MemoryRows rows && !rows.isSealed());
    }

    /** As {@link OrderedIndex#sampleFirstPositions}. The sample of a buffer that still grows is empty. */
    public Positions sampleFirstPositions(ColumnDefinition column, ByteRange range, int count, boolean descending) {
        OrderedIndex index = structures.getColumn(column).findOrderedIndex(data);
        return index == null || index.getRowCount() != rowCount
                ? Positions.EMPTY
                : Positions.sortPositions(index.sampleFirstPositions(range, count, descending), rowCount);
    }

    /** Like {@link #findCandidates} for the results of {@code function}. Returns null if the segment does not index it. */
    public @Nullable Positions findByFunction(
            ColumnDefinition column, ColumnFunction function, KeySet keys, int maxCount) {
        FunctionIndex index = structures.getColumn(column).findFunctionIndex(data, function);
        return index == null ? null : index.findPositions(keys, rowCount, maxCount);
    }

    SegmentData getData() {
        return data;
    }

    SegmentStructures<?> getStructures() {
        return structures;
    }
}
