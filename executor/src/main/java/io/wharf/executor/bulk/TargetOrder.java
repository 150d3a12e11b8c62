package io.wharf.executor.bulk;

import io.wharf.table.Segment;
import io.wharf.table.SegmentData;
import io.wharf.table.TableSnapshot;
import io.wharf.table.parquet.ParquetWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The rows of a window of the source, ordered by the address of their target rows, and cut into slices for workers. */
final class TargetOrder {
    /**
     * Source rows whose target rows are in one segment.
     *
     * @param segment null if the rows have no target row
     * @param positions ascending; empty if {@code segment} is null
     */
    @SuppressWarnings("ArrayRecordComponent") // Slices are never compared.
    record Slice(@Nullable SegmentData segment, int[] rowNumbers, int[] positions) {}

    static final int ROW_NUMBER_BITS = 26;
    private static final int MIN_SLICE_ROW_COUNT = 12_288;
    private static final int MAX_SLICE_ROW_COUNT = MIN_SLICE_ROW_COUNT + ParquetWriter.PAGE_ROW_COUNT;

    private final List<Segment> segments;
    private final long[] firstAddresses;

    /** For each segment, the number of positions before it. The last element is their total. */
    private final long[] firstOrdinals;

    TargetOrder(List<Segment> segments) {
        this.segments = segments;
        firstAddresses = segments.stream()
                .mapToLong(segment -> segment.data().getFirstRowId())
                .toArray();
        firstOrdinals = new long[segments.size() + 1];
        for (int index = 0; index < segments.size(); index++) {
            firstOrdinals[index + 1] =
                    firstOrdinals[index] + segments.get(index).data().getRowCount();
        }
    }

    long getTargetRowCount() {
        return firstOrdinals[segments.size()];
    }

    /** Returns the slices of the rows that have an address, and then those of the other rows, which keep their order. */
    List<Supplier<Slice>> sliceRows(long[] addresses) {
        long[] entries = new long[addresses.length];
        int entryCount = 0;
        IntArrayList unmatchedRows = new IntArrayList();
        int segment = 0;
        for (int row = 0; row < addresses.length; row++) {
            long address = addresses[row];
            if (address == TableSnapshot.ABSENT) {
                unmatchedRows.add(row);
                continue;
            }
            if (address < firstAddresses[segment]
                    || address - firstAddresses[segment] >= firstOrdinals[segment + 1] - firstOrdinals[segment]) {
                segment = findFloor(firstAddresses, address);
            }
            entries[entryCount++] =
                    (firstOrdinals[segment] + address - firstAddresses[segment]) << ROW_NUMBER_BITS | row;
        }
        Arrays.parallelSort(entries, 0, entryCount);
        List<Supplier<Slice>> slices = sliceMatchedRows(entries, entryCount);
        for (int start = 0; start < unmatchedRows.size(); start += ParquetWriter.PAGE_ROW_COUNT) {
            int[] rowNumbers = Arrays.copyOfRange(
                    unmatchedRows.elements(),
                    start,
                    Math.min(unmatchedRows.size(), start + ParquetWriter.PAGE_ROW_COUNT));
            slices.add(() -> new Slice(null, rowNumbers, new int[0]));
        }
        return slices;
    }

    /** A slice ends with a page where it can, so that no page is decoded twice. */
    private List<Supplier<Slice>> sliceMatchedRows(long[] entries, int entryCount) {
        List<Supplier<Slice>> slices = new ArrayList<>();
        for (int next = 0; next < entryCount; ) {
            int start = next;
            int segment = findFloor(firstOrdinals, entries[start] >>> ROW_NUMBER_BITS);
            long lastPosition = (entries[Math.min(entryCount, start + MIN_SLICE_ROW_COUNT) - 1] >>> ROW_NUMBER_BITS)
                    - firstOrdinals[segment];
            long endOrdinal = Math.min(
                    firstOrdinals[segment + 1],
                    firstOrdinals[segment]
                            + (lastPosition / ParquetWriter.PAGE_ROW_COUNT + 1) * ParquetWriter.PAGE_ROW_COUNT);
            int found = Arrays.binarySearch(
                    entries, start, Math.min(entryCount, start + MAX_SLICE_ROW_COUNT), endOrdinal << ROW_NUMBER_BITS);
            int end = found < 0 ? -found - 1 : found;
            slices.add(() -> createSlice(segment, entries, start, end));
            next = end;
        }
        return slices;
    }

    private Slice createSlice(int segment, long[] entries, int start, int end) {
        int[] rowNumbers = new int[end - start];
        int[] positions = new int[end - start];
        for (int index = 0; index < rowNumbers.length; index++) {
            rowNumbers[index] = (int) entries[start + index] & ((1 << ROW_NUMBER_BITS) - 1);
            positions[index] = (int) ((entries[start + index] >>> ROW_NUMBER_BITS) - firstOrdinals[segment]);
        }
        return new Slice(segments.get(segment).data(), rowNumbers, positions);
    }

    private static int findFloor(long[] values, long value) {
        int found = Arrays.binarySearch(values, value);
        return found < 0 ? -found - 2 : found;
    }
}
