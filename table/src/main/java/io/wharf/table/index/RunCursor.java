package io.wharf.table.index;

import io.wharf.common.Cancellation;
import io.wharf.table.TableStorage;
import io.wharf.table.encoding.ByteRange;
import io.wharf.table.run.EntryBuffer;
import io.wharf.table.run.EntryCursor;
import io.wharf.table.run.KeySpan;
import io.wharf.table.run.LeafCursor;
import io.wharf.table.run.MergingCursor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads the entries of one run that are in a span, in either direction. Each read fetches twice as many leaves as the last. */
final class RunCursor extends EntryCursor {
    private static final int MAX_READ_LEAF_COUNT = 16;

    /** Bounds the leaves that the cursors of one pass hold together. */
    private static final int MAX_PASS_LEAF_COUNT = 1024;

    private final TableStorage storage;
    private final IndexRun run;
    private final KeySpan span;
    private final boolean descending;
    private final boolean isSequential;
    private final int maxReadLeafCount;
    private final Queue<LeafCursor> fetchedLeaves = new ArrayDeque<>();
    private int remainingPartCount;
    private int partIndex;
    private int remainingLeafCount;
    private int nextLeafIndex;
    private int readLeafCount;
    private @Nullable EntryCursor leaf;

    private RunCursor(
            TableStorage storage,
            IndexRun run,
            KeySpan span,
            boolean descending,
            boolean isSequential,
            int maxReadLeafCount) {
        this.maxReadLeafCount = maxReadLeafCount;
        this.storage = storage;
        this.run = run;
        this.span = span;
        this.descending = descending;
        this.isSequential = isSequential;
        remainingPartCount = run.findEndPart(span) - run.findFirstPart(span);
        partIndex = descending ? run.findEndPart(span) : run.findFirstPart(span) - 1;
        readLeafCount = isSequential ? maxReadLeafCount : 1;
    }

    /** Opens a cursor for a query, which is likely to stop early. */
    static RunCursor openForQuery(TableStorage storage, IndexRun run, KeySpan span, boolean descending) {
        return new RunCursor(storage, run, span, descending, false, MAX_READ_LEAF_COUNT);
    }

    /** Opens ascending cursors for one pass, which bypasses the cache. */
    static List<RunCursor> openForPass(TableStorage storage, List<IndexRun> runs, KeySpan span) {
        return runs.stream()
                .map(run -> new RunCursor(
                        storage,
                        run,
                        span,
                        false,
                        true,
                        Math.clamp(MAX_PASS_LEAF_COUNT / runs.size(), 1, MAX_READ_LEAF_COUNT)))
                .toList();
    }

    /** Moves {@code cursors} to their first entries in parallel, and merges them. */
    static MergingCursor mergeCursors(TableStorage storage, List<RunCursor> cursors, boolean descending) {
        List<Supplier<Boolean>> starts =
                cursors.stream().map(RunCursor::startCursor).toList();
        List<Boolean> hasEntry = cursors.stream().anyMatch(cursor -> cursor.isSequential)
                ? storage.getIndexReaders().mapInParallel(starts, Supplier::get)
                : starts.stream().map(Supplier::get).toList();
        return new MergingCursor(
                IntStream.range(0, cursors.size())
                        .filter(hasEntry::get)
                        .mapToObj(cursors::get)
                        .toList(),
                descending);
    }

    /** Starts to read the first leaves, and returns the first call of {@link #advanceEntry}. */
    private Supplier<Boolean> startCursor() {
        Supplier<List<LeafCursor>> leaves = remainingPartCount > 0 ? startFetch() : List::of;
        return () -> {
            fetchedLeaves.addAll(leaves.get());
            return advanceEntry();
        };
    }

    /** Returns the number of parts before the current entry of an ascending cursor, or all parts once it has ended. */
    int countPassedParts() {
        return leaf == null ? run.getParts().size() : partIndex;
    }

    @Override
    public boolean advanceEntry() {
        while (leaf == null || !leaf.advanceEntry()) {
            leaf = openNextLeaf();
            if (leaf == null) {
                return false;
            }
        }
        shareEntry(leaf);
        return true;
    }

    private @Nullable EntryCursor openNextLeaf() {
        if (fetchedLeaves.isEmpty() && (remainingLeafCount > 0 || remainingPartCount > 0)) {
            fetchedLeaves.addAll(startFetch().get());
        }
        LeafCursor next = fetchedLeaves.poll();
        if (next == null) {
            return null;
        }
        next.seekSpan(span);
        if (!descending) {
            return next;
        }
        EntryBuffer entries = new EntryBuffer();
        while (next.advanceEntry()) {
            entries.addEntry(next);
        }
        return entries.reverseEntries();
    }

    private Supplier<List<LeafCursor>> startFetch() {
        Cancellation.checkWait();
        int step = descending ? -1 : 1;
        boolean entersPart = remainingLeafCount == 0;
        partIndex += entersPart ? step : 0;
        RunPart part = run.getParts().get(partIndex);
        return part.startWithDirectory(storage, directory -> {
            if (entersPart) {
                remainingPartCount--;
                remainingLeafCount = directory.findLastLeaf(span) - directory.findFirstLeaf(span) + 1;
                nextLeafIndex = descending ? directory.findLastLeaf(span) : directory.findFirstLeaf(span);
            }
            List<ByteRange> ranges = new ArrayList<>();
            for (;
                    ranges.size() < readLeafCount && remainingLeafCount > 0;
                    remainingLeafCount--, nextLeafIndex += step) {
                ranges.add(directory.getLeafRange(nextLeafIndex));
            }
            readLeafCount = Math.min(2 * readLeafCount, maxReadLeafCount);
            return part.startLeafRead(storage, ranges, isSequential);
        });
    }
}
