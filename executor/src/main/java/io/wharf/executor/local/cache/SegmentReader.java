package io.wharf.executor.local.cache;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.ColumnVector;
import io.wharf.executor.local.column.EqualityIndex;
import io.wharf.executor.local.column.KeySet;
import io.wharf.executor.local.column.Positions;
import io.wharf.executor.local.column.PrefixIndex;
import io.wharf.executor.local.column.RangeIndex;
import io.wharf.executor.local.column.StoredColumn;
import io.wharf.executor.local.column.ZoneMap;
import io.wharf.executor.local.vector.Vectors;
import io.wharf.table.DeletionMask;
import io.wharf.table.MemoryRows;
import io.wharf.table.Segment;
import io.wharf.table.SegmentData;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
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

    SegmentReader(Segment segment, SegmentStructures<?> structures) {
        this.data = segment.data();
        this.deletions = segment.deletions();
        this.structures = structures;
        this.rowCount = data.getRowCount();
    }

    static SegmentReader wrapGatheredRows(GatheredRows rows) {
        return new SegmentReader(new Segment(rows, rows), SegmentStructures.createForBuffer());
    }

    public long getRowAddress(int position) {
        return data.getFirstRowId() + (data instanceof GatheredRows rows ? rows.getFilePosition(position) : position);
    }

    public int getRowCount() {
        return rowCount;
    }

    public DeletionMask getDeletions() {
        return deletions;
    }

    public StoredColumn getValues(ColumnDefinition column) {
        return structures.getColumn(column).getValues(data);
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
            keys.scanColumn(((MemoryRows) data).getColumn(column), indexedRowCount, positions);
        }
        return keys.size() > 1 ? Positions.sortPositions(positions, rowCount) : Positions.of(positions);
    }

    /** Returns the positions at which the text {@code column} starts with {@code prefix}, or null if there may be more than {@code maxCount}. */
    public @Nullable Positions findByPrefix(ColumnDefinition column, byte[] prefix, int maxCount) {
        PrefixIndex index = structures.getColumn(column).findPrefixIndex(data);
        boolean indexed = index != null && index.getRowCount() == rowCount;
        IntArrayList candidates = index != null && indexed
                ? index.findPositions(prefix, maxCount)
                : IntArrayList.wrap(Vectors.createIndexes(rowCount));
        if (candidates == null) {
            return null;
        }
        ColumnVector values = indexed
                ? getValues(column).readValues(candidates.elements(), candidates.size())
                : ((MemoryRows) data).getColumn(column);
        IntArrayList positions = new IntArrayList();
        for (int valueIndex = 0; valueIndex < candidates.size(); valueIndex++) {
            if (PrefixIndex.compareToPrefix((BytesVector) values, valueIndex, prefix) == 0) {
                positions.add(candidates.getInt(valueIndex));
            }
        }
        return Positions.sortPositions(positions, rowCount);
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

    SegmentStructures<?> getStructures() {
        return structures;
    }
}
