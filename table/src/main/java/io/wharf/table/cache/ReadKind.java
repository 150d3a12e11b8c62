package io.wharf.table.cache;

/** Why blocks are read, which decides where they come from and what they may evict. See {@link BlockDirectory}. */
enum ReadKind {
    SCAN(1),
    LOOKUP(2),
    /** A lookup of another node, whose misses go to the store. */
    PEER_LOOKUP(2),
    /** A lookup in an object whose home is another node. */
    REMOTE_LOOKUP(4);

    private final int admissionMissCount;

    ReadKind(int admissionMissCount) {
        this.admissionMissCount = admissionMissCount;
    }

    /** Returns how often a block must miss, between two passes of the clock, before a full cache admits it. */
    int getAdmissionMissCount() {
        return admissionMissCount;
    }
}
