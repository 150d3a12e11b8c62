package io.wharf.table.projection.state;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.wharf.table.DataFile;
import io.wharf.table.RowIdSpace;
import io.wharf.table.deletes.MaskLayer;
import io.wharf.table.state.SegmentTree;
import io.wharf.table.state.TableDifference;
import io.wharf.table.state.TableDifference.SegmentPositions;
import io.wharf.table.state.TableSegment;
import io.wharf.table.state.TableState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Finds the rows in which versions of one table differ, given their segments. It reads no values. */
final class TreeDifferences {
    private final TableState table;
    private final long maxPositionCount;
    private final List<ChangedRows> changes = new ArrayList<>();
    private long positionCount;

    private TreeDifferences(TableState table, long maxPositionCount) {
        this.table = table;
        this.maxPositionCount = maxPositionCount;
    }

    /** Returns the rows that a transaction's {@code view} adds to, and removes from, the {@code committed} segments on which it is based. */
    static List<ChangedRows> listStagedRows(SegmentTree committed, SegmentTree view) {
        List<ChangedRows> changes = new ArrayList<>();
        for (TableSegment segment : view.subtractTree(committed)) {
            if (isStaged(segment)) {
                changes.add(ChangedRows.selectLiveRows(view, segment, true));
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

    /** Returns the number of rows of {@link #listStagedRows}, in time that depends only on the uncommitted segments. */
    static long countStagedRows(SegmentTree committed, SegmentTree view) {
        long addedCount = view.listSegments(RowIdSpace.STAGED.firstId, RowIdSpace.STAGED.endId).stream()
                .mapToLong(TableSegment::getLiveRowCount)
                .sum();
        return addedCount + committed.getLiveRowCount() - (view.getLiveRowCount() - addedCount);
    }

    /** Returns the rows of {@code target} minus those of {@code source}. See {@link #findCorrections}. */
    static Optional<List<ChangedRows>> findChanges(
            TableState table, SegmentTree source, SegmentTree target, long maxPositionCount) {
        return findCorrections(table, SegmentTree.EMPTY, source, SegmentTree.EMPTY, target, maxPositionCount);
    }

    /**
     * Returns {@code (newView - newBase) - (oldView - oldBase)}, in time that depends on what changed from the old trees to the new
     * ones. It is computed as {@code (newView - oldView) - (newBase - oldBase)}, in which the rows of concurrent commits cancel. They do so
     * for one range of row ids at a time, so their number does not count.
     *
     * @return empty if the result would hold over {@code maxPositionCount} positions in memory
     */
    static Optional<List<ChangedRows>> findCorrections(
            TableState table,
            SegmentTree oldBase,
            SegmentTree oldView,
            SegmentTree newBase,
            SegmentTree newView,
            long maxPositionCount) {
        TreeDifferences differences = new TreeDifferences(table, maxPositionCount);
        SegmentTree unmatchedView = differences.compareStagedSegments(oldView, newView);
        RangeSet<Long> changedIds = TreeRangeSet.create();
        LongSet unaffectedRowIds = new LongOpenHashSet();
        for (List<TableSegment> segments :
                List.of(oldBase.listDifferences(newBase), unmatchedView.listDifferences(newView))) {
            for (TableSegment segment : segments) {
                long firstRowId = segment.getFirstRowId();
                if (isStaged(segment) || unaffectedRowIds.contains(firstRowId)) {
                    continue;
                }
                List<MaskLayer> layers = findOwnLayers(segment, oldBase, unmatchedView);
                if (layers != null && layers.equals(findOwnLayers(segment, newBase, newView))) {
                    unaffectedRowIds.add(firstRowId);
                } else {
                    changedIds.add(Range.closed(firstRowId, segment.getEndRowId() - 1));
                }
            }
        }
        for (Range<Long> ids : changedIds.asRanges()) {
            if (differences.isFull()) {
                break;
            }
            differences.compareRange(ids, oldBase, unmatchedView, newBase, newView);
        }
        differences.changes.removeIf(rows -> rows.rowCount() == 0);
        return differences.isFull() ? Optional.empty() : Optional.of(differences.changes);
    }

    /** Returns the uncommitted layers of {@code view} if both trees have the rows of {@code segment}, and differ only by those layers in them. */
    private static @Nullable List<MaskLayer> findOwnLayers(TableSegment segment, SegmentTree base, SegmentTree view) {
        TableSegment committed = base.findSegment(segment.getFirstRowId());
        TableSegment own = view.findSegment(segment.getFirstRowId());
        if (committed == null
                || own == null
                || committed.getRows() != segment.getRows()
                || own.getRows() != segment.getRows()) {
            return null;
        }
        List<MaskLayer> layers = own.getMask().listUncommittedLayers();
        int remainingCount = committed.getLiveRowCount() - own.getLiveRowCount();
        for (MaskLayer layer : layers) {
            remainingCount -= layer.size();
        }
        return remainingCount == 0
                        && committed.getMask().listUncommittedLayers().isEmpty()
                ? layers
                : null;
    }

    private static boolean isStaged(TableSegment segment) {
        return segment.getFirstRowId() >= RowIdSpace.STAGED.firstId;
    }

    private boolean isFull() {
        return positionCount > maxPositionCount;
    }

    /**
     * Uncommitted ids identify no row, so files are matched by their objects. That also matches the files of a clone with those of its
     * source. Returns {@code oldView} without the segments that this has dealt with.
     */
    private SegmentTree compareStagedSegments(SegmentTree oldView, SegmentTree newView) {
        List<TableSegment> oldSegments = oldView.subtractTree(newView);
        Map<String, TableSegment> oldFilesByKey = new HashMap<>();
        for (TableSegment segment : oldSegments) {
            if (segment.getRows() instanceof DataFile file) {
                oldFilesByKey.put(file.getObjectKey(), segment);
            }
        }
        SegmentTree unmatched = oldView;
        for (TableSegment segment : newView.subtractTree(oldView)) {
            if (!isStaged(segment) || isFull()) {
                continue;
            }
            TableSegment match =
                    segment.getRows() instanceof DataFile file ? oldFilesByKey.remove(file.getObjectKey()) : null;
            if (match == null) {
                changes.add(ChangedRows.selectLiveRows(newView, segment, true));
            } else {
                addPositions(newView, segment, true, match.getMask().subtractMask(segment.getMask()));
                addPositions(oldView, match, false, segment.getMask().subtractMask(match.getMask()));
                unmatched = unmatched.removeSegment(match);
            }
        }
        for (TableSegment segment : oldSegments) {
            if (isStaged(segment) && unmatched.findSegment(segment.getFirstRowId()) != null) {
                changes.add(ChangedRows.selectLiveRows(oldView, segment, false));
            }
        }
        return unmatched;
    }

    private void compareRange(
            Range<Long> ids, SegmentTree oldBase, SegmentTree oldView, SegmentTree newBase, SegmentTree newView) {
        List<TableSegment> oldOwn = listSegments(oldView, ids);
        List<TableSegment> newOwn = listSegments(newView, ids);
        List<TableSegment> oldCommitted = listSegments(oldBase, ids);
        List<TableSegment> newCommitted = listSegments(newBase, ids);
        if (oldOwn.equals(oldCommitted) && newOwn.equals(newCommitted)) {
            return;
        }
        TableDifference ofViews = findDifference(oldOwn, newOwn);
        TableDifference ofBases = findDifference(oldCommitted, newCommitted);
        subtractPositions(ofViews.added(), ofBases.added(), newView, true);
        subtractPositions(ofBases.added(), ofViews.added(), newBase, false);
        subtractPositions(ofViews.removed(), ofBases.removed(), oldView, false);
        subtractPositions(ofBases.removed(), ofViews.removed(), oldBase, true);
    }

    private static List<TableSegment> listSegments(SegmentTree tree, Range<Long> ids) {
        return tree.listSegments(ids.lowerEndpoint(), ids.upperEndpoint() + 1);
    }

    private TableDifference findDifference(List<TableSegment> source, List<TableSegment> target) {
        return TableDifference.findDifference(
                table.withTree(SegmentTree.createTree(source)), table.withTree(SegmentTree.createTree(target)));
    }

    /** Both lists have positions of one version, in which a first row id identifies a segment. */
    private void subtractPositions(
            List<SegmentPositions> minuend, List<SegmentPositions> subtrahend, SegmentTree tree, boolean isAdded) {
        Map<Long, IntList> excludedByFirstRowId = new HashMap<>();
        subtrahend.forEach(
                rows -> excludedByFirstRowId.put(rows.segment().data().getFirstRowId(), rows.positions()));
        for (SegmentPositions rows : minuend) {
            long firstRowId = rows.segment().data().getFirstRowId();
            addPositions(
                    tree,
                    Objects.requireNonNull(tree.findSegment(firstRowId)),
                    isAdded,
                    subtractSorted(rows.positions(), excludedByFirstRowId.getOrDefault(firstRowId, IntList.of())));
        }
    }

    private void addPositions(SegmentTree tree, TableSegment segment, boolean isAdded, int[] positions) {
        positionCount += positions.length;
        changes.add(ChangedRows.selectPositions(tree, segment, isAdded, positions));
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
