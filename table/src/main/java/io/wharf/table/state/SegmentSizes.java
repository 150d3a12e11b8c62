package io.wharf.table.state;

import io.wharf.table.projection.state.TableProjections;
import org.jspecify.annotations.Nullable;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;

/**
 * The sizes of all segments of one database.
 *
 * @param tailBytes the decoded size of the unflushed rows, which is the same on every node
 * @param tailHeapBytes the heap that the unflushed rows take on this node once they are decoded
 * @param metadataBytes the heap of descriptors, row ids and deletion masks, in which shared pages count once
 * @param maskCounts the number of masks that use each set of shared pages
 */
record SegmentSizes(long tailBytes, long tailHeapBytes, long metadataBytes, PMap<SharedPages, Integer> maskCounts) {
    static final SegmentSizes EMPTY = new SegmentSizes(0, 0, 0, HashTreePMap.empty());

    /** It visits the changed segments only if they use other shared pages. */
    SegmentSizes replaceTree(SegmentTree oldTree, SegmentTree newTree) {
        SegmentSizes sizes = new SegmentSizes(
                tailBytes - oldTree.getMemoryBytes() + newTree.getMemoryBytes(),
                tailHeapBytes - oldTree.getTailHeapBytes() + newTree.getTailHeapBytes(),
                metadataBytes - oldTree.getMetadataBytes() + newTree.getMetadataBytes(),
                maskCounts);
        if (oldTree.getSharedPagesHash() != newTree.getSharedPagesHash()) {
            for (TableSegment added : newTree.subtractTree(oldTree)) {
                sizes = sizes.addMaskCount(added.getMask().findSharedPages(), 1);
            }
            for (TableSegment removed : oldTree.subtractTree(newTree)) {
                sizes = sizes.addMaskCount(removed.getMask().findSharedPages(), -1);
            }
        }
        return sizes;
    }

    /** Pending rows count as a part of the tail, so that its limits bound them too. */
    SegmentSizes replaceProjections(TableProjections oldProjections, TableProjections newProjections) {
        if (oldProjections.equals(newProjections)) {
            return this;
        }
        long addedBytes = newProjections.computePendingBytes() - oldProjections.computePendingBytes();
        return new SegmentSizes(tailBytes + addedBytes, tailHeapBytes + addedBytes, metadataBytes, maskCounts)
                .addMetadataBytes(newProjections.computeMetadataBytes() - oldProjections.computeMetadataBytes());
    }

    SegmentSizes addMetadataBytes(long addedBytes) {
        return addedBytes == 0
                ? this
                : new SegmentSizes(tailBytes, tailHeapBytes, metadataBytes + addedBytes, maskCounts);
    }

    private SegmentSizes addMaskCount(@Nullable SharedPages pages, int addedCount) {
        if (pages == null) {
            return this;
        }
        int oldCount = maskCounts.getOrDefault(pages, 0);
        int newCount = oldCount + addedCount;
        return new SegmentSizes(
                tailBytes,
                tailHeapBytes,
                metadataBytes + pages.heapBytes * (Integer.signum(newCount) - Integer.signum(oldCount)),
                newCount == 0 ? maskCounts.minus(pages) : maskCounts.plus(pages, newCount));
    }
}
