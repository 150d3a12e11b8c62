package io.wharf.table.cache;

/** Why blocks are read, which decides what they may evict. See {@link BlockDirectory}. */
enum ReadKind {
    LOOKUP,
    SCAN
}
