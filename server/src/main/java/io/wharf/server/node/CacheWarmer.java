package io.wharf.server.node;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import io.wharf.catalog.DatabaseRecord;
import io.wharf.commit.CommitService;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.commit.replica.Prefetcher.FollowedTable;
import io.wharf.common.FatalErrors;
import io.wharf.executor.local.cache.ColumnCache;
import io.wharf.executor.local.cache.WorkingSet;
import io.wharf.store.ObjectStore;
import io.wharf.table.TableSnapshot;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records in the store what a node's queries use, so that a starting node of its group can load that before it serves. */
final class CacheWarmer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CacheWarmer.class);
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final String KEY_PREFIX = "catalog/cache-usage/";
    private static final int FORMAT_VERSION = 1;

    /** After a power loss of all machines, no node serves during this time. See journal/fault-testing.md. */
    private static final Duration WARMING_TIMEOUT = Duration.ofSeconds(3);

    private static final Duration PLANNED_WARMING_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration FINAL_SAVE_TIMEOUT = Duration.ofSeconds(1);
    private static final long SAVE_INTERVAL_SECONDS = 5;
    private static final int CONCURRENT_TABLE_COUNT = 8;

    /** The first query loads a smaller table in a few milliseconds. */
    private static final long MIN_ROW_COUNT = 100_000;

    /** A release without projections rejects the last field, and can run only while it is false. */
    record TableEntry(
            String databaseId,
            long tableId,
            boolean written,
            WorkingSet workingSet,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean readsProjections) {}

    record GroupUsage(int formatVersion, List<TableEntry> tables) {}

    private final CommitService commits;
    private final ColumnCache columns;
    private final QueryWarmer queries;
    private final String objectKey;
    private final ScheduledExecutorService saver = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("cache-usage").daemon().factory());

    /** Confined to the thread of {@link #saver}. */
    private List<TableEntry> savedTables = List.of();

    CacheWarmer(CommitService commits, ColumnCache columns, QueryWarmer queries) {
        this.queries = queries;
        this.commits = commits;
        this.columns = columns;
        objectKey = KEY_PREFIX + commits.getNode().getGroupName();
    }

    /** Loads what the group last used, and then starts to record. After a timeout, it returns and continues in the background. */
    void warmCaches() {
        awaitTask(
                CompletableFuture.runAsync(this::loadTables, saver),
                commits.isPlannedStart() ? PLANNED_WARMING_TIMEOUT : WARMING_TIMEOUT);
        var _ = saver.scheduleWithFixedDelay(
                FatalErrors.guardTask(this::saveUsage), SAVE_INTERVAL_SECONDS, SAVE_INTERVAL_SECONDS, TimeUnit.SECONDS);
    }

    @Override
    public void close() {
        awaitTask(CompletableFuture.runAsync(this::saveUsage, saver), FINAL_SAVE_TIMEOUT);
        saver.shutdown();
    }

    private static void awaitTask(CompletableFuture<Void> task, Duration timeout) {
        task.completeOnTimeout(null, timeout.toMillis(), TimeUnit.MILLISECONDS).join();
    }

    private void loadTables() {
        long startNanos = System.nanoTime();
        List<TableEntry> tables = readUsage();
        try (ExecutorService threads = Executors.newFixedThreadPool(
                CONCURRENT_TABLE_COUNT,
                Thread.ofPlatform().name("cache-warming-", 0).daemon().factory())) {
            tables.forEach(table -> threads.execute(() -> {
                loadTable(table);
                // The second pass loads the files that were committed during the first.
                loadTable(table);
            }));
        }
        try {
            // The loaded tables are not new usage. Saving them would lose which tables the group has written.
            savedTables = describeTables();
        } catch (RuntimeException exception) {
            LOG.debug("cannot describe the warmed tables", exception);
        }
        LOG.info(
                "warmed the caches of {} tables in {} ms",
                tables.size(),
                TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
    }

    private void loadTable(TableEntry entry) {
        DatabaseRecord database = commits.getTopology().databases().get(entry.databaseId);
        if (database == null || database.dropped()) {
            return;
        }
        try (PinnedSnapshot pinned = commits.getDatabase(database).acquireSnapshot(0, true)) {
            if (pinned.getState().getCatalog().findRelation(entry.tableId).isEmpty()) {
                return;
            }
            TableSnapshot table = pinned.getState().getTable(entry.tableId);
            if (entry.written || !entry.workingSet.lookupStructures().isEmpty()) {
                commits.getEnvironment().tableStorage().prefetchSparseKeyIndexes(table);
            }
            columns.getTable(entry.tableId).loadWorkingSet(table, entry.workingSet);
            if (entry.readsProjections && !columns.getTable(entry.tableId).hasProjectionQueries()) {
                long queryCount = ProjectionWarmup.listQueries(database.name(), table).stream()
                        .filter(queries::tryReplayQuery)
                        .count();
                LOG.info(
                        "ran {} queries on the projections of table {} of database {}",
                        queryCount,
                        entry.tableId,
                        database.name());
            }
        } catch (RuntimeException exception) {
            LOG.info("cannot warm table {} of database {}: {}", entry.tableId, database.name(), exception.toString());
        }
    }

    private List<TableEntry> readUsage() {
        try {
            Optional<ObjectStore.StoredObject> object =
                    commits.getEnvironment().store().getObject(objectKey);
            if (object.isPresent()) {
                GroupUsage usage = JSON.readValue(object.get().content().toByteArray(), GroupUsage.class);
                return usage.formatVersion == FORMAT_VERSION ? usage.tables : List.of();
            }
        } catch (IOException | RuntimeException exception) {
            LOG.info("cannot read object {}: {}", objectKey, exception.toString());
        }
        return List.of();
    }

    /** An idle node leaves the last record of a busy one. */
    private void saveUsage() {
        try {
            List<TableEntry> tables = describeTables();
            if (!tables.isEmpty() && !tables.equals(savedTables)) {
                commits.getEnvironment()
                        .store()
                        .putObject(
                                objectKey,
                                ByteString.copyFrom(JSON.writeValueAsBytes(new GroupUsage(FORMAT_VERSION, tables))));
                savedTables = tables;
            }
        } catch (IOException | RuntimeException exception) {
            LOG.debug("cannot write object {}", objectKey, exception);
        }
    }

    private List<TableEntry> describeTables() {
        List<TableEntry> tables = new ArrayList<>();
        for (FollowedTable table : commits.listFollowedTables()) {
            if (table.snapshot().getRowCount() >= MIN_ROW_COUNT) {
                long tableId = table.snapshot().getDefinition().id();
                WorkingSet workingSet = columns.getTable(tableId).describeWorkingSet(table.snapshot());
                boolean readsProjections = columns.getTable(tableId).hasProjectionQueries();
                if (table.written() || !workingSet.equals(WorkingSet.EMPTY) || readsProjections) {
                    tables.add(
                            new TableEntry(table.databaseId(), tableId, table.written(), workingSet, readsProjections));
                }
            }
        }
        return tables;
    }
}
