package io.wharf.table.projection.run;

import io.wharf.data.vector.RowBatch;
import io.wharf.table.projection.SignedRows;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The net entries of some key ranges of several runs, in ascending or descending order. One thread at a time uses it. */
final class EntryMerge implements EntrySource {
    /** The leaves of all runs that one round trip reads, at most, unless there are very many runs. */
    private static final int MAX_LEAF_COUNT = 1024;

    /** Keeps the decoded blocks of a merge of few runs in the processor's cache. */
    private static final int MAX_DECODED_LEAF_COUNT = 128;

    private static final int MAX_NARROW_INPUT_COUNT = 8;
    private static final int MIN_RUN_LEAF_COUNT = 24;
    private static final int MAX_RUN_LEAF_COUNT = 128;

    /** A merge of some columns stalls at a key with more entries in one run. */
    private static final int MAX_KEY_ENTRY_COUNT = 2048;

    /**
     * What a merge reads.
     *
     * @param ranges in key order
     * @param columnIndexes start with the key columns. Entries that are equal in these may be combined. Unless they are all columns, the
     *     merge may {@link #isStalled stall}
     * @param firstLeafCount how many leaves of each run the first round trip reads
     */
    record Request(List<KeyRange> ranges, List<Integer> columnIndexes, boolean isDescending, int firstLeafCount) {}

    private static final class Input {
        final RunCursor cursor;

        /** The unmerged entries that the cursor has returned. */
        Entries.@Nullable Slice block;

        int lastBlockLength;

        Input(RunCursor cursor) {
            this.cursor = cursor;
        }
    }

    private final PageLoader loader;
    private final RunLayout layout;
    private final boolean isDescending;
    private final List<Input> inputs = new ArrayList<>();
    /** Without all columns, the order of one key's entries is unknown, so those must be in one batch. */
    private final boolean hasAllColumns;

    private boolean isStalled;
    private long consumedCount;
    private long lastConsumedTime;

    EntryMerge(PageLoader loader, List<? extends ProjectionRun> runs, Request request) {
        this.loader = loader;
        isDescending = request.isDescending;
        hasAllColumns = request.columnIndexes.equals(loader.getLayout().listColumns());
        layout = hasAllColumns ? loader.getLayout() : loader.getLayout().selectColumns(request.columnIndexes);
        int maxLeafCount =
                Math.clamp(MAX_LEAF_COUNT / Math.max(1, runs.size()), MIN_RUN_LEAF_COUNT, MAX_RUN_LEAF_COUNT);
        int blockLeafCount = Math.clamp(MAX_DECODED_LEAF_COUNT / Math.max(1, runs.size()), 2, 8);
        for (ProjectionRun run : runs) {
            inputs.add(new Input(new RunCursor(loader, run, request, maxLeafCount, blockLeafCount)));
        }
    }

    /** Returns an ascending merge that will be read to its end. */
    static EntryMerge mergeRanges(PageLoader loader, List<? extends ProjectionRun> runs, List<KeyRange> ranges) {
        return new EntryMerge(
                loader, runs, new Request(ranges, loader.getLayout().listColumns(), false, MAX_RUN_LEAF_COUNT));
    }

    static EntryMerge mergeAll(PageLoader loader, List<? extends ProjectionRun> runs) {
        return mergeRanges(loader, runs, List.of(KeyRange.createUnbounded(loader.getLayout())));
    }

    /** Returns how many entries of the runs are merged so far, with the cancelled ones. */
    long getConsumedCount() {
        return consumedCount;
    }

    /** Estimates the heap of the loaded leaves and the decoded blocks. */
    long estimateHeapBytes() {
        long sizeBytes = 0;
        for (Input input : inputs) {
            sizeBytes += input.cursor.estimateHeapBytes()
                    + (input.block == null ? 0 : Entries.getSizeBytes(input.block.entries()));
        }
        return sizeBytes;
    }

    long getLastConsumedTime() {
        return lastConsumedTime;
    }

    @Override
    public @Nullable SignedRows readEntries() {
        fillBlocks();
        if (inputs.isEmpty()) {
            return null;
        }
        // No unread entry comes before the bound, so all entries up to it have their final count.
        RowBatch boundRows = null;
        int boundRow = 0;
        for (Input input : inputs) {
            Entries.Slice block = Objects.requireNonNull(input.block);
            int row = isDescending ? block.start() : block.end() - 1;
            RowBatch rows = block.entries().rows();
            if (!input.cursor.isExhausted()
                    && (boundRows == null || compareInOrder(rows, row, boundRows, boundRow) < 0)) {
                boundRows = rows;
                boundRow = row;
            }
        }
        List<Entries.Slice> slices = new ArrayList<>();
        for (Input input : inputs) {
            Entries.Slice slice = takeEntries(input, boundRows, boundRow);
            if (slice.start() < slice.end()) {
                slices.add(slice);
            }
        }
        isStalled = slices.isEmpty();
        SignedRows entries = Entries.concatenateSlices(layout.getTypes(), slices);
        consumedCount += Entries.countEntries(entries);
        if (boundRows != null) {
            lastConsumedTime = layout.getTimes(boundRows).getLong(boundRow);
        } else {
            inputs.clear();
        }
        if (slices.size() != 1) {
            entries = hasAllColumns
                    ? EntrySorter.mergeSlices(layout, entries, slices)
                    : EntrySorter.sortEntries(layout, entries);
        }
        return isDescending ? Entries.reverseEntries(entries) : entries;
    }

    /** Returns whether {@link #readEntries} has returned all entries. If not, it may still return no more. */
    boolean isFinished() {
        return inputs.isEmpty();
    }

    /** Returns whether the merge cannot proceed. It has returned exactly the entries before {@link #getLastConsumedTime}. */
    boolean isStalled() {
        return isStalled;
    }

    private int compareInOrder(RowBatch left, int leftRow, RowBatch right, int rightRow) {
        int order = hasAllColumns
                ? layout.compareEntries(left, leftRow, right, rightRow)
                : layout.compareKeys(left, leftRow, right, rightRow);
        return isDescending ? -order : order;
    }

    /** Removes the entries up to the bound from the input's block, or all if there is no bound. */
    private Entries.Slice takeEntries(Input input, @Nullable RowBatch boundRows, int boundRow) {
        Entries.Slice block = Objects.requireNonNull(input.block);
        if (boundRows == null) {
            return block;
        }
        RowBatch rows = block.entries().rows();
        IntPredicate remains = row -> compareInOrder(rows, row, boundRows, boundRow) >= (hasAllColumns ? 1 : 0);
        if (remains.test(isDescending ? block.end() - 1 : block.start())) {
            return new Entries.Slice(block.entries(), 0, 0);
        }
        int split = Entries.findFirst(block.start(), block.end(), row -> remains.test(row) != isDescending);
        Entries.Slice lower = new Entries.Slice(block.entries(), block.start(), split);
        Entries.Slice upper = new Entries.Slice(block.entries(), split, block.end());
        Entries.Slice remainder = isDescending ? lower : upper;
        input.block = remainder.start() < remainder.end() ? remainder : null;
        return isDescending ? upper : lower;
    }

    /** Each batch visits all inputs, and a short block makes the batch small. */
    private boolean isShort(Input input) {
        return inputs.size() > MAX_NARROW_INPUT_COUNT
                && input.block != null
                && 2 * (input.block.end() - input.block.start()) < input.lastBlockLength;
    }

    private boolean needsEntries(Input input) {
        Entries.Slice block = input.block;
        return block == null
                || (!hasAllColumns
                        && block.end() - block.start() < MAX_KEY_ENTRY_COUNT
                        && layout.compareKeys(
                                        block.entries().rows(),
                                        block.start(),
                                        block.entries().rows(),
                                        block.end() - 1)
                                == 0);
    }

    private void appendBlock(Input input, Entries.Slice block) {
        input.lastBlockLength = block.end();
        if (input.block == null) {
            input.block = block.end() == 0 ? null : block;
        } else {
            List<Entries.Slice> blocks = List.of(input.block, block);
            input.block = new Entries.Slice(
                    Entries.concatenateSlices(layout.getTypes(), isDescending ? blocks.reversed() : blocks));
        }
    }

    /** Gives each input a block, and removes those that have no more entries. */
    private void fillBlocks() {
        while (true) {
            boolean isBlockMissing = false;
            for (Input input : inputs) {
                while ((needsEntries(input) || isShort(input)) && input.cursor.hasLoadedBlock()) {
                    appendBlock(input, new Entries.Slice(input.cursor.takeBlock()));
                }
                isBlockMissing |= needsEntries(input) && !input.cursor.isExhausted();
            }
            inputs.removeIf(input -> input.block == null && input.cursor.isExhausted());
            if (!isBlockMissing) {
                return;
            }
            for (Input input : inputs) {
                if (needsEntries(input) || input.cursor.needsReadAhead()) {
                    input.cursor.requestPages();
                }
            }
            loader.loadPages();
        }
    }
}
