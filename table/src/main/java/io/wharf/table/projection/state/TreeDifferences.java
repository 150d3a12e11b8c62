package io.wharf.table.projection.state;

import io.wharf.table.DataFile;
import io.wharf.table.RowIdSpace;
import io.wharf.table.state.SegmentTree;
import io.wharf.table.state.TableDifference;
import io.wharf.table.state.TableDifference.SegmentPositions;
import io.wharf.table.state.TableSegment;
import io.wharf.table.state.TableState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Finds the rows in which versions of {@code table} differ, given their segments. It reads no values. */
record TreeDifferences(TableState table) {
    /** Returns the rows that a transaction's {@code view} adds to, and removes from, the {@code committed} segments on which it is based. */
    static List<ChangedRows> listStagedRows(SegmentTree committed, SegmentTree view) {
        List<ChangedRows> changes = new ArrayList<>();
        for (TableSegment segment : view.subtractTree(committed)) {
            if (segment.getFirstRowId() >= RowIdSpace.STAGED.firstId) {
                changes.add(ChangedRows.addLiveRows(view, segment));
            } else {
                TableSegment original = Objects.requireNonNull(committed.findSegment(segment.getFirstRowId()));
                changes.add(new ChangedRows(
                        committed,
                        original,
                        false,
                        original.getLiveRowCount() - segment.getLiveRowCount(),
                        () -> segment.getMask().subtractMask(original.getMask())));
            }
        }
        changes.removeIf(rows -> rows.rowCount() == 0);
        return changes;
    }

    /** Returns the rows of {@code target} minus those of {@code source}. */
    List<ChangedRows> listChanges(SegmentTree source, SegmentTree target) {
        return listCorrections(SegmentTree.EMPTY, source, SegmentTree.EMPTY, target);
    }

    /**
     * Returns {@code (newView - newBase) - (oldView - oldBase)}, in time that depends on what changed from the old trees to the new
     * ones. It is computed as {@code (newView - oldView) - (newBase - oldBase)}, in which the rows of concurrent commits cancel.
     */
    List<ChangedRows> listCorrections(
            SegmentTree oldBase, SegmentTree oldView, SegmentTree newBase, SegmentTree newView) {
        TableDifference ofViews = TableDifference.findDifference(table.withTree(oldView), table.withTree(newView));
        TableDifference ofBases = TableDifference.findDifference(table.withTree(oldBase), table.withTree(newBase));
        List<ChangedRows> changes = new ArrayList<>();
        subtractPositions(ofViews.added(), ofBases.added(), newView, true, changes);
        subtractPositions(ofBases.added(), ofViews.added(), newBase, false, changes);
        subtractPositions(ofViews.removed(), ofBases.removed(), oldView, false, changes);
        subtractPositions(ofBases.removed(), ofViews.removed(), oldBase, true, changes);
        return changes;
    }

    /** Returns about how many positions {@link #listChanges} has. */
    long estimateRowCount(SegmentTree source, SegmentTree target) {
        // Committed files that only one tree has may hold the same rows, but uncommitted ones do not.
        Map<String, TableSegment> unmatchedFiles = new HashMap<>();
        for (TableSegment segment : source.listDifferences(target)) {
            if (segment.getRows() instanceof DataFile file) {
                unmatchedFiles.merge(file.getObjectKey(), segment, (_, _) -> null);
            }
        }
        return TableDifference.estimateRowCount(table.withTree(source), table.withTree(target))
                + unmatchedFiles.values().stream()
                        .filter(segment -> segment.getFirstRowId() >= RowIdSpace.STAGED.firstId)
                        .mapToLong(TableSegment::getLiveRowCount)
                        .sum();
    }

    /** Both lists have positions of one version, in which a first row id identifies a segment. */
    private static void subtractPositions(
            List<SegmentPositions> minuend,
            List<SegmentPositions> subtrahend,
            SegmentTree tree,
            boolean isAdded,
            List<ChangedRows> output) {
        Map<Long, IntList> excludedByFirstRowId = new HashMap<>();
        subtrahend.forEach(
                rows -> excludedByFirstRowId.put(rows.segment().data().getFirstRowId(), rows.positions()));
        for (SegmentPositions rows : minuend) {
            long firstRowId = rows.segment().data().getFirstRowId();
            int[] positions =
                    subtractSorted(rows.positions(), excludedByFirstRowId.getOrDefault(firstRowId, IntList.of()));
            if (positions.length > 0) {
                output.add(ChangedRows.selectPositions(
                        tree, Objects.requireNonNull(tree.findSegment(firstRowId)), isAdded, positions));
            }
        }
    }

    private static int[] subtractSorted(IntList values, IntList excluded) {
        IntArrayList remaining = new IntArrayList();
        int excludedIndex = 0;
        for (int index = 0; index < values.size(); index++) {
            int value = values.getInt(index);
            while (excludedIndex < excluded.size() && excluded.getInt(excludedIndex) < value) {
                excludedIndex++;
            }
            if (excludedIndex == excluded.size() || excluded.getInt(excludedIndex) != value) {
                remaining.add(value);
            }
        }
        return remaining.toIntArray();
    }
}
