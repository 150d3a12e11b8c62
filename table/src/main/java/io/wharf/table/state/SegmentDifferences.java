package io.wharf.table.state;

import io.wharf.table.RowIdSpace;
import io.wharf.table.encoding.RowIdSet;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** Finds, in ascending order, the live positions of a segment whose rows another snapshot lacks. */
public final class SegmentDifferences {
    private SegmentDifferences() {}

    /** The first {@code commonRowCount} positions hold the same rows in both segments, and no other position does. */
    static IntArrayList subtractByPosition(TableSegment segment, TableSegment other, int commonRowCount) {
        return listExtraPositions(segment, other.getMask().subtractMask(segment.getMask()), commonRowCount);
    }

    /** Like {@link #subtractByPosition}, given the positions that only the other segment has deleted. */
    static IntArrayList listExtraPositions(TableSegment segment, int[] deletedInOther, int commonRowCount) {
        IntArrayList positions = IntArrayList.wrap(deletedInOther);
        while (!positions.isEmpty() && positions.topInt() >= commonRowCount) {
            positions.popInt();
        }
        appendLivePositions(segment, commonRowCount, segment.getRowCount() - commonRowCount, positions);
        return positions;
    }

    /** Appends the live positions from {@code start}, of which there are at most {@code maxCount}. */
    private static void appendLivePositions(TableSegment segment, int start, int maxCount, IntArrayList output) {
        int count = output.size();
        output.size(count + maxCount);
        int[] positions = output.elements();
        int end = segment.getRowCount();
        for (int first = start & -Long.SIZE; first < end && count < positions.length; first += Long.SIZE) {
            long bits = ~segment.getMask().getWord(first / Long.SIZE);
            bits &= first < start ? -1L << start : -1L;
            bits &= end - first < Long.SIZE ? -1L >>> -end : -1L;
            for (; bits != 0; bits &= bits - 1) {
                positions[count++] = first + Long.numberOfTrailingZeros(bits);
            }
        }
        output.size(count);
    }

    /** Returns the live row ids of {@code segments}, except staged ids, which every transaction assigns anew. */
    public static RowIdSet collectCommittedIds(Iterable<TableSegment> segments) {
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
        IntArrayList positions = new IntArrayList();
        appendLivePositions(remainder, 0, remainder.getLiveRowCount(), positions);
        return positions;
    }
}
