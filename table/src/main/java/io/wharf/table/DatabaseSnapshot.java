package io.wharf.table;

import io.wharf.data.SchemaCatalog;

/** One database at one manifest version, possibly with a transaction's own writes on top. Immutable. */
public interface DatabaseSnapshot {
    long getVersion();

    /** Returns the catalog. It keeps its identity until DDL changes it. */
    SchemaCatalog getCatalog();

    TableSnapshot getTable(long tableId);
}
