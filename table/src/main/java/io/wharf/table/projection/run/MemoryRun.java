package io.wharf.table.projection.run;

import io.wharf.table.projection.ProjectionShape;
import io.wharf.table.projection.SignedRows;
import io.wharf.table.proto.ProjectionPart;
import java.io.ByteArrayOutputStream;
import java.util.Iterator;
import java.util.List;

/** A run on the heap. It has the format of a stored part, so it is as compact and has the same totals. */
public final class MemoryRun extends ProjectionRun {
    /** The descriptor and the objects around it. */
    private static final int OVERHEAD_BYTES = 1024;

    /** A smaller run is merged again before the queries of it have saved what its totals cost. */
    private static final int MIN_TOTALS_ENTRY_COUNT = 2048;

    private MemoryRun(List<Part> parts, long timeFloor) {
        super(parts, timeFloor);
    }

    public static MemoryRun create(ProjectionShape shape, SignedRows rows) {
        return create(new RunLayout(shape), chooseOptions(Entries.countEntries(rows)), rows);
    }

    static MemoryRun create(RunLayout layout, RunOptions options, SignedRows rows) {
        Iterator<SignedRows> batches =
                List.of(EntrySorter.sortEntries(layout, rows)).iterator();
        return writeRun(layout, options, () -> batches.hasNext() ? batches.next() : null);
    }

    public static MemoryRun mergeRuns(ProjectionShape shape, List<MemoryRun> runs) {
        if (runs.size() == 1) {
            return runs.getFirst();
        }
        RunLayout layout = new RunLayout(shape);
        return writeRun(
                layout,
                chooseOptions(runs.stream().mapToLong(MemoryRun::getEntryCount).sum()),
                EntryMerge.mergeAll(PageLoader.createForMemory(layout), runs));
    }

    /** Returns this run without the entries whose time is before {@code time}. NULL times remain. */
    public MemoryRun dropEntriesBefore(long time) {
        return new MemoryRun(getParts(), Math.max(time, getTimeFloor()));
    }

    /** Returns the entries from index {@code start} to before {@code end} of this run, which is no slice itself. */
    MemoryRun sliceEntries(int start, int end) {
        return new MemoryRun(List.of(getParts().getFirst().sliceEntries(start, end)), getTimeFloor());
    }

    /** Returns the size on the heap, of which decoded nodes take up to a fifth. */
    public long getSizeBytes() {
        return OVERHEAD_BYTES
                + getParts().stream().mapToLong(Part::getHeapContentBytes).sum() * 5 / 4;
    }

    private static RunOptions chooseOptions(long entryCount) {
        return entryCount < MIN_TOTALS_ENTRY_COUNT ? RunOptions.WITHOUT_TOTALS : RunOptions.DEFAULT;
    }

    private static MemoryRun writeRun(RunLayout layout, RunOptions options, EntrySource source) {
        ByteArrayOutputStream output = new ByteArrayOutputStream(4096);
        PartWriter writer = new PartWriter(layout, options, new PageWriter(output));
        for (SignedRows batch = source.readEntries(); batch != null; batch = source.readEntries()) {
            writer.addEntries(batch);
        }
        if (writer.getEntryCount() == 0) {
            return new MemoryRun(List.of(), Long.MIN_VALUE);
        }
        ProjectionPart descriptor = writer.finishPart();
        return new MemoryRun(
                List.of(new Part(descriptor, descriptor.getEntryCount(), output.toByteArray())), Long.MIN_VALUE);
    }
}
