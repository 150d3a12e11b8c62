package io.wharf.table.projection.run;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.annotations.VisibleForTesting;
import com.google.common.base.Equivalence;
import com.google.common.math.DoubleMath;
import com.google.common.primitives.Ints;
import io.wharf.common.memory.MemoryPool;
import io.wharf.common.memory.MemoryUse;
import io.wharf.data.Values;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.projection.ProjectionShape;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The totals of each stored run for the last window of a costly, recurring read. Runs are immutable, so the next read with a similar
 * window adds and subtracts only the times between the old and the new bounds, in any snapshot that has those runs. Thread-safe.
 */
final class SlidingTotals {
    static final SlidingTotals SHARED =
            new SlidingTotals(MemoryUse.PROJECTION_WINDOWS.getLimitBytes(), 100_000).registerCache();

    /** Two windows are similar if their bounds differ by at most this fraction of the length. */
    private static final int MAX_SHIFT_DIVISOR = 16;

    private static final int LENGTH_CLASSES_PER_DOUBLING = 2;
    private static final int MAX_PREFIX_COUNT = 16;
    private static final int MAX_WINDOW_SIZE_DIVISOR = 3;
    private static final int OVERHEAD_BYTES = 1024;

    /** Reads with equal keys differ only in their snapshots and the bounds of their windows. */
    private record Key(
            Equivalence.Wrapper<ProjectionShape> shape,
            List<Object> prefixes,
            List<Object> totals,
            boolean isOpen,
            long lengthClass) {}

    /** {@code maxGroupCount} bounds the groups that have left the window, which stay in {@code rows}. */
    private record RunTotals(TimeRanges.Range range, RowBatch rows, long maxGroupCount) {}

    private record Window(TimeRanges.Range range, Map<StoredRun, RunTotals> totalsByRun, boolean isTooLarge) {
        long getSizeBytes() {
            return OVERHEAD_BYTES
                    + totalsByRun.values().stream()
                            .mapToLong(run -> run.rows.getSizeBytes())
                            .sum();
        }

        boolean resemblesRange(TimeRanges.Range other) {
            return Math.abs((double) range.first() - (double) other.first())
                            + Math.abs((double) range.last() - (double) other.last())
                    <= other.measureLength() / MAX_SHIFT_DIVISOR;
        }
    }

    private final Cache<Key, Window> windows;
    private final LongAdder reuseCount = new LongAdder();
    private final long capacityBytes;
    private final long minRowCount;

    /** @param minRowCount the entries and totals from which a read is costly, and a run worth keeping */
    SlidingTotals(long capacityBytes, long minRowCount) {
        this.capacityBytes = capacityBytes;
        this.minRowCount = minRowCount;
        windows = Caffeine.newBuilder()
                .executor(Runnable::run)
                .expireAfterWrite(Duration.ofMinutes(10))
                .maximumWeight(capacityBytes)
                .<Key, Window>weigher((_, window) -> Ints.saturatedCast(window.getSizeBytes()))
                .build();
    }

    /** Returns how often the totals of a run were derived from earlier ones. */
    @VisibleForTesting
    long getReuseCount() {
        return reuseCount.sum();
    }

    private SlidingTotals registerCache() {
        MemoryPool.HEAP.registerCache(MemoryUse.PROJECTION_WINDOWS, windows);
        return this;
    }

    /** Like {@link RunSelection#addSignedEntries}, for empty {@code totals} without extremes. */
    void addSignedEntries(RunSelection selection, TimeRanges times, Totals totals) {
        List<TimeRanges.Range> ranges =
                times.ranges().size() == 1 && selection.prefixes().rowCount() <= MAX_PREFIX_COUNT
                        ? selection.clipToEntries(times).ranges()
                        : List.of();
        if (ranges.isEmpty()) {
            selection.addSignedEntries(times, totals);
            return;
        }
        TimeRanges.Range range = ranges.getFirst();
        Key key = new Key(
                Equivalence.identity().wrap(selection.getLayout().getShape()),
                IntStream.range(0, selection.prefixes().rowCount())
                        .mapToObj(row ->
                                Values.normalizeValue(selection.prefixes().getRow(row)))
                        .toList(),
                totals.describeContent(),
                range.last() < times.getLastTime(),
                Math.round(DoubleMath.log2(range.measureLength()) * LENGTH_CLASSES_PER_DOUBLING));
        Window previous = windows.getIfPresent(key);
        if (previous != null && !previous.isTooLarge && previous.resemblesRange(range)) {
            selection.addSignedEntries(new TimeRanges(List.of(), times.nullTag()), totals);
            windows.put(key, slideWindow(previous, range, selection, totals));
            return;
        }
        selection.addSignedEntries(times, totals);
        if (totals.getAddedRowCount() >= minRowCount && (previous == null || !previous.isTooLarge)) {
            windows.put(key, new Window(range, Map.of(), false));
        }
    }

    private Window slideWindow(Window previous, TimeRanges.Range range, RunSelection selection, Totals totals) {
        Map<StoredRun, RunTotals> totalsByRun = new HashMap<>();
        List<ProjectionRun> otherRuns = new ArrayList<>();
        long sizeBytes = 0;
        try (Reservation memory = Reservation.openForQuery()) {
            for (ProjectionRun run : selection.runs()) {
                if (run instanceof StoredRun stored && run.getEntryCount() >= minRowCount && !isTooLarge(sizeBytes)) {
                    RunSelection entries = new RunSelection(selection.loader(), List.of(run), selection.prefixes());
                    RunTotals runTotals =
                            slideRun(previous.totalsByRun.get(stored), range, entries, totals.createEmptyCopy());
                    totalsByRun.put(stored, runTotals);
                    sizeBytes += runTotals.rows.getSizeBytes();
                    memory.resizeTo(sizeBytes + 2 * totals.getSizeBytes());
                    totals.addBatch(runTotals.rows, range.tag());
                } else {
                    otherRuns.add(run);
                }
            }
            new RunSelection(selection.loader(), otherRuns, selection.prefixes())
                    .addSignedEntries(createTimes(range), totals);
        }
        return new Window(range, isTooLarge(sizeBytes) ? Map.of() : totalsByRun, isTooLarge(sizeBytes));
    }

    private boolean isTooLarge(long sizeBytes) {
        return sizeBytes > capacityBytes / MAX_WINDOW_SIZE_DIVISOR;
    }

    /** Returns the totals of the one run of {@code entries} in {@code range}. {@code totals} are empty. */
    private RunTotals slideRun(
            @Nullable RunTotals previous, TimeRanges.Range range, RunSelection entries, Totals totals) {
        if (previous == null || previous.rows.rowCount() > previous.maxGroupCount) {
            entries.addSignedEntries(createTimes(range), totals);
            return new RunTotals(range, totals.buildBatch(), 2L * totals.getGroupCount() + OVERHEAD_BYTES);
        }
        reuseCount.increment();
        Totals removed = totals.createEmptyCopy();
        entries.addSignedEntries(range.subtractRange(previous.range), totals);
        entries.addSignedEntries(previous.range.subtractRange(range), removed);
        if (totals.getGroupCount() + removed.getGroupCount() == 0) {
            return new RunTotals(range, previous.rows, previous.maxGroupCount);
        }
        totals.subtractTotals(removed);
        totals.addBatch(previous.rows, range.tag());
        return new RunTotals(range, totals.buildBatch(), previous.maxGroupCount);
    }

    private static TimeRanges createTimes(TimeRanges.Range range) {
        return new TimeRanges(List.of(range), TimeRanges.NO_TAG);
    }
}
