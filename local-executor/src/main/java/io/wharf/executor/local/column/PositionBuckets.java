package io.wharf.executor.local.column;

import io.wharf.executor.local.vector.Buckets;
import io.wharf.table.encoding.CheckedBuffer;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The stored form of {@link Buckets} of a segment's positions. */
final class PositionBuckets {
    private final int bucketCount;
    private final PackedLongs offsets;
    private final PackedLongs positions;

    /** Puts each position {@code p} into bucket {@code bucketIds[p]}, or into none if that is negative. */
    PositionBuckets(int[] bucketIds, int bucketCount, BufferStore store) {
        Buckets buckets = new Buckets(bucketIds, bucketCount);
        int[] indexes = buckets.getIndexes();
        List<CheckedBuffer> buffers = store.storeBuffers(List.of(
                PackedLongs.packInts(buckets.getOffsets(), bucketCount + 1, indexes.length),
                PackedLongs.packInts(indexes, indexes.length, bucketIds.length)));
        this.bucketCount = bucketCount;
        this.offsets = new PackedLongs(buffers.get(0));
        this.positions = new PackedLongs(buffers.get(1));
    }

    int getBucketCount() {
        return bucketCount;
    }

    void prefetchBucket(int bucketId, Prefetcher prefetcher) {
        offsets.prefetchLong(bucketId, prefetcher);
    }

    Positions getBucket(int bucketId) {
        PackedLongs bounds = offsets.prepareSlice(bucketId, bucketId + 2, 2);
        return new Positions(positions, bucketCount, bounds.getInt(bucketId), bounds.getInt(bucketId + 1));
    }

    /** Returns one more than the entry number of each of {@code rowCount} positions, or 0 for one that is in no bucket. */
    PackedLongs invertEntries(int rowCount, BufferStore store) {
        int[] entryPositions = new int[offsets.getInt(bucketCount)];
        positions.copyToHeap().unpackInts(0, entryPositions.length, entryPositions, 0);
        int[] entries = new int[rowCount];
        for (int entry = 0; entry < entryPositions.length; entry++) {
            entries[entryPositions[entry]] = entry + 1;
        }
        return new PackedLongs(store.storeBuffers(List.of(PackedLongs.packInts(entries, rowCount, rowCount)))
                .getFirst());
    }

    /** Returns the positions in the buckets from {@code firstId} to {@code lastId}, or null if they exceed {@code maxCount}. */
    @Nullable
    IntArrayList copyBuckets(int firstId, int lastId, int maxCount) {
        int start = offsets.getInt(firstId);
        int count = offsets.getInt(lastId + 1) - start;
        return count > maxCount ? null : copyPositions(start, count);
    }

    /** Returns the first {@code maxCount} positions in the buckets from {@code firstId} to {@code lastId}, or the last if {@code fromLast}. */
    IntArrayList copyEnd(int firstId, int lastId, int maxCount, boolean fromLast) {
        int start = offsets.getInt(firstId);
        int end = offsets.getInt(lastId + 1);
        int count = Math.min(maxCount, end - start);
        return copyPositions(fromLast ? end - count : start, count);
    }

    private IntArrayList copyPositions(int start, int count) {
        int[] copy = new int[count];
        positions.unpackInts(start, start + count, copy, 0);
        return IntArrayList.wrap(copy);
    }
}
