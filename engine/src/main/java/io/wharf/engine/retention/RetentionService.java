package io.wharf.engine.retention;

import io.wharf.catalog.DatabaseRecord;
import io.wharf.commit.CommitService;
import io.wharf.common.FatalErrors;
import io.wharf.common.WharfException;
import io.wharf.engine.api.SqlService;
import io.wharf.store.StoreUnavailableException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Enforces the declared retention in the databases that this node maintains. Two nodes that both do so for a while only repeat a DELETE. */
public final class RetentionService implements AutoCloseable {
    /** The time from a declaration to its first delete, in which a user can correct it. */
    public static final Duration START_DELAY = Duration.ofMinutes(1);

    private static final Logger LOG = LoggerFactory.getLogger(RetentionService.class);
    private static final int THREAD_COUNT = 2;
    private static final int INSPECTIONS_PER_START_DELAY = 60;

    private final SqlService engine;
    private final CommitService commits;
    private final Supplier<List<DatabaseRecord>> databases;
    private final Duration startDelay;
    private final Map<String, DatabaseRetention> retentionsByDatabaseId = new HashMap<>();
    private final Set<String> busyDatabaseIds = ConcurrentHashMap.newKeySet();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("retention").daemon().factory());
    private final ExecutorService workers = Executors.newFixedThreadPool(
            THREAD_COUNT, Thread.ofPlatform().name("retention-", 0).daemon().factory());

    /** {@code startDelay} is also the shortest interval of the steps. */
    public RetentionService(
            SqlService engine, CommitService commits, Supplier<List<DatabaseRecord>> databases, Duration startDelay) {
        this.engine = engine;
        this.commits = commits;
        this.databases = databases;
        this.startDelay = startDelay;
        long intervalNanos = startDelay.toNanos() / INSPECTIONS_PER_START_DELAY;
        var _ = timer.scheduleWithFixedDelay(
                FatalErrors.guardTask(this::scheduleDatabases), intervalNanos, intervalNanos, TimeUnit.NANOSECONDS);
    }

    private void scheduleDatabases() {
        List<DatabaseRecord> records = databases.get();
        retentionsByDatabaseId
                .keySet()
                .retainAll(Set.copyOf(records.stream().map(DatabaseRecord::id).toList()));
        for (DatabaseRecord record : records) {
            DatabaseRetention retention = retentionsByDatabaseId.computeIfAbsent(
                    record.id(), _ -> new DatabaseRetention(engine, commits, record, startDelay));
            if (!busyDatabaseIds.contains(record.id()) && retention.isDue() && !workers.isShutdown()) {
                busyDatabaseIds.add(record.id());
                workers.execute(FatalErrors.guardTask(() -> runDueSteps(record, retention)));
            }
        }
    }

    private void runDueSteps(DatabaseRecord record, DatabaseRetention retention) {
        try {
            retention.runDueSteps();
        } catch (WharfException | StoreUnavailableException error) {
            LOG.debug("the retention of database {} waits: {}", record.name(), error.getMessage());
        } finally {
            busyDatabaseIds.remove(record.id());
        }
    }

    @Override
    public void close() {
        timer.shutdownNow();
        workers.shutdownNow();
    }
}
