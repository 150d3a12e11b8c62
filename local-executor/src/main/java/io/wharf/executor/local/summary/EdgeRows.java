package io.wharf.executor.local.summary;

import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.local.runtime.Rows;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The rows that a moving bound is about to cross: those of {@code added} without those of {@code removed}. One scan thus
 * serves many queries, each of which would otherwise search every segment for a few rows.
 */
record EdgeRows(ValueRange range, List<Batch> added, List<Batch> removed, long sizeBytes) {
    static final long MAX_SIZE_BYTES = 1 << 20;

    /** Also limits the number of batches. */
    private static final int BYTES_PER_BATCH = 2048;

    /** Rows whose first column is the window column, and the bounds of its values. */
    record Batch(RowBatch rows, long minimum, long maximum) {
        long getSizeBytes() {
            return BYTES_PER_BATCH + rows.getSizeBytes();
        }
    }

    EdgeRows(ValueRange range) {
        this(range, List.of(), List.of(), 0);
    }

    EdgeRows applyChanges(List<Batch> newAdded, List<Batch> newRemoved) {
        if (newAdded.isEmpty() && newRemoved.isEmpty()) {
            return this;
        }
        return new EdgeRows(
                range,
                Stream.concat(added.stream(), newAdded.stream()).toList(),
                Stream.concat(removed.stream(), newRemoved.stream()).toList(),
                sizeBytes
                        + Stream.concat(newAdded.stream(), newRemoved.stream())
                                .mapToLong(Batch::getSizeBytes)
                                .sum());
    }

    /** {@code part} is within {@code range}. */
    Bucket summarizeRange(ValueRange part, SummaryRequest request) {
        Bucket removedRows = summarizeBatches(removed, part, request);
        return summarizeBatches(added, part, request).subtractBucket(removedRows);
    }

    private static Bucket summarizeBatches(List<Batch> batches, ValueRange part, SummaryRequest request) {
        BucketBuilder builder =
                new BucketBuilder(request, new BucketBuilder.Targets(LongList.of(part.start()), List.of()));
        for (Batch batch : batches) {
            if (part.overlapsValues(batch.minimum(), batch.maximum())) {
                IntArrayList indexes =
                        part.findIndexes((LongVector) batch.rows().getColumn(0));
                builder.addRows(Rows.of(request.shape().edgeSymbols(), batch.rows())
                        .selectRows(indexes.elements(), indexes.size()));
            }
        }
        return builder.getBucket(0);
    }
}
