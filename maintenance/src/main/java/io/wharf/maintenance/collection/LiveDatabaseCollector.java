package io.wharf.maintenance.collection;

import com.google.common.base.Ticker;
import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.google.common.collect.Ordering;
import com.google.common.collect.Sets;
import io.wharf.commit.Counters;
import io.wharf.commit.Database;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.commit.log.Checkpoints;
import io.wharf.commit.log.HistoryReader;
import io.wharf.commit.log.HistoryRetention;
import io.wharf.commit.log.IcebergRegistry;
import io.wharf.commit.log.LogHead;
import io.wharf.commit.log.LogRoot;
import io.wharf.commit.log.ManifestLog;
import io.wharf.commit.log.UploadLeases;
import io.wharf.commit.node.CommitEnvironment;
import io.wharf.commit.proto.RevokedUploads;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.table.checkpoint.TableImages;
import io.wharf.table.proto.ObjectReference;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Trims one database's log and deletes the objects that no retained or pinned snapshot needs.
 *
 * <p>An object is dead at version D if that state does not reference it and no later state can: its upload lease is
 * revoked, or it is part of a superseded checkpoint. Its key holds a version K from before it was committed. So only
 * the snapshots from K up to D can need it. A listing only proposes candidates, and what this class remembers only
 * makes D earlier, so neither a partial listing nor a restart nor a second collector can delete a needed object.
 *
 * <p>CLONE and RESTORE are the exception to "no later state can". So an object is deleted only after the owner has stopped accepting
 * files shared from the versions K up to D, and the entries that shared files until then have been checked for it.
 */
final class LiveDatabaseCollector implements Collector {
    /** How often a database without commits or garbage is searched for abandoned uploads. */
    private static final Duration SETTLED_INTERVAL = Duration.ofHours(1);

    private static final Duration MIN_UPLOAD_CHECK_INTERVAL = Duration.ofSeconds(10);

    /** All objects are listed once in this many retention periods, to find uploads that outlasted their lease. */
    private static final int FULL_LISTING_FACTOR = 30;

    /** Once a round lists this many data objects, it revokes their upload leases, so that later rounds skip them. */
    private static final int MAX_RELISTED_OBJECT_COUNT = 1000;

    private record VersionSample(long atNanos, long checkpointVersion) {}

    private final Database database;
    private final ManifestLog log;
    private final ObjectDeleter deleter;
    private final HistoryReader history;
    private final PositionRetention positionRetention;
    private final Ticker ticker;
    private final Duration retention;
    private final IntSupplier maxKeyCount;
    private final ArrayDeque<VersionSample> versionSamples = new ArrayDeque<>();
    private final Map<String, Long> deadVersionsByKey = new HashMap<>();
    private final ReferencedObjects referencedObjects = new ReferencedObjects();

    /** The dead objects that Iceberg readers may use. They have no marks, whose limit they could exhaust. */
    private final Set<String> publishedKeys = new HashSet<>();

    private long horizonVersion;
    private @Nullable LogRoot horizonRoot;
    private long expiredVersion;
    private @Nullable HistoryRetention observedHistory;
    private long observedAtNanos;
    /** The marks of {@link #deadVersionsByKey} reflect the entries up to this version that share files. */
    private long sharingCheckedVersion;
    /** The marks of the first round, and of one that finds omitted keys, have up to this version, however long their objects have been garbage. */
    private long firstMarkedVersion;

    /** Whether keys were left out for lack of memory since the last full listing began. */
    private boolean hasOmittedKeys;

    private boolean hasRelistedKeys;

    /** The oldest version from which a writer could still upload at the last round. */
    private long firstUploadVersion;

    private long backdatedFloorVersion;
    // As of the last round, so that a round does not list the checkpoints of the whole history retention.
    private long listedCheckpointVersion;
    private Set<String> currentChunkKeys = Set.of();
    private long nextRoundNanos;
    private long listedAtNanos;
    private long nextFullListingNanos;

    // As of the last complete round. Any other object that is not marked dead was uploaded after its lease's
    // revocation.
    private long firstValidLeaseVersion;

    LiveDatabaseCollector(
            Database database, CommitEnvironment environment, Duration retention, IntSupplier maxKeyCount) {
        this.maxKeyCount = maxKeyCount;
        this.database = database;
        this.log = new ManifestLog(environment.store(), database.getId());
        this.deleter = new ObjectDeleter(log);
        this.history = new HistoryReader(log, environment.tableStorage());
        this.positionRetention = new PositionRetention(database, environment.clock());
        this.ticker = environment.ticker();
        this.retention = retention;
        this.nextRoundNanos = ticker.read();
        this.nextFullListingNanos = nextRoundNanos;
    }

    @Override
    public boolean isDue(long latestVersion) {
        return latestVersion > horizonVersion || ticker.read() - nextRoundNanos >= 0 || hasNewUploads();
    }

    /** A bulk write that fails leaves objects, but no commit. This finds them with one request, and without loading the database. */
    private boolean hasNewUploads() {
        if (ticker.read() - listedAtNanos
                < Comparators.max(retention, MIN_UPLOAD_CHECK_INTERVAL).toNanos()) {
            return false;
        }
        listedAtNanos = ticker.read();
        return !deleter.listKeys(log.getDataPrefix(), firstUploadVersion, this::isCandidate, 1)
                .isEmpty();
    }

    @Override
    public void fixHorizon() {
        long checkpointVersion = log.readRoot().checkpointVersion();
        LogHead head = readHead(0, true);
        horizonVersion = head.getVersion();
        versionSamples.add(new VersionSample(ticker.read(), checkpointVersion));
        while (!versionSamples.isEmpty()
                && ticker.read() - versionSamples.getFirst().atNanos() >= retention.toNanos()) {
            expiredVersion = versionSamples.removeFirst().checkpointVersion();
        }
        nextRoundNanos = ticker.read() + retention.toNanos() / 2;
        listedAtNanos = ticker.read();
        unmarkSharedObjects(readHead(0, false));
        // The floor rises before the pins are read, so that no past version below it is pinned afterwards,
        // and before any entry is deleted, so that a reader can tell a trimmed slot from an empty one.
        horizonRoot = raiseFloor(head.state().getPositions().asMap().isEmpty() ? expiredVersion : prepareFloor());
    }

    @Override
    public void trimLog() {
        LogRoot root = Objects.requireNonNull(horizonRoot);
        if (root.trimmedVersion() < root.floorVersion()) {
            deleter.deleteEntries(root.trimmedVersion(), root.floorVersion());
            log.updateRoot(current -> current.markTrimmed(root.floorVersion()));
        }
    }

    @Override
    public void deleteGarbage(PinSet pins) {
        LogRoot root = Objects.requireNonNull(horizonRoot);
        firstUploadVersion = UploadLeases.getFirstValidVersion(pins.createRevocation(horizonVersion));
        if ((root.history() != null || hasRelistedKeys)
                && root.floorVersion() > backdatedFloorVersion
                && root.floorVersion() < firstMarkedVersion) {
            backdateMarks(root);
        }
        deleteDeadObjects(root.floorVersion(), pins);
        if (referencedObjects.hasUnknownReleases()) {
            referencedObjects.clearUnknownReleases();
            nextFullListingNanos = ticker.read();
        }
        boolean listsAll = ticker.read() - nextFullListingNanos >= 0
                || (hasOmittedKeys && deadVersionsByKey.size() <= maxKeyCount.getAsInt() / 2);
        boolean relistsKeys = listsAll && hasOmittedKeys;
        hasOmittedKeys &= !listsAll;
        boolean hasUndecidedUploads = markDeadUploads(pins, listsAll);
        markDeadChunks(listsAll);
        limitMarks();
        // The next listing starts at a checkpoint that was complete before this one.
        listedCheckpointVersion = root.checkpointVersion();
        if (listsAll) {
            nextFullListingNanos = ticker.read() + FULL_LISTING_FACTOR * retention.toNanos();
        }
        if (firstMarkedVersion == 0 || relistsKeys) {
            hasRelistedKeys = relistsKeys;
            backdatedFloorVersion = 0;
            firstMarkedVersion = readHead(0, true).getVersion();
        }
        if (!hasUndecidedUploads
                && !hasOmittedKeys
                && !referencedObjects.hasUnknownReleases()
                && deadVersionsByKey.isEmpty()
                && publishedKeys.isEmpty()
                && root.floorVersion() >= horizonVersion) {
            nextRoundNanos = ticker.read() + SETTLED_INTERVAL.toNanos();
        }
        if (listsAll) {
            new Counters(log).addMissingBounds();
        }
    }

    /** Keeps the marks of the oldest objects, which mostly expire first. A later full listing finds the others again. */
    private void limitMarks() {
        if (deadVersionsByKey.size() > maxKeyCount.getAsInt()) {
            Ordering.from(Comparator.comparingLong(LiveDatabaseCollector::getKeyVersion))
                    .greatestOf(deadVersionsByKey.keySet(), deadVersionsByKey.size() - maxKeyCount.getAsInt())
                    .forEach(deadVersionsByKey::remove);
            hasOmittedKeys = true;
        }
    }

    /** Returns the version to which the floor may rise without making a position unreadable. */
    private long prepareFloor() {
        LogRoot root = log.readRoot();
        long floorVersion = root.raiseFloor(expiredVersion, Duration.ZERO).floorVersion();

        return positionRetention.tryPrepareFloor(floorVersion, horizonVersion)
                ? Math.min(floorVersion, expiredVersion)
                : 0;
    }

    /** Time counts toward the history retention only if no other collector has counted it since the last round. */
    private LogRoot raiseFloor(long maxVersion) {
        LogRoot root = log.updateRoot(
                current -> current.history() == null || current.history().equals(observedHistory)
                        ? current.raiseFloor(maxVersion, Duration.ofNanos(ticker.read() - observedAtNanos))
                        : current);
        observedHistory = root.history();
        observedAtNanos = ticker.read();
        return root;
    }

    private void deleteDeadObjects(long floorVersion, PinSet pins) {
        // Another collector may have raised the floor past the version that was fixed before the pins were read.
        long lastDeadVersion = Math.min(floorVersion, horizonVersion);
        RevokedUploads shares = pins.createRevocation(lastDeadVersion);
        LogHead head = readHead(0, false);
        if (!listDeletableKeys(lastDeadVersion, head.revokedUploads().getShares(), pins)
                .containsAll(listDeletableKeys(lastDeadVersion, shares, pins))) {
            head = commitRevocation(
                    RevokedUploads.newBuilder().setShares(shares).build(), pins);
        }
        unmarkSharedObjects(head);
        Set<String> keys =
                listDeletableKeys(lastDeadVersion, head.revokedUploads().getShares(), pins);
        withholdPublishedKeys(keys);
        deleter.deleteObjects(List.copyOf(keys));
        keys.forEach(deadVersionsByKey::remove);
    }

    /** Removes the objects of Iceberg snapshots from {@code deletableKeys}, and makes those that have left all snapshots candidates again. */
    private void withholdPublishedKeys(Set<String> deletableKeys) {
        if (deletableKeys.isEmpty() && publishedKeys.isEmpty()) {
            return;
        }
        Set<String> protectedKeys = new IcebergRegistry(log).listProtectedKeys();
        referencedObjects.addReleasedKeys(List.copyOf(Sets.difference(publishedKeys, protectedKeys)));
        publishedKeys.addAll(deletableKeys);
        publishedKeys.retainAll(protectedKeys);
        deletableKeys.removeAll(protectedKeys);
        publishedKeys.forEach(deadVersionsByKey::remove);
    }

    /**
     * Returns a head that shows what has been revoked, which on full storage can differ from {@code revocation}. That accepts only
     * small entries, and each revocation's entry repeats the kept versions of both uploads and shares.
     */
    private LogHead commitRevocation(RevokedUploads revocation, PinSet pins) {
        try {
            return readHead(database.revokeUploads(revocation), false);
        } catch (WharfException failure) {
            if (failure.getSqlState() != SqlState.DISK_FULL) {
                throw failure;
            }
        }
        RevokedUploads current = readHead(0, false).revokedUploads();
        long lastDeadVersion = Math.min(Objects.requireNonNull(horizonRoot).floorVersion(), horizonVersion);
        RevokedUploads shortening = pins.createShorteningRevocation(horizonVersion, current).toBuilder()
                .setShares(pins.createShorteningRevocation(lastDeadVersion, current.getShares()))
                .build();
        return readHead(database.revokeUploads(shortening), false);
    }

    private Set<String> listDeletableKeys(long lastDeadVersion, RevokedUploads revokedShares, PinSet pins) {
        PinSet sharableVersions =
                new PinSet(revokedShares.getHorizonVersion(), new TreeSet<>(revokedShares.getKeptVersionsList()));
        return deadVersionsByKey.entrySet().stream()
                .filter(dead -> dead.getValue() <= lastDeadVersion)
                .filter(dead -> isCheckpointKey(dead.getKey())
                        || Stream.of(pins, sharableVersions)
                                .noneMatch(versions ->
                                        versions.pinsAnyVersion(getKeyVersion(dead.getKey()), dead.getValue())))
                .map(Map.Entry::getKey)
                .collect(Collectors.toCollection(LinkedHashSet::new));
    }

    /** Makes the data objects that were shared after their dead version candidates again. */
    private void unmarkSharedObjects(LogHead head) {
        if (head.lastSharingVersion() > sharingCheckedVersion && !deadVersionsByKey.isEmpty()) {
            Optional<Map<String, Long>> sharingVersions =
                    SharedObjects.findSharingVersions(log, head, sharingCheckedVersion);
            List<String> keys = deadVersionsByKey.entrySet().stream()
                    .filter(dead -> !isCheckpointKey(dead.getKey())
                            && dead.getValue()
                                    < sharingVersions
                                            .map(versions -> versions.getOrDefault(dead.getKey(), 0L))
                                            .orElse(head.lastSharingVersion()))
                    .map(Map.Entry::getKey)
                    .toList();
            keys.forEach(deadVersionsByKey::remove);
            referencedObjects.addReleasedKeys(keys);
        }
        sharingCheckedVersion = head.getVersion();
    }

    /** Moves to the floor the marks of the objects that were dead there, so that a restart does not keep them for another retention. */
    private void backdateMarks(LogRoot root) {
        long floorVersion = root.floorVersion();
        List<String> checkpointKeys = history.listCheckpointKeys(floorVersion, floorVersion);
        if (checkpointKeys.isEmpty()) {
            return;
        }
        LogHead floor = history.readVersion(floorVersion);
        Set<String> neededKeys = new HashSet<>();
        TableImages.visitAllObjects(floor.state(), object -> {
            if (deadVersionsByKey.containsKey(object.getKey())) {
                neededKeys.add(object.getKey());
            }
        });
        // The manifest that the root named may be missing beside a duplicate with other chunks.
        for (String key : Iterables.concat(checkpointKeys, listNextCheckpointKeys(root))) {
            Checkpoints.listChunks(log, key).forEach(chunk -> neededKeys.add(chunk.getKey()));
        }
        // A checkpoint that was deleted during the listing would leave its chunks out of neededKeys.
        if (log.readRoot().floorVersion() == floorVersion) {
            deadVersionsByKey.replaceAll((key, version) -> !neededKeys.contains(key)
                            && (isCheckpointKey(key)
                                    ? getKeyVersion(key) < floorVersion
                                    : isRevoked(floor.revokedUploads(), key))
                    ? Math.min(version, floorVersion)
                    : version);
            sharingCheckedVersion = Math.min(sharingCheckedVersion, floorVersion);
            backdatedFloorVersion = floorVersion;
        }
    }

    /** Returns the manifests of the first checkpoint above the floor, which has every chunk from below the floor that later ones have. */
    private List<String> listNextCheckpointKeys(LogRoot root) {
        long lastVersion = root.history() == null || root.history().samples().isEmpty()
                ? root.checkpointVersion()
                : root.history().samples().getFirst().version();
        List<String> keys = history.listCheckpointKeys(root.floorVersion() + 1, lastVersion);
        return keys.stream()
                .filter(key -> getKeyVersion(key) == getKeyVersion(keys.getLast()))
                .toList();
    }

    private boolean isCheckpointKey(String key) {
        return key.startsWith(log.getCheckpointPrefix());
    }

    /** Returns whether an unreferenced object remains whose upload lease is still valid. */
    private boolean markDeadUploads(PinSet pins, boolean listsAll) {
        RevokedUploads revokedBeforeListing = readHead(0, false).revokedUploads();
        // A key that is referenced now becomes a candidate when it is released, so a full listing need not hold it.
        referencedObjects.updateCandidates(new HashSet<>(), readHead(0, false).state());
        Set<String> candidates = listCandidates(
                log.getDataPrefix(),
                listsAll ? 0 : firstValidLeaseVersion,
                key -> listsAll && referencedObjects.containsKey(key));
        boolean shortensListing = !listsAll && candidates.size() >= MAX_RELISTED_OBJECT_COUNT;
        List<String> listedKeys = shortensListing ? List.copyOf(candidates) : List.of();
        LogHead head = readHead(0, false);
        referencedObjects.updateCandidates(candidates, head.state());
        RevokedUploads revocation = pins.createRevocation(horizonVersion);
        RevokedUploads alreadyRevoked = head.revokedUploads();
        if (Stream.concat(candidates.stream(), listedKeys.stream())
                .anyMatch(key -> isRevoked(revocation, key) && !isRevoked(alreadyRevoked, key))) {
            head = commitRevocation(revocation, pins);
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
        long headVersion = head.getVersion();
        if (candidates.stream().anyMatch(key -> getKeyVersion(key) == headVersion)) {
            // Only a lease below the head can be revoked, so an idle database needs an entry. This one revokes nothing.
            var _ = commitRevocation(RevokedUploads.getDefaultInstance(), pins);
        }
        firstValidLeaseVersion = UploadLeases.getFirstValidVersion(revokedBeforeListing);
        referencedObjects.clearReleasedKeys();
        return hasUndecidedUploads;
    }

    /** A later checkpoint holds only chunks of the current one and chunks with a later version in their key. */
    private void markDeadChunks(boolean listsAll) {
        Set<String> candidates = listCandidates(
                log.getCheckpointPrefix(), listsAll ? 0 : listedCheckpointVersion, currentChunkKeys::contains);
        candidates.addAll(currentChunkKeys);
        LogRoot root = log.readRoot();
        currentChunkKeys = Checkpoints.listChunks(log, root).stream()
                .map(ObjectReference::getKey)
                .collect(Collectors.toSet());
        candidates.remove(root.checkpointKey());
        candidates.removeAll(currentChunkKeys);
        candidates.stream()
                .filter(key -> getKeyVersion(key) <= root.checkpointVersion())
                .forEach(key -> deadVersionsByKey.put(key, root.checkpointVersion()));
    }

    private Set<String> listCandidates(String prefix, long firstVersion, Predicate<String> isExcluded) {
        List<String> keys = deleter.listKeys(
                prefix, firstVersion, key -> isCandidate(key) && !isExcluded.test(key), maxKeyCount.getAsInt());
        hasOmittedKeys |= keys.size() == maxKeyCount.getAsInt();
        return new HashSet<>(keys);
    }

    /** Objects whose key holds no version were not written by Wharf, and are left alone. */
    private boolean isCandidate(String key) {
        return !deadVersionsByKey.containsKey(key)
                && !publishedKeys.contains(key)
                && ManifestLog.findKeyVersion(key).isPresent();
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
