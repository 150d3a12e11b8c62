package io.wharf.common.cost;

/** The estimated times of the read path, in nanoseconds of one core. They are fixed, so a slow machine makes the same choices. */
public final class ReadCosts {
    /** The bytes whose download takes as long as a round trip to the store. */
    public static final int ROUND_TRIP_BYTES = 256 << 10;

    /** A byte that is read by range costs this many downloaded bytes. */
    public static final int RANGE_READ_FACTOR = 2;

    /** The load of indexed columns costs this many scans of them on the general executor. */
    public static final int SCANS_PER_LOAD = 3;

    /** The same for columns without an index, together with the build of a summary. */
    public static final int SCANS_PER_LOAD_AND_SUMMARY = 10;

    /** The fixed cost of a query on the general executor. */
    public static final long GENERAL_QUERY_NANOS = 84_000_000;

    /** A search of a stored index. */
    public static final long INDEX_SEARCH_NANOS = 5_240_000;

    /** A scan's read of one footer or page of a cold file. */
    public static final long SCANNED_PAGE_NANOS = 82_000;

    /** A lookup's read of one row slot, on this node and on storage. */
    public static final long SLOT_READ_NANOS = 30_000;

    /** The decoding of one value of a stored file, among many. */
    public static final long DECODED_VALUE_NANOS = 15;

    /** The read of one cached value whose neighbors are not read. */
    public static final long SCATTERED_READ_NANOS = 80;

    /** A search of one cached file for a key. */
    public static final long FILE_VISIT_NANOS = 8 * SCATTERED_READ_NANOS;

    private static final long LOAD_NANOS_PER_BYTE = 5;
    private static final long LOOKUP_FILE_NANOS = 100_000;
    private static final long LOOKUP_PAGE_NANOS = 15_000;
    private static final int VALUES_PER_CACHE_LINE = 16;

    private ReadCosts() {}

    /** Returns the time of decoding stored data into {@code sizeBytes} of cached columns or indexes. */
    public static long estimateLoadNanos(long sizeBytes) {
        return sizeBytes * LOAD_NANOS_PER_BYTE;
    }

    /** Excludes the round trip. */
    public static long estimateDownloadNanos(long sizeBytes) {
        return estimateLoadNanos(sizeBytes) / 2;
    }

    public static long estimateRangeReadNanos(long sizeBytes) {
        return estimateDownloadNanos(RANGE_READ_FACTOR * sizeBytes);
    }

    /** Returns the time of a lookup that reads {@code pageCount} pages of one file, on this node and on storage. */
    public static long estimatePageLookupNanos(long pageCount) {
        return LOOKUP_FILE_NANOS + LOOKUP_PAGE_NANOS * pageCount;
    }

    /** Returns the time of a sequential pass over {@code valueCount} cached values. */
    public static long estimateCopyNanos(long valueCount) {
        return valueCount / VALUES_PER_CACHE_LINE * SCATTERED_READ_NANOS;
    }
}
