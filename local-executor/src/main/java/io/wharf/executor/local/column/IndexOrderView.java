package io.wharf.executor.local.column;

import io.wharf.data.vector.VectorBuilder;
import java.util.function.ObjIntConsumer;

/** A column whose positions are the entry numbers of an index. It reads the scattered values of the original. */
public final class IndexOrderView extends StoredColumn {
    private final StoredColumn original;
    private final Positions bucket;
    private final ObjIntConsumer<Positions> readListener;

    /** {@code bucket} is any bucket of the index. {@code readListener} gets it and the number of values of each read. */
    public IndexOrderView(StoredColumn original, Positions bucket, ObjIntConsumer<Positions> readListener) {
        super(original.getType(), original.size());
        this.original = original;
        this.bucket = bucket;
        this.readListener = readListener;
    }

    @Override
    public void appendValues(VectorBuilder builder, int[] entries, int start, int end) {
        original.appendValues(builder, startRead(entries, start, end), 0, end - start);
    }

    @Override
    long matchSlots(int[] entries, int start, int end, long offset, long limit) {
        return original.matchSlots(startRead(entries, start, end), 0, end - start, offset, limit);
    }

    @Override
    public long matchNulls(int[] entries, int start, int end) {
        return hasNulls() ? original.matchNulls(bucket.resolveEntries(entries, start, end), 0, end - start) : 0;
    }

    @Override
    public void gatherSlots(int[] entries, int start, int end, long[] slots) {
        long[] gathered = new long[end - start];
        original.gatherSlots(startRead(entries, start, end), 0, gathered.length, gathered);
        System.arraycopy(gathered, 0, slots, start, gathered.length);
    }

    @Override
    public long gatherValueIds(int[] entries, int start, int end, long firstId, long[] ids) {
        long[] gathered = new long[end - start];
        long endId = original.gatherValueIds(startRead(entries, start, end), 0, gathered.length, firstId, gathered);
        System.arraycopy(gathered, 0, ids, start, gathered.length);
        return endId;
    }

    @Override
    public boolean hasNulls() {
        return original.hasNulls();
    }

    @Override
    public boolean isNull(int entry) {
        return original.isNull(bucket.getEntry(entry));
    }

    @Override
    public void prefetchValue(int entry, Prefetcher prefetcher) {
        bucket.getIndexEntries().prefetchLong(entry, prefetcher);
    }

    /** Reports {@code readCount} scattered reads that a copy in index order would have avoided. */
    public void recordReads(int readCount) {
        readListener.accept(bucket, readCount);
    }

    private int[] startRead(int[] entries, int start, int end) {
        recordReads(end - start);
        return bucket.resolveEntries(entries, start, end);
    }
}
