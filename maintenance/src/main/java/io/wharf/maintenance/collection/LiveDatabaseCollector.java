package io.wharf.maintenance.collection;

import com.google.common.base.Ticker;
import io.wharf.commit.Database;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.commit.log.Checkpoints;
import io.wharf.commit.log.LogHead;
import io.wharf.commit.log.LogRoot;
import io.wharf.commit.log.ManifestLog;
import io.wharf.commit.log.UploadLeases;
import io.wharf.commit.node.CommitEnvironment;
import io.wharf.commit.proto.RevokedUploads;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Trims one database's log and deletes the objects that no retained or pinned snapshot needs.
 *
 * <p>An object is dead at version D if that state does not reference it and no later state can: its upload lease is
 * revoked, or it is part of a superseded checkpoint. Its key holds a version K from before it was committed. So only
 * the snapshots from K up to D can need it. A listing only proposes candidates, and what this class remembers only
 * makes D earlier, so neither a partial listing nor a restart nor a second collector can delete a needed object.
 */
final class LiveDatabaseCollector implements Collector {
    /** How often a database without commits or garbage is searched for abandoned uploads. */
    private static final Duration SETTLED_INTERVAL = Duration.ofHours(1);

    /** All data objects are listed once in this many retention periods, to find uploads that outlasted their lease. */
    private static final int FULL_LISTING_FACTOR = 30;

    /** Once a round lists this many data objects, it revokes their upload leases, so that later rounds skip them. */
    private static final int MAX_RELISTED_OBJECT_COUNT = 1000;

    private record VersionSample(long atNanos, long version) {}

    private final Database database;
    private final ManifestLog log;
    private final ObjectDeleter deleter;
    private final Ticker ticker;
    private final Duration retention;
    private final ArrayDeque<VersionSample> versionSamples = new ArrayDeque<>();
    private final Map<String, Long> deadVersionsByKey = new HashMap<>();
    private final ReferencedObjects referencedObjects = new ReferencedObjects();
    private long horizonVersion;
    private long expiredVersion;
    private long nextRoundNanos;
    private long nextFullListingNanos;

    // As of the last complete round. Any other object that is not marked dead was uploaded after its lease's
    // revocation.
    private long firstValidLeaseVersion;

    LiveDatabaseCollector(Database database, CommitEnvironment environment, Duration retention) {
        this.database = database;
        this.log = new ManifestLog(environment.store(), database.getId());
        this.deleter = new ObjectDeleter(log);
        this.ticker = environment.ticker();
        this.retention = retention;
        this.nextRoundNanos = ticker.read();
        this.nextFullListingNanos = nextRoundNanos;
    }

    @Override
    public boolean isDue(long latestVersion) {
        return latestVersion > horizonVersion || ticker.read() - nextRoundNanos >= 0;
    }

    @Override
    public void fixHorizon() {
        horizonVersion = readHead(0, true).getVersion();
        versionSamples.add(new VersionSample(ticker.read(), horizonVersion));
        while (!versionSamples.isEmpty()
                && ticker.read() - versionSamples.getFirst().atNanos() >= retention.toNanos()) {
            expiredVersion = versionSamples.removeFirst().version();
        }
        nextRoundNanos = ticker.read() + retention.toNanos() / 2;
    }

    @Override
    public void deleteGarbage(PinSet pins) {
        // The floor rises before any entry is deleted, so that a reader can tell a trimmed slot from an empty one.
        LogRoot root = log.updateRoot(current -> current.raiseFloor(expiredVersion));
        if (root.trimmedVersion() < root.floorVersion()) {
            deleter.deleteEntries(root.trimmedVersion(), root.floorVersion());
            log.updateRoot(current -> current.markTrimmed(root.floorVersion()));
        }
        deleteDeadObjects(root.floorVersion(), pins);
        boolean hasUndecidedUploads = markDeadUploads(pins);
        markDeadChunks();
        if (!hasUndecidedUploads && deadVersionsByKey.isEmpty() && root.floorVersion() >= horizonVersion) {
            nextRoundNanos = ticker.read() + SETTLED_INTERVAL.toNanos();
        }
    }

    private void deleteDeadObjects(long floorVersion, PinSet pins) {
        // Another collector may have raised the floor past the version that was fixed before the pins were read.
        long lastDeadVersion = Math.min(floorVersion, horizonVersion);
        List<String> keys = deadVersionsByKey.entrySet().stream()
                .filter(dead -> dead.getValue() <= lastDeadVersion)
                .filter(dead -> dead.getKey().startsWith(log.getCheckpointPrefix())
                        || !pins.pinsAnyVersion(getKeyVersion(dead.getKey()), dead.getValue()))
                .map(Map.Entry::getKey)
                .toList();
        deleter.deleteObjects(keys);
        keys.forEach(deadVersionsByKey::remove);
    }

    /** Returns whether an unreferenced object remains whose upload lease is still valid. */
    private boolean markDeadUploads(PinSet pins) {
        RevokedUploads revokedBeforeListing = readHead(0, false).revokedUploads();
        boolean listsAll = ticker.read() - nextFullListingNanos >= 0;
        Set<String> candidates = listCandidates(log.getDataPrefix(), listsAll ? 0 : firstValidLeaseVersion);
        boolean shortensListing = !listsAll && candidates.size() >= MAX_RELISTED_OBJECT_COUNT;
        List<String> listedKeys = shortensListing ? List.copyOf(candidates) : List.of();
        LogHead head = readHead(0, false);
        referencedObjects.updateCandidates(candidates, head.state());
        RevokedUploads revocation = pins.createRevocation(horizonVersion);
        RevokedUploads alreadyRevoked = head.revokedUploads();
        if (Stream.concat(candidates.stream(), listedKeys.stream())
                .anyMatch(key -> isRevoked(revocation, key) && !isRevoked(alreadyRevoked, key))) {
            head = readHead(database.revokeUploads(revocation), false);
            referencedObjects.updateCandidates(candidates, head.state());
        }
        boolean hasUndecidedUploads = false;
        for (String key : candidates) {
            if (isRevoked(head.revokedUploads(), key)) {
                deadVersionsByKey.put(key, head.getVersion());
            } else {
                hasUndecidedUploads = true;
            }
        }
        firstValidLeaseVersion = UploadLeases.getFirstValidVersion(revokedBeforeListing);
        referencedObjects.clearReleasedKeys();
        if (listsAll) {
            nextFullListingNanos = ticker.read() + FULL_LISTING_FACTOR * retention.toNanos();
        }
        return hasUndecidedUploads;
    }

    /** A later checkpoint holds only chunks of the current one and chunks with a later version in their key. */
    private void markDeadChunks() {
        Set<String> candidates = listCandidates(log.getCheckpointPrefix(), 0);
        LogRoot root = log.readRoot();
        candidates.remove(root.checkpointKey());
        Checkpoints.listChunks(log, root).forEach(chunk -> candidates.remove(chunk.getKey()));
        candidates.stream()
                .filter(key -> getKeyVersion(key) <= root.checkpointVersion())
                .forEach(key -> deadVersionsByKey.put(key, root.checkpointVersion()));
    }

    /** Objects whose key holds no version were not written by Wharf, and are left alone. */
    private Set<String> listCandidates(String prefix, long firstVersion) {
        return deleter.listKeys(prefix, firstVersion).stream()
                .filter(key -> !deadVersionsByKey.containsKey(key)
                        && ManifestLog.findKeyVersion(key).isPresent())
                .collect(Collectors.toCollection(HashSet::new));
    }

    private LogHead readHead(long minVersion, boolean confirmHead) {
        try (PinnedSnapshot snapshot = database.acquireSnapshot(minVersion, confirmHead)) {
            return snapshot.getHead();
        }
    }

    private static boolean isRevoked(RevokedUploads revoked, String key) {
        return UploadLeases.isRevoked(revoked, getKeyVersion(key));
    }

    private static long getKeyVersion(String key) {
        return ManifestLog.findKeyVersion(key).orElseThrow();
    }
}
