package io.wharf.executor.local.summary;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import io.wharf.data.vector.LongVector;
import io.wharf.executor.local.cache.TableCache;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.scan.TableAccess;
import io.wharf.executor.local.vector.Buckets;
import io.wharf.executor.vector.Vectors;
import io.wharf.sql.plan.Symbol;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.Segment;
import io.wharf.table.TableSnapshot;
import io.wharf.table.state.TableDifference;
import io.wharf.table.state.TableDifference.SegmentPositions;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * The recent differences of a table, partitioned by one column. The summaries of single values of that column share them, so that each
 * reads only its own changed rows. Thread-safe.
 */
final class KeyedChanges {
    private static final int BYTES_PER_ROW = 24;
    private static final int MAX_STEP_ROW_COUNT = 32 * SummaryVersions.MAX_NEAR_ROW_COUNT;

    private static final Duration MAX_APPEND_WAIT = Duration.ofMillis(200);

    /** Their offsets fit in the CPU cache. */
    private static final int MAX_BUCKET_COUNT = 1 << 14;

    /** Covers the time between two sweeps of an idle summary. */
    private static final long RETENTION_NANOS = Duration.ofSeconds(1).toNanos();

    /** A step has at least this fraction of the rows from which a difference uses the steps. */
    private static final int STEP_SIZE_DIVISOR = 4;

    /** Positions of {@code segments}, their {@code values}, and hash buckets of those. Each of {@code references} has a segment's index in its high half, and a position in its low half. */
    @SuppressWarnings("ArrayRecordComponent") // Rows are never compared.
    private record HashedRows(List<Segment> segments, long[] values, long[] references, Buckets buckets) {
        static int findBucketId(long value, int rowCount) {
            return Vectors.hashLong(value) & (countBuckets(rowCount) - 1);
        }

        static int countBuckets(int rowCount) {
            return Integer.highestOneBit(Math.clamp(rowCount, 1, MAX_BUCKET_COUNT));
        }

        void collectPositions(long value, List<SegmentPositions> output) {
            int bucketId = findBucketId(value, values.length);
            int previousSegment = -1;
            for (int entry = buckets.getStart(bucketId); entry < buckets.getEnd(bucketId); entry++) {
                int index = buckets.getIndexes()[entry];
                if (values[index] != value) {
                    continue;
                }
                int segmentIndex = (int) (references[index] >>> Integer.SIZE);
                if (segmentIndex != previousSegment) {
                    output.add(new SegmentPositions(segments.get(segmentIndex), new IntArrayList()));
                    previousSegment = segmentIndex;
                }
                output.getLast().positions().add((int) references[index]);
            }
        }
    }

    /** The difference from the previous step to {@code table}. It may lack the rows whose window value is below {@code minValue}. */
    private record Step(
            TableSnapshot table,
            long version,
            long minValue,
            HashedRows added,
            HashedRows removed,
            long creationNanos) {}

    private final RollupSource source;
    private final Symbol column;
    private final int minRowCount;
    private final long maxRowCount;
    private final ReentrantLock appendLock = new ReentrantLock();
    private final AtomicLong requestedMinValue = new AtomicLong(Long.MAX_VALUE);
    private volatile long previousMinValue = Long.MAX_VALUE;
    private volatile List<Step> steps = List.of();

    /** {@code column} is a LONG column of {@code source}. A difference of at most {@code minRowCount} rows is not worth sharing. */
    KeyedChanges(RollupSource source, Symbol column, int minRowCount) {
        this.source = source;
        this.column = column;
        this.minRowCount = minRowCount;
        this.maxRowCount = source.cache().getMaxSummaryBytes() / BYTES_PER_ROW;
    }

    /**
     * Returns a difference from {@code origin} to the execution's snapshot that is exact for the rows with {@code value} and a window value
     * from {@code minValue}, or null if the steps do not cover most of it. A row may be both added and removed.
     *
     * @param rowCount the estimate of all changed rows
     */
    @Nullable
    TableDifference findDifference(
            DatabaseSnapshot origin, long value, long minValue, long rowCount, Execution execution) {
        DatabaseSnapshot target = execution.getContext().snapshot();
        List<Step> known = steps;
        int startIndex = countStepsBefore(known, source.getVersion(origin));
        List<Step> covered =
                known.subList(startIndex, Math.max(startIndex, countStepsBefore(known, source.getVersion(target) + 1)));
        if (covered.size() < 2
                || covered.stream().skip(1).anyMatch(step -> step.minValue > minValue)
                || TableDifference.estimateRowCount(source.getTable(origin), covered.getFirst().table)
                                + TableDifference.estimateRowCount(covered.getLast().table, source.getTable(target))
                        > rowCount / 2) {
            return null;
        }
        TableDifference first = TableDifference.findDifference(source.getTable(origin), covered.getFirst().table);
        TableDifference last = TableDifference.findDifference(covered.getLast().table, source.getTable(target));
        List<SegmentPositions> added = Lists.newArrayList(Iterables.concat(first.added(), last.added()));
        List<SegmentPositions> removed = Lists.newArrayList(Iterables.concat(first.removed(), last.removed()));
        for (Step step : covered.subList(1, covered.size())) {
            step.added.collectPositions(value, added);
            step.removed.collectPositions(value, removed);
        }
        source.cache().recordKeyedDifference();
        return new TableDifference(added, removed);
    }

    private static int countStepsBefore(List<Step> known, long version) {
        int index = Collections.binarySearch(Lists.transform(known, Step::version), version);
        return index < 0 ? -index - 1 : index;
    }

    /**
     * Appends the committed snapshot of {@code execution} if it is many rows after the last step. It waits for another thread's step only
     * if that is large, as after a bulk write, whose whole difference every summary would otherwise search.
     */
    void recordSnapshot(long minValue, Execution execution) {
        if (minValue < requestedMinValue.get()) {
            requestedMinValue.accumulateAndGet(minValue, Math::min);
        }
        DatabaseSnapshot snapshot = execution.getContext().snapshot();
        if (isDue(snapshot)
                && (appendLock.tryLock()
                        || (countNewRows(snapshot) > SummaryVersions.MAX_NEAR_ROW_COUNT
                                && Uninterruptibles.tryLockUninterruptibly(appendLock, MAX_APPEND_WAIT)))) {
            try {
                if (isDue(snapshot)) {
                    appendStep(snapshot, RollupSource.forkExecution(execution, snapshot));
                }
            } finally {
                appendLock.unlock();
            }
        }
    }

    private boolean isDue(DatabaseSnapshot snapshot) {
        return steps.isEmpty() || countNewRows(snapshot) >= Math.max(1, minRowCount / STEP_SIZE_DIVISOR);
    }

    private long countNewRows(DatabaseSnapshot snapshot) {
        List<Step> known = steps;
        return known.isEmpty() || source.getVersion(snapshot) <= known.getLast().version
                ? 0
                : TableDifference.countWrittenRows(source.getTable(snapshot))
                        - TableDifference.countWrittenRows(known.getLast().table);
    }

    private void appendStep(DatabaseSnapshot snapshot, Execution execution) {
        TableSnapshot table = source.getTable(snapshot);
        List<Step> extended = new ArrayList<>(steps);
        TableDifference difference = extended.isEmpty()
                        || TableDifference.estimateRowCount(extended.getLast().table, table)
                                > Math.min(maxRowCount, MAX_STEP_ROW_COUNT)
                ? null
                : TableDifference.findDifference(extended.getLast().table, table);
        if (difference == null || RowSummarizer.countRows(difference.added()) > MAX_STEP_ROW_COUNT) {
            extended.clear();
            difference = new TableDifference(List.of(), List.of());
        }
        long minValue = Math.min(previousMinValue, requestedMinValue.get());
        TableAccess access = source.createAccess(Set.of(column), List.of(), new ValueRange(minValue, Long.MAX_VALUE));
        extended.add(new Step(
                table,
                source.getVersion(snapshot),
                minValue,
                hashRows(access, difference.added(), execution),
                hashRows(access, difference.removed(), execution),
                System.nanoTime()));
        while (extended.size() > 1 && countRows(extended) > maxRowCount) {
            extended.removeFirst();
        }
        steps = extended;
    }

    /** A NULL counts as 0, which only adds rows that the summary's own condition rejects. */
    private HashedRows hashRows(TableAccess access, List<SegmentPositions> changed, Execution execution) {
        int rowCount = (int) RowSummarizer.countRows(changed);
        LongArrayList values = new LongArrayList(rowCount);
        LongArrayList references = new LongArrayList(rowCount);
        for (int segmentIndex = 0; segmentIndex < changed.size(); segmentIndex++) {
            IntArrayList positions = changed.get(segmentIndex).positions();
            for (TableCache.SegmentRows rows : access.admitPositions(List.of(changed.get(segmentIndex)), execution)) {
                LongVector slots = (LongVector) access.createBuilder()
                        .addRows(rows.reader(), rows.positions())
                        .build()
                        .getColumn(column);
                values.addElements(values.size(), slots.getValues(), 0, positions.size());
                for (int index = 0; index < positions.size(); index++) {
                    references.add((long) segmentIndex << Integer.SIZE | positions.getInt(index));
                }
            }
        }
        int[] bucketIds = new int[values.size()];
        Arrays.setAll(bucketIds, index -> HashedRows.findBucketId(values.getLong(index), bucketIds.length));
        return new HashedRows(
                changed.stream().map(SegmentPositions::segment).toList(),
                values.toLongArray(),
                references.toLongArray(),
                new Buckets(bucketIds, HashedRows.countBuckets(bucketIds.length)));
    }

    private static long countRows(List<Step> counted) {
        return counted.stream()
                .mapToLong(step -> (long) step.added.values.length + step.removed.values.length)
                .sum();
    }

    /** Removes the steps that no summary needs after a sweep from {@code minNanos}, and returns whether none is left. */
    boolean removeOlder(long minNanos) {
        previousMinValue = requestedMinValue.getAndSet(Long.MAX_VALUE);
        appendLock.lock();
        try {
            steps = steps.stream()
                    .dropWhile(step -> minNanos - step.creationNanos > RETENTION_NANOS)
                    .toList();
            return steps.isEmpty();
        } finally {
            appendLock.unlock();
        }
    }
}
