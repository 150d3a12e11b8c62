package io.wharf.bench.reference;

import java.time.Duration;
import java.util.Locale;

/** The periods that the loaded rows cover. */
public enum HistoryPeriod {
    /** 50,000 rows a second, so that 4.32 billion rows are a day. */
    DAY,
    /** 90 days, whatever the number of rows. */
    QUARTER;

    long getMicrosPerRow(long rowCount) {
        return this == DAY ? 20 : Duration.ofDays(90).toNanos() / 1000 / rowCount;
    }

    /** Returns the length of the longest window: 23 of 24 hours, or 89 of 90 days. */
    long getMaxWindowMicros(long spanMicros) {
        return spanMicros - spanMicros / (this == DAY ? 24 : 90);
    }

    Duration getOldRowAge() {
        return this == DAY ? Duration.ofHours(1) : Duration.ofDays(1);
    }

    /** Returns the value of {@code --data-set}. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
