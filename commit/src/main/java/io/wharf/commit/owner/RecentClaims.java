package io.wharf.commit.owner;

import io.wharf.table.proto.KeyClaims;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;

/** The {@link KeyClaims} of the last commits that one owner has accepted. Confined to the commit loop. */
final class RecentClaims {
    private static final int MAX_HASH_COUNT = 1 << 16;

    /** In the order of the versions. */
    private final Long2LongLinkedOpenHashMap versionsByHash = new Long2LongLinkedOpenHashMap();
    /** The claims of all later versions are known. */
    private long horizonVersion = -1;

    /** {@code headVersion} is the version before the batch. The claims of earlier owners are unknown. */
    void startBatch(long headVersion) {
        if (horizonVersion < 0) {
            horizonVersion = headVersion;
        }
    }

    /** Returns whether a commit after the base of {@code claims} may have an opposite claim. */
    boolean mayConflict(KeyClaims claims) {
        for (int index = 0; index < claims.getHashesCount(); index++) {
            if (versionsByHash.getOrDefault(claims.getHashes(index) ^ 1, horizonVersion) > claims.getBaseVersion()) {
                return true;
            }
        }
        return false;
    }

    void addClaims(KeyClaims claims, long version) {
        for (int index = 0; index < claims.getHashesCount(); index++) {
            versionsByHash.putAndMoveToLast(claims.getHashes(index), version);
        }
        while (versionsByHash.size() > MAX_HASH_COUNT) {
            horizonVersion = Math.max(horizonVersion, versionsByHash.removeFirstLong());
        }
    }
}
