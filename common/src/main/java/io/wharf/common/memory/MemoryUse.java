package io.wharf.common.memory;

/**
 * The purposes for which a node uses its heap, each with its largest share. A share keeps one purpose from displacing the
 * others. The shares overlap, and the {@link MemoryPool} bounds their sum.
 */
public enum MemoryUse {
    COLUMN_CACHE(Kind.REVOCABLE, 20, "zone maps, and the decoded columns and indexes of small files"),
    SUMMARY_CACHE(Kind.REVOCABLE, 4, "summaries"),
    ROLLUP_CACHE(Kind.REVOCABLE, 10, "rollups"),
    PLAN_CACHE(Kind.REVOCABLE, 6, "cached statements and plans"),
    LOOKUP_BLOCKS(Kind.REVOCABLE, 15, "the blocks and pages that lookups read most often"),
    OBJECT_METADATA(Kind.REVOCABLE, 3, "the block checksums and footers of files"),
    PROJECTION_NODES(Kind.REVOCABLE, 5, "the inner nodes of projections"),
    PROJECTION_WINDOWS(Kind.REVOCABLE, 4, "the totals of sliding windows of projections"),
    FILE_DESCRIPTORS(Kind.REVOCABLE, 3, "the decoded descriptors of files"),
    INDEX_PARTS(Kind.REVOCABLE, 2, "the decoded descriptors of large indexes"),
    INDEX_FILTERS(Kind.REVOCABLE, 25, "the Bloom filters of indexes"),
    UNIQUE_KEYS(Kind.REVOCABLE, 10, "the unique keys of unflushed rows"),
    DELETE_FILE_CACHE(Kind.REVOCABLE, 2, "the deleted row ids of bulk commits"),

    STORED_SETS(Kind.REVOCABLE, 12, "the deletion masks and row ids of files"),
    MESSAGES(Kind.SESSION, 40, "large messages and unnamed statements"),
    QUERY_VALUES(Kind.SESSION, 20, "the values of running queries"),
    SESSION_STATE(Kind.SESSION, 15, "savepoints and settings"),
    TRANSACTION_LOGS(Kind.SESSION, 15, "the statements of open transactions"),
    SMALL_WRITES(Kind.SESSION, 8, "uncommitted writes and returned rows"),
    QUEUED_CHANGES(Kind.SESSION, 20, "the rows of bulk statements that wait for a permit"),
    PREPARED_STATEMENTS(Kind.SESSION, 20, "prepared statements, portals and cursors"),
    UNREAD_RESULTS(Kind.SESSION, 6, "unread results"),
    CONNECTION_BUFFERS(Kind.SESSION, 3, "buffers of idle connections"),
    OPEN_SNAPSHOTS(Kind.SESSION, 33, "the snapshots of open transactions"),
    RELOADED_ROWS(Kind.SESSION, 25, "unflushed rows that were read back from disk"),
    JOIN_WINDOWS(Kind.SESSION, 12, "the source rows of key joins"),
    EXCHANGE_BUFFERS(Kind.SESSION, 8, "the rows that distributed queries exchange"),
    PAGE_READS(Kind.SESSION, 4, "pages that are being decoded"),
    READ_AHEAD(Kind.SESSION, 4, "blocks that are being fetched ahead of scans"),
    PEER_READS(Kind.SESSION, 3, "blocks that are being read for other nodes"),
    BLOCK_STATES(Kind.SESSION, 4, "the states of cached blocks"),
    COLUMN_LOADS(Kind.SESSION, 3, "columns that are being decoded"),
    RESOLVED_ROWS(Kind.SESSION, 15, "the values that partial rows are reading from their bases"),
    LIVE_ROW_BITMAPS(Kind.SESSION, 12, "the ids of live rows that index merges test"),
    CATALOG_ROWS(Kind.SESSION, 30, "the rows of system tables"),
    BUCKET_FILES(Kind.SESSION, 25, "the rows of files that COPY reads or writes in buckets"),
    ICEBERG_COPIES(Kind.SESSION, 25, "the rows that are being copied for Iceberg readers"),
    UNTRACKED(Kind.SESSION, 100, "objects that only the garbage collector has measured"),

    /** A worker process has no other use, so it may take the reserve. */
    WORKER_VALUES(Kind.COMMIT, 70, "the values of a query worker's expressions"),
    CHECKPOINT_CHUNKS(Kind.COMMIT, 10, "parts of checkpoints that are being read or written"),
    FILE_BUFFERS(Kind.COMMIT, 18, "the rows of bulk writes, flushes and compactions"),
    DATABASE_STATES(Kind.COMMIT, 40, "the unflushed rows and metadata of the databases in use");

    /** What happens to a purpose when the pool is full. */
    public enum Kind {
        /** It can be reloaded, and is evicted to make room for the other kinds. */
        REVOCABLE,
        /** It is refused first. */
        SESSION,
        /** It may also use the pool's reserve. */
        COMMIT
    }

    private final Kind kind;
    private final int heapPercent;
    private final String subject;

    MemoryUse(Kind kind, int heapPercent, String subject) {
        this.kind = kind;
        this.heapPercent = heapPercent;
        this.subject = subject;
    }

    /** Returns the share in {@link MemoryPool#HEAP}. */
    public long getLimitBytes() {
        return MemoryPool.HEAP.getLimitBytes(this);
    }

    public Kind getKind() {
        return kind;
    }

    int getHeapPercent() {
        return heapPercent;
    }

    /** Returns the plural noun phrase with which a refusal names the purpose. */
    String getSubject() {
        return subject;
    }
}
