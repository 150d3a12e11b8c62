package io.wharf.maintenance.collection;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.catalog.Catalog;
import io.wharf.catalog.DatabaseRecord;
import io.wharf.catalog.NodePins;
import io.wharf.commit.CommitService;
import io.wharf.commit.node.CommitEnvironment;
import io.wharf.common.WharfException;
import io.wharf.store.StoreUnavailableException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reclaims the storage of databases: old log entries and checkpoints, replaced files, abandoned uploads and dropped
 * databases. It is safe to run on several nodes at once, and to stop at any step.
 */
public final class GarbageCollector {
    /** How long replaced files and log entries stay, and so how long the outcome of a transaction can be looked up. */
    public static final Duration DEFAULT_RETENTION = Duration.ofMinutes(2);

    /** How long the pins of a paused or unreachable node hold. */
    public static final Duration PIN_TIMEOUT = Duration.ofMinutes(10);

    private static final Logger LOG = LoggerFactory.getLogger(GarbageCollector.class);

    private record CollectorKey(String databaseId, boolean dropped) {}

    private final CommitService commitService;
    private final Duration retention;
    private final PinReader pinReader;
    private final CatalogCollector catalogCollector;
    private Map<CollectorKey, Collector> collectors = Map.of();

    public GarbageCollector(CommitService commitService, Duration retention) {
        this.commitService = commitService;
        this.retention = retention;
        CommitEnvironment environment = commitService.getEnvironment();
        Catalog catalog = new Catalog(environment.store());
        this.catalogCollector = new CatalogCollector(catalog, environment.ticker());
        this.pinReader = new PinReader(catalog, environment.ticker(), PIN_TIMEOUT);
    }

    /**
     * Runs one round on each of {@code databases} that has new commits or pending garbage. A database whose round fails
     * is logged and retried in a later call.
     *
     * @throws StoreUnavailableException if the heartbeats, the pins or the topology cannot be accessed
     */
    public synchronized void collectGarbage(Collection<DatabaseRecord> databases) {
        Map<String, Long> latestVersions = commitService.readLatestVersions(
                databases.stream().filter(database -> !database.dropped()).toList());
        Map<CollectorKey, Collector> currentCollectors = new HashMap<>();
        Map<DatabaseRecord, Collector> startedRounds = new LinkedHashMap<>();
        for (DatabaseRecord database : databases) {
            CollectorKey key = new CollectorKey(database.id(), database.dropped());
            Collector collector = Objects.requireNonNullElseGet(collectors.get(key), () -> createCollector(database));
            currentCollectors.put(key, collector);
            if (collector.isDue(latestVersions.getOrDefault(database.name(), 0L))
                    && runPhase(database, collector::fixHorizon)) {
                startedRounds.put(database, collector);
            }
        }
        collectors = currentCollectors;
        if (!startedRounds.isEmpty()) {
            List<NodePins> pins = pinReader.readPins();
            startedRounds.forEach((database, collector) ->
                    runPhase(database, () -> collector.deleteGarbage(PinSet.combinePins(pins, database.id()))));
        }
        if (!databases.isEmpty()) {
            catalogCollector.collectGarbage(commitService.getTopology());
        }
    }

    /** Runs one round on all databases. */
    public void collectGarbage() {
        collectGarbage(commitService.getTopology().databases().values());
    }

    private Collector createCollector(DatabaseRecord database) {
        return database.dropped()
                ? new DroppedDatabaseCollector(database.id(), commitService.getEnvironment(), retention)
                : new LiveDatabaseCollector(
                        commitService.getDatabase(database), commitService.getEnvironment(), retention);
    }

    @CanIgnoreReturnValue
    private static boolean runPhase(DatabaseRecord database, Runnable phase) {
        try {
            phase.run();
            return true;
        } catch (StoreUnavailableException | WharfException e) {
            LOG.warn("garbage collection of database {} failed: {}", database.name(), e.getMessage());
            return false;
        } catch (RuntimeException e) {
            LOG.error("garbage collection of database {} failed", database.name(), e);
            return false;
        }
    }
}
