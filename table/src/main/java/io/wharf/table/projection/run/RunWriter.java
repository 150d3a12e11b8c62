package io.wharf.table.projection.run;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.common.memory.MemoryPool;
import io.wharf.table.TaskThreads;
import io.wharf.table.projection.ProjectionShape;
import io.wharf.table.projection.SignedRows;
import io.wharf.table.proto.ProjectionPart;
import io.wharf.table.proto.ProjectionRunRecord;
import io.wharf.table.write.UploadScope;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Writes unsorted changes as one stored run, in bounded memory. It sorts and encodes them in small portions. Whenever those are too
 * large together, it uploads them as a <b>spill</b>: a run without totals, which only a merge reads. Several threads may add rows, and
 * each does the work that its rows make due. None may add rows once one finishes the run.
 */
public final class RunWriter implements AutoCloseable {
    private static final long MAX_UNSORTED_BYTES = 4 << 20;

    /** The rows, their concatenation, the sorted copy and the arrays of the sort. */
    private static final int SORT_MEMORY_FACTOR = 4;

    private static final long MAX_ENCODED_BYTES = Math.clamp(MemoryPool.HEAP.getHeapBytes() / 64, 8 << 20, 192 << 20);

    private final PartUploader uploader;

    @GuardedBy("this")
    private final Reservation memory = Reservation.openForWriter();

    @GuardedBy("this")
    private final List<Entries.Slice> unsortedRows = new ArrayList<>();

    @GuardedBy("this")
    private final List<MemoryRun> memoryRuns = new ArrayList<>();

    @GuardedBy("this")
    private final List<ProjectionRunRecord> spills = new ArrayList<>();

    @GuardedBy("this")
    private long unsortedBytes;

    @GuardedBy("this")
    private long encodedBytes;

    /** Includes the rows and the runs that threads have taken from the lists. */
    @GuardedBy("this")
    private long heapBytes;

    @GuardedBy("this")
    private boolean isClosed;

    /** {@code uploadListener} receives the key of each object, also of the spills. Several threads call it. */
    public RunWriter(UploadScope scope, ProjectionShape shape, Consumer<String> uploadListener) {
        this(new PartUploader(scope, new RunLayout(shape), RunOptions.DEFAULT, uploadListener));
    }

    RunWriter(PartUploader uploader) {
        this.uploader = uploader;
    }

    public void addRows(SignedRows rows) {
        long sizeBytes = Entries.getSizeBytes(rows);
        boolean isSortDue;
        synchronized (this) {
            unsortedRows.add(new Entries.Slice(rows));
            unsortedBytes += sizeBytes;
            isSortDue = !tryAddHeapBytes(SORT_MEMORY_FACTOR * sizeBytes) || unsortedBytes >= MAX_UNSORTED_BYTES;
        }
        if (isSortDue) {
            encodeRows();
            if (isSpillDue()) {
                spillRuns(1);
            }
        }
    }

    synchronized void addRun(MemoryRun run) {
        memoryRuns.add(run);
        encodedBytes += run.getSizeBytes();
        var _ = tryAddHeapBytes(run.getSizeBytes());
    }

    /** Returns the run, or empty if all entries cancel. Unless there are spills, one thread writes it, as few parts. */
    public Optional<ProjectionRunRecord> finishRun() {
        return finishRun(1);
    }

    /** Like {@link #finishRun()}, with a key range for each of up to {@code threadCount} threads. */
    public Optional<ProjectionRunRecord> finishRun(int threadCount) {
        if (listSpills().isEmpty()) {
            encodeRows();
            return RunRecords.createRun(SpanWriter.addSpans(uploader, List.of(), uploadRuns(uploader, threadCount)));
        }
        return RunMerger.mergeRuns(
                uploader,
                finishSpills(threadCount),
                uploader.scope().storage().getOptions().workerThreadCount());
    }

    /** Returns spills with all entries, for a merge with those of other writers. */
    public List<ProjectionRunRecord> finishSpills(int threadCount) {
        encodeRows();
        spillRuns(threadCount);
        return listSpills();
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        memory.close();
    }

    private synchronized List<ProjectionRunRecord> listSpills() {
        return List.copyOf(spills);
    }

    /** Returns false if the node is short of memory. */
    private synchronized boolean tryAddHeapBytes(long sizeBytes) {
        heapBytes += sizeBytes;
        return isClosed || memory.tryResizeTo(heapBytes);
    }

    private synchronized boolean isSpillDue() {
        return encodedBytes >= MAX_ENCODED_BYTES || memoryRuns.size() >= RunMerger.MAX_FAN_IN || !tryAddHeapBytes(0);
    }

    private void encodeRows() {
        List<Entries.Slice> slices;
        long sizeBytes;
        synchronized (this) {
            slices = List.copyOf(unsortedRows);
            sizeBytes = unsortedBytes;
            unsortedRows.clear();
            unsortedBytes = 0;
        }
        if (!slices.isEmpty()) {
            SignedRows rows = Entries.concatenateSlices(uploader.layout().getTypes(), slices);
            MemoryRun run = MemoryRun.create(uploader.layout(), RunOptions.WITHOUT_TOTALS, rows);
            var _ = tryAddHeapBytes(-SORT_MEMORY_FACTOR * sizeBytes);
            addRun(run);
        }
    }

    private void spillRuns(int threadCount) {
        Optional<ProjectionRunRecord> spill = RunRecords.createRun(uploadRuns(
                new PartUploader(
                        uploader.scope(), uploader.layout(), RunOptions.WITHOUT_TOTALS, uploader.uploadListener()),
                threadCount));
        synchronized (this) {
            spill.ifPresent(spills::add);
        }
    }

    /** Merges and removes the runs in memory. */
    private List<ProjectionPart> uploadRuns(PartUploader output, int threadCount) {
        List<MemoryRun> runs;
        long sizeBytes;
        synchronized (this) {
            runs = List.copyOf(memoryRuns);
            sizeBytes = encodedBytes;
            memoryRuns.clear();
            encodedBytes = 0;
        }
        if (runs.isEmpty()) {
            return List.of();
        }
        List<List<MemoryRun>> ranges = new ArrayList<>();
        long[] starts = new long[runs.size()];
        for (long[] ends : new KeySplitter(output.layout(), null, runs)
                .findSplits(
                        RunMerger.computeTaskEntryCount(output.scope().storage(), runs, threadCount),
                        Integer.MAX_VALUE)) {
            ranges.add(sliceRuns(runs, starts, ends));
            starts = ends;
        }
        List<ProjectionPart> parts =
                TaskThreads.mapInParallel("projection-writer", threadCount, ranges, output::uploadParts).stream()
                        .flatMap(List::stream)
                        .toList();
        var _ = tryAddHeapBytes(-sizeBytes);
        return parts;
    }

    private static List<MemoryRun> sliceRuns(List<MemoryRun> runs, long[] starts, long[] ends) {
        return IntStream.range(0, runs.size())
                .filter(index -> starts[index] < ends[index])
                .mapToObj(index -> runs.get(index).sliceEntries((int) starts[index], (int) ends[index]))
                .toList();
    }
}
