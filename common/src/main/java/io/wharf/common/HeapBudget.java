package io.wharf.common;

/**
 * The division of a compute node's heap. The budgets can all be full at once, so together they must leave room for the
 * unflushed rows, the sessions, the running queries and the garbage collector.
 */
public enum HeapBudget {
    /** Zone maps, and the decoded columns and indexes of small files. */
    COLUMN_CACHE(20),
    /** Partial aggregates. */
    SUMMARY_CACHE(4),
    /** Rows of bulk writes, flushes and compactions: two thirds for full files, and one third for files being filled. */
    FILE_BUFFERS(18),
    /** The source rows that bulk writes are joining with their targets. */
    JOIN_WINDOWS(12),
    /** Uncommitted small writes, RETURNING rows and held cursors. */
    SMALL_WRITES(8),
    /** Named prepared statements, portals and cursors. */
    PREPARED_STATEMENTS(8),
    /** Rows that queries have produced and clients have not read. */
    UNREAD_RESULTS(6),
    /** The enlarged buffers that connections keep between requests. */
    CONNECTION_BUFFERS(3),
    /** Pages, footers and parts of key indexes of files that are not on the local disk. */
    RANGE_CACHE(3),
    /** Pages that are being fetched and decoded. */
    PAGE_READS(2),
    /** Columns that are being decoded for the column cache. */
    COLUMN_LOADS(3),
    /** The deleted row ids of bulk commits. */
    DELETE_FILE_CACHE(2);

    private final int percent;

    HeapBudget(int percent) {
        this.percent = percent;
    }

    public long getSizeBytes() {
        return Runtime.getRuntime().maxMemory() / 100 * percent;
    }
}
