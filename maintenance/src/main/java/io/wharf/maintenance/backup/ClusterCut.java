package io.wharf.maintenance.backup;

import com.google.common.base.Stopwatch;
import io.wharf.catalog.AccessPolicy;
import io.wharf.catalog.Catalog;
import io.wharf.catalog.DatabaseRecord;
import io.wharf.commit.log.LogRoot;
import io.wharf.commit.log.ManifestLog;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.store.ObjectStore;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/** An access policy, and a version and the settings that each database had while that policy was current. */
record ClusterCut(AccessPolicy policy, Map<String, Database> databasesById) {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final int MAX_CONCURRENT_DATABASE_COUNT = 32;

    record Database(DatabaseRecord record, LogRoot root, long version) {}

    /** Reads the live ones of the databases in {@code knownVersions}, which has a durable version for each id. */
    static ClusterCut readCut(ObjectStore store, Catalog catalog, Map<String, Long> knownVersions) {
        Map<String, Long> versions = new ConcurrentHashMap<>(knownVersions);
        Stopwatch stopwatch = Stopwatch.createStarted();
        do {
            AccessPolicy policy = catalog.readAccessPolicy();
            Map<String, Database> databases = catalog.readTopology().getLiveDatabases().stream()
                    .filter(record -> versions.containsKey(record.id()))
                    .gather(Gatherers.mapConcurrent(
                            MAX_CONCURRENT_DATABASE_COUNT,
                            record -> readDatabase(store, record, versions.getOrDefault(record.id(), 0L))))
                    .collect(Collectors.toMap(database -> database.record().id(), database -> database));
            if (policy.equals(catalog.readAccessPolicy())) {
                return new ClusterCut(policy, databases);
            }
            databases.forEach((id, database) -> versions.put(id, database.version()));
        } while (stopwatch.elapsed().compareTo(TIMEOUT) < 0);
        throw new WharfException(
                SqlState.SERIALIZATION_FAILURE,
                "roles changed without a pause for %d s; repeat the backup".formatted(TIMEOUT.toSeconds()));
    }

    /** Returns a version with every commit from before the call. The search ends however fast the log grows. */
    private static Database readDatabase(ObjectStore store, DatabaseRecord record, long knownVersion) {
        ManifestLog log = new ManifestLog(store, record.id());
        LongPredicate isFilled =
                slot -> store.getRange(log.getEntryKey(slot), 0, 1).isPresent();
        long version = knownVersion;
        long step = 1;
        for (; isFilled.test(version + step); step *= 2) {
            version += step;
        }
        for (step /= 2; step > 0; step /= 2) {
            version += isFilled.test(version + step) ? step : 0;
        }
        LogRoot root = log.readRoot();
        return root.floorVersion() > knownVersion && !root.dropped()
                ? readDatabase(store, record, root.checkpointVersion())
                : new Database(record, root, version);
    }
}
