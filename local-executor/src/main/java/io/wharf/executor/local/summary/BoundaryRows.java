package io.wharf.executor.local.summary;

import com.google.common.math.LongMath;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.table.DatabaseSnapshot;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The encoded rows around the moving bounds of a table's windows. They are read ahead in blocks, once for all rollups. Thread-safe. */
final class BoundaryRows {
    private static final double TARGET_ROW_COUNT = 16_384;
    private static final long MAX_READ_AHEAD_ROW_COUNT = 65_536;
    private static final int MAX_MARGIN_ATTEMPT_COUNT = 3;

    /** A block with few rows says little about the density further on. */
    private static final double MAX_GROWTH_FACTOR = 8;

    /** How far a block of timestamps without a neighbor extends on each side. A load has a fixed cost for each file. */
    private static final long INITIAL_MARGIN_MICROS = 250_000;

    /** A shorter range of timestamps is usually that of many delayed queries, which should not all estimate its cost. */
    private static final long MAX_UNCHECKED_MICROS = 5_000_000;

    /** The rows in {@code range} as of {@code node}. */
    private record Block(
            ValueRange range, EncodedRows rows, ChangeLog.Node node, RowEncoder encoder, long creationNanos) {}

    private final RollupSource source;
    private final Function<DatabaseSnapshot, Execution> detachExecution;
    private final ChangeLog log;
    private final Supplier<RowEncoder> encoders;
    private final long maxSizeBytes;
    private final WorkLock loadLock = new WorkLock();

    /** Disjoint blocks by the start of their range. */
    private final ConcurrentNavigableMap<Long, Block> blocks = new ConcurrentSkipListMap<>();

    /** {@code maxSizeBytes} applies to the blocks and, separately, to the part of {@code log} that they retain. */
    BoundaryRows(
            RollupSource source,
            ChangeLog log,
            Supplier<RowEncoder> encoders,
            long maxSizeBytes,
            Function<DatabaseSnapshot, Execution> detachExecution) {
        this.source = source;
        this.detachExecution = detachExecution;
        this.log = log;
        this.encoders = encoders;
        this.maxSizeBytes = maxSizeBytes;
    }

    /**
     * Appends {@code sign} times the rows in {@code range} as of {@code position}. Returns false, with an incomplete output, if that
     * would cost more than {@code maxCost}. Without {@code execution}, it loads no block.
     */
    boolean collectRows(
            Set<RollupColumn> joinedColumns,
            ValueRange range,
            int sign,
            ChangeLog.Position position,
            long maxCost,
            @Nullable Execution execution,
            List<EncodedRows.Slice> output) {
        int firstIndex = output.size();
        for (long start = range.start(); start < range.end(); ) {
            long remainingCost = maxCost - EncodedRows.Slice.sumCosts(output.subList(firstIndex, output.size()));
            Block block = remainingCost < 0
                    ? null
                    : execution == null
                            ? findBlock(start)
                            : findOrLoadBlock(new ValueRange(start, range.end()), remainingCost, execution);
            if (block == null) {
                return false;
            }
            ValueRange part = new ValueRange(start, Math.min(range.end(), block.range.end()));
            block.rows.collectSlice(part, sign, output);
            position.collectChanges(joinedColumns, block.node, part, sign, output);
            start = part.end();
            if (start == range.end() && execution != null && source.hasTimeWindow()) {
                prefetchSuccessor(block, start);
            }
        }
        return true;
    }

    /** Starts the load of the next block once a bound at {@code value} has passed the middle of {@code block}. */
    private void prefetchSuccessor(Block block, long value) {
        long end = block.range.end();
        if (end == Long.MAX_VALUE
                || (double) end - value > block.range.getLength() / 2
                || findBlock(end) != null
                || loadLock.tryAcquire() != null) {
            return;
        }
        var _ = loadLock.runAndRelease(
                () -> RollupCache.runInBackground(() -> {
                    var _ = loadBlock(
                            new ValueRange(end, end + 1),
                            MAX_READ_AHEAD_ROW_COUNT,
                            detachExecution.apply(log.getHead().snapshot()));
                }),
                source.cache().getQueueThreads());
    }

    private @Nullable Block findOrLoadBlock(ValueRange range, long maxCost, Execution execution) {
        for (boolean hasWaited = false; ; hasWaited = true) {
            Block block = findBlock(range.start());
            if (block != null) {
                return block;
            }
            // A range that continues no block is often too long, and finding that out must not delay the others.
            if (!hasWaited
                    && !(source.hasTimeWindow() && range.getLength() < MAX_UNCHECKED_MICROS)
                    && findBlock(range.start() - 1) == null
                    && encoders.get()
                                    .openScan(range, log.getHead().snapshot(), execution)
                                    .getCost()
                            > maxCost) {
                return null;
            }
            if (loadLock.acquireOrAwaitRelease(execution.getContext().cancellation())) {
                try {
                    return loadBlock(range, maxCost, execution);
                } finally {
                    loadLock.releaseLock();
                }
            }
        }
    }

    private @Nullable Block findBlock(long value) {
        Map.Entry<Long, Block> entry = blocks.floorEntry(value);
        return entry != null
                        && value < entry.getValue().range.end()
                        && entry.getValue().encoder.equals(encoders.get())
                ? entry.getValue()
                : null;
    }

    /** Returns a block that has the start of {@code range}, or null if the missing part of that range costs more than {@code maxCost}. */
    private @Nullable Block loadBlock(ValueRange range, long maxCost, Execution execution) {
        RowEncoder encoder = encoders.get();
        blocks.values().removeIf(block -> !block.encoder.equals(encoder));
        Map.Entry<Long, Block> previous = blocks.floorEntry(range.start());
        if (previous != null && range.start() < previous.getValue().range.end()) {
            return previous.getValue();
        }
        long maxEnd = Objects.requireNonNullElse(blocks.higherKey(range.start()), Long.MAX_VALUE);
        ValueRange required = new ValueRange(range.start(), Math.min(range.end(), maxEnd));
        long minStart =
                previous == null ? Long.MIN_VALUE : previous.getValue().range.end();
        Block neighbor =
                previous != null && minStart == range.start() ? previous.getValue() : blocks.get(required.end());
        long margin = neighbor != null
                ? (long) (neighbor.range.getLength()
                        * Math.min(MAX_GROWTH_FACTOR, TARGET_ROW_COUNT / neighbor.rows.getRowCount()))
                : source.hasTimeWindow() ? INITIAL_MARGIN_MICROS : 0;
        ChangeLog.Version head = log.getHead();
        ValueRange loaded;
        RowEncoder.RangeScan scan;
        int attemptCount = 0;
        do {
            // Delayed queries need the rows before the range.
            loaded = new ValueRange(
                    Math.max(minStart, LongMath.saturatedSubtract(range.start(), margin)),
                    Math.clamp(LongMath.saturatedAdd(range.start(), margin), required.end(), maxEnd));
            scan = encoder.openScan(loaded, head.snapshot(), execution);
            margin = ++attemptCount < MAX_MARGIN_ATTEMPT_COUNT ? (long) (margin / MAX_GROWTH_FACTOR) : 0;
        } while (scan.getCost() > Math.min(maxCost, MAX_READ_AHEAD_ROW_COUNT) && !loaded.equals(required));
        if (scan.getCost() > maxCost) {
            return null;
        }
        Block block = new Block(loaded, scan.readRows(), head.node(), encoder, System.nanoTime());
        blocks.put(loaded.start(), block);
        while (getSizeBytes() > maxSizeBytes) {
            blocks.values().stream()
                    .min(Comparator.comparingLong(Block::creationNanos))
                    .ifPresent(oldest -> blocks.remove(oldest.range.start()));
        }
        return block;
    }

    /** Removes the blocks that were loaded before {@code minNanos}, or that retain too much of the log. */
    void removeOlder(long minNanos) {
        long minLogBytes = log.getHead().node().sizeBytes - maxSizeBytes;
        blocks.values().removeIf(block -> block.creationNanos - minNanos < 0 || block.node.sizeBytes < minLogBytes);
    }

    long getSizeBytes() {
        return blocks.values().stream()
                .mapToLong(block -> block.rows.getSizeBytes())
                .sum();
    }

    /** Returns the nodes from which the blocks retain the log. */
    Stream<ChangeLog.Node> listNodes() {
        return blocks.values().stream().map(Block::node);
    }
}
