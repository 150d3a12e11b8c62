package io.wharf.commit.log;

import io.wharf.commit.proto.RevokedUploads;
import java.util.Collections;
import java.util.stream.Stream;

/**
 * An uploaded object's key begins with the version of the snapshot that its writer started from. That version is the
 * object's upload lease: the writer's pin keeps it valid, and the owner refuses objects whose lease the garbage
 * collector has revoked.
 */
public final class UploadLeases {
    private UploadLeases() {}

    public static boolean isRevoked(RevokedUploads revoked, long version) {
        return version < revoked.getHorizonVersion()
                && Collections.binarySearch(revoked.getKeptVersionsList(), version) < 0;
    }

    /** Returns the lowest version whose lease is valid. */
    public static long getFirstValidVersion(RevokedUploads revoked) {
        return revoked.getKeptVersionsCount() > 0 ? revoked.getKeptVersions(0) : revoked.getHorizonVersion();
    }

    /** Returns the union of two sets of revoked leases, so that a late revocation cannot restore a lease. */
    public static RevokedUploads mergeRevocations(RevokedUploads first, RevokedUploads second) {
        RevokedUploads.Builder merged = RevokedUploads.newBuilder()
                .setHorizonVersion(Math.max(first.getHorizonVersion(), second.getHorizonVersion()))
                .addAllKeptVersions(
                        Stream.concat(first.getKeptVersionsList().stream(), second.getKeptVersionsList().stream())
                                .filter(version -> !isRevoked(first, version) && !isRevoked(second, version))
                                .distinct()
                                .sorted()
                                .toList());
        if (first.hasShares() || second.hasShares()) {
            merged.setShares(mergeRevocations(first.getShares(), second.getShares()));
        }
        return merged.build();
    }
}
