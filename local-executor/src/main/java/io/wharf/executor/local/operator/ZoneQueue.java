package io.wharf.executor.local.operator;

import io.wharf.executor.local.cache.SegmentReader;
import io.wharf.executor.local.column.Zone;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.scan.BoundScan;
import io.wharf.executor.local.scan.SegmentScan;
import io.wharf.executor.local.scan.ZoneScan;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.ToLongBiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The zones of a scan by the best rank that any of their rows can have, lowest first. It searches the indexes of a segment
 * only when that segment may be next, in batches that grow.
 */
final class ZoneQueue {
    private static final int FIRST_BATCH_SIZE = 4;

    private record Ranked<T>(T value, long rank) implements Comparable<Ranked<T>> {
        @Override
        public int compareTo(Ranked<T> other) {
            return Long.compare(rank, other.rank);
        }
    }

    private final BoundScan scan;
    private final ToLongBiFunction<SegmentReader, Zone> ranking;
    private final ScanBudget budget;
    private final Execution execution;
    private final PriorityQueue<Ranked<SegmentScan>> segments;
    private final PriorityQueue<Ranked<ZoneScan>> zones = new PriorityQueue<>();
    private int batchSize = FIRST_BATCH_SIZE;
    private long candidateCount;
    private long budgetExtension;

    ZoneQueue(BoundScan scan, ToLongBiFunction<SegmentReader, Zone> ranking, ScanBudget budget, Execution execution) {
        this.scan = scan;
        this.ranking = ranking;
        this.budget = budget;
        this.execution = execution;
        List<Ranked<SegmentScan>> ranked = new ArrayList<>(scan.segments().size());
        for (SegmentScan segment : scan.segments()) {
            SegmentReader reader = segment.getReader();
            ranked.add(new Ranked<>(segment, ranking.applyAsLong(reader, Zone.getRoot(reader.getRowCount()))));
        }
        this.segments = new PriorityQueue<>(ranked);
    }

    void addZone(ZoneScan zone) {
        zones.add(new Ranked<>(zone, ranking.applyAsLong(zone.getReader(), zone.zone())));
    }

    /** Removes and returns the first zone, or returns null if none has a rank of at most {@code maxRank}. */
    @Nullable
    ZoneScan pollZone(long maxRank) {
        while (hasRankAtMost(segments, maxRank)
                && !hasRankAtMost(zones, segments.element().rank())) {
            addSegmentBatch(maxRank);
        }
        return hasRankAtMost(zones, maxRank) ? zones.remove().value() : null;
    }

    private void addSegmentBatch(long maxRank) {
        List<SegmentScan> batch = new ArrayList<>();
        while (batch.size() < batchSize && hasRankAtMost(segments, maxRank)) {
            batch.add(segments.remove().value());
        }
        batchSize += batch.size();
        for (ZoneScan zone : scan.listZones(batch)) {
            addZone(zone);
            candidateCount += zone.getCandidateCount();
        }
        long extension = budget.computeExtension(scan, candidateCount);
        execution.extendBudget(extension - budgetExtension);
        budgetExtension = extension;
    }

    private static <T> boolean hasRankAtMost(PriorityQueue<Ranked<T>> queue, long maxRank) {
        return !queue.isEmpty() && queue.element().rank() <= maxRank;
    }
}
