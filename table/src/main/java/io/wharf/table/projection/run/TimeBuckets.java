package io.wharf.table.projection.run;

import com.google.common.math.LongMath;
import java.util.Arrays;
import java.util.stream.LongStream;

/** The nested time buckets for which runs may store totals. Level 0 is one value, and the last level is all of them. */
final class TimeBuckets {
    private static final long SECOND = 1_000_000;
    private static final long HOUR = 3600 * SECOND;

    /** Includes the units of charts, and the quarter of an hour that all time zones' offsets are multiples of. */
    private static final TimeBuckets TIMESTAMPS = new TimeBuckets(
            HOUR,
            1,
            5,
            25,
            125,
            625,
            2500,
            12_500,
            62_500,
            SECOND / 4,
            SECOND,
            5 * SECOND,
            15 * SECOND,
            60 * SECOND,
            300 * SECOND,
            900 * SECOND,
            HOUR,
            4 * HOUR,
            24 * HOUR);

    private static final TimeBuckets DATES = new TimeBuckets(1, 1);
    private static final TimeBuckets INTEGERS = new TimeBuckets(Long.MAX_VALUE, 1);

    private final long[] widths;
    private final int firstChartLevel;

    private TimeBuckets(long minChartWidth, long... firstWidths) {
        long lastWidth = firstWidths[firstWidths.length - 1];
        widths = LongStream.concat(
                        Arrays.stream(firstWidths),
                        LongStream.iterate(4 * lastWidth, width -> width < Long.MAX_VALUE / 8, width -> 4 * width))
                .toArray();
        firstChartLevel = Entries.findFirst(0, widths.length, level -> widths[level] >= minChartWidth);
    }

    static TimeBuckets getBuckets(RunLayout layout) {
        return switch (layout.getKeyTypes().getLast().kind()) {
            case TIMESTAMP, TIMESTAMPTZ -> TIMESTAMPS;
            case DATE -> DATES;
            default -> INTEGERS;
        };
    }

    /** Returns the lowest level of which a query is likely to read many buckets. */
    int getFirstChartLevel() {
        return firstChartLevel;
    }

    /** Returns the lowest level at which two ascending times are in one bucket. */
    int findCommonLevel(long time, long laterTime) {
        int level = 0;
        while (level < widths.length
                && (Long.compareUnsigned(laterTime - time, widths[level]) >= 0
                        || Math.floorDiv(time, widths[level]) != Math.floorDiv(laterTime, widths[level]))) {
            level++;
        }
        return level;
    }

    /** Returns the lowest level at which the times from {@code first} to {@code last} span at most about {@code bucketCount} buckets. */
    int findDividingLevel(long first, long last, int bucketCount) {
        long minWidth = Long.divideUnsigned(last - first, bucketCount);
        return Entries.findFirst(0, widths.length - 1, level -> widths[level] > minWidth);
    }

    long getFirstTime(int level, long time) {
        return level == widths.length
                ? Long.MIN_VALUE
                : LongMath.saturatedSubtract(time, Math.floorMod(time, widths[level]));
    }

    long getLastTime(int level, long time) {
        return level == widths.length
                ? Long.MAX_VALUE
                : LongMath.saturatedAdd(time, widths[level] - 1 - Math.floorMod(time, widths[level]));
    }
}
