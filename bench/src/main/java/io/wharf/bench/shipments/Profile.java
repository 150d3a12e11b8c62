package io.wharf.bench.shipments;

import java.util.Locale;

/** The forms of the main job. */
public enum Profile {
    /** A long history that exceeds the caches, with long windows and updates of the columns that they read. It has no {@link Dataset}. */
    REFERENCE,
    /** A slow data clock, updates of recent rows only, and one form of each write. */
    BASELINE,
    /** Thousands of distinct statements on a cached table, with wall-clock times, more types, and several forms of each write. */
    STATEMENTS,
    /** The table of {@link #STATEMENTS} with 200 columns, a long history and indexes. Four of five written rows are updates of five columns. */
    WIDE;

    /** Returns the value of {@code --profile}. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
