package io.wharf.executor.local.scan;

import io.wharf.executor.local.cache.SegmentReader;
import io.wharf.executor.local.column.Bounds;
import io.wharf.executor.local.column.Positions;
import io.wharf.executor.local.column.Prefetcher;
import io.wharf.executor.local.column.Zone;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The part of a scan that falls in one segment. A set of the scan's ranges is a bit mask of their indexes. */
public final class SegmentScan {
    private final SegmentReader reader;
    private final List<ColumnRange> ranges;
    private final @Nullable Positions candidates;

    /** {@code candidates} is null if every position is one. */
    SegmentScan(SegmentReader reader, List<ColumnRange> ranges, @Nullable Positions candidates) {
        this.reader = reader;
        this.ranges = ranges;
        this.candidates = candidates;
    }

    public SegmentReader getReader() {
        return reader;
    }

    void prefetchCandidates(Prefetcher prefetcher) {
        if (candidates == null) {
            return;
        }
        if (reader.isInIndexOrder() && !ranges.isEmpty()) {
            reader.getValues(ranges.getFirst().column()).prefetchValue(candidates.getFirstEntry(), prefetcher);
        } else {
            candidates.prefetchPositions(prefetcher);
        }
    }

    /** Returns the zone that covers the segment, or null if no row can match. */
    public @Nullable ZoneScan findRootZone() {
        return createZoneScan(Zone.getRoot(reader.getRowCount()), (1 << ranges.size()) - 1, candidates);
    }

    /** Returns null if no row of {@code zone} can match. */
    @Nullable
    ZoneScan createZoneScan(Zone zone, int parentRanges, @Nullable Positions parentCandidates) {
        int openRanges = parentRanges;
        for (int remaining = parentRanges; remaining != 0; remaining &= remaining - 1) {
            ColumnRange range = getFirstRange(remaining);
            Bounds bounds = reader.getZoneMap(range.column()).getBounds(zone);
            if (range.excludesAll(bounds)) {
                return null;
            }
            if (range.includesAll(bounds)) {
                openRanges &= ~Integer.lowestOneBit(remaining);
            }
        }
        int end = zone.getEnd(reader.getRowCount());
        Positions zoneCandidates = parentCandidates == null
                ? null
                : parentCandidates.selectRange(
                        zone.getStart(),
                        end == reader.getRowCount() && reader.isInIndexOrder() ? Integer.MAX_VALUE : end);
        return zoneCandidates != null && zoneCandidates.size() == 0
                ? null
                : new ZoneScan(this, zone, openRanges, zoneCandidates);
    }

    ColumnRange getFirstRange(int rangeSet) {
        return ranges.get(Integer.numberOfTrailingZeros(rangeSet));
    }
}
