package io.wharf.table.run;

import it.unimi.dsi.fastutil.objects.ObjectHeapPriorityQueue;
import java.util.Comparator;
import java.util.List;

/** Merges cursors that have one order, and omits repeated entries. */
public final class MergingCursor extends EntryCursor {
    private final ObjectHeapPriorityQueue<EntryCursor> sources;
    private boolean hasEntry;

    /** Each of {@code startedSources} is at its first entry. */
    public MergingCursor(List<? extends EntryCursor> startedSources, boolean descending) {
        Comparator<EntryCursor> ascendingOrder = EntryCursor::compareEntry;
        sources = new ObjectHeapPriorityQueue<>(descending ? ascendingOrder.reversed() : ascendingOrder);
        startedSources.forEach(sources::enqueue);
        key = new byte[KeyFields.MAX_KEY_BYTES];
    }

    /** The source of the current entry stays at it until the next call. */
    @Override
    public boolean advanceEntry() {
        while (hasEntry && !sources.isEmpty()) {
            if (sources.first().advanceEntry()) {
                sources.changed();
            } else {
                var _ = sources.dequeue();
            }
            hasEntry = !sources.isEmpty() && sources.first().rowId == rowId && compareEntry(sources.first()) == 0;
        }
        if (sources.isEmpty()) {
            return false;
        }
        EntryCursor first = sources.first();
        System.arraycopy(first.key, 0, key, 0, first.keyLength);
        keyLength = first.keyLength;
        rowId = first.rowId;
        hasEntry = true;
        return true;
    }
}
