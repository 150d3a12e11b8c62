package io.wharf.executor.local.summary;

import java.util.ArrayList;
import java.util.List;

/**
 * Groups the windows of one shape by their bounds. Windows of different lengths normally share buckets, but adding up
 * buckets with thousands of groups for every query costs more than a separate summary for each cluster. Thread-safe.
 */
final class WindowClusters {
    private static final int MIN_COSTLY_QUERY_COUNT = 8;
    private static final int MAX_CLUSTER_COUNT = 6;

    /** The latest window of each cluster. */
    private final List<ValueRange> windows = new ArrayList<>(0);

    private int costlyQueryCount;
    private double maxDistance;
    private volatile boolean active;

    /** Records a query that added large buckets, which spanned {@code valueCount} values, to its largest one. */
    synchronized void recordCostlyQuery(double valueCount) {
        maxDistance = Math.max(maxDistance, valueCount / 4);
        active = ++costlyQueryCount >= MIN_COSTLY_QUERY_COUNT;
    }

    boolean isActive() {
        return active;
    }

    /** Returns the index of the cluster that is closest to {@code window}, or of a new one. */
    synchronized int assignCluster(ValueRange window) {
        int closestIndex = 0;
        double minDistance = Double.POSITIVE_INFINITY;
        for (int index = 0; index < windows.size(); index++) {
            double distance = window.measureDistance(windows.get(index));
            if (distance < minDistance) {
                closestIndex = index;
                minDistance = distance;
            }
        }
        if (minDistance > maxDistance && windows.size() < MAX_CLUSTER_COUNT) {
            windows.add(window);
            return windows.size() - 1;
        }
        windows.set(closestIndex, window);
        return closestIndex;
    }
}
