package io.wharf.data;

/** A lock on the object {@code key} of one database. The names of its components and constants are stored. */
public record LockRequest(Target target, long key, LockMode mode) {
    public enum Target {
        /** An advisory lock with a {@code bigint} key. */
        ADVISORY,
        /** An advisory lock with two {@code integer} keys, the first in the high bits. */
        ADVISORY_PAIR,
        /** The key is a relation id. */
        RELATION,
        /** The key is a version that an open transaction has exported. */
        SNAPSHOT
    }

    public boolean conflictsWith(LockRequest other) {
        return target == other.target && key == other.key && mode.conflictsWith(other.mode);
    }
}
