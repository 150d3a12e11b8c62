package io.wharf.table.index;

import io.wharf.data.vector.RowBatch;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.TableSnapshot;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.MemoryChunk;
import io.wharf.table.state.SegmentTree;
import io.wharf.table.state.TableSegment;
import io.wharf.table.state.TableState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** Tells which results of {@link TableSnapshot#findKeys} do not hold in another snapshot, without repeating the search. */
public final class StaleLookups {
    private StaleLookups() {}

    /**
     * Returns the ascending indexes of the {@code keys} that may have another row or address in {@code snapshot}.
     *
     * @param addresses those of {@code keys} in {@code committed}, which is no workspace's snapshot
     */
    public static int[] findStaleIndexes(
            DatabaseState committed, DatabaseSnapshot snapshot, long tableId, RowBatch keys, long[] addresses) {
        TableState original = committed.getTableState(tableId);
        TableState current = (TableState) snapshot.getTable(tableId);
        IntArrayList staleIndexes = new IntArrayList();
        IntArrayList absentIndexes = new IntArrayList();
        for (int index = 0; index < addresses.length && original != current; index++) {
            if (addresses[index] == TableSnapshot.ABSENT) {
                absentIndexes.add(index);
            } else if (!hasSameRow(original, current, addresses[index])) {
                staleIndexes.add(index);
            }
        }
        if (!absentIndexes.isEmpty()) {
            // An older snapshot can have a live row that is deleted in the committed state.
            TableState candidates =
                    snapshot.getVersion() < committed.getVersion() ? current : selectAddedSegments(original, current);
            long[] found = candidates.findKeys(keys.gather(absentIndexes.elements(), absentIndexes.size()));
            for (int index = 0; index < found.length; index++) {
                if (found[index] != TableSnapshot.ABSENT) {
                    staleIndexes.add(absentIndexes.getInt(index));
                }
            }
            Arrays.sort(staleIndexes.elements(), 0, staleIndexes.size());
        }
        return staleIndexes.toIntArray();
    }

    /**
     * Returns the addresses of {@code keys} in {@code current}, given their {@code addresses} in the committed table {@code original}, which has
     * the same lineage. A row that a flush or compaction has moved needs no key index.
     */
    public static long[] findCurrentAddresses(
            TableState original, TableState current, RowBatch keys, long[] addresses) {
        long[] currentAddresses = new long[addresses.length];
        IntArrayList searchedIndexes = new IntArrayList();
        for (int index = 0; index < addresses.length; index++) {
            currentAddresses[index] = addresses[index] == TableSnapshot.ABSENT
                    ? TableSnapshot.ABSENT
                    : current.getTree().findLiveAddress(original.getRowId(addresses[index]));
            if (currentAddresses[index] == TableSnapshot.ABSENT) {
                searchedIndexes.add(index);
            }
        }
        if (!searchedIndexes.isEmpty()) {
            long[] found = current.findKeys(keys.gather(searchedIndexes.elements(), searchedIndexes.size()));
            for (int index = 0; index < found.length; index++) {
                currentAddresses[searchedIndexes.getInt(index)] = found[index];
            }
        }
        return currentAddresses;
    }

    private static boolean hasSameRow(TableState original, TableState current, long address) {
        TableSegment previous = original.getSegmentOfAddress(address);
        TableSegment segment = current.getTree().findSegment(previous.getFirstRowId());
        int position = (int) (address - previous.getFirstRowId());
        return segment != null
                && position < segment.getRowCount()
                && !segment.getMask().isDeleted(position)
                && shareRows(previous, segment);
    }

    /** Returns {@code current} with only the segments that have a row which {@code original} lacks. */
    private static TableState selectAddedSegments(TableState original, TableState current) {
        SegmentTree added = SegmentTree.EMPTY;
        for (TableSegment segment : current.getTree().subtractTree(original.getTree())) {
            TableSegment previous = original.getTree().findSegment(segment.getFirstRowId());
            if (previous == null || previous.getRowCount() < segment.getRowCount() || !shareRows(previous, segment)) {
                added = added.putSegment(segment);
            }
        }
        return current.withTree(added);
    }

    /** Returns whether the rows of one segment are a prefix of the other's. */
    private static boolean shareRows(TableSegment first, TableSegment second) {
        return first.getRows() == second.getRows()
                || (first.getRows() instanceof MemoryChunk firstChunk
                        && second.getRows() instanceof MemoryChunk secondChunk
                        && firstChunk.getBufferIdentity() == secondChunk.getBufferIdentity());
    }
}
