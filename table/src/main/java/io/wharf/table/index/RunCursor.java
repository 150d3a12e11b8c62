package io.wharf.table.index;

import io.wharf.common.Cancellation;
import io.wharf.common.memory.MemoryPool;
import io.wharf.table.TableStorage;
import io.wharf.table.encoding.ByteRange;
import io.wharf.table.page.PageBatch;
import io.wharf.table.run.EntryBuffer;
import io.wharf.table.run.EntryCursor;
import io.wharf.table.run.KeySpan;
import io.wharf.table.run.LeafCursor;
import io.wharf.table.run.MergingCursor;
import io.wharf.table.run.PartDirectory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads the entries of one run that are in a span, in either direction. Each read fetches twice as many bytes as the last. */
final class RunCursor extends EntryCursor {
    private static final int MAX_READ_BYTES = 256 << 10;

    /** Bounds the leaves that the cursors of one pass hold together. They read as many again ahead. */
    private static final long MAX_PASS_BYTES = Math.min(32 << 20, MemoryPool.HEAP.getHeapBytes() / 128);

    private static final int MIN_PASS_READ_BYTES = 8 << 10;
    private static final int MAX_PASS_READ_COUNT = 32;

    private final TableStorage storage;
    private final IndexRun run;
    private final KeySpan span;
    private final boolean descending;

    /** Limits the concurrent reads of a pass. Null in a query. */
    private final @Nullable Semaphore passReads;

    private final int maxReadBytes;
    private final Queue<LeafCursor> fetchedLeaves = new ArrayDeque<>();
    private int remainingPartCount;
    private int partIndex;
    private RunPart.@Nullable Sections sections;
    private int remainingSectionCount;
    private int nextSectionIndex;
    private @Nullable PartDirectory directory;
    private int remainingLeafCount;
    private int nextLeafIndex;
    private int readBytes;
    private @Nullable EntryCursor leaf;

    /** The next leaves of a pass. Until they arrive, only the thread that reads them uses the fields that locate them. */
    private @Nullable CompletableFuture<List<LeafCursor>> readAhead;

    private RunCursor(
            TableStorage storage,
            IndexRun run,
            KeySpan span,
            boolean descending,
            @Nullable Semaphore passReads,
            int maxReadBytes) {
        this.maxReadBytes = maxReadBytes;
        this.storage = storage;
        this.run = run;
        this.span = span;
        this.descending = descending;
        this.passReads = passReads;
        remainingPartCount = run.findEndPart(span) - run.findFirstPart(span);
        partIndex = descending ? run.findEndPart(span) : run.findFirstPart(span) - 1;
        readBytes = passReads != null ? maxReadBytes : 1;
    }

    /** Opens a cursor for a query, which is likely to stop early. */
    static RunCursor openForQuery(TableStorage storage, IndexRun run, KeySpan span, boolean descending) {
        return new RunCursor(storage, run, span, descending, null, MAX_READ_BYTES);
    }

    /** Merges the entries of {@code runs} in {@code span} in one ascending pass, which reads ahead and bypasses the cache. */
    static MergingCursor mergeForPass(TableStorage storage, List<IndexRun> runs, KeySpan span) {
        int readBytes = Math.clamp(MAX_PASS_BYTES / Math.max(1, runs.size()), MIN_PASS_READ_BYTES, MAX_READ_BYTES);
        Semaphore reads = new Semaphore(MAX_PASS_READ_COUNT);
        List<RunCursor> cursors = runs.stream()
                .map(run -> new RunCursor(storage, run, span, false, reads, readBytes))
                .toList();
        cursors.forEach(RunCursor::startReadAhead);
        return new MergingCursor(
                cursors.stream().filter(RunCursor::advanceEntry).toList(), false);
    }

    /** Moves {@code cursors} to their first entries in parallel, and merges them. */
    static MergingCursor mergeCursors(TableStorage storage, List<RunCursor> cursors, boolean descending) {
        PageBatch pages = new PageBatch(storage.getPageReader());
        // All directories are requested before the first leaf.
        List<Supplier<Boolean>> starts = cursors.stream().map(cursor -> cursor.startCursor(pages)).toList().stream()
                .map(Supplier::get)
                .toList();
        List<Boolean> hasEntry = starts.stream().map(Supplier::get).toList();
        return new MergingCursor(
                IntStream.range(0, cursors.size())
                        .filter(hasEntry::get)
                        .mapToObj(cursors::get)
                        .toList(),
                descending);
    }

    /** Like {@link #startFetch}, but the last step is the first call of {@link #advanceEntry}. */
    private Supplier<Supplier<Boolean>> startCursor(PageBatch pages) {
        Supplier<Supplier<List<LeafCursor>>> fetch = remainingPartCount > 0 ? startFetch(pages) : () -> List::of;
        return () -> {
            Supplier<List<LeafCursor>> leaves = fetch.get();
            return () -> {
                fetchedLeaves.addAll(leaves.get());
                return advanceEntry();
            };
        };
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
        if (fetchedLeaves.isEmpty() && readAhead != null) {
            fetchedLeaves.addAll(Cancellation.awaitCancellably(readAhead));
            startReadAhead();
        } else if (fetchedLeaves.isEmpty() && hasUnfetchedLeaves()) {
            fetchedLeaves.addAll(fetchLeaves());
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

    private boolean hasUnfetchedLeaves() {
        return remainingLeafCount > 0 || remainingSectionCount > 0 || remainingPartCount > 0;
    }

    private List<LeafCursor> fetchLeaves() {
        return startFetch(new PageBatch(storage.getPageReader())).get().get();
    }

    private void startReadAhead() {
        Semaphore reads = Objects.requireNonNull(passReads);
        Supplier<List<LeafCursor>> read = () -> {
            reads.acquireUninterruptibly();
            try {
                return fetchLeaves();
            } finally {
                reads.release();
            }
        };
        readAhead = hasUnfetchedLeaves() ? CompletableFuture.supplyAsync(read, Thread::startVirtualThread) : null;
    }

    /** Starts to read the next directory if necessary. Returns the wait for that, which starts to read leaves and returns the wait for those. */
    private Supplier<Supplier<List<LeafCursor>>> startFetch(PageBatch pages) {
        Cancellation.checkWait();
        if (remainingLeafCount > 0) {
            return () -> startLeafRead(pages);
        }
        if (remainingSectionCount == 0) {
            partIndex += descending ? -1 : 1;
            remainingPartCount--;
            sections = run.getParts().get(partIndex).parseSections();
            remainingSectionCount = sections.findLastSection(span) - sections.findFirstSection(span) + 1;
            nextSectionIndex = descending ? sections.findLastSection(span) : sections.findFirstSection(span);
        }
        Supplier<PartDirectory> read =
                Objects.requireNonNull(sections).startDirectoryRead(storage, pages, nextSectionIndex);
        nextSectionIndex += descending ? -1 : 1;
        remainingSectionCount--;
        return () -> {
            PartDirectory leaves = read.get();
            directory = leaves;
            remainingLeafCount = leaves.findLastChild(span) - leaves.findFirstChild(span) + 1;
            nextLeafIndex = descending ? leaves.findLastChild(span) : leaves.findFirstChild(span);
            return startLeafRead(pages);
        };
    }

    private Supplier<List<LeafCursor>> startLeafRead(PageBatch pages) {
        List<ByteRange> ranges = new ArrayList<>();
        int sizeBytes = 0;
        for (; sizeBytes < readBytes && remainingLeafCount > 0; remainingLeafCount--) {
            ranges.add(Objects.requireNonNull(directory).getChildRange(nextLeafIndex));
            nextLeafIndex += descending ? -1 : 1;
            sizeBytes += ranges.getLast().length();
        }
        readBytes = Math.min(Math.max(readBytes, 2 * sizeBytes), maxReadBytes);
        RunPart part = run.getParts().get(partIndex);
        return passReads != null
                ? () -> part.readLeavesOnce(storage, ranges)
                : part.startLeafRead(storage, pages, ranges);
    }
}
