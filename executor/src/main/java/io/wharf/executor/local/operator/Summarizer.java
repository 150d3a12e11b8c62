package io.wharf.executor.local.operator;

import io.wharf.executor.local.cache.SegmentReader;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.scan.ZoneScan;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reduces the matching rows of one zone to a summary of type {@code S}. A summary is immutable once it is returned, and
 * refers to no execution or snapshot.
 */
interface Summarizer<S extends Summarizer.Summary> {
    interface Summary {
        int getSizeBytes();
    }

    Class<S> getSummaryClass();

    S summarizeZone(ZoneScan zone, Execution execution);

    /** Returns the summary of the union of {@code parts}, which are disjoint zones of {@code reader}. */
    S combineSummaries(List<S> parts, SegmentReader reader, Execution execution);

    /** Returns the summary after rows were added and removed, or null if it cannot be derived from {@code summary}. */
    @Nullable
    S updateSummary(
            S summary,
            SegmentReader reader,
            IntArrayList addedPositions,
            IntArrayList removedPositions,
            Execution execution);
}
