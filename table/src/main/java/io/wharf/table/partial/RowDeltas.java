package io.wharf.table.partial;

import io.wharf.table.state.TableSegment;
import io.wharf.table.state.TableState;
import org.jspecify.annotations.Nullable;

/** Compares row versions in two snapshots of one lineage, without reading a file. One thread uses it. */
public final class RowDeltas {
    private final TableState original;
    private final TableState current;
    private final ColumnSet.Interner interner = new ColumnSet.Interner();

    /** {@code original} has only committed rows. */
    public RowDeltas(TableState original, TableState current) {
        this.original = original;
        this.current = current;
    }

    /**
     * Returns a row that stores at least the values in which the row at {@code currentAddress} differs from the one at
     * {@code originalAddress}, or null if they are unknown.
     */
    public @Nullable PartialRow findDelta(long originalAddress, long currentAddress) {
        PartialRow originalRow = referenceRow(original, originalAddress);
        if (original.getRowId(originalAddress) == current.getRowId(currentAddress)) {
            return originalRow;
        }
        PartialRow delta = referenceRow(current, currentAddress).findPartialBase();
        if (delta == null || delta.hasSameBase(originalRow)) {
            return delta;
        }
        PartialRow merged = delta.skipMemoryBase(interner);
        PartialRow originalPartial = originalRow.findPartialBase();
        PartialRow compared = originalPartial == null ? originalRow : originalPartial;
        return merged.hasSameBase(compared) && merged.columns().containsAll(compared.columns()) ? merged : null;
    }

    private static PartialRow referenceRow(TableState table, long address) {
        TableSegment segment = table.getSegmentOfAddress(address);
        return PartialRow.referenceRow(segment.asSegment().data(), (int) (address - segment.getFirstRowId()));
    }
}
