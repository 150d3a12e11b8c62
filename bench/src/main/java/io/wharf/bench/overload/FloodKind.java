package io.wharf.bench.overload;

import java.util.Locale;

/** The ways in which one group overloads itself. */
enum FloodKind {
    /** Aggregates over the whole table. */
    SCANS(20),
    /** Joins of the whole table with itself. */
    JOINS(10),
    /** Cheap queries on random files of a table that is larger than the cache. */
    COLD_READS(20),
    /** Inserts of one row each. */
    COMMITS(100),
    /** COPY statements of two million rows each. */
    COPIES(2),
    /** New connections that send one trivial query. */
    CONNECTIONS(10),
    /** Exports of the whole table that the client never reads. */
    UNREAD(20);

    private final int relativeClientCount;

    FloodKind(int relativeClientCount) {
        this.relativeClientCount = relativeClientCount;
    }

    int getClientCount(int intensity) {
        return relativeClientCount * intensity;
    }

    String getPhase() {
        return "flood of " + name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
}
