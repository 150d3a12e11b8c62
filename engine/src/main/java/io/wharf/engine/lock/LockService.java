package io.wharf.engine.lock;

import io.wharf.catalog.Catalog;
import io.wharf.catalog.NodeRecord;
import io.wharf.catalog.Topology;
import io.wharf.commit.CommitService;
import io.wharf.commit.Database;
import io.wharf.common.FatalErrors;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** The locks of one node's sessions. It repairs failed releases, and ends the sessions whose locks an eviction has voided. Thread-safe. */
public final class LockService implements AutoCloseable {
    private static final long CHECK_INTERVAL_MILLIS = 250;

    private final Catalog catalog;
    private final CommitService commits;
    private final Map<String, DatabaseLocks> locksByDatabaseId = new ConcurrentHashMap<>();
    private final Set<SessionLocks> holdingSessions = ConcurrentHashMap.newKeySet();
    private final ScheduledExecutorService scheduler = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("lock-checks").daemon().factory());

    public LockService(Catalog catalog, CommitService commits) {
        this.catalog = catalog;
        this.commits = commits;
        var _ = scheduler.scheduleWithFixedDelay(
                FatalErrors.guardTask(this::checkLocks),
                CHECK_INTERVAL_MILLIS,
                CHECK_INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS);
    }

    DatabaseLocks getDatabaseLocks(Database database) {
        return locksByDatabaseId.computeIfAbsent(database.getId(), _ -> new DatabaseLocks(catalog, commits, database));
    }

    /** Call it before the first lock of {@code session}. */
    LockTable.Holder registerSession(SessionLocks session, int processId) {
        holdingSessions.add(session);
        NodeRecord node = commits.getNode();
        return new LockTable.Holder(node.getNodeId(), node.incarnation(), processId);
    }

    void unregisterSession(SessionLocks session) {
        holdingSessions.remove(session);
    }

    Topology readTopology() {
        return catalog.refreshTopology(commits.getTopology());
    }

    private void checkLocks() {
        holdingSessions.forEach(session -> session.terminateIfEvicted(commits.getTopology()));
        locksByDatabaseId
                .keySet()
                .removeIf(id -> !commits.getTopology().databases().containsKey(id));
        locksByDatabaseId.values().forEach(DatabaseLocks::repairTable);
    }

    @Override
    public void close() {
        scheduler.shutdown();
    }
}
