package io.wharf.table.projection.run;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.common.AllocationBudget;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.projection.SignedRows;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The entries of all runs that have some prefixes, and the ways in which one query reads them. One thread at a time uses it. */
record RunSelection(PageLoader loader, List<? extends ProjectionRun> runs, RowBatch prefixes) {
    RunLayout getLayout() {
        return loader.getLayout();
    }

    /** Returns {@code times} without those before and after all entries. */
    TimeRanges clipToEntries(TimeRanges times) {
        long minTime = Long.MAX_VALUE;
        long maxTime = Long.MIN_VALUE;
        for (ProjectionRun run : runs) {
            minTime = Math.min(minTime, run.getMinTime());
            maxTime = Math.max(maxTime, run.getMaxTime());
        }
        return times.clipRanges(minTime, maxTime);
    }

    /** See {@link TotalsScan#addRuns}. */
    @CanIgnoreReturnValue
    long[] addSignedEntries(TimeRanges times, Totals totals) {
        return TotalsScan.addRuns(loader, runs, prefixes, times, totals);
    }

    /** Adds the entries that remain after their cancellations, so that each extreme of {@code totals} is exact. */
    void addNetEntries(TimeRanges times, Totals totals) {
        EntryMerge merge = mergeEntries(times);
        try (Reservation memory = Reservation.openForQuery()) {
            while (!merge.isFinished()) {
                memory.resizeTo(2 * totals.getSizeBytes());
                AllocationBudget.runStreamingStep(() -> addBatch(merge.readEntries(), times, totals));
            }
        }
    }

    private void addBatch(@Nullable SignedRows entries, TimeRanges times, Totals totals) {
        if (entries != null) {
            Entries.checkCounts(entries);
            int[] rows = new int[Entries.countEntries(entries)];
            int[] tags = new int[rows.length];
            int rowCount = times.selectRows(getLayout().getTimes(entries.rows()), 0, rows.length, rows, tags, 0);
            totals.addEntries(entries.rows()::getColumn, entries.counts(), rows, tags, rowCount);
        }
    }

    EntryMerge mergeEntries(TimeRanges times) {
        return EntryMerge.mergeRanges(loader, runs, KeyRange.listRanges(getLayout(), prefixes, times));
    }
}
