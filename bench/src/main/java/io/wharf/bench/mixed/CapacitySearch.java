package io.wharf.bench.mixed;

import java.sql.SQLException;

/** Finds the highest multiple of the reference load that a server holds, by doubling and then bisecting. */
final class CapacitySearch {
    /** One run of the workload. */
    @FunctionalInterface
    interface Trial {
        boolean holdsLoad(double multiple) throws SQLException;
    }

    /** The search ends once the bounds differ by at most this fraction of the upper one or of the first multiple. */
    private static final double RESOLUTION = 0.125;

    private CapacitySearch() {}

    /** Returns the highest multiple at which a trial held, or 0 if none did. */
    static double findCapacity(double firstMultiple, Trial trial) throws SQLException {
        double lowerBound = 0;
        double upperBound = firstMultiple;
        while (trial.holdsLoad(upperBound)) {
            lowerBound = upperBound;
            upperBound *= 2;
        }
        while (upperBound - lowerBound > RESOLUTION * Math.max(upperBound, firstMultiple)) {
            double multiple = (lowerBound + upperBound) / 2;
            if (trial.holdsLoad(multiple)) {
                lowerBound = multiple;
            } else {
                upperBound = multiple;
            }
        }
        return lowerBound;
    }
}
