package io.wharf.executor.local.cache;

import io.wharf.table.DeletionMask;
import io.wharf.table.Segment;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The masks of several files as one. Part {@code i} has the positions from {@code starts[i]}, which ascend strictly. */
@SuppressWarnings("ArrayRecordComponent") // The masks of one group of files share the array.
record ConcatenatedMask(List<DeletionMask> parts, int[] starts, int deletedCount) implements DeletionMask {
    static ConcatenatedMask concatenateMasks(List<Segment> segments, int[] starts) {
        List<DeletionMask> parts = new ArrayList<>(segments.size());
        int deletedCount = 0;
        for (Segment segment : segments) {
            parts.add(segment.deletions());
            deletedCount += segment.deletions().getDeletedCount();
        }
        return new ConcatenatedMask(parts, starts, deletedCount);
    }

    @Override
    public int getDeletedCount() {
        return deletedCount;
    }

    @Override
    public boolean isDeleted(int position) {
        int found = Arrays.binarySearch(starts, position);
        int partIndex = found < 0 ? -found - 2 : found;
        return parts.get(partIndex).isDeleted(position - starts[partIndex]);
    }

    @Override
    public long getWord(int wordIndex) {
        long word = 0;
        for (int bit = 0; bit < Long.SIZE; bit++) {
            word |= (isDeleted(wordIndex * Long.SIZE + bit) ? 1L : 0) << bit;
        }
        return word;
    }

    /** {@code other} is empty, or has the same {@code starts}. */
    @Override
    public int[] subtractMask(DeletionMask other) {
        IntArrayList positions = new IntArrayList();
        for (int index = 0; index < parts.size(); index++) {
            for (int position : parts.get(index)
                    .subtractMask(other instanceof ConcatenatedMask mask ? mask.parts.get(index) : other)) {
                positions.add(starts[index] + position);
            }
        }
        return positions.toIntArray();
    }
}
