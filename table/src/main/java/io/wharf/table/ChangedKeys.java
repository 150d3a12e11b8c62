package io.wharf.table;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.encoding.RowIdSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Finds the primary keys whose rows differ between two versions of a table, from the segments that differ. */
final class ChangedKeys {
    private ChangedKeys() {}

    static RowBatch findChangedKeys(TableState older, TableState newer) {
        List<ColumnDefinition> keyColumns = newer.getKeyColumns();
        List<RowBatch> batches = new ArrayList<>();
        LongOpenHashSet replacedAddresses = new LongOpenHashSet();
        for (TableSegment segment : newer.listSegmentsAddedSince(older.getCounters())) {
            RowBatch keys = segment.loadLiveRows(keyColumns, segment.findFirstPositionAddedSince(older.getCounters()));
            batches.add(keys);
            for (long address : older.findKeys(keys)) {
                replacedAddresses.add(address);
            }
        }
        // The key of an updated row is known from its new version, so only plain deletes need a file to be read.
        for (TableSegment segment : older.getTree().subtractTree(newer.getTree())) {
            BitSet positions = new BitSet();
            for (int position : findDeletedPositions(segment, newer)) {
                if (position < segment.getRowCount()
                        && !replacedAddresses.contains(segment.getFirstRowId() + position)) {
                    positions.set(position);
                }
            }
            if (!positions.isEmpty()) {
                batches.add(segment.loadRows(keyColumns, positions.nextSetBit(0), positions::get));
            }
        }
        return RowBatch.concatenate(ColumnLists.listColumnTypes(keyColumns), batches);
    }

    /** Returns the positions that are live in {@code segment} and whose rows are not live in {@code newer}. */
    private static int[] findDeletedPositions(TableSegment segment, TableState newer) {
        TableSegment successor = newer.getTree().findSegment(segment.getFirstRowId());
        if (successor == null || !successor.getRows().hasSamePositions(segment.getRows())) {
            RowIdSet.Builder survivingIds = new RowIdSet.Builder();
            for (TableSegment rewritten :
                    newer.getTree().listSegments(segment.getFirstRowId(), segment.getEndRowId())) {
                rewritten.collectLiveIds(survivingIds);
            }
            successor = segment.deleteIds(segment.getRows().getRowIds().subtract(survivingIds.build()));
        }
        return successor.getMask().subtractMask(segment.getMask());
    }
}
