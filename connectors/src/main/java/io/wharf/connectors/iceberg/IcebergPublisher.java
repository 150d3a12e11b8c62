package io.wharf.connectors.iceberg;

import io.wharf.catalog.DatabaseRecord;
import io.wharf.commit.CommitService;
import io.wharf.commit.log.IcebergRegistry;
import io.wharf.commit.log.IcebergRegistry.Publication;
import io.wharf.commit.log.ManifestLog;
import io.wharf.common.FatalErrors;
import io.wharf.common.WharfException;
import io.wharf.common.memory.MemoryAccount;
import io.wharf.common.memory.MemoryPool;
import io.wharf.common.memory.MemoryUse;
import io.wharf.store.StoreUnavailableException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Periodically publishes the Iceberg tables of the databases that this node maintains. */
public final class IcebergPublisher implements AutoCloseable {
    static final int THREAD_COUNT = 2;

    private static final Logger LOG = LoggerFactory.getLogger(IcebergPublisher.class);
    private static final long MAX_INTERVAL_SECONDS = 15;

    /** Readers hold no pins, so a superseded snapshot stays for this many times the retention of replaced files. */
    private static final int RETENTION_FACTOR = 15;

    private final CommitService commits;
    private final Supplier<List<DatabaseRecord>> databases;
    private final Duration snapshotRetention;
    private final MemoryAccount account = MemoryPool.HEAP.openAccount(MemoryUse.ICEBERG_COPIES);
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("iceberg").daemon().factory());
    private final ExecutorService workers = Executors.newFixedThreadPool(
            THREAD_COUNT, Thread.ofPlatform().name("iceberg-", 0).daemon().factory());

    /** The database and table ids of the attempts that are queued or running. */
    private final Set<Map.Entry<String, Long>> busyTables = ConcurrentHashMap.newKeySet();

    public IcebergPublisher(CommitService commits, Supplier<List<DatabaseRecord>> databases, Duration fileRetention) {
        this.commits = commits;
        this.databases = databases;
        snapshotRetention = fileRetention.multipliedBy(RETENTION_FACTOR);
        long intervalSeconds = Math.clamp(fileRetention.toSeconds(), 1, MAX_INTERVAL_SECONDS);
        var _ = timer.scheduleWithFixedDelay(
                FatalErrors.guardTask(this::scheduleTables), intervalSeconds, intervalSeconds, TimeUnit.SECONDS);
    }

    private void scheduleTables() {
        for (DatabaseRecord database : databases.get()) {
            IcebergRegistry registry =
                    new IcebergRegistry(new ManifestLog(commits.getEnvironment().store(), database.id()));
            try {
                registry.readPublications().forEach((tableId, publication) -> {
                    if (busyTables.add(Map.entry(database.id(), tableId))) {
                        workers.execute(() -> publishTable(database, registry, tableId, publication));
                    }
                });
            } catch (WharfException | StoreUnavailableException | RejectedExecutionException error) {
                LOG.debug("cannot schedule the Iceberg tables of database {}", database.name(), error);
            }
        }
    }

    private void publishTable(DatabaseRecord database, IcebergRegistry registry, long tableId, Publication previous) {
        try {
            new TablePublisher(commits.getDatabase(database), commits.getEnvironment(), snapshotRetention, account)
                    .publishTable(tableId, previous);
        } catch (RuntimeException error) {
            LOG.warn("cannot publish table {} of database {} for Iceberg readers", tableId, database.name(), error);
            try {
                registry.replacePublication(
                        tableId,
                        previous,
                        new Publication(
                                previous.enabled(),
                                previous.inventoryKey(),
                                previous.metadataKey(),
                                previous.currentMicros(),
                                error.getMessage()));
            } catch (WharfException | StoreUnavailableException secondError) {
                LOG.debug("cannot record the error", secondError);
            }
        } finally {
            busyTables.remove(Map.entry(database.id(), tableId));
        }
    }

    @Override
    public void close() {
        timer.shutdownNow();
        workers.shutdownNow();
    }
}
