package io.wharf.executor.bulk;

import io.wharf.table.Segment;
import io.wharf.table.SegmentData;
import io.wharf.table.TableSnapshot;
import io.wharf.table.parquet.ParquetWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Orders the rows of a window of the source by the address of their target rows, and cuts them into slices for workers. */
final class TargetOrder {
    /**
     * Source rows whose target rows are in one segment.
     *
     * @param segment null if the rows have no target row
     * @param positions ascending; empty if {@code segment} is null
     */
    @SuppressWarnings("ArrayRecordComponent") // Slices are never compared.
    record Slice(@Nullable SegmentData segment, int[] rowNumbers, int[] positions) {}

    private static final int MIN_SLICE_ROW_COUNT = 12_288;
    private static final int MAX_SLICE_ROW_COUNT = MIN_SLICE_ROW_COUNT + ParquetWriter.PAGE_ROW_COUNT;

    private final List<Segment> segments;
    private final long[] firstAddresses;

    /** For each segment, the number of pages before it. The last element is their total. */
    private final int[] firstPages;

    TargetOrder(List<Segment> segments) {
        this.segments = segments;
        firstAddresses = segments.stream()
                .mapToLong(segment -> segment.data().getFirstRowId())
                .toArray();
        firstPages = new int[segments.size() + 1];
        for (int index = 0; index < segments.size(); index++) {
            firstPages[index + 1] = firstPages[index]
                    + Math.ceilDiv(segments.get(index).data().getRowCount(), ParquetWriter.PAGE_ROW_COUNT);
        }
    }

    /** Returns the slices of the rows that have an address, and then those of the other rows, which keep their order. */
    List<Supplier<Slice>> sliceRows(long[] addresses, ToIntFunction<SegmentData> maxRowCounts) {
        // A counting sort by page. The workers sort within their slices. Rows without an address get the page after the
        // last.
        int[] pages = findPages(addresses);
        int unmatchedPage = firstPages[segments.size()];
        int[] pageStarts = new int[unmatchedPage + 2];
        for (int page : pages) {
            pageStarts[page + 1]++;
        }
        for (int page = 0; page <= unmatchedPage; page++) {
            pageStarts[page + 1] += pageStarts[page];
        }
        int[] rowNumbers = distributeRows(pages, pageStarts.clone());
        List<Supplier<Slice>> slices = new ArrayList<>();
        for (int segment = 0; segment < segments.size(); segment++) {
            SegmentData data = segments.get(segment).data();
            int segmentEnd = pageStarts[firstPages[segment + 1]];
            for (int next = pageStarts[firstPages[segment]]; next < segmentEnd; ) {
                int start = next;
                // A slice ends with a page where it can, so that no page is decoded twice.
                int lastPage = pages[rowNumbers[Math.min(segmentEnd, start + MIN_SLICE_ROW_COUNT) - 1]];
                int end = Math.min(
                        pageStarts[lastPage + 1], start + Math.min(MAX_SLICE_ROW_COUNT, maxRowCounts.applyAsInt(data)));
                slices.add(() -> createSlice(data, addresses, Arrays.copyOfRange(rowNumbers, start, end)));
                next = end;
            }
        }
        for (int next = pageStarts[unmatchedPage]; next < rowNumbers.length; next += ParquetWriter.PAGE_ROW_COUNT) {
            int start = next;
            slices.add(() -> new Slice(
                    null,
                    Arrays.copyOfRange(
                            rowNumbers, start, Math.min(rowNumbers.length, start + ParquetWriter.PAGE_ROW_COUNT)),
                    new int[0]));
        }
        return slices;
    }

    private int[] findPages(long[] addresses) {
        int[] pages = new int[addresses.length];
        int segment = 0;
        for (int row = 0; row < addresses.length; row++) {
            long address = addresses[row];
            if (address == TableSnapshot.ABSENT) {
                pages[row] = firstPages[firstAddresses.length];
                continue;
            }
            if (address < firstAddresses[segment]
                    || (segment + 1 < firstAddresses.length && address >= firstAddresses[segment + 1])) {
                int found = Arrays.binarySearch(firstAddresses, address);
                segment = found < 0 ? -found - 2 : found;
            }
            pages[row] = firstPages[segment] + (int) (address - firstAddresses[segment]) / ParquetWriter.PAGE_ROW_COUNT;
        }
        return pages;
    }

    private static int[] distributeRows(int[] pages, int[] nextIndexes) {
        int[] rowNumbers = new int[pages.length];
        for (int row = 0; row < pages.length; row++) {
            rowNumbers[nextIndexes[pages[row]]++] = row;
        }
        return rowNumbers;
    }

    private static Slice createSlice(SegmentData segment, long[] addresses, int[] rowNumbers) {
        long firstAddress = segment.getFirstRowId();
        long[] entries = new long[rowNumbers.length];
        for (int index = 0; index < entries.length; index++) {
            entries[index] = (addresses[rowNumbers[index]] - firstAddress) << Integer.SIZE | rowNumbers[index];
        }
        Arrays.sort(entries);
        int[] positions = new int[entries.length];
        for (int index = 0; index < entries.length; index++) {
            rowNumbers[index] = (int) entries[index];
            positions[index] = (int) (entries[index] >>> Integer.SIZE);
        }
        return new Slice(segment, rowNumbers, positions);
    }
}
