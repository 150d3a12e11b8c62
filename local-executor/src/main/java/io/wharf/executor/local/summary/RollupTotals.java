package io.wharf.executor.local.summary;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Collections2;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.FallbackException;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.state.TableDifference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The totals of a table's rollups along one {@link ChangeLog}. A bulk write, whose difference is too large for a log, starts
 * another instance. Thread-safe.
 */
final class RollupTotals {
    static final int MAX_WINDOWS_PER_ROLLUP = 16;

    private static final Logger LOGGER = LoggerFactory.getLogger(RollupTotals.class);

    /** A total that a query has used within this time is not replaced by that of another window. */
    private static final long MIN_IDLE_SECONDS = 30;

    /** A query reads at most this fraction of a total's rows to reach its own window. */
    private static final int BOUNDARY_COST_DIVISOR = 4;

    /** The buffer must hold the encoded rows of the moves of several windows. */
    private static final int MOVES_PER_BUFFER = 2;

    /** Bounds the {@link RangeSums} for the totals that have not followed their windows. */
    private static final int MAX_FORKED_RANGE_COUNT = 32;

    private static final long BOUNDARY_EXPIRY_NANOS = Duration.ofSeconds(4).toNanos();

    /** The groups of a window on a snapshot: the sum of {@code sums} and {@code slices}. */
    record WindowRows(Rollup rollup, GroupSums sums, List<EncodedRows.Slice> slices) {}

    private final RollupSource source;
    private final Supplier<RowEncoder> encoders;
    private final long maxBufferBytes;
    private final Function<DatabaseSnapshot, Execution> detachExecution;
    private final ChangeLog log;
    private final BoundaryRows boundaries;
    private final Set<SlidingWindow> windows = ConcurrentHashMap.newKeySet();
    private final Map<Rollup, List<WindowTotal>> totals = new ConcurrentHashMap<>();

    RollupTotals(
            RollupSource source,
            Supplier<RowEncoder> encoders,
            long maxBufferBytes,
            DatabaseSnapshot snapshot,
            Function<DatabaseSnapshot, Execution> detachExecution) {
        this.detachExecution = detachExecution;
        this.source = source;
        this.encoders = encoders;
        this.maxBufferBytes = maxBufferBytes;
        this.log = new ChangeLog(source, encoders, snapshot);
        this.boundaries = new BoundaryRows(source, log, encoders, maxBufferBytes, detachExecution);
    }

    ChangeLog getLog() {
        return log;
    }

    Set<Rollup> getRollups() {
        return totals.keySet();
    }

    List<WindowTotal> listTotals() {
        return totals.values().stream().flatMap(List::stream).toList();
    }

    /** Returns the size of the rollups and their totals. */
    private long getTotalBytes() {
        return getRollups().stream().mapToLong(Rollup::getSizeBytes).sum()
                + listTotals().stream()
                        .mapToLong(total -> total.getState().sums().getSizeBytes())
                        .sum();
    }

    long getSizeBytes() {
        long headBytes = log.getHead().node().sizeBytes;
        long oldestBytes = Stream.concat(
                        boundaries.listNodes(),
                        listTotals().stream().map(total -> total.getState().node()))
                .mapToLong(node -> node.sizeBytes)
                .reduce(headBytes, Math::min);
        return getTotalBytes() + boundaries.getSizeBytes() + headBytes - oldestBytes;
    }

    @Nullable
    WindowTotal findClosest(Rollup rollup, ValueRange window) {
        WindowTotal closest = null;
        double minDistance = Double.POSITIVE_INFINITY;
        for (WindowTotal total : totals.getOrDefault(rollup, List.of())) {
            ValueRange other = total.getState().window();
            if (other.start() < window.end()
                    && window.start() < other.end()
                    && window.measureDistance(other) < minDistance) {
                closest = total;
                minDistance = window.measureDistance(other);
            }
        }
        return closest;
    }

    List<SlidingWindow> listWindows() {
        return List.copyOf(windows);
    }

    @Nullable
    SlidingWindow findClosestWindow(ValueRange range) {
        return listWindows().stream()
                .min(Comparator.comparingDouble(window -> range.measureDistance(window.getRange())))
                .orElse(null);
    }

    /** Returns the most rows by which each bound of a total of {@code rowCount} rows moves over {@code distance} without a scan of its own. */
    long getMaxMoveCost(long rowCount, double distance) {
        long maxRowCount = maxBufferBytes / MOVES_PER_BUFFER / encoders.get().estimateRowBytes();
        // A stall must not cause scans, which would prolong it.
        return source.exceedsDelayMargin(distance) || !source.hasTimeWindow()
                ? Math.min(maxRowCount, source.cache().getMinDirectCost() + rowCount / BOUNDARY_COST_DIVISOR)
                : maxRowCount;
    }

    /** Returns the rows by which {@code window} differs from that of {@code state} as of {@code position}, or null if they are too many. */
    private @Nullable List<EncodedRows.Slice> findMovedRows(
            Set<RollupColumn> joinedColumns,
            WindowTotal.State state,
            ValueRange window,
            ChangeLog.Position position,
            @Nullable Execution execution) {
        List<EncodedRows.Slice> slices = new ArrayList<>();
        for (SlidingWindow.Move move : SlidingWindow.listMoves(state.window(), window)) {
            if (!boundaries.collectRows(
                    joinedColumns,
                    move.range(),
                    move.sign(),
                    position,
                    getMaxMoveCost(state.rowCount(), move.range().getLength()),
                    execution,
                    slices)) {
                return null;
            }
        }
        return slices;
    }

    /** Returns the rows of {@code window} as of {@code position}, or null if no total of {@code rollup} is near that window. */
    @Nullable
    WindowRows findRows(
            Rollup rollup, RollupQuery query, ValueRange window, ChangeLog.Position position, Execution execution) {
        WindowTotal total = findClosest(rollup, window);
        if (total == null) {
            return null;
        }
        WindowTotal.State state = total.getState();
        double distance = window.measureDistance(state.window());
        if (!total.mayReach(distance)) {
            return null;
        }
        long nodeCount = position.getNode().sequence - state.node().sequence;
        boolean canMove = position.isAtNode() && nodeCount >= 0 && !source.isDelayed(window, state.window(), execution);
        // The log before a new total has only the columns of the queries that waited for it.
        Set<RollupColumn> joinedColumns = nodeCount >= 0
                ? rollup.getColumnsWithJoins()
                : RollupColumn.selectJoined(Iterables.concat(query.keys(), query.measures()));
        List<EncodedRows.Slice> slices = findMovedRows(joinedColumns, state, window, position, execution);
        if (slices == null) {
            total.recordUnreachable(distance);
            return null;
        }
        boolean isJump = source.exceedsDelayMargin(distance)
                || EncodedRows.Slice.sumCosts(slices) > source.cache().getMinDirectCost();
        position.collectChanges(joinedColumns, state.node(), state.window(), 1, slices);

        SlidingWindow target = isJump && canMove ? chooseWindow(total, window) : total.getWindow();
        if (!isJump || canMove) {
            target.advanceTo(window);
        }
        boolean repaysMove =
                total.recordQuery(EncodedRows.Slice.sumCosts(slices) + Math.abs(nodeCount), canMove, isJump);
        if (target.equals(total.getWindow()) ? !repaysMove : !hasCapacity(rollup)) {
            return new WindowRows(rollup, state.sums(), slices);
        }
        WindowTotal.State moved = state.applySlices(rollup, slices, window, position.getNode());
        if (target.equals(total.getWindow())) {
            total.setState(moved);
        } else {
            addTotal(new WindowTotal(rollup, target, moved));
        }
        return new WindowRows(rollup, moved.sums(), List.of());
    }

    /** Returns the window of a query whose {@code range} is many rows from {@code total}. Windows slide forward, so an earlier range is another window. */
    private SlidingWindow chooseWindow(WindowTotal total, ValueRange range) {
        ValueRange own = total.getState().window();
        SlidingWindow closest = findClosestWindow(range);
        if (closest != null && range.measureDistance(closest.getRange()) < range.measureDistance(own) / 2) {
            return closest;
        }
        return SlidingWindow.movesBackward(own, range) ? new SlidingWindow(range, true) : total.getWindow();
    }

    /** Returns whether {@code rollup} can have a total for another window. */
    boolean hasCapacity(Rollup rollup) {
        List<WindowTotal> known = totals.getOrDefault(rollup, List.of());
        return known.size() < MAX_WINDOWS_PER_ROLLUP || known.stream().anyMatch(RollupTotals::isIdle);
    }

    void addTotal(WindowTotal total) {
        totals.merge(total.getRollup(), List.of(total), (known, _) -> {
            List<WindowTotal> extended = new ArrayList<>(known);
            extended.removeIf(other -> other.getWindow().equals(total.getWindow()));
            if (extended.size() == MAX_WINDOWS_PER_ROLLUP) {
                extended.remove(Collections.min(known, Comparator.comparingLong(WindowTotal::getLastUseSeconds)));
            }
            extended.add(total);
            return extended;
        });
        windows.add(total.getWindow());
    }

    /** Removes idle totals, the least recently used first, and returns whether the rest have at most {@code maxBytes}. */
    boolean tryReleaseMemory(long maxBytes) {
        while (getTotalBytes() > maxBytes) {
            Optional<WindowTotal> oldest = listTotals().stream()
                    .filter(RollupTotals::isIdle)
                    .min(Comparator.comparingLong(WindowTotal::getLastUseSeconds));
            if (oldest.isEmpty()) {
                return false;
            }
            removeTotal(oldest.get());
        }
        return true;
    }

    private static boolean isIdle(WindowTotal total) {
        return total.getWindow().hasExpired()
                || total.getLastUseSeconds() < SummaryCache.getClockSeconds() - MIN_IDLE_SECONDS;
    }

    private void removeTotal(WindowTotal total) {

        totals.computeIfPresent(total.getRollup(), (_, known) -> {
            List<WindowTotal> remaining =
                    known.stream().filter(other -> !other.equals(total)).toList();
            return remaining.isEmpty() ? null : remaining;
        });
    }

    /** Moves the totals to the head and to their latest windows, releases the versions before {@code minNanos}, and removes the totals that are not worth it. */
    void sweepTotals(long minNanos, Execution execution) {
        log.removeOlder(minNanos);
        boundaries.removeOlder(minNanos - BOUNDARY_EXPIRY_NANOS);
        Map<SlidingWindow, SlidingWindow.Slide> slides = new HashMap<>(Maps.toMap(
                Set.copyOf(Lists.transform(listTotals(), WindowTotal::getWindow)), SlidingWindow::takeSlide));
        mergeWindows(slides);

        windows.retainAll(slides.keySet());
        windows.addAll(slides.keySet());
        ChangeLog.Version head = log.getHead();
        long minUseSeconds = SummaryCache.getClockSeconds() - SummaryCache.EXPIRY_SECONDS;
        Set<SlidingWindow.Slide> loadedSlides = new HashSet<>();
        for (WindowTotal total : listTotals()) {
            WindowTotal.State state = total.getState();
            SlidingWindow.Slide slide = slides.get(total.getWindow());
            if (total.getRollup().hasFailed()
                    || total.getWindow().hasExpired()
                    || total.getLastUseSeconds() < minUseSeconds
                    || !total.admitSweep(head.node().rowCount - state.node().rowCount)) {
                removeTotal(total);
            } else if (slide != null) {
                // One total reads the rows of the slide for all.
                boolean loads = (state.window().equals(slide.from())
                                || (source.hasTimeWindow()
                                        && !source.exceedsDelayMargin(
                                                state.window().measureDistance(slide.to()))))
                        && loadedSlides.add(new SlidingWindow.Slide(state.window(), slide.to()));
                WindowTotal.State moved = tryMoveTotal(total, slide.to(), head, loads ? execution : null);
                if (moved != null && total.getState().equals(state)) {
                    total.setState(moved);
                }
            }
        }
    }

    /** A window that has passed another is the same one, and takes over its totals. */
    private void mergeWindows(Map<SlidingWindow, SlidingWindow.Slide> slides) {
        for (SlidingWindow window : List.copyOf(slides.keySet())) {
            ValueRange range = Objects.requireNonNull(slides.get(window)).to();
            SlidingWindow successor = slides.entrySet().stream()
                    .filter(other -> !other.getKey().equals(window)
                            && other.getKey().isConfirmed()
                            && other.getValue().passesRange(range))
                    .map(Map.Entry::getKey)
                    .findAny()
                    .orElse(null);
            if (successor == null) {
                continue;
            }
            slides.remove(window);
            for (WindowTotal total : listTotals()) {
                if (total.getWindow().equals(window)) {
                    if (!hasTotal(total.getRollup(), successor)) {
                        addTotal(new WindowTotal(total.getRollup(), successor, total.getState()));
                    }
                    removeTotal(total);
                }
            }
        }
    }

    private boolean hasTotal(Rollup rollup, SlidingWindow window) {
        return totals.getOrDefault(rollup, List.of()).stream()
                .anyMatch(total -> total.getWindow().equals(window));
    }

    /**
     * Returns the state of {@code total} at {@code version}, for {@code window} or, if that is too distant, for its own. If the log
     * lacks one of its columns, removes the total and returns null.
     */
    WindowTotal.@Nullable State tryMoveTotal(
            WindowTotal total, ValueRange window, ChangeLog.Version version, @Nullable Execution execution) {
        Rollup rollup = total.getRollup();
        WindowTotal.State state = total.getState();
        Set<RollupColumn> joinedColumns = rollup.getColumnsWithJoins();
        ChangeLog.Position position = version.getPosition(joinedColumns);
        List<EncodedRows.Slice> movedRows;
        try {
            movedRows = findMovedRows(joinedColumns, state, window, position, execution);
        } catch (FallbackException coldColumns) {
            movedRows = null;
        }
        try {
            List<EncodedRows.Slice> slices = Objects.requireNonNullElseGet(movedRows, ArrayList::new);
            position.collectChanges(joinedColumns, state.node(), state.window(), 1, slices);
            return state.applySlices(rollup, slices, movedRows == null ? state.window() : window, version.node());
        } catch (FallbackException e) {
            removeTotal(total);
            return null;
        }
    }

    /** Removes the totals for whose window one of {@code added} has a total with all of their columns. */
    void removeSubsumed(List<Rollup> added) {
        for (WindowTotal total : listTotals()) {
            Rollup own = total.getRollup();
            if (!added.contains(own)
                    && added.stream()
                            .anyMatch(rollup -> rollup.getKeys().containsAll(own.getKeys())
                                    && rollup.getMeasures().containsAll(own.getMeasures())
                                    && own.getKeys().containsAll(rollup.getRequiredKeys())
                                    && RollupDesigner.servesSubsets(rollup)
                                    && hasTotal(rollup, total.getWindow()))) {
                removeTotal(total);
            }
        }
    }

    /** Returns the totals for the distant snapshot of {@code execution}. There are none if scans would cost less than the difference. */
    RollupTotals forkTotals(Execution execution) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        DatabaseSnapshot snapshot = execution.getContext().snapshot();
        RollupTotals fork = new RollupTotals(source, encoders, maxBufferBytes, snapshot, detachExecution);
        ChangeLog.Version head = log.getHead();
        RowEncoder encoder = encoders.get();
        Map<WindowTotal, WindowTotal.State> states = new HashMap<>();
        Map<SlidingWindow, ValueRange> ranges = new HashMap<>();
        Set<ValueRange> distinctRanges = new HashSet<>();
        for (WindowTotal total : listTotals()) {
            ValueRange range = ranges.computeIfAbsent(total.getWindow(), SlidingWindow::getRange);
            WindowTotal.State state = tryMoveTotal(total, range, head, null);
            if (state != null
                    && state.window().start() >= encoder.getMinValue()
                    && (state.window().equals(range)
                            || distinctRanges.contains(state.window())
                            || distinctRanges.size() < MAX_FORKED_RANGE_COUNT)) {
                distinctRanges.add(state.window());
                states.put(total, state);
            }
        }
        long scanCost =
                states.values().stream().mapToLong(WindowTotal.State::rowCount).sum();
        if (states.isEmpty() || log.estimateDistance(head, snapshot) > ChangeLog.MAX_DIFFERENCE_ROW_COUNT + scanCost) {
            return fork;
        }
        TableDifference difference = TableDifference.findDifference(head.table(), source.getTable(snapshot));
        RangeSums changes = new RangeSums(
                Collections2.transform(states.keySet(), WindowTotal::getRollup),
                Collections2.transform(states.values(), WindowTotal.State::window));
        Set<RollupColumn> joinedColumns =
                DifferenceReader.readDifference(encoder, head.snapshot(), difference, execution, changes::addRows);
        states.forEach((total, state) -> {
            GroupSums sums = changes.tryAddWindow(total.getRollup(), state.window(), state.sums());
            if (sums != null
                    && RollupColumn.containsColumns(
                            joinedColumns, total.getRollup().getColumnsWithJoins())) {
                fork.addTotal(total.forkTotal(
                        new WindowTotal.State(state.window(), fork.log.getHead().node(), sums, sums.countRows())));
            }
        });
        LOGGER.debug(
                "Applied a difference of {} rows to {} totals in {}",
                RowSummarizer.countRows(difference.added()) + RowSummarizer.countRows(difference.removed()),
                states.size(),
                stopwatch);
        return fork;
    }
}
