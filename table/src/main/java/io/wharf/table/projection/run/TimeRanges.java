package io.wharf.table.projection.run;

import com.google.common.primitives.UnsignedLong;
import io.wharf.data.vector.LongVector;
import io.wharf.table.projection.ProjectionReader.Selection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Disjoint, ascending ranges of times, each with a tag. Immutable.
 *
 * @param nullTag the tag of the NULL time, or {@link #NO_TAG} if it is not selected
 */
record TimeRanges(List<Range> ranges, int nullTag) {
    static final int NO_TAG = -1;
    static final TimeRanges ALL = new TimeRanges(List.of(new Range(Long.MIN_VALUE, Long.MAX_VALUE, 0)), 1);

    /** Includes both of its bounds. */
    record Range(long first, long last, int tag) {
        double measureLength() {
            return UnsignedLong.fromLongBits(last - first).doubleValue() + 1;
        }

        /** Returns the times of this range that are not in {@code other}. */
        TimeRanges subtractRange(Range other) {
            List<Range> remainder = new ArrayList<>(2);
            if (first < other.first) {
                remainder.add(new Range(first, Math.min(last, other.first - 1), tag));
            }
            if (last > other.last) {
                remainder.add(new Range(Math.max(first, other.last + 1), last, tag));
            }
            return new TimeRanges(remainder, NO_TAG);
        }

        /** Returns the intersections of this range with about {@code maxCount} aligned buckets, or fewer. All have its tag. */
        List<Range> splitRange(TimeBuckets buckets, int maxCount) {
            int level = buckets.findDividingLevel(first, last, maxCount);
            List<Range> parts = new ArrayList<>();
            for (long start = first; ; start = parts.getLast().last + 1) {
                parts.add(new Range(start, Math.min(last, buckets.getLastTime(level, start)), tag));
                if (parts.getLast().last == last) {
                    return parts;
                }
            }
        }
    }

    /** The tags are the indexes of the intervals. */
    static TimeRanges create(Selection selection) {
        long[] bounds = selection.timeBounds();
        List<Range> ranges = new ArrayList<>();
        for (int index = 0; index + 1 < bounds.length; index++) {
            if (bounds[index] > bounds[index + 1]) {
                throw new IllegalArgumentException("timeBounds must be ascending, but are " + Arrays.toString(bounds));
            } else if (index + 2 == bounds.length && bounds[index + 1] == Long.MAX_VALUE) {
                ranges.add(new Range(bounds[index], Long.MAX_VALUE, index));
            } else if (bounds[index] < bounds[index + 1]) {
                ranges.add(new Range(bounds[index], bounds[index + 1] - 1, index));
            }
        }
        return new TimeRanges(ranges, selection.includesNullTimes() ? bounds.length - 1 : NO_TAG);
    }

    /** Returns {@code ranges} with their indexes as tags. */
    static TimeRanges numberRanges(List<Range> ranges) {
        return new TimeRanges(
                IntStream.range(0, ranges.size())
                        .mapToObj(index -> new Range(ranges.get(index).first, ranges.get(index).last, index))
                        .toList(),
                NO_TAG);
    }

    boolean includesNull() {
        return nullTag != NO_TAG;
    }

    /** Returns a number above all tags. */
    int getTagLimit() {
        return Math.max(nullTag, ranges.isEmpty() ? 0 : ranges.getLast().tag) + 1;
    }

    long getFirstTime() {
        return ranges.isEmpty() ? Long.MAX_VALUE : ranges.getFirst().first;
    }

    long getLastTime() {
        return ranges.isEmpty() ? Long.MIN_VALUE : ranges.getLast().last;
    }

    /** Returns the intersection with the times from {@code first} to {@code last}, and with NULL. */
    TimeRanges clipRanges(long first, long last) {
        if (first <= getFirstTime() && last >= getLastTime()) {
            return this;
        }
        return new TimeRanges(
                ranges.stream()
                        .map(range -> new Range(Math.max(first, range.first), Math.min(last, range.last), range.tag))
                        .filter(range -> range.first <= range.last)
                        .toList(),
                nullTag);
    }

    /** Returns the first range that ends at or after {@code time}. */
    @Nullable
    Range findRange(long time) {
        int low = 0;
        int high = ranges.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (ranges.get(middle).last >= time) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low == ranges.size() ? null : ranges.get(low);
    }

    boolean overlapsTimes(long first, long last) {
        Range range = findRange(first);
        return range != null && range.first <= last;
    }

    /** Returns the tag of the range that has all times from {@code first} to {@code last}, or {@link #NO_TAG}. */
    int findContainingTag(long first, long last) {
        Range range = findRange(last);
        return range != null && range.first <= first ? range.tag : NO_TAG;
    }

    /**
     * Returns the times from {@code first} to {@code last} that are not selected, with the tag of those that are. It returns null unless
     * only one range overlaps those times, and it lacks some, but at most {@code maxShare} of them.
     */
    @Nullable
    TimeRanges findExcess(long first, long last, double maxShare) {
        Range range = findRange(first);
        if (range == null || range.first > last || (range.last < last && overlapsTimes(range.last + 1, last))) {
            return null;
        }
        Range cell = new Range(first, last, range.tag);
        TimeRanges excess = cell.subtractRange(range);
        double excessLength = 0;
        for (Range part : excess.ranges) {
            excessLength += part.measureLength();
        }
        return excessLength == 0 || excessLength > maxShare * cell.measureLength() ? null : excess;
    }

    /**
     * Appends the selected rows from {@code start} to before {@code end} and their tags to the arrays, which have {@code count} elements.
     * Returns the new count.
     */
    int selectRows(LongVector times, int start, int end, int[] rows, int[] tags, int count) {
        long[] values = times.getValues();
        int selectedCount = count;
        long first = 0;
        long last = -1;
        int rangeTag = NO_TAG;
        for (int row = start; row < end; row++) {
            long time = values[row];
            if (time < first || time > last) {
                Range range = findRange(time);
                boolean isSelected = range != null && range.first <= time;
                rangeTag = range != null && isSelected ? range.tag : NO_TAG;
                first = range != null && isSelected ? range.first : time;
                last = range == null ? Long.MAX_VALUE : isSelected ? range.last : range.first - 1;
            }
            int tag = times.isNull(row) ? nullTag : rangeTag;
            if (tag != NO_TAG) {
                rows[selectedCount] = row;
                tags[selectedCount++] = tag;
            }
        }
        return selectedCount;
    }
}
