package io.wharf.maintenance.collection;

import com.google.common.base.Suppliers;
import com.google.common.base.Ticker;
import com.google.common.primitives.Ints;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.catalog.AccessPolicy;
import io.wharf.catalog.Catalog;
import io.wharf.catalog.DatabaseRecord;
import io.wharf.catalog.NodePins;
import io.wharf.commit.CommitService;
import io.wharf.commit.node.CommitEnvironment;
import io.wharf.common.WharfException;
import io.wharf.common.memory.MemoryPool;
import io.wharf.store.StoreUnavailableException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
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

    /** Trimming that takes longer than this is falling behind, so the next round trims twice as many logs at once. */
    private static final Duration TARGET_TRIM_DURATION = Duration.ofSeconds(10);

    private static final int MAX_CONCURRENT_TRIM_COUNT = 32;

    /** The keys of dead objects take at most this fraction of the heap. */
    private static final int HEAP_DIVISOR = 32;

    private static final int BYTES_PER_KEY = 256;

    private record CollectorKey(String databaseId, boolean dropped) {}

    private final CommitService commitService;
    private final Catalog catalog;
    private final Duration retention;
    private final int maxKeyCount;
    private int concurrentTrimCount = 1;
    private final PinReader pinReader;
    private final CatalogCollector catalogCollector;
    private Map<CollectorKey, Collector> collectors = Map.of();

    public GarbageCollector(CommitService commitService, Duration retention) {
        this(
                commitService,
                retention,
                Ints.saturatedCast(MemoryPool.HEAP.getHeapBytes() / HEAP_DIVISOR / BYTES_PER_KEY));
    }

    /** The collector remembers at most {@code maxKeyCount} dead objects, in equal shares for its databases. */
    public GarbageCollector(CommitService commitService, Duration retention, int maxKeyCount) {
        this.maxKeyCount = maxKeyCount;
        this.commitService = commitService;
        this.retention = retention;
        CommitEnvironment environment = commitService.getEnvironment();
        this.catalog = new Catalog(environment.store());
        this.catalogCollector = new CatalogCollector(catalog, environment.ticker());
        this.pinReader = new PinReader(environment.store(), environment.ticker(), PIN_TIMEOUT);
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
        Supplier<AccessPolicy> policy = Suppliers.memoize(catalog::readAccessPolicy);
        for (DatabaseRecord database : databases) {
            CollectorKey key = new CollectorKey(database.id(), database.dropped());
            Collector collector = Objects.requireNonNullElseGet(collectors.get(key), () -> createCollector(database));
            currentCollectors.put(key, collector);
            runPhase(database, () -> {
                if (collector.isDue(latestVersions.getOrDefault(database.name(), 0L))
                        && (database.dropped() || !policy.get().mayExtendRetention(database.id()))) {
                    collector.fixHorizon();
                    startedRounds.put(database, collector);
                }
            });
        }
        collectors = currentCollectors;
        if (!startedRounds.isEmpty()) {
            List<NodePins> pins = pinReader.readPins();
            trimLogs(startedRounds);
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

    private void trimLogs(Map<DatabaseRecord, Collector> rounds) {
        Ticker ticker = commitService.getEnvironment().ticker();
        long startNanos = ticker.read();
        var _ = rounds.entrySet().stream()
                .gather(Gatherers.mapConcurrent(
                        concurrentTrimCount, round -> runPhase(round.getKey(), round.getValue()::trimLog)))
                .toList();
        long durationNanos = ticker.read() - startNanos;
        if (durationNanos > TARGET_TRIM_DURATION.toNanos()) {
            concurrentTrimCount = Math.min(2 * concurrentTrimCount, MAX_CONCURRENT_TRIM_COUNT);
        } else if (durationNanos < TARGET_TRIM_DURATION.toNanos() / 2) {
            concurrentTrimCount = Math.max(concurrentTrimCount - 1, 1);
        }
    }

    private Collector createCollector(DatabaseRecord database) {
        return database.dropped()
                ? new DroppedDatabaseCollector(
                        database.id(),
                        commitService.getEnvironment(),
                        commitService.createStateLimit(database.id()),
                        retention)
                : new LiveDatabaseCollector(
                        commitService.getDatabase(database),
                        commitService.getEnvironment(),
                        retention,
                        () -> Math.ceilDiv(maxKeyCount, collectors.size()));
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
