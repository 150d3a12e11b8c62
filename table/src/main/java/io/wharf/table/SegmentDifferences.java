package io.wharf.table;

import io.wharf.table.encoding.RowIdSet;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** Finds, in ascending order, the live positions of a segment whose rows another snapshot lacks. */
final class SegmentDifferences {
    private SegmentDifferences() {}

    /** The first {@code commonRowCount} positions hold the same rows in both segments, and no other position does. */
    static IntArrayList subtractByPosition(TableSegment segment, TableSegment other, int commonRowCount) {
        IntArrayList positions = IntArrayList.wrap(other.getMask().subtractMask(segment.getMask()));
        while (!positions.isEmpty() && positions.topInt() >= commonRowCount) {
            positions.popInt();
        }
        int rowCount = segment.getRowCount();
        positions.ensureCapacity(positions.size() + rowCount - commonRowCount);
        for (int position = commonRowCount; position < rowCount; position++) {
            if (!segment.getMask().isDeleted(position)) {
                positions.add(position);
            }
        }
        return positions;
    }

    /** Returns the live row ids of {@code segments}, except staged ids, which every transaction assigns anew. */
    static RowIdSet collectCommittedIds(Iterable<TableSegment> segments) {
        RowIdSet.Builder builder = new RowIdSet.Builder();
        for (TableSegment segment : segments) {
            if (segment.getFirstRowId() < RowIdSpace.STAGED.firstId) {
                segment.collectLiveIds(builder);
            }
        }
        return builder.build();
    }

    static IntArrayList subtractByRowId(TableSegment segment, RowIdSet otherIds) {
        TableSegment remainder = segment.deleteIds(otherIds);
        int[] positions = new int[remainder.getLiveRowCount()];
        for (int wordIndex = 0, count = 0; count < positions.length; wordIndex++) {
            for (long bits = ~remainder.getMask().getWord(wordIndex);
                    bits != 0 && count < positions.length;
                    bits &= bits - 1) {
                positions[count++] = wordIndex * Long.SIZE + Long.numberOfTrailingZeros(bits);
            }
        }
        return IntArrayList.wrap(positions);
    }
}
