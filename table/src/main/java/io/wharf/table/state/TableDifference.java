package io.wharf.table.state;

import com.google.common.base.Equivalence;
import io.wharf.data.TableDefinition;
import io.wharf.table.DataFile;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.MemoryRows;
import io.wharf.table.RowIdSpace;
import io.wharf.table.Segment;
import io.wharf.table.TableSnapshot;
import io.wharf.table.deletes.PageLoads;
import io.wharf.table.encoding.RowIdSet;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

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
        return findTable(snapshot, table.getDefinition()) != null;
    }

    /** Returns the table of {@code snapshot} that has the lineage of the tables with {@code definition}, or null. */
    public static @Nullable TableSnapshot findTable(DatabaseSnapshot snapshot, TableDefinition definition) {
        TableState table = ((DatabaseState) snapshot).findTableState(definition.id());
        return table != null && Equivalence.identity().equivalent(table.getDefinition(), definition) ? table : null;
    }

    /** Returns how many rows the table's commits have inserted or updated. */
    public static long countWrittenRows(TableSnapshot table) {
        RowIdCounters counters = ((TableState) table).getCounters();
        long rowCount = 0;
        for (RowIdSpace space : RowIdSpace.COMMITTED) {
            rowCount += counters.getNextId(space) - space.firstId;
        }
        return rowCount;
    }

    public static boolean hasUncommittedRows(TableSnapshot table) {
        return ((TableState) table).getCounters().nextStagedId() != RowIdSpace.STAGED.firstId;
    }

    /** {@code source} and {@code target} have the same {@link #getLineage lineage}. It reads no data file. */
    public static TableDifference findDifference(TableSnapshot source, TableSnapshot target) {
        ChangedSegments changed = matchSegments(source, target);
        PageLoads loads = new PageLoads();
        for (SegmentPair pair : changed.pairs) {
            pair.target.getMask().requestDifference(pair.source.getMask(), loads);
            pair.source.getMask().requestDifference(pair.target.getMask(), loads);
        }
        loads.loadPages();
        TableDifference difference = new TableDifference(new ArrayList<>(), new ArrayList<>());
        for (SegmentPair pair : changed.pairs) {
            int commonRowCount = Math.min(pair.source.getRowCount(), pair.target.getRowCount());
            PagedMask sourceMask = pair.source.getMask();
            PagedMask targetMask = pair.target.getMask();
            int[] deleted = targetMask.subtractMask(sourceMask);
            int[] restored = deleted.length == targetMask.getDeletedCount() - sourceMask.getDeletedCount()
                    ? IntArrays.EMPTY_ARRAY
                    : sourceMask.subtractMask(targetMask);
            addPositions(
                    pair.target,
                    SegmentDifferences.listExtraPositions(pair.target, restored, commonRowCount),
                    difference.added);
            addPositions(
                    pair.source,
                    SegmentDifferences.listExtraPositions(pair.source, deleted, commonRowCount),
                    difference.removed);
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

    /** Adds to {@code output} the live rows of {@code segments} that are not live in {@code others}. */
    private static void subtractByRowId(
            List<TableSegment> segments, List<TableSegment> others, List<SegmentPositions> output) {
        if (segments.isEmpty()) {
            return;
        }
        RowIdSet otherIds = SegmentDifferences.collectCommittedIds(others);
        for (TableSegment segment : segments) {
            addPositions(segment, SegmentDifferences.subtractByRowId(segment, otherIds), output);
        }
    }

    private static void addPositions(TableSegment segment, IntArrayList positions, List<SegmentPositions> output) {
        if (!positions.isEmpty()) {
            output.add(new SegmentPositions(segment.asSegment(), positions));
        }
    }
}
