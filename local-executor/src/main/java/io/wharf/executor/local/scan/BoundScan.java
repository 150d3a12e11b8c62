package io.wharf.executor.local.scan;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * One execution of a {@link TableAccess}.
 *
 * @param indexSearch narrows some of {@code segments} to their candidates
 * @param unprunedRowCount how many rows a scan without indexes would read
 */
public record BoundScan(
        List<SegmentScan> segments, UnaryOperator<List<SegmentScan>> indexSearch, long unprunedRowCount) {
    private static final int GENERAL_SCAN_SPEEDUP = 8;

    static BoundScan of(List<SegmentScan> segments) {
        return new BoundScan(segments, UnaryOperator.identity(), 0);
    }

    /** Returns this scan with {@code narrowed}, which already have their candidates. */
    BoundScan addSegments(List<SegmentScan> narrowed) {
        Set<SegmentScan> narrowedSet = Set.copyOf(narrowed);
        return new BoundScan(
                Stream.concat(narrowed.stream(), segments.stream()).toList(),
                selected -> Stream.concat(
                                selected.stream().filter(narrowedSet::contains),
                                indexSearch
                                        .apply(selected.stream()
                                                .filter(segment -> !narrowedSet.contains(segment))
                                                .toList())
                                        .stream())
                        .toList(),
                unprunedRowCount);
    }

    /** Like {@link #addSegments} for one, whose matches were found among {@code rowCount} rows. */
    BoundScan addSegment(SegmentScan narrowed, long rowCount) {
        BoundScan combined = addSegments(List.of(narrowed));
        return new BoundScan(combined.segments, combined.indexSearch, unprunedRowCount + rowCount);
    }

    /** Returns disjoint zones that hold all matching rows. Each call searches the indexes. */
    public List<ZoneScan> listZones() {
        return listZones(segments);
    }

    /** The same for {@code selected}, which are some of the segments. */
    public List<ZoneScan> listZones(List<SegmentScan> selected) {
        List<ZoneScan> zones = new ArrayList<>(selected.size());
        for (SegmentScan segment : indexSearch.apply(selected)) {
            ZoneScan root = segment.findRootZone();
            if (root != null) {
                root.collectZones(zones);
            }
        }
        return zones;
    }

    /** Returns what the general executor would spend on the scan, in rows of the local executor. */
    public long getGeneralCost() {
        return estimateGeneralCost(unprunedRowCount);
    }

    static long estimateGeneralCost(long rowCount) {
        return rowCount / GENERAL_SCAN_SPEEDUP;
    }
}
