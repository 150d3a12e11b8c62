package io.wharf.executor.local.summary;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A partition of the window column's values into ranges, some of which have a {@link Bucket}. Its boundaries are where
 * queries' windows begin and end, and they move with a sliding window. One thread edits a copy, and then shares it.
 */
final class BucketList {
    private static final int MAX_RANGE_COUNT = 256;
    private static final int BYTES_PER_RANGE = 300;

    /** A boundary follows a window's bound across this many rows. A bound that is further away gets its own boundary. */
    private static final int MAX_MOVED_ROW_COUNT = 16_384;

    /** A larger bucket that is no longer exact is computed in parts, so that the next recomputation reads only one. */
    private static final int MAX_UNDIVIDED_ROW_COUNT = 2048;

    private static final int FAN_OUT = 16;

    /**
     * The values from {@code start} up to the start of the next range.
     *
     * @param pinned whether the boundary at {@code start} limits the cost of a recomputation, and so does not move
     */
    private record Range(
            long start,
            long lastUseSeconds,
            boolean pinned,
            @Nullable Bucket bucket) {
        Range withBucket(@Nullable Bucket newBucket) {
            return new Range(start, lastUseSeconds, pinned, newBucket);
        }

        long getRowCount() {
            return bucket == null ? 0 : bucket.rowCount();
        }
    }

    private final List<Range> ranges;
    private final EdgeCache edges;

    /** The summaries that this list has copied. Until it is shared, it modifies them without another copy. */
    private final List<Summary> ownSummaries = new ArrayList<>();

    BucketList() {
        this(List.of(new Range(Long.MIN_VALUE, 0, false, null)), new EdgeCache());
    }

    private BucketList(List<Range> ranges, EdgeCache edges) {
        this.ranges = new ArrayList<>(ranges);
        this.edges = edges;
    }

    BucketList createCopy() {
        return new BucketList(ranges, edges.createCopy());
    }

    /** Must precede sharing. Releases the copies that no range has any more. */
    void finishEditing() {
        ownSummaries.clear();
    }

    boolean hasSameRanges(BucketList other) {
        return ranges.equals(other.ranges);
    }

    BucketBuilder.Targets getTargets() {
        LongList starts = new LongArrayList(ranges.size());
        ranges.forEach(range -> starts.add(range.start()));
        return new BucketBuilder.Targets(starts, edges.listRanges());
    }

    /** Returns the smallest range that holds all buckets and edges, or null if there is none. */
    @Nullable
    ValueRange findCoveredRange() {
        ValueRange covered = null;
        for (int index = 0; index < ranges.size(); index++) {
            if (ranges.get(index).bucket() != null) {
                covered = new ValueRange(covered == null ? ranges.get(index).start() : covered.start(), getEnd(index));
            }
        }
        return covered == null ? null : edges.extendRange(covered);
    }

    long getRowCount() {
        long rowCount = 0;
        for (Range range : ranges) {
            rowCount += range.getRowCount();
        }
        return rowCount;
    }

    long getSizeBytes() {
        long sizeBytes = edges.getSizeBytes();
        for (Range range : ranges) {
            sizeBytes += BYTES_PER_RANGE
                    + (range.bucket() == null ? 0 : range.bucket().summary().getSizeBytes());
        }
        return sizeBytes;
    }

    /** The arguments were partitioned by {@link #getTargets}. */
    void applyChanges(List<BucketBuilder> added, List<BucketBuilder> removed) {
        edges.applyChanges(added, removed);
        for (int index = 0; index < ranges.size(); index++) {
            Bucket bucket = ranges.get(index).bucket();
            if (bucket != null) {
                setBucket(index, changeBucket(bucket, listBuckets(added, index), listBuckets(removed, index)));
            }
        }
    }

    /** Like {@link Bucket#applyChanges} for a bucket that the result replaces. */
    private Bucket changeBucket(Bucket bucket, List<Bucket> added, List<Bucket> removed) {
        if (Iterables.all(Iterables.concat(added, removed), change -> change.rowCount() == 0)) {
            return bucket;
        }
        Bucket own = ownSummaries.contains(bucket.summary()) ? bucket : bucket.createCopy();
        ownSummaries.add(own.summary());
        return own.applyChangesInPlace(added, removed);
    }

    private static List<Bucket> listBuckets(List<BucketBuilder> builders, int index) {
        List<Bucket> buckets = new ArrayList<>();
        for (BucketBuilder builder : builders) {
            if (builder.hasRows(index)) {
                buckets.add(builder.getBucket(index));
            }
        }
        return buckets;
    }

    /** Returns whether {@code window} has few rows, and lies so deep in a bucket that a new boundary would cost far more. */
    boolean isCheaperToScan(ValueRange window) {
        Bucket bucket = ranges.get(findIndex(window.start())).bucket();
        if (bucket == null) {
            return false;
        }
        double length = (double) window.end() - window.start();
        double distance =
                Math.min((double) window.start() - bucket.minimum(), (double) bucket.maximum() - window.end());
        return distance > FAN_OUT * length
                && bucket.rowCount() * length < MAX_MOVED_ROW_COUNT * ((double) bucket.maximum() - bucket.minimum());
    }

    /** Moves or adds boundaries at both ends of {@code window}, computes the missing buckets, and returns the window's summary. */
    Summary summarizeWindow(ValueRange window, RowSummarizer rows, long clockSeconds) {
        addBoundary(window.start(), rows, clockSeconds);
        if (window.end() != Long.MAX_VALUE) {
            addBoundary(window.end(), rows, clockSeconds);
        }
        long rowCount = 0;
        long entryCount = 0;
        boolean hasPinned = false;
        for (int index = findIndex(window.start()); index < findEndIndex(window); index++) {
            Bucket bucket = computeBucket(index, rows, clockSeconds);
            rowCount += bucket.rowCount();
            entryCount = Math.max(entryCount, bucket.summary().getEntryCount());
            if (ranges.get(index).pinned()) {
                hasPinned = true;
                recordUse(index, clockSeconds);
            }
        }

        moveBoundaries(window, Math.min(rowCount / FAN_OUT, Math.max(MAX_MOVED_ROW_COUNT, FAN_OUT * entryCount)));
        int lastIndex = findEndIndex(window) - 1;
        Bucket total = combineBuckets(findIndex(window.start()), lastIndex + 1);
        Bucket last = getBucket(lastIndex);
        if (hasPinned
                && last.rowCount() > Math.max(MAX_UNDIVIDED_ROW_COUNT, rowCount / FAN_OUT)
                && last.maximum() < getEnd(lastIndex) - 1) {
            // New rows go to a new bucket, or the last one would grow to the whole window.
            ranges.add(lastIndex + 1, new Range(last.maximum() + 1, clockSeconds, true, rows.createEmptyBucket()));
        }
        return total.summary();
    }

    /** Returns the buckets that {@link #summarizeWindow} has added to the largest one of {@code window}. */
    List<Bucket> listAddedBuckets(ValueRange window) {
        return sortBuckets(findIndex(window.start()), findEndIndex(window)).stream()
                .skip(1)
                .toList();
    }

    private void addBoundary(long value, RowSummarizer rows, long clockSeconds) {
        int index = findIndex(value);
        Range range = ranges.get(index);
        if (range.start() == value) {
            recordUse(index, clockSeconds);
            return;
        }
        Bucket whole = range.bucket();
        Bucket lower;
        Bucket upper;
        if (whole == null) {
            lower = null;
            upper = null;
        } else if (value > whole.maximum()) {
            lower = whole;
            upper = rows.createEmptyBucket();
        } else if (value <= whole.minimum()) {
            lower = rows.createEmptyBucket();
            upper = whole;
        } else if ((double) value - whole.minimum() < (double) whole.maximum() - value) {
            lower = edges.summarizeRange(new ValueRange(whole.minimum(), value), getMaxLookahead(), rows);
            upper = changeBucket(whole, List.of(), List.of(lower)).withBounds(value, whole.maximum());
        } else {
            upper = edges.summarizeRange(new ValueRange(value, getEnd(index)), getMaxLookahead(), rows);
            lower = changeBucket(whole, List.of(), List.of(upper)).withBounds(whole.minimum(), value - 1);
        }
        setBucket(index, lower);
        ranges.add(index + 1, new Range(value, clockSeconds, false, upper));
    }

    private double getMaxLookahead() {
        double valueCount = 0;
        for (Range range : ranges) {
            if (range.bucket() != null && range.getRowCount() > 0) {
                valueCount += (double) range.bucket().maximum() - range.bucket().minimum();
            }
        }
        return valueCount / FAN_OUT;
    }

    /** Returns the bucket at {@code index}, after computing it if it is missing or not exact. That can add ranges after it. */
    private Bucket computeBucket(int index, RowSummarizer rows, long clockSeconds) {
        Bucket previous = ranges.get(index).bucket();
        if (previous != null && previous.summary().isExact()) {
            return previous;
        }
        ValueRange range = new ValueRange(ranges.get(index).start(), getEnd(index));
        LongArrayList starts = LongArrayList.of(range.start());
        if (previous != null && previous.rowCount() > MAX_UNDIVIDED_ROW_COUNT) {
            long step = previous.maximum() / FAN_OUT - previous.minimum() / FAN_OUT;
            for (int part = 1;
                    step > 1 && part < FAN_OUT && previous.minimum() + part * step <= previous.maximum();
                    part++) {
                starts.add(previous.minimum() + part * step);
            }
        }
        if (starts.size() == 1) {
            setBucket(index, edges.summarizeRange(range, getMaxLookahead(), rows));
            return getBucket(index);
        }
        BucketBuilder parts = rows.summarizeRanges(range, starts);
        setBucket(index, parts.getBucket(0));
        for (int part = 1; part < starts.size(); part++) {
            ranges.add(index + part, new Range(starts.getLong(part), clockSeconds, true, parts.getBucket(part)));
        }
        return getBucket(index);
    }

    /** Removes the boundaries that at most {@code maxRowCount} rows separate from a bound of {@code window}. */
    private void moveBoundaries(ValueRange window, long maxRowCount) {
        int startIndex = findIndex(window.start());
        int endIndex = findEndIndex(window);
        for (int index = Math.min(endIndex + 1, ranges.size() - 1); index > 0 && index >= startIndex - 1; index--) {
            boolean isNear = ((index == startIndex + 1 || index == endIndex + 1) && isSmall(index - 1, maxRowCount))
                    || ((index == startIndex - 1 || index == endIndex - 1) && isSmall(index, maxRowCount));
            if (isNear
                    && index != startIndex
                    && index != endIndex
                    && !(ranges.get(index).pinned() && index > startIndex)) {
                removeBoundary(index);
            }
        }
    }

    private boolean isSmall(int index, long maxRowCount) {
        return ranges.get(index).bucket() != null && ranges.get(index).getRowCount() <= maxRowCount;
    }

    /** Removes the boundaries that were last used before {@code minUseSeconds}, and more while the list is too large. */
    void removeUnusedBoundaries(ValueRange window, long minUseSeconds, long maxSizeBytes) {
        while (true) {
            int oldestIndex = 0;
            for (int index = 1; index < ranges.size(); index++) {
                long start = ranges.get(index).start();
                if (start != window.start()
                        && start != window.end()
                        && (oldestIndex == 0 || isLessUseful(index, oldestIndex))) {
                    oldestIndex = index;
                }
            }
            if (oldestIndex == 0
                    || (ranges.get(oldestIndex).lastUseSeconds() >= minUseSeconds
                            && ranges.size() <= MAX_RANGE_COUNT
                            && getSizeBytes() <= maxSizeBytes)) {
                return;
            }
            removeBoundary(oldestIndex);
        }
    }

    private boolean isLessUseful(int index, int otherIndex) {
        int order = Long.compare(
                ranges.get(index).lastUseSeconds(), ranges.get(otherIndex).lastUseSeconds());
        return order == 0 ? countAdjacentRows(index) < countAdjacentRows(otherIndex) : order < 0;
    }

    private long countAdjacentRows(int index) {
        return ranges.get(index - 1).getRowCount() + ranges.get(index).getRowCount();
    }

    private void removeBoundary(int index) {
        Bucket lower = ranges.get(index - 1).bucket();
        Bucket upper = ranges.get(index).bucket();
        if (lower == null || upper == null) {
            setBucket(index - 1, null);
        } else if (lower.rowCount() >= upper.rowCount()) {
            setBucket(index - 1, changeBucket(lower, List.of(upper), List.of()));
        } else {
            setBucket(index - 1, changeBucket(upper, List.of(lower), List.of()));
        }
        ranges.remove(index);
    }

    /** Copying a summary is cheaper than adding it, so the others are added to the largest. */
    private Bucket combineBuckets(int startIndex, int endIndex) {
        List<Bucket> buckets = sortBuckets(startIndex, endIndex);
        return buckets.isEmpty()
                ? getBucket(startIndex)
                : buckets.getFirst().applyChanges(buckets.subList(1, buckets.size()), List.of());
    }

    /** Returns the buckets that have rows, the largest first. */
    private List<Bucket> sortBuckets(int startIndex, int endIndex) {
        List<Bucket> buckets = new ArrayList<>();
        for (int index = startIndex; index < endIndex; index++) {
            if (getBucket(index).rowCount() > 0) {
                buckets.add(getBucket(index));
            }
        }
        buckets.sort(Comparator.comparingLong(bucket -> -bucket.rowCount()));
        return buckets;
    }

    private void recordUse(int index, long clockSeconds) {
        Range range = ranges.get(index);
        if (range.lastUseSeconds() != clockSeconds) {
            ranges.set(index, new Range(range.start(), clockSeconds, range.pinned(), range.bucket()));
        }
    }

    private Bucket getBucket(int index) {
        return Objects.requireNonNull(ranges.get(index).bucket());
    }

    private void setBucket(int index, @Nullable Bucket bucket) {
        ranges.set(index, ranges.get(index).withBucket(bucket));
    }

    private long getEnd(int index) {
        return index + 1 < ranges.size() ? ranges.get(index + 1).start() : Long.MAX_VALUE;
    }

    /** Returns the index of the range that holds {@code value}. */
    private int findIndex(long value) {
        int index = Collections.binarySearch(Lists.transform(ranges, Range::start), value);
        return index < 0 ? -index - 2 : index;
    }

    /** Returns the index after the last range of {@code window}, whose bounds are boundaries. */
    private int findEndIndex(ValueRange window) {
        return window.end() == Long.MAX_VALUE ? ranges.size() : findIndex(window.end());
    }
}
