package io.wharf.table;

import io.wharf.common.Cancellation;
import io.wharf.common.FutureResults;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.slot.SlotBatch;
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

    /** Returns {@code columns} at the ascending {@code addresses}. It reads the row slots of all files together, and other files in parallel. */
    public static RowBatch readAddresses(TableSnapshot table, List<ColumnDefinition> columns, long[] addresses) {
        return readAddresses(table, columns, addresses, RowReader::readPositions);
    }

    /** Like the other overload. {@code reader} reads the segments for which row slots do not suffice, possibly on other threads. */
    public static RowBatch readAddresses(
            TableSnapshot table, List<ColumnDefinition> columns, long[] addresses, SegmentReader reader) {
        List<CompletableFuture<RowBatch>> reads = new ArrayList<>();
        List<Runnable> localReads = new ArrayList<>();
        SlotBatch slots = null;
        for (int index = 0; index < addresses.length; ) {
            SegmentData segment = table.getSegment(addresses[index]).data();
            int[] positions = selectPositions(segment, addresses, index);
            index += positions.length;
            DataFileCache files =
                    segment instanceof StoredFile file ? file.getStorage().getFileCache() : null;
            Supplier<RowBatch> read = () -> reader.readPositions(segment, columns, positions);
            if (files != null && files.readsOnlySlots((DataFile) segment, columns, positions)) {
                slots = slots == null ? files.createSlotBatch() : slots;
                read = files.startRowRead((DataFile) segment, columns, positions, slots);
            } else if (segment instanceof StoredFile file && !columns.isEmpty() && index < addresses.length) {
                reads.add(file.getStorage().getIndexReaders().submitTask(Cancellation.propagateCancellation(read)));
                continue;
            }
            CompletableFuture<RowBatch> result = new CompletableFuture<>();
            Supplier<RowBatch> localRead = read;
            localReads.add(() -> {
                var _ = result.completeAsync(localRead, Runnable::run);
            });
            reads.add(result);
        }
        localReads.forEach(Runnable::run);
        // The reader may reserve memory for its statement, so no call of it outlasts this one, even after a failure.
        FutureResults.awaitResult(CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new)));
        return RowBatch.concatenate(
                ColumnLists.listColumnTypes(columns),
                reads.stream().map(FutureResults::awaitResult).toList());
    }

    /** Returns the positions of those of the ascending {@code addresses} from {@code startIndex} that are in {@code segment}. */
    private static int[] selectPositions(SegmentData segment, long[] addresses, int startIndex) {
        long firstAddress = segment.getFirstRowId();
        IntArrayList positions = new IntArrayList();
        for (int index = startIndex;
                index < addresses.length && addresses[index] - firstAddress < segment.getRowCount();
                index++) {
            positions.add((int) (addresses[index] - firstAddress));
        }
        return positions.toIntArray();
    }
}
