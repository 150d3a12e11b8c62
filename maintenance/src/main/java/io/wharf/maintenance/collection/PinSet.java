package io.wharf.maintenance.collection;

import io.wharf.catalog.NodePins;
import io.wharf.commit.proto.RevokedUploads;
import java.util.Collection;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * The union of all nodes' pins on one database.
 *
 * @param standingVersion every version from this one on is pinned; {@link Long#MAX_VALUE} if no node has a pin
 * @param heldVersions the versions of open snapshots that are older than their node's standing pin
 */
record PinSet(long standingVersion, NavigableSet<Long> heldVersions) {
    static PinSet combinePins(Collection<NodePins> nodePins, String databaseId) {
        long standingVersion = Long.MAX_VALUE;
        NavigableSet<Long> heldVersions = new TreeSet<>();
        for (NodePins pins : nodePins) {
            NodePins.DatabasePins databasePins = pins.databases().get(databaseId);
            if (databasePins != null) {
                standingVersion = Math.min(standingVersion, databasePins.standingVersion());
                heldVersions.addAll(databasePins.heldVersions());
            }
        }
        return new PinSet(standingVersion, heldVersions);
    }

    boolean isEmpty() {
        return standingVersion == Long.MAX_VALUE;
    }

    /** Returns whether a version from {@code firstVersion} up to, but excluding, {@code endVersion} is pinned. */
    boolean pinsAnyVersion(long firstVersion, long endVersion) {
        Long heldVersion = heldVersions.ceiling(firstVersion);
        return standingVersion < endVersion || (heldVersion != null && heldVersion < endVersion);
    }

    /** Like {@link #createRevocation}, but ends before the first held version that would lengthen the kept versions of {@code current}. */
    RevokedUploads createShorteningRevocation(long headVersion, RevokedUploads current) {
        Long firstNewVersion = heldVersions.ceiling(current.getHorizonVersion());
        return createRevocation(firstNewVersion == null ? headVersion : Math.min(headVersion, firstNewVersion));
    }

    /** Returns the upload leases below {@code headVersion} that no pin holds. */
    RevokedUploads createRevocation(long headVersion) {
        long horizonVersion = Math.min(headVersion, standingVersion);
        return RevokedUploads.newBuilder()
                .setHorizonVersion(horizonVersion)
                .addAllKeptVersions(heldVersions.headSet(horizonVersion))
                .build();
    }
}
