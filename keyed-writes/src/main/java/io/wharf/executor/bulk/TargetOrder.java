package io.wharf.executor.bulk;

import io.wharf.table.Segment;
import io.wharf.table.SegmentData;
import io.wharf.table.TableSnapshot;
import io.wharf.table.key.RadixSort;
import io.wharf.table.parquet.ParquetWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/** Orders the rows of a window of the source by the address of their target rows, and cuts them into slices for workers. */
final class TargetOrder {
    /**
     * Source rows for one task.
     *
     * @param addresses those of their target rows, ascending; empty if the rows have none
     */
    @SuppressWarnings("ArrayRecordComponent") // Slices are never compared.
    record Slice(int[] rowNumbers, long[] addresses) {}

    /** Segments with few target rows share a slice of up to this many, whose row slots one request reads. */
    private static final int MAX_SHARED_SLICE_ROW_COUNT = 1024;

    private static final int MIN_ROWS_PER_LISTED_SEGMENT = 16;
    private static final int MIN_SLICE_ROW_COUNT = 12_288;
    private static final int MAX_SLICE_ROW_COUNT = MIN_SLICE_ROW_COUNT + ParquetWriter.PAGE_ROW_COUNT;

    private final long[] addresses;
    private final List<Segment> segments;
    private final long[] firstAddresses;

    /** For each segment, the number of pages before it. The last element is their total. */
    private final int[] firstPages;

    /** {@code addresses} has, for each source row, that of its row in {@code table} or {@link TableSnapshot#ABSENT}. */
    TargetOrder(TableSnapshot table, long[] addresses) {
        this.addresses = addresses;
        segments = listSegments(table, addresses);
        firstAddresses = segments.stream()
                .mapToLong(segment -> segment.data().getFirstRowId())
                .toArray();
        firstPages = new int[segments.size() + 1];
        for (int index = 0; index < segments.size(); index++) {
            firstPages[index + 1] = firstPages[index]
                    + Math.ceilDiv(segments.get(index).data().getRowCount(), ParquetWriter.PAGE_ROW_COUNT);
        }
    }

    /** Returns, in order, a superset of the segments that have {@code addresses}. The time depends only on the number of those. */
    private static List<Segment> listSegments(TableSnapshot table, long[] addresses) {
        if (table.getSegments().size() * (long) MIN_ROWS_PER_LISTED_SEGMENT <= addresses.length) {
            return List.copyOf(table.getSegments());
        }
        long[] sorted = addresses.clone();
        Arrays.sort(sorted);
        List<Segment> segments = new ArrayList<>();
        long endAddress = 0;
        for (long address : sorted) {
            if (address >= endAddress) {
                segments.add(table.getSegment(address));
                endAddress = segments.getLast().data().getFirstRowId()
                        + segments.getLast().data().getRowCount();
            }
        }
        return segments;
    }

    /** Returns the slices of the rows that have an address, and then those of the other rows, which keep their order. */
    List<Supplier<Slice>> sliceRows(ToIntFunction<SegmentData> maxRowCounts) {
        // A counting sort by page. The workers sort within their slices. Rows without an address get the page after the
        // last.
        int[] pages = findPages();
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
        int sharedStart = 0;
        int sharedLimit = MAX_SHARED_SLICE_ROW_COUNT;
        for (int segment = 0; segment < segments.size(); segment++) {
            int segmentStart = pageStarts[firstPages[segment]];
            int segmentEnd = pageStarts[firstPages[segment + 1]];
            if (segmentStart == segmentEnd) {
                continue;
            }
            int maxRowCount = Math.min(
                    MAX_SLICE_ROW_COUNT,
                    maxRowCounts.applyAsInt(segments.get(segment).data()));
            sharedLimit = Math.min(sharedLimit, maxRowCount);
            if (segmentEnd - sharedStart > sharedLimit) {
                addSlice(rowNumbers, sharedStart, segmentStart, slices);
                sharedStart = segmentStart;
                sharedLimit = Math.min(MAX_SHARED_SLICE_ROW_COUNT, maxRowCount);
            }
            while (segmentEnd - sharedStart > sharedLimit) {
                // A slice ends with a page where it can, so that no page is decoded twice.
                int lastPage = pages[rowNumbers[Math.min(segmentEnd, sharedStart + MIN_SLICE_ROW_COUNT) - 1]];
                int end = Math.min(pageStarts[lastPage + 1], sharedStart + maxRowCount);
                addSlice(rowNumbers, sharedStart, end, slices);
                sharedStart = end;
            }
        }
        addSlice(rowNumbers, sharedStart, pageStarts[unmatchedPage], slices);
        for (int next = pageStarts[unmatchedPage]; next < rowNumbers.length; next += ParquetWriter.PAGE_ROW_COUNT) {
            int start = next;
            slices.add(() -> new Slice(
                    Arrays.copyOfRange(
                            rowNumbers, start, Math.min(rowNumbers.length, start + ParquetWriter.PAGE_ROW_COUNT)),
                    new long[0]));
        }
        return slices;
    }

    private int[] findPages() {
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

    private void addSlice(int[] rowNumbers, int start, int end, List<Supplier<Slice>> slices) {
        if (start < end) {
            slices.add(() -> createSlice(Arrays.copyOfRange(rowNumbers, start, end)));
        }
    }

    private Slice createSlice(int[] rowNumbers) {
        long[] sliceAddresses = new long[rowNumbers.length];
        for (int index = 0; index < sliceAddresses.length; index++) {
            sliceAddresses[index] = addresses[rowNumbers[index]];
        }
        RadixSort.sortPairs(sliceAddresses, rowNumbers, 0, rowNumbers.length);
        return new Slice(rowNumbers, sliceAddresses);
    }
}
