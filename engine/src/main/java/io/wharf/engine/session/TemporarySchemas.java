package io.wharf.engine.session;

import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import io.wharf.catalog.Catalog;
import io.wharf.catalog.DatabaseRecord;
import io.wharf.catalog.NodeRecord;
import io.wharf.catalog.Topology;
import io.wharf.commit.CommitService;
import io.wharf.commit.Database;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.common.FatalErrors;
import io.wharf.common.WharfException;
import io.wharf.data.SchemaChange;
import io.wharf.engine.transaction.SessionDatabase;
import io.wharf.store.StoreUnavailableException;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.write.Workspace;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Names and drops the schemas that hold temporary tables. They are ordinary schemas, one for each session that needs
 * one. A name identifies its node and process, so that a database's owner can drop the schemas that a crash left behind.
 */
public final class TemporarySchemas implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(TemporarySchemas.class);
    private static final String NAME_PREFIX = "pg_temp_";
    private static final long SWEEP_INTERVAL_MILLIS = 500;

    /** How long the schemas of a node stay in each state. A running node that reaches storage registers again within the shortest. */
    private static final Map<NodeRecord.State, Duration> TIMEOUTS_BY_STATE =
            Map.of(NodeRecord.State.CRASHED, Duration.ofMillis(2500), NodeRecord.State.EVICTED, Duration.ofMinutes(10));

    private final Catalog catalog;
    private final CommitService commitService;
    private final String processPrefix;
    private final AtomicLong nextNumber = new AtomicLong();
    private final Set<String> liveNames = ConcurrentHashMap.newKeySet();

    /** The databases in which a session of this node could not drop its schema. */
    private final Set<String> pendingDatabaseIds = ConcurrentHashMap.newKeySet();

    /** When the sweeper first saw each record of the topology. Confined to its thread. */
    private Map<NodeRecord, Long> observedNanosByNode = Map.of();

    private final ScheduledExecutorService sweeper = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("temporary-schemas").daemon().factory());

    public TemporarySchemas(Catalog catalog, CommitService commitService) {
        this.catalog = catalog;
        this.commitService = commitService;
        this.processPrefix = formatProcessPrefix(commitService.getNode());
        var _ = sweeper.scheduleWithFixedDelay(
                FatalErrors.guardTask(this::sweepDatabases),
                SWEEP_INTERVAL_MILLIS,
                SWEEP_INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
        sweeper.shutdown();
    }

    String allocateName() {
        String name = processPrefix + nextNumber.incrementAndGet();
        liveNames.add(name);
        return name;
    }

    void releaseName(String name) {
        liveNames.remove(name);
    }

    /** Drops this process's temporary schemas in {@code database} whose names are not allocated. After a failure, a sweep does. */
    void dropReleasedSchemas(SessionDatabase database) {
        try (PinnedSnapshot pin = database.acquireSnapshot(false)) {
            Workspace workspace = createDrops(pin.getState(), this::isReleased);
            if (workspace.hasChanges()) {
                database.commitWorkspace(workspace, (_, newer) -> createDrops(newer, this::isReleased));
            }
        } catch (WharfException | StoreUnavailableException e) {
            pendingDatabaseIds.add(database.getDatabase().getId());
            throw e;
        }
    }

    private void sweepDatabases() {
        long nowNanos = commitService.getEnvironment().ticker().read();
        observedNanosByNode = Maps.toMap(
                commitService.getTopology().nodes().values(), node -> observedNanosByNode.getOrDefault(node, nowNanos));
        Set<String> ownedIds = commitService.getOwnedVersions().keySet();
        for (DatabaseRecord record : commitService.getTopology().getLiveDatabases()) {
            boolean isPending = pendingDatabaseIds.remove(record.id());
            try {
                if (isPending
                        || (ownedIds.contains(record.id())
                                && !listAbandonedSchemas(
                                                commitService
                                                        .getDatabase(record)
                                                        .peekState(),
                                                commitService.getTopology())
                                        .isEmpty())) {
                    dropAbandonedSchemas(commitService.getDatabase(record));
                }
            } catch (WharfException | StoreUnavailableException e) {
                LOGGER.debug("The abandoned temporary schemas of database {} remain", record.name(), e);
                pendingDatabaseIds.add(record.id());
            }
        }
    }

    private void dropAbandonedSchemas(Database database) {
        try (PinnedSnapshot pin = database.acquireSnapshot(0, true)) {
            // A topology that is read after the snapshot has the registration of each schema's process.
            Set<String> names = listAbandonedSchemas(pin.getState(), catalog.readTopology());
            database.commitTransaction(
                    createDrops(pin.getState(), names::contains), (_, newer) -> createDrops(newer, names::contains));
        }
    }

    /** An evicted process may be only cut off. Its sessions then end when they find their schemas missing. */
    private Set<String> listAbandonedSchemas(DatabaseState state, Topology topology) {
        List<String> names = state.getCatalog().getSchemaNames().stream()
                .filter(name -> name.startsWith(NAME_PREFIX))
                .toList();
        if (names.isEmpty()) {
            return Set.of();
        }
        Set<String> registeredPrefixes = topology.nodes().values().stream()
                .filter(node -> node.state() != NodeRecord.State.STOPPED && !hasTimedOut(node))
                .map(TemporarySchemas::formatProcessPrefix)
                .collect(Collectors.toSet());
        return names.stream()
                .filter(name ->
                        isReleased(name) || !registeredPrefixes.contains(name.substring(0, name.lastIndexOf('_') + 1)))
                .collect(Collectors.toSet());
    }

    private boolean hasTimedOut(NodeRecord node) {
        Duration timeout = TIMEOUTS_BY_STATE.get(node.state());
        long nowNanos = commitService.getEnvironment().ticker().read();
        return timeout != null && nowNanos - observedNanosByNode.getOrDefault(node, nowNanos) >= timeout.toNanos();
    }

    private boolean isReleased(String name) {
        return name.startsWith(processPrefix) && !liveNames.contains(name);
    }

    private static String formatProcessPrefix(NodeRecord node) {
        return NAME_PREFIX + Hashing.farmHashFingerprint64().hashUnencodedChars(node.getNodeId()) + "_"
                + Integer.toHexString(node.processToken()) + "_";
    }

    private static Workspace createDrops(DatabaseState state, Predicate<String> schemaFilter) {
        Set<String> schemaNames = state.getCatalog().getSchemaNames().stream()
                .filter(schemaFilter)
                .collect(Collectors.toSet());
        Workspace workspace = Workspace.begin(state);
        if (schemaNames.isEmpty()) {
            return workspace;
        }
        List<SchemaChange> changes = new ArrayList<>();
        state.getCatalog().getRelations().stream()
                .filter(relation -> schemaNames.contains(relation.schemaName()))
                .forEach(relation -> changes.add(new SchemaChange.DropRelation(relation.id())));
        schemaNames.forEach(name -> changes.add(new SchemaChange.DropSchema(name)));
        return workspace.applySchemaChanges(changes);
    }
}
