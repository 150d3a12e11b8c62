package io.wharf.table.index;

import io.wharf.table.run.EntryBuffer;
import io.wharf.table.run.EntryCursor;
import io.wharf.table.state.SegmentTree;
import java.util.Arrays;

/** Reads entries ahead in growing batches, and loads the stored id sets and masks of each batch's rows together. */
final class PrefetchingCursor extends EntryCursor {
    private static final int MIN_BATCH_SIZE = 32;
    private static final int MAX_BATCH_SIZE = 4096;

    private final EntryCursor source;
    private final SegmentTree tree;
    private EntryCursor batch = new EntryBuffer().listEntries();
    private int batchSize = MIN_BATCH_SIZE;
    private boolean hasEnded;

    private PrefetchingCursor(EntryCursor source, SegmentTree tree) {
        this.source = source;
        this.tree = tree;
    }

    /** Returns the entries of {@code source}, for each of which {@link SegmentTree#findLiveAddress} then needs no round trip of its own. */
    static EntryCursor prefetchLiveness(EntryCursor source, SegmentTree tree) {
        return tree.hasStoredSets() ? new PrefetchingCursor(source, tree) : source;
    }

    @Override
    public boolean advanceEntry() {
        while (!batch.advanceEntry()) {
            if (hasEnded) {
                return false;
            }
            readBatch();
        }
        shareEntry(batch);
        return true;
    }

    private void readBatch() {
        EntryBuffer entries = new EntryBuffer();
        while (entries.size() < batchSize && source.advanceEntry()) {
            entries.addEntry(source);
        }
        hasEnded = entries.size() < batchSize;
        batchSize = Math.min(2 * batchSize, MAX_BATCH_SIZE);
        long[] rowIds = new long[entries.size()];
        Arrays.setAll(rowIds, entries::getRowId);
        tree.prefetchIds(rowIds, rowIds.length);
        batch = entries.listEntries();
    }
}
