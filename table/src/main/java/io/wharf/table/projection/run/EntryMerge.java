package io.wharf.table.projection.run;

import io.wharf.data.vector.RowBatch;
import io.wharf.table.projection.SignedRows;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The net entries of some key ranges of several runs, in ascending or descending order. One thread at a time uses it. */
final class EntryMerge implements EntrySource {
    /** The leaves of all runs that one round trip reads, at most. */
    private static final int MAX_LEAF_COUNT = 512;

    private static final int MIN_RUN_LEAF_COUNT = 8;
    private static final int MAX_RUN_LEAF_COUNT = 128;

    private static final class Input {
        final RunCursor cursor;

        /** The unmerged entries that the cursor has returned. */
        Entries.@Nullable Slice block;

        Input(RunCursor cursor) {
            this.cursor = cursor;
        }
    }

    private final PageLoader loader;
    private final RunLayout layout;
    private final boolean isDescending;
    private final List<Input> inputs = new ArrayList<>();
    private long consumedCount;
    private long lastConsumedTime;

    /** {@code ranges} are in key order. {@code firstLeafCount} is how many leaves of each run the first round trip reads. */
    EntryMerge(
            PageLoader loader,
            List<? extends ProjectionRun> runs,
            List<KeyRange> ranges,
            boolean isDescending,
            int firstLeafCount) {
        this.loader = loader;
        this.isDescending = isDescending;
        layout = loader.getLayout();
        int maxLeafCount =
                Math.clamp(MAX_LEAF_COUNT / Math.max(1, runs.size()), MIN_RUN_LEAF_COUNT, MAX_RUN_LEAF_COUNT);
        for (ProjectionRun run : runs) {
            inputs.add(new Input(new RunCursor(loader, run, ranges, isDescending, firstLeafCount, maxLeafCount)));
        }
    }

    /** Returns an ascending merge that will be read to its end. */
    static EntryMerge mergeRanges(PageLoader loader, List<? extends ProjectionRun> runs, List<KeyRange> ranges) {
        return new EntryMerge(loader, runs, ranges, false, MAX_RUN_LEAF_COUNT);
    }

    static EntryMerge mergeAll(PageLoader loader, List<? extends ProjectionRun> runs) {
        return mergeRanges(loader, runs, List.of(KeyRange.createUnbounded(loader.getLayout())));
    }

    /** Returns how many entries of the runs are merged so far, with the cancelled ones. */
    long getConsumedCount() {
        return consumedCount;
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
        SignedRows entries = Entries.concatenateSlices(layout.getTypes(), slices);
        consumedCount += Entries.countEntries(entries);
        if (boundRows != null) {
            lastConsumedTime = layout.getTimes(boundRows).getLong(boundRow);
        } else {
            inputs.clear();
        }
        entries = slices.size() == 1 ? entries : EntrySorter.sortEntries(layout, entries);
        return isDescending ? Entries.reverseEntries(entries) : entries;
    }

    /** Returns whether {@link #readEntries} has returned all entries. If not, it may still return no more. */
    boolean isFinished() {
        return inputs.isEmpty();
    }

    private int compareInOrder(RowBatch left, int leftRow, RowBatch right, int rightRow) {
        int order = layout.compareEntries(left, leftRow, right, rightRow);
        return isDescending ? -order : order;
    }

    /** Removes the entries up to the bound from the input's block, or all if there is no bound. */
    private Entries.Slice takeEntries(Input input, @Nullable RowBatch boundRows, int boundRow) {
        Entries.Slice block = Objects.requireNonNull(input.block);
        if (boundRows == null) {
            return block;
        }
        RowBatch rows = block.entries().rows();
        int split = Entries.findFirst(
                block.start(),
                block.end(),
                row -> (compareInOrder(rows, row, boundRows, boundRow) > 0) != isDescending);
        Entries.Slice lower = new Entries.Slice(block.entries(), block.start(), split);
        Entries.Slice upper = new Entries.Slice(block.entries(), split, block.end());
        Entries.Slice remainder = isDescending ? lower : upper;
        input.block = remainder.start() < remainder.end() ? remainder : null;
        return isDescending ? upper : lower;
    }

    /** Gives each input a block, and removes those that have no more entries. */
    private void fillBlocks() {
        while (true) {
            boolean isBlockMissing = false;
            for (Input input : inputs) {
                while (input.block == null && input.cursor.hasLoadedBlock()) {
                    SignedRows block = input.cursor.takeBlock();
                    input.block = Entries.countEntries(block) == 0 ? null : new Entries.Slice(block);
                }
                isBlockMissing |= input.block == null && !input.cursor.isExhausted();
            }
            inputs.removeIf(input -> input.block == null && input.cursor.isExhausted());
            if (!isBlockMissing) {
                return;
            }
            for (Input input : inputs) {
                if (input.block == null || (input.cursor.isReadingAhead() && !input.cursor.hasLoadedBlock())) {
                    input.cursor.requestPages();
                }
            }
            loader.loadPages();
        }
    }
}
