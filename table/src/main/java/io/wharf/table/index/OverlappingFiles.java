package io.wharf.table.index;

import com.google.common.math.LongMath;
import io.wharf.table.RowIdSpace;
import io.wharf.table.key.KeyRange;
import io.wharf.table.state.SegmentTree;
import io.wharf.table.state.StoredFile;
import io.wharf.table.state.TableSegment;
import io.wharf.table.state.TableState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Chooses the files that the runs of a primary key cover: those that would make a lookup search many files. It samples keys instead of
 * visiting all files, so it finds an overlap about as often as lookups meet it. See journal/cold-key-lookups.md.
 */
final class OverlappingFiles {
    /** A lookup may search this many files by their own key indexes. */
    private static final int MAX_SPANNING_FILE_COUNT = 3;

    private static final int SAMPLED_SEGMENT_COUNT = 32;

    private OverlappingFiles() {}

    /** Returns, in order, files that {@code index} should cover next. Once they are covered, it may return others. */
    static List<TableSegment> listFilesToCover(TableState table, StoredIndex index) {
        for (TableSegment sampled : sampleSegments(table)) {
            List<TableSegment> files = index.listUncoveredSegments(table.getTree(), computeMiddleKey(sampled));
            files.removeIf(segment -> !(segment.getRows() instanceof StoredFile));
            if (files.size() > MAX_SPANNING_FILE_COUNT) {
                // The densest is typically the file into which the key was first inserted.
                files.remove(files.stream()
                        .filter(file -> !holdsUpdates(file))
                        .max(Comparator.comparingDouble(OverlappingFiles::computeDensity))
                        .orElse(null));
                return files;
            }
        }
        // Covering all of these keeps the covered ranges few.
        List<TableSegment> updates = index.isEmpty()
                ? new ArrayList<>()
                : index.listUncoveredSegments(table.getTree(), RowIdSpace.UPDATED.firstId, RowIdSpace.PARTIAL.endId);
        updates.removeIf(segment -> !(segment.getRows() instanceof StoredFile));
        return updates;
    }

    /** Returns whether the flush of {@code chunk} should add it to the runs of a table that has some. */
    static boolean shouldCoverChunk(TableState table, TableSegment chunk) {
        RowIdSpace space = RowIdSpace.findSpace(chunk.getFirstRowId());
        return holdsUpdates(chunk)
                || table.getTree()
                                .listSegments(space.firstId, space.endId, computeMiddleKey(chunk))
                                .size()
                        > MAX_SPANNING_FILE_COUNT;
    }

    private static boolean holdsUpdates(TableSegment segment) {
        return segment.getFirstRowId() >= RowIdSpace.UPDATED.firstId
                && segment.getFirstRowId() < RowIdSpace.PARTIAL.endId;
    }

    /** Returns the last segment of each space, and evenly spaced ones that vary with the table's changes. */
    private static List<TableSegment> sampleSegments(TableState table) {
        SegmentTree tree = table.getTree();
        List<TableSegment> segments = new ArrayList<>();
        for (RowIdSpace space : RowIdSpace.COMMITTED) {
            TableSegment last = tree.findFloor(space.endId - 1);
            if (last != null && last.getFirstRowId() >= space.firstId) {
                segments.add(last);
            }
        }
        int interval = Math.max(1, Math.ceilDiv(tree.size(), SAMPLED_SEGMENT_COUNT));
        for (int index = (int) (table.getChangeCount() % interval); index < tree.size(); index += interval) {
            segments.add(tree.getSegmentAt(index));
        }
        return segments;
    }

    private static KeyRange computeMiddleKey(TableSegment segment) {
        KeyRange range = segment.getRows().getKeyRange();
        long high = LongMath.mean(range.lowerHigh(), range.upperHigh());
        long low = range.lowerHigh() == range.upperHigh()
                ? LongMath.mean(range.lowerLow(), range.upperLow())
                : range.lowerLow();
        return new KeyRange(high, low, high, low);
    }

    private static double computeDensity(TableSegment file) {
        KeyRange range = file.getRows().getKeyRange();
        double span = ((double) range.upperHigh() - (double) range.lowerHigh()) * 0x1p64
                + ((double) range.upperLow() - (double) range.lowerLow());
        return file.getRowCount() / Math.max(1, span);
    }
}
