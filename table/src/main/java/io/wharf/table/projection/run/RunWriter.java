package io.wharf.table.projection.run;

import io.wharf.table.projection.ProjectionShape;
import io.wharf.table.projection.SignedRows;
import io.wharf.table.proto.ProjectionRunRecord;
import io.wharf.table.write.UploadScope;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Writes unsorted changes as one stored run, in bounded memory. It sorts and encodes them in small portions, uploads those whenever they
 * are too large together, and merges the uploads at the end. One thread at a time uses it.
 */
public final class RunWriter implements AutoCloseable {
    private static final long MAX_UNSORTED_BYTES = 4 << 20;

    /** The rows, their concatenation, the sorted copy and the arrays of the sort. */
    private static final int SORT_MEMORY_FACTOR = 4;

    private static final long MAX_ENCODED_BYTES = 64 << 20;

    private final PartUploader uploader;
    private final Reservation memory = Reservation.openForWriter();
    private final List<Entries.Slice> unsortedRows = new ArrayList<>();
    private final List<MemoryRun> memoryRuns = new ArrayList<>();
    private final List<ProjectionRunRecord> storedRuns = new ArrayList<>();
    private long unsortedBytes;
    private long encodedBytes;

    /** {@code uploadListener} receives the key of each object, also of those that the final merge replaces. */
    public RunWriter(UploadScope scope, ProjectionShape shape, Consumer<String> uploadListener) {
        this(new PartUploader(scope, new RunLayout(shape), RunOptions.DEFAULT, uploadListener));
    }

    RunWriter(PartUploader uploader) {
        this.uploader = uploader;
    }

    public void addRows(SignedRows rows) {
        unsortedRows.add(new Entries.Slice(rows));
        unsortedBytes += Entries.getSizeBytes(rows);
        if (unsortedBytes >= MAX_UNSORTED_BYTES) {
            encodeRows();
        }
        limitMemory();
    }

    public void addRun(MemoryRun run) {
        memoryRuns.add(run);
        encodedBytes += run.getSizeBytes();
        limitMemory();
    }

    /** Returns the run, or empty if all entries cancel. */
    public Optional<ProjectionRunRecord> finishRun() {
        uploadRuns();
        memory.close();
        return RunMerger.mergeRuns(
                uploader, storedRuns, uploader.scope().storage().getOptions().workerThreadCount());
    }

    @Override
    public void close() {
        memory.close();
    }

    /** Uploads early if the node is short of memory. */
    private void limitMemory() {
        if (encodedBytes >= MAX_ENCODED_BYTES
                || memoryRuns.size() >= RunMerger.MAX_FAN_IN
                || !memory.tryResizeTo(SORT_MEMORY_FACTOR * unsortedBytes + encodedBytes)) {
            uploadRuns();
            memory.resizeTo(0);
        }
    }

    private void encodeRows() {
        if (!unsortedRows.isEmpty()) {
            SignedRows rows = Entries.concatenateSlices(uploader.layout().getTypes(), unsortedRows);
            unsortedRows.clear();
            unsortedBytes = 0;
            MemoryRun run = MemoryRun.create(uploader.layout(), RunOptions.WITHOUT_TOTALS, rows);
            memoryRuns.add(run);
            encodedBytes += run.getSizeBytes();
        }
    }

    private void uploadRuns() {
        encodeRows();
        RunRecords.createRun(uploader.uploadParts(memoryRuns)).ifPresent(storedRuns::add);
        memoryRuns.clear();
        encodedBytes = 0;
    }
}
