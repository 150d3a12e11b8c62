package io.wharf.executor.local.summary;

import io.wharf.data.vector.LongVector;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.executor.local.vector.Buckets;
import io.wharf.sql.plan.Symbol;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Partitions rows by their value of the window column, and summarizes each partition. One thread uses it. */
final class BucketBuilder {
    /**
     * @param starts the first value of each partition. Without a window column, there is one partition
     * @param edges the ranges whose rows are also retained
     */
    record Targets(LongList starts, List<ValueRange> edges) {}

    private final Supplier<Summary> factory;
    private final @Nullable Symbol windowSymbol;
    private final List<Symbol> edgeSymbols;
    private final long[] starts;
    private final List<ValueRange> edges;
    private final @Nullable Bucket[] buckets;
    private final Map<ValueRange, List<EdgeRows.Batch>> batchesByEdge = new HashMap<>();
    private long sizeBytes;
    private long edgeBytes;

    BucketBuilder(SummaryRequest request, Targets targets) {
        WindowColumn window = request.shape().window();
        this.factory = request.factory();
        this.windowSymbol = window == null ? null : window.symbol();
        this.edgeSymbols = request.shape().edgeSymbols();
        this.starts = targets.starts().toLongArray();
        this.edges = targets.edges();
        this.buckets = new Bucket[starts.length];
    }

    void addRows(Rows rows) {
        for (ValueRange edge : edges) {
            if (rows.getRowCount() > 0 && hasAllEdgeRows()) {
                retainRows(edge, rows);
            }
        }
        if (starts.length > 0) {
            partitionRows(rows);
        }
    }

    private void retainRows(ValueRange edge, Rows rows) {
        LongVector values = (LongVector) rows.getColumn(edgeSymbols.getFirst());
        IntArrayList indexes = edge.findIndexes(values);
        if (!indexes.isEmpty()) {
            LongSummaryStatistics bounds =
                    indexes.intStream().mapToLong(values::getLong).summaryStatistics();
            EdgeRows.Batch batch = new EdgeRows.Batch(
                    rows.selectRows(indexes.elements(), indexes.size()).getColumns(edgeSymbols),
                    bounds.getMin(),
                    bounds.getMax());
            batchesByEdge.computeIfAbsent(edge, _ -> new ArrayList<>()).add(batch);
            edgeBytes += batch.getSizeBytes();
        }
    }

    /** Returns false if the rows of the edges were too large to retain. */
    boolean hasAllEdgeRows() {
        return edgeBytes <= EdgeRows.MAX_SIZE_BYTES;
    }

    List<EdgeRows.Batch> getEdgeRows(ValueRange edge) {
        return batchesByEdge.getOrDefault(edge, List.of());
    }

    private void partitionRows(Rows rows) {
        int rowCount = rows.getRowCount();
        if (rowCount == 0) {
            return;
        }
        if (windowSymbol == null) {
            addPartition(0, rows, 0, 0);
            return;
        }
        long[] values = ((LongVector) rows.getColumn(windowSymbol)).getValues();
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        for (int index = 0; index < rowCount; index++) {
            minimum = Math.min(minimum, values[index]);
            maximum = Math.max(maximum, values[index]);
        }
        int firstPartition = findPartition(minimum);
        if (firstPartition == findPartition(maximum)) {
            addPartition(firstPartition, rows, minimum, maximum);
            return;
        }

        int[] partitionIds = new int[rowCount];
        Arrays.setAll(partitionIds, index -> findPartition(values[index]));
        Buckets partitions = new Buckets(partitionIds, starts.length);
        for (int partition = firstPartition; partition < starts.length; partition++) {
            int[] indexes = Arrays.copyOfRange(
                    partitions.getIndexes(), partitions.getStart(partition), partitions.getEnd(partition));
            if (indexes.length > 0) {
                partitionRows(rows.selectRows(indexes, indexes.length));
            }
        }
    }

    private void addPartition(int partition, Rows rows, long minimum, long maximum) {
        Bucket bucket = getBucket(partition);
        sizeBytes -= hasRows(partition) ? bucket.summary().getSizeBytes() : 0;
        bucket.summary().addRows(rows);
        sizeBytes += bucket.summary().getSizeBytes();
        buckets[partition] = new Bucket(
                bucket.summary(),
                bucket.rowCount() + rows.getRowCount(),
                Math.min(bucket.minimum(), minimum),
                Math.max(bucket.maximum(), maximum));
    }

    /** Adds the rows of {@code other}, which has the same partitions. No row may be added afterwards. */
    void addBuilder(BucketBuilder other) {
        edgeBytes += other.edgeBytes;
        other.batchesByEdge.forEach((edge, batches) ->
                batchesByEdge.computeIfAbsent(edge, _ -> new ArrayList<>()).addAll(batches));
        for (int partition = 0; partition < buckets.length; partition++) {
            Bucket added = other.buckets[partition];
            if (added != null) {
                buckets[partition] =
                        hasRows(partition) ? getBucket(partition).applyChanges(List.of(added), List.of()) : added;
            }
        }
    }

    boolean hasRows(int partition) {
        return buckets[partition] != null;
    }

    Bucket getBucket(int partition) {
        Bucket bucket = buckets[partition];
        return bucket == null ? Bucket.createEmpty(factory.get()) : bucket;
    }

    /** Returns the size of the rows' summaries before {@link #addBuilder}. */
    long getSizeBytes() {
        return sizeBytes;
    }

    private int findPartition(long value) {
        int index = Arrays.binarySearch(starts, value);
        return index < 0 ? -index - 2 : index;
    }
}
