package io.wharf.table.projection.run;

import io.wharf.table.TableStorage;
import io.wharf.table.projection.SignedRows;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.proto.ProjectionPart;
import io.wharf.table.write.UploadScope;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Merges runs into new objects. {@code uploadListener} receives the key of each. Thread-safe. */
record PartUploader(UploadScope scope, RunLayout layout, RunOptions options, Consumer<String> uploadListener) {
    private static final long MAX_PART_BYTES = 256 << 20;
    private static final int BATCHES_PER_MEASUREMENT = 16;

    /** A part ends at the rows of this many data files, which keeps its ordinals small. */
    private static final long MAX_FILES_PER_PART = 32;

    List<ProjectionPart> uploadParts(List<? extends ProjectionRun> runs) {
        TableStorage storage = scope.storage();
        EntryMerge merge = EntryMerge.mergeAll(new PageLoader(layout, new SequentialPageReader(storage), null), runs);
        long maxEntryCount =
                Math.min(1 << 30, MAX_FILES_PER_PART * storage.getOptions().fileRowCount());
        List<ProjectionPart> parts = new ArrayList<>();
        for (SignedRows batch = merge.readEntries(); batch != null; batch = merge.readEntries()) {
            if (Entries.countEntries(batch) > 0) {
                parts.add(uploadPart(batch, merge, maxEntryCount));
            }
        }
        return parts;
    }

    /** Uploads the pages that {@code content} writes. */
    ObjectReference uploadPages(Consumer<PageWriter> content) {
        ObjectReference object = scope.storage().createObject(scope.createDataKey("projection"), output -> {
            try {
                content.accept(new PageWriter(output));
            } catch (UncheckedIOException failure) {
                throw failure.getCause();
            }
            return 0;
        });
        uploadListener.accept(object.getKey());
        return object;
    }

    private ProjectionPart uploadPart(SignedRows firstBatch, EntryMerge merge, long maxEntryCount) {
        ProjectionPart.Builder descriptor = ProjectionPart.newBuilder();
        ObjectReference object = uploadPages(pages -> {
            PartWriter writer = new PartWriter(layout, options, pages);
            SignedRows batch = firstBatch;
            try (Reservation memory = Reservation.openForWriter()) {
                for (int batchCount = 0; batch != null; batchCount++) {
                    if (batchCount % BATCHES_PER_MEASUREMENT == 0) {
                        memory.resizeUnconditionally(merge.estimateHeapBytes() + writer.measureHeapBytes());
                    }
                    writer.addEntries(batch);
                    boolean isFull = pages.getSizeBytes() >= MAX_PART_BYTES || writer.getEntryCount() >= maxEntryCount;
                    batch = isFull ? null : merge.readEntries();
                }
                descriptor.mergeFrom(writer.finishPart());
            }
        });
        return descriptor.setObject(object).build();
    }
}
