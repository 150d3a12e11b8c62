package io.wharf.executor.local.summary;

import io.wharf.data.vector.LongVector;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.executor.local.vector.Buckets;
import io.wharf.sql.plan.Symbol;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Partitions rows by their value of the window column, and summarizes each partition. One thread uses it. */
final class BucketBuilder {
    private final Supplier<Summary> factory;
    private final @Nullable Symbol windowSymbol;
    private final long[] starts;
    private final @Nullable Bucket[] buckets;
    private long sizeBytes;

    /** Partition {@code i} has the values from {@code starts[i]}. Without {@code windowSymbol}, there is one partition. */
    BucketBuilder(Supplier<Summary> factory, @Nullable Symbol windowSymbol, long[] starts) {
        this.factory = factory;
        this.windowSymbol = windowSymbol;
        this.starts = starts;
        this.buckets = new Bucket[starts.length];
    }

    void addRows(Rows rows) {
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
                addRows(rows.selectRows(indexes, indexes.length));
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
