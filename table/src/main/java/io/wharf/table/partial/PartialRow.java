package io.wharf.table.partial;

import io.wharf.common.AllocationBudget;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.ValueSizes;
import io.wharf.table.DataFile;
import io.wharf.table.MemoryRows;
import io.wharf.table.SegmentData;
import io.wharf.table.state.MemoryChunk;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A row version that stores {@code columns}, and inherits its other values from the row at {@code basePosition} of {@code base}.
 *
 * @param values boxed, in the order of the column ids. A change of a column's type that needs no rewrite keeps them valid
 * @param replacedRowId for an uncommitted row, the id of the committed row that has the inherited values, or {@link #NO_ROW_ID}
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared with equals.
public record PartialRow(
        SegmentData base,
        int basePosition,
        ColumnSet columns,
        @Nullable Object[] values,
        long replacedRowId) {
    public static final long NO_ROW_ID = -1;

    /** The record, its array, and the row's share of the columns that {@link ResolvedColumns} retains. */
    private static final long OVERHEAD_BYTES = 64 + (long) Long.BYTES * ResolvedColumns.MAX_RETAINED_COLUMN_COUNT;

    private static final @Nullable Object[] NO_VALUES = new Object[0];

    /** Returns for each row of {@code base} one that inherits all of its values. */
    public static List<PartialRow> referenceRows(SegmentData base) {
        return IntStream.range(0, base.getRowCount())
                .mapToObj(position -> referenceRow(base, position))
                .toList();
    }

    static PartialRow referenceRow(SegmentData base, int position) {
        return new PartialRow(base, position, ColumnSet.EMPTY, NO_VALUES, NO_ROW_ID);
    }

    public static long estimateSizeBytes(List<PartialRow> rows) {
        return rows.stream().mapToLong(row -> row.estimateSizeBytes()).sum();
    }

    public long estimateSizeBytes() {
        long sizeBytes = OVERHEAD_BYTES;
        for (Object value : values) {
            sizeBytes += value instanceof Long ? ValueSizes.BOXED_VALUE_BYTES : ValueSizes.estimateSizeBytes(value);
        }
        return sizeBytes;
    }

    public boolean storesColumn(ColumnDefinition column) {
        return columns.containsId(column.id());
    }

    /** Requires {@link #storesColumn}. */
    public @Nullable Object getStoredValue(ColumnDefinition column) {
        return values[columns.findRank(column.id())];
    }

    /** Returns the base row if that is a partial row in memory. */
    public @Nullable PartialRow findPartialBase() {
        PartialRowList baseRows = base instanceof MemoryChunk chunk ? chunk.findPartialRows() : null;
        return baseRows == null ? null : baseRows.get(basePosition);
    }

    /** Returns an equal row that has the base of {@link #findPartialBase}, if there is one. */
    public PartialRow skipMemoryBase(ColumnSet.Interner interner) {
        PartialRow baseRow = findPartialBase();
        return baseRow == null ? this : mergeWithBase(baseRow, interner);
    }

    /** Like {@link #skipMemoryBase}, and charges the enclosing {@link AllocationBudget} for values that it copies from a spilled base. */
    public PartialRow skipMemoryBaseWithinBudget(ColumnSet.Interner interner) {
        PartialRowList baseRows = base instanceof MemoryChunk chunk ? chunk.findPartialRows() : null;
        return baseRows == null ? this : mergeWithBase(baseRows.readChargedRow(basePosition), interner);
    }

    /** Returns an equal row that has the base of {@code baseRow}, which is its base row. */
    PartialRow mergeWithBase(PartialRow baseRow, ColumnSet.Interner interner) {
        ColumnSet union = interner.internUnion(columns, baseRow.columns);
        int[] ids = union.getIds();
        @Nullable Object[] merged = values;
        if (ids.length > values.length) {
            merged = new Object[ids.length];
            for (int rank = 0, ownRank = 0; rank < ids.length; rank++) {
                merged[rank] = columns.containsId(ids[rank])
                        ? values[ownRank++]
                        : baseRow.values[baseRow.columns.findRank(ids[rank])];
            }
        }
        return new PartialRow(
                baseRow.base,
                baseRow.basePosition,
                union,
                merged,
                replacedRowId == NO_ROW_ID ? baseRow.replacedRowId : replacedRowId);
    }

    /** Returns true only if both rows have the same values. It reads no base row. */
    public boolean hasSameBaseAndValues(PartialRow other) {
        return hasSameBase(other)
                && Arrays.equals(columns.getIds(), other.columns.getIds())
                && Arrays.deepEquals(values, other.values);
    }

    boolean hasSameBase(PartialRow other) {
        return basePosition == other.basePosition && getContentKey(base).equals(getContentKey(other.base));
    }

    private static Object getContentKey(SegmentData segment) {
        return switch (segment) {
            case DataFile file -> file.getObjectKey();
            case MemoryRows rows -> rows.getBufferIdentity();
        };
    }
}
