package io.wharf.table.projection.run;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.projection.SignedRows;
import java.util.List;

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
            for (SignedRows entries = merge.readEntries(); entries != null; entries = merge.readEntries()) {
                int entryCount = Entries.countEntries(entries);
                int[] rows = new int[entryCount];
                int[] tags = new int[entryCount];
                int rowCount = times.selectRows(getLayout().getTimes(entries.rows()), 0, entryCount, rows, tags, 0);
                for (int row = 0; row < entryCount; row++) {
                    if (entries.counts()[row] < 0) {
                        throw Entries.createNegativeCountError(entries.counts()[row]);
                    }
                }
                memory.resizeTo(2 * totals.getSizeBytes());
                totals.addEntries(entries.rows()::getColumn, entries.counts(), rows, tags, rowCount);
            }
        }
    }

    EntryMerge mergeEntries(TimeRanges times) {
        return EntryMerge.mergeRanges(loader, runs, KeyRange.listRanges(getLayout(), prefixes, times));
    }
}
