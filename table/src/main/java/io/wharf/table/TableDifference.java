package io.wharf.table;

import com.google.common.base.Equivalence;
import io.wharf.table.encoding.RowIdSet;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The rows that turn one snapshot of a table into another. Either may be the older one, and either may have uncommitted
 * rows. A row that a flush or a compaction has only moved is in neither list.
 *
 * @param added rows of the target snapshot's segments
 * @param removed rows of the source snapshot's segments
 */
public record TableDifference(List<SegmentPositions> added, List<SegmentPositions> removed) {
    /** Ascending positions that are live in {@code segment}. */
    public record SegmentPositions(Segment segment, IntArrayList positions) {}

    /** Two versions of a segment, in which a position that both have holds the same row. */
    private record SegmentPair(TableSegment source, TableSegment target) {}

    /** The segments that differ between two snapshots. */
    private record ChangedSegments(
            List<SegmentPair> pairs, List<TableSegment> sourceOnly, List<TableSegment> targetOnly) {}

    /** Returns a value that is equal for two snapshots only if they have one definition, and a row id means one row in both. */
    public static Object getLineage(TableSnapshot table) {
        return Equivalence.identity().wrap(table.getDefinition());
    }

    /** Returns whether {@code snapshot} has a table with the lineage of {@code table}. */
    public static boolean containsLineage(DatabaseSnapshot snapshot, TableSnapshot table) {
        TableState other =
                ((DatabaseState) snapshot).findTableState(table.getDefinition().id());
        return other != null && getLineage(other).equals(getLineage(table));
    }

    public static boolean hasUncommittedRows(TableSnapshot table) {
        return ((TableState) table).getCounters().nextStagedId() != RowIdSpace.STAGED.firstId;
    }

    /** {@code source} and {@code target} have the same {@link #getLineage lineage}. It reads no file. */
    public static TableDifference findDifference(TableSnapshot source, TableSnapshot target) {
        ChangedSegments changed = matchSegments(source, target);
        TableDifference difference = new TableDifference(new ArrayList<>(), new ArrayList<>());
        for (SegmentPair pair : changed.pairs) {
            addPositions(pair.target, subtractByPosition(pair.target, pair.source), difference.added);
            addPositions(pair.source, subtractByPosition(pair.source, pair.target), difference.removed);
        }
        subtractByRowId(changed.targetOnly, changed.sourceOnly, difference.added);
        subtractByRowId(changed.sourceOnly, changed.targetOnly, difference.removed);
        return difference;
    }

    /** Returns a lower bound of the rows in {@link #findDifference}, in time that depends on the number of changed segments. */
    public static long estimateRowCount(TableSnapshot source, TableSnapshot target) {
        ChangedSegments changed = matchSegments(source, target);
        long rowCount = Math.abs(countLiveRows(changed.sourceOnly) - countLiveRows(changed.targetOnly));
        for (SegmentPair pair : changed.pairs) {
            rowCount += Math.abs(pair.source.getRowCount() - pair.target.getRowCount());
            rowCount += Math.abs(pair.source.getMask().getDeletedCount()
                    - pair.target.getMask().getDeletedCount());
        }
        return rowCount;
    }

    private static long countLiveRows(List<TableSegment> segments) {
        long rowCount = 0;
        for (TableSegment segment : segments) {
            rowCount += segment.getLiveRowCount();
        }
        return rowCount;
    }

    private static ChangedSegments matchSegments(TableSnapshot source, TableSnapshot target) {
        SegmentTree sourceTree = ((TableState) source).getTree();
        SegmentTree targetTree = ((TableState) target).getTree();
        Set<TableSegment> sourceOnly = new LinkedHashSet<>(sourceTree.subtractTree(targetTree));
        Map<Object, TableSegment> sourcesByContent = new HashMap<>();
        sourceOnly.forEach(segment -> sourcesByContent.put(getContentKey(segment), segment));

        List<SegmentPair> pairs = new ArrayList<>();
        List<TableSegment> targetOnly = new ArrayList<>();
        for (TableSegment segment : targetTree.subtractTree(sourceTree)) {
            TableSegment match = sourcesByContent.remove(getContentKey(segment));
            if (match == null) {
                targetOnly.add(segment);
            } else {
                sourceOnly.remove(match);
                pairs.add(new SegmentPair(match, segment));
            }
        }
        return new ChangedSegments(pairs, List.copyOf(sourceOnly), targetOnly);
    }

    private static Object getContentKey(TableSegment segment) {
        return switch (segment.asSegment().data()) {
            case DataFile file -> file.getObjectKey();
            case MemoryRows rows -> rows.getBufferIdentity();
        };
    }

    /** Returns the positions that are live in {@code segment}, and deleted or absent in {@code other}. */
    private static IntArrayList subtractByPosition(TableSegment segment, TableSegment other) {
        IntArrayList positions = IntArrayList.wrap(other.getMask().subtractMask(segment.getMask()));
        int rowCount = segment.getRowCount();
        while (!positions.isEmpty() && positions.topInt() >= rowCount) {
            positions.popInt();
        }
        positions.ensureCapacity(positions.size() + Math.max(0, rowCount - other.getRowCount()));
        for (int position = other.getRowCount(); position < rowCount; position++) {
            if (!segment.getMask().isDeleted(position)) {
                positions.add(position);
            }
        }
        return positions;
    }

    /** Adds to {@code output} the live rows of {@code segments} that are not live in {@code others}. */
    private static void subtractByRowId(
            List<TableSegment> segments, List<TableSegment> others, List<SegmentPositions> output) {
        if (segments.isEmpty()) {
            return;
        }
        RowIdSet.Builder builder = new RowIdSet.Builder();
        for (TableSegment other : others) {
            // Every transaction assigns the same staged ids.
            if (other.getFirstRowId() < RowIdSpace.STAGED.firstId) {
                other.collectLiveIds(builder);
            }
        }
        RowIdSet otherIds = builder.build();
        for (TableSegment segment : segments) {
            addPositions(segment, listLivePositions(segment.deleteIds(otherIds)), output);
        }
    }

    private static IntArrayList listLivePositions(TableSegment segment) {
        int[] positions = new int[segment.getLiveRowCount()];
        for (int wordIndex = 0, count = 0; count < positions.length; wordIndex++) {
            for (long bits = ~segment.getMask().getWord(wordIndex);
                    bits != 0 && count < positions.length;
                    bits &= bits - 1) {
                positions[count++] = wordIndex * Long.SIZE + Long.numberOfTrailingZeros(bits);
            }
        }
        return IntArrayList.wrap(positions);
    }

    private static void addPositions(TableSegment segment, IntArrayList positions, List<SegmentPositions> output) {
        if (!positions.isEmpty()) {
            output.add(new SegmentPositions(segment.asSegment(), positions));
        }
    }
}
