package io.wharf.table;

import io.wharf.data.SchemaCatalog;

/** One database at one manifest version, possibly with a transaction's own writes on top. Immutable. */
public interface DatabaseSnapshot {
    long getVersion();

    /** Returns the version of the database that has the table. It differs from {@link #getVersion()} only for a table of another database. */
    long getVersion(long tableId);

    /** Returns whether both tables belong to one database. */
    boolean areInSameDatabase(long firstTableId, long secondTableId);

    /** Returns the catalog. It keeps its identity until DDL changes it. */
    SchemaCatalog getCatalog();

    TableSnapshot getTable(long tableId);
}
