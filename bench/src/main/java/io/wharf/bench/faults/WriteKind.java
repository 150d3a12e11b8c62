package io.wharf.bench.faults;

/** The write transactions of the workload. Each also inserts rows that carry its id, which show whether it was applied. */
enum WriteKind {
    /** A transaction block that reads two balances in different tables and writes them back changed. */
    TRANSFER,
    /** An autocommit upsert of a hot counter. */
    INCREMENT,
    /** An insert of a key that clients of all groups want at the same time. */
    KEY_RACE,
    /** An insert of one row. */
    INSERT,
    /** A COPY of {@link Ledger#COPY_ROW_COUNT} rows. */
    COPY,
    /** A bulk MERGE that adds to all counters. */
    MERGE
}
