package io.wharf.bench.shipments;

import java.util.Locale;

/** The forms of the main job. */
public enum Profile {
    /** Wall-clock times, delayed rows, updates of old rows and dimensions, more types, and several forms of each write. */
    REALISTIC,
    /** {@link #LARGE} on 200 columns. Four of five written rows are updates of five columns. */
    WIDE,

    /** {@link #REALISTIC} for a table that exceeds the caches: a long history, indexes, and queries on all of it. */
    LARGE,
    /** A slow data clock, updates of recent rows only, and one form of each write. */
    BASELINE;

    /** Returns the value of {@code --profile}. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
