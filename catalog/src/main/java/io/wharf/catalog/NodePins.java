package io.wharf.catalog;

import java.util.List;
import java.util.Map;

/**
 * The snapshots that one node may read, which the garbage collector must keep.
 *
 * @param sequence rises with each write; pins whose sequence stops rising expire
 * @param databases the pins by database id
 * @param incarnation that of the writer; 0 if it has recorded none
 */
public record NodePins(long sequence, Map<String, DatabasePins> databases, long incarnation) {
    public NodePins(long sequence, Map<String, DatabasePins> databases) {
        this(sequence, databases, 0);
    }

    /** Pins every version from {@code standingVersion} on, and each of the older {@code heldVersions}. */
    public record DatabasePins(long standingVersion, List<Long> heldVersions) {}
}
