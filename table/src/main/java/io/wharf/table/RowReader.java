package io.wharf.table;

import io.wharf.common.Cancellation;
import io.wharf.common.FutureResults;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.state.MemoryChunk;
import io.wharf.table.state.StoredFile;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Reads rows by their addresses. */
public final class RowReader {
    /** Has the contract of {@link #readPositions}. */
    @FunctionalInterface
    public interface SegmentReader {
        RowBatch readPositions(SegmentData segment, List<ColumnDefinition> columns, int[] positions);
    }

    private RowReader() {}

    /** Returns the ascending addresses of the rows with {@code primaryKeys}. */
    public static long[] findAddresses(TableSnapshot table, RowBatch primaryKeys) {
        return Arrays.stream(table.findKeys(primaryKeys))
                .filter(address -> address != TableSnapshot.ABSENT)
                .sorted()
                .toArray();
    }

    /** Returns {@code columns} at the ascending {@code positions}. */
    public static RowBatch readPositions(SegmentData segment, List<ColumnDefinition> columns, int[] positions) {
        if (columns.isEmpty()) {
            return new RowBatch(List.of(), positions.length);
        }
        return segment instanceof StoredFile file
                ? file.getStorage().getFileCache().readRows(file, columns, positions)
                : ((MemoryChunk) segment).readPositions(columns, positions);
    }

    /** Returns {@code columns} at the ascending {@code addresses}. It calls {@code reader} for several files in parallel. */
    public static RowBatch readAddresses(
            TableSnapshot table, List<ColumnDefinition> columns, long[] addresses, SegmentReader reader) {
        List<CompletableFuture<RowBatch>> reads = new ArrayList<>();
        for (int index = 0; index < addresses.length; ) {
            SegmentData segment = table.getSegment(addresses[index]).data();
            long firstAddress = segment.getFirstRowId();
            long endAddress = firstAddress + segment.getRowCount();
            IntArrayList positions = new IntArrayList();
            for (; index < addresses.length && addresses[index] < endAddress; index++) {
                positions.add((int) (addresses[index] - firstAddress));
            }
            Supplier<RowBatch> read = () -> reader.readPositions(segment, columns, positions.toIntArray());
            reads.add(
                    segment instanceof StoredFile file && index < addresses.length
                            ? file.getStorage().getIndexReaders().submitTask(Cancellation.propagateCancellation(read))
                            : CompletableFuture.supplyAsync(read, Runnable::run));
        }
        // The reader may reserve memory for its statement, so no call of it outlasts this one, even after a failure.
        FutureResults.awaitResult(CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new)));
        return RowBatch.concatenate(
                ColumnLists.listColumnTypes(columns),
                reads.stream().map(FutureResults::awaitResult).toList());
    }
}
