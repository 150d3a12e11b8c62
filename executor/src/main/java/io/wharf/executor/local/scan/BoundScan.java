package io.wharf.executor.local.scan;

import java.util.ArrayList;
import java.util.List;

/**
 * One execution of a {@link TableAccess}.
 *
 * @param unprunedRowCount how many rows a scan without indexes would read
 */
public record BoundScan(List<SegmentScan> segments, long unprunedRowCount) {
    private static final int GENERAL_SCAN_SPEEDUP = 8;

    /** Returns disjoint zones that hold all matching rows. */
    public List<ZoneScan> listZones() {
        List<ZoneScan> zones = new ArrayList<>(segments.size());
        for (SegmentScan segment : segments) {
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
