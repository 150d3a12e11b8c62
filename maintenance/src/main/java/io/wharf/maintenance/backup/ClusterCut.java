package io.wharf.maintenance.backup;

import com.google.common.base.Stopwatch;
import io.wharf.catalog.AccessPolicy;
import io.wharf.catalog.Catalog;
import io.wharf.catalog.DatabaseRecord;
import io.wharf.catalog.PolicyPause;
import io.wharf.catalog.Topology;
import io.wharf.commit.log.LogRoot;
import io.wharf.commit.log.ManifestLog;
import io.wharf.common.FutureResults;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.store.ObjectStore;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;

/** An access policy, and a version and the settings that each database had while that policy was current. */
record ClusterCut(AccessPolicy policy, Map<String, Database> databasesById) {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    /** After this time without a cut, changes of the policy are asked to wait. */
    private static final Duration PAUSE_DELAY = Duration.ofSeconds(10);

    /** A pause covers an attempt that overlaps a change in flight, and the next one. */
    private static final int PAUSED_ATTEMPT_COUNT = 4;

    private static final int MAX_CONCURRENT_DATABASE_COUNT = 32;
    private static final int GROWING_LOG_PROBE_COUNT = 16;

    record Database(DatabaseRecord record, LogRoot root, long version) {}

    private record LogState(LogRoot root, long version) {}

    /** Reads all live databases. {@code knownVersions} has a durable version for the id of each that is already known. */
    static ClusterCut readCut(ObjectStore store, Catalog catalog, Map<String, Long> knownVersions) {
        try (PolicyPause pause = new PolicyPause(store)) {
            return readCut(store, catalog, knownVersions, pause);
        }
    }

    private static ClusterCut readCut(
            ObjectStore store, Catalog catalog, Map<String, Long> knownVersions, PolicyPause pause) {
        Map<String, Long> versions = new ConcurrentHashMap<>(knownVersions);
        Stopwatch stopwatch = Stopwatch.createStarted();
        do {
            Stopwatch attempt = Stopwatch.createStarted();
            AccessPolicy policy = catalog.readAccessPolicy();
            // Each sequential request before the second read of the policy lengthens the pause that a cut needs.
            CompletableFuture<Topology> topologyRead =
                    CompletableFuture.supplyAsync(catalog::readTopology, Thread::startVirtualThread);
            Map<String, LogState> logs = knownVersions.entrySet().stream()
                    .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_DATABASE_COUNT, known -> {
                        long version = versions.getOrDefault(known.getKey(), 0L);
                        int probeCount = version > known.getValue() ? GROWING_LOG_PROBE_COUNT : 1;
                        return Map.entry(known.getKey(), readLogState(store, known.getKey(), version, probeCount));
                    }))
                    .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
            Map<String, Database> databases = new HashMap<>();
            for (DatabaseRecord record : FutureResults.awaitResult(topologyRead).getLiveDatabases()) {
                LogState log = logs.get(record.id());
                if (log == null) {
                    log = readLogState(store, record.id(), 0, 1);
                }
                databases.put(record.id(), new Database(record, log.root(), log.version()));
            }
            if (policy.equals(catalog.readAccessPolicy())) {
                return new ClusterCut(policy, databases);
            }
            databases.forEach((id, database) -> versions.put(id, database.version()));
            if (stopwatch.elapsed().compareTo(PAUSE_DELAY) >= 0) {
                pause.requestPause(
                        attempt.elapsed().multipliedBy(PAUSED_ATTEMPT_COUNT).plusSeconds(1));
            }
        } while (stopwatch.elapsed().compareTo(TIMEOUT) < 0);
        throw new WharfException(
                SqlState.SERIALIZATION_FAILURE,
                "roles changed without a pause for %d s; repeat the backup".formatted(TIMEOUT.toSeconds()));
    }

    /**
     * Returns a version with every commit from before the call. The search ends however fast the log grows.
     *
     * @param probeCount the number of slots after {@code knownVersion} that are read concurrently
     */
    private static LogState readLogState(ObjectStore store, String databaseId, long knownVersion, int probeCount) {
        ManifestLog log = new ManifestLog(store, databaseId);
        LongPredicate isFilled =
                slot -> store.getRange(log.getEntryKey(slot), 0, 1).isPresent();
        int firstEmptyIndex = LongStream.rangeClosed(knownVersion + 1, knownVersion + probeCount)
                .boxed()
                .gather(Gatherers.mapConcurrent(probeCount, isFilled::test))
                .toList()
                .indexOf(false);
        long version = firstEmptyIndex >= 0
                ? knownVersion + firstEmptyIndex
                : findLastVersion(isFilled, knownVersion + probeCount);
        LogRoot root = log.readRoot();
        return root.floorVersion() > knownVersion && !root.dropped()
                ? readLogState(store, databaseId, root.checkpointVersion(), probeCount)
                : new LogState(root, version);
    }

    private static long findLastVersion(LongPredicate isFilled, long knownVersion) {
        long version = knownVersion;
        long step = 1;
        for (; isFilled.test(version + step); step *= 2) {
            version += step;
        }
        for (step /= 2; step > 0; step /= 2) {
            version += isFilled.test(version + step) ? step : 0;
        }
        return version;
    }
}
