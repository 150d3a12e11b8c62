package io.wharf.bench.overload;

import java.util.Locale;

/** The ways in which one group overloads itself. */
enum FloodKind {
    /** Aggregates over the whole table. */
    SCANS(20, 2),
    /** Joins of the whole table with itself. */
    JOINS(10, 2),
    /** Cheap queries on random files of a table that is larger than the cache. */
    COLD_READS(20, 8),
    /** Inserts of one row each. */
    COMMITS(100, 100),
    /** COPY statements of two million rows each. */
    COPIES(2, 2),
    /** New connections that send one trivial query. */
    CONNECTIONS(10, 10),
    /** Exports of the whole table that the client never reads. */
    UNREAD(20, 0);

    private final int relativeClientCount;

    private final int capacityClientCount;

    FloodKind(int relativeClientCount, int capacityClientCount) {
        this.capacityClientCount = capacityClientCount;
        this.relativeClientCount = relativeClientCount;
    }

    int getClientCount(int intensity) {
        return relativeClientCount * intensity;
    }

    /** Returns how many clients keep a small node busy without a queue, or 0 if the requests never complete. */
    int getCapacityClientCount() {
        return capacityClientCount;
    }

    String getPhase() {
        return "flood of " + name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
}
