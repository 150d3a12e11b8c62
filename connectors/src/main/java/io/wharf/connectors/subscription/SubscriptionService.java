package io.wharf.connectors.subscription;

import io.wharf.catalog.Catalog;
import io.wharf.catalog.DatabaseRecord;
import io.wharf.commit.CommitService;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.common.Cancellation;
import io.wharf.common.FatalErrors;
import io.wharf.common.WharfException;
import io.wharf.data.SchemaCatalog;
import io.wharf.engine.access.Visibility;
import io.wharf.engine.api.SqlService;
import io.wharf.engine.api.SubscriptionHandler;
import io.wharf.sql.command.SubscriptionCommand;
import io.wharf.store.StoreUnavailableException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the enabled subscriptions of the databases that this node owns, and serves the statements and system tables of all. */
public final class SubscriptionService implements SubscriptionHandler, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SubscriptionService.class);
    private static final long CHECK_INTERVAL_MILLIS = 200;

    private static final long ERROR_CHECK_INTERVAL_SECONDS = 5;

    /** A subscription whose last attempt has failed. */
    public record StoppedSubscription(String databaseId, String name) {}

    private record WorkerKey(String databaseId, String databaseName, SubscriptionStore.Entry entry) {}

    /** The subscriptions of a database when the table of their definitions had {@code changeCount}. */
    private record Definitions(long changeCount, List<WorkerKey> keys) {}

    private final SqlService engine;
    private final Catalog catalog;
    private final CommitService commits;
    private final String clusterId;
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("subscriptions").daemon().factory());
    private final Map<String, Definitions> definitionsByDatabaseId = new HashMap<>();
    private final Map<WorkerKey, SubscriptionWorker> workers = new ConcurrentHashMap<>();
    private volatile List<StoppedSubscription> stoppedSubscriptions = List.of();

    /** {@code clusterId} differs between a cluster and its restored copies. */
    public SubscriptionService(SqlService engine, Catalog catalog, CommitService commits, String clusterId) {
        this.engine = engine;
        this.catalog = catalog;
        this.commits = commits;
        this.clusterId = clusterId;
        var _ = timer.scheduleWithFixedDelay(
                FatalErrors.guardTask(this::updateWorkers),
                CHECK_INTERVAL_MILLIS,
                CHECK_INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS);
        var _ = timer.scheduleWithFixedDelay(
                FatalErrors.guardTask(this::findStoppedSubscriptions),
                ERROR_CHECK_INTERVAL_SECONDS,
                ERROR_CHECK_INTERVAL_SECONDS,
                TimeUnit.SECONDS);
    }

    /** Returns those of the databases that this node owns, as of a few seconds ago. It does not block. */
    public List<StoppedSubscription> getStoppedSubscriptions() {
        return stoppedSubscriptions;
    }

    private void findStoppedSubscriptions() {
        List<StoppedSubscription> stopped = new ArrayList<>();
        for (DatabaseRecord database : commits.getTopology().getLiveDatabases()) {
            if (!definitionsByDatabaseId.containsKey(database.id())) {
                continue;
            }
            try (LocalSession session = openSession(database.name(), "")) {
                SubscriptionStore store = new SubscriptionStore(session);
                for (SubscriptionStore.Entry entry : store.listEntries()) {
                    store.findProgress(entry.id())
                            .filter(progress -> !progress.lastError().isEmpty())
                            .ifPresent(_ -> stopped.add(new StoppedSubscription(
                                    database.id(), entry.definition().name())));
                }
            } catch (WharfException | StoreUnavailableException error) {
                LOG.debug("cannot read the subscriptions of database {}", database.id(), error);
            }
        }
        stoppedSubscriptions = List.copyOf(stopped);
    }

    @Override
    public void executeCommand(
            SubscriptionCommand command,
            String databaseName,
            String userName,
            Cancellation cancellation,
            Consumer<String> notices) {
        try (LocalSession session = openSession(databaseName, userName)) {
            new SubscriptionCommands(command, session, clusterId, cancellation).executeCommand(userName, notices);
        } catch (SQLException error) {
            throw SubscriptionCommands.translateError(error);
        }
    }

    @Override
    public List<Map<String, Object>> listRows(
            String tableName, String databaseName, SchemaCatalog schema, boolean showsSecrets) {
        List<Map<String, Object>> rows = new ArrayList<>();
        if (SubscriptionStore.findDefinitionTable(schema).isEmpty()) {
            return rows;
        }
        try (LocalSession session = openSession(databaseName, "")) {
            SubscriptionStore store = new SubscriptionStore(session);
            for (SubscriptionStore.Entry entry : store.listEntries()) {
                store.findProgress(entry.id())
                        .map(progress -> new SubscriptionViews(entry, progress, showsSecrets))
                        .ifPresent(views -> rows.addAll(
                                tableName.equals("pg_subscription_rel")
                                        ? views.describeTables(schema)
                                        : List.of(views.describeSubscription(
                                                commits.openDatabase(databaseName), clusterId))));
            }
        }
        return rows;
    }

    /** Returns the rows of {@code pg_stat_subscription} of the databases that {@code visibility} shows. */
    public List<Map<String, Object>> listAllSubscriptions(Visibility visibility) {
        return commits.getTopology().getLiveDatabases().stream()
                .filter(visibility::showsDatabase)
                .flatMap(database -> {
                    try (PinnedSnapshot snapshot = commits.getDatabase(database).acquireSnapshot(0, false)) {
                        return listRows(
                                "pg_stat_subscription",
                                database.name(),
                                snapshot.getState().getCatalog(),
                                visibility.viewer().isSuperuser())
                                .stream();
                    }
                })
                .toList();
    }

    private LocalSession openSession(String databaseName, String preferredName) {
        return new LocalSession(engine, catalog::readAccessPolicy, preferredName, databaseName);
    }

    private void updateWorkers() {
        Set<String> ownedIds = commits.getOwnedVersions().keySet();
        definitionsByDatabaseId.keySet().retainAll(ownedIds);
        for (String databaseId : ownedIds) {
            try {
                definitionsByDatabaseId.compute(databaseId, this::refreshDefinitions);
            } catch (WharfException | StoreUnavailableException error) {
                LOG.debug("cannot read the subscriptions of database {}", databaseId, error);
            }
        }
        Set<WorkerKey> keys = definitionsByDatabaseId.values().stream()
                .flatMap(definitions -> definitions.keys().stream())
                .collect(Collectors.toSet());
        workers.forEach((key, worker) -> {
            if (!keys.contains(key) && workers.remove(key, worker)) {
                worker.stopWorker();
            }
        });
        keys.forEach(key -> workers.computeIfAbsent(key, this::startWorker));
    }

    /** Each revision is a task of its own, so ALTER SUBSCRIPTION ends a suspension. */
    private SubscriptionWorker startWorker(WorkerKey key) {
        SubscriptionStore.Entry entry = key.entry();
        return new SubscriptionWorker(
                entry,
                () -> openSession(key.databaseName(), entry.definition().ownerName()),
                task -> commits.getTaskAttempts()
                        .runTask(
                                "%s/subscription-%d-%d".formatted(key.databaseId(), entry.id(), entry.revision()),
                                "subscription %s in database %s"
                                        .formatted(entry.definition().name(), key.databaseName()),
                                task));
    }

    private @Nullable Definitions refreshDefinitions(String databaseId, @Nullable Definitions known) {
        DatabaseRecord database = commits.getTopology().databases().get(databaseId);
        Long changeCount = commits.findFollowedState(databaseId)
                .flatMap(state -> SubscriptionStore.findDefinitionTable(state.getCatalog())
                        .map(table -> state.getTableState(table.id()).getChangeCount()))
                .orElse(null);
        if (changeCount == null || database == null || database.dropped()) {
            return null;
        } else if (known != null && known.changeCount() == changeCount) {
            return known;
        }
        try (LocalSession session = openSession(database.name(), "")) {
            SubscriptionStore store = new SubscriptionStore(session);
            store.upgradeTables();
            return new Definitions(
                    changeCount,
                    store.listEntries().stream()
                            .filter(entry -> entry.definition().runsIn(clusterId)
                                    && !entry.definition().hasUnresolvedTable())
                            .map(entry -> new WorkerKey(databaseId, database.name(), entry))
                            .toList());
        }
    }

    @Override
    public void close() {
        timer.shutdownNow();
        workers.values().forEach(SubscriptionWorker::stopWorker);
    }
}
