package io.wharf.maintenance.collection;

import io.wharf.catalog.Catalog;
import io.wharf.commit.log.LogFollower;
import io.wharf.commit.log.LogHead;
import io.wharf.commit.log.LogRoot;
import io.wharf.commit.log.ManifestLog;
import io.wharf.commit.log.StateLimit;
import io.wharf.commit.node.CommitEnvironment;
import java.time.Duration;
import java.util.List;

/** Deletes a dropped database once no snapshot of it is open. Its root and fences stay, to stop any paused owner. */
final class DroppedDatabaseCollector implements Collector {
    private final String databaseId;
    private final CommitEnvironment environment;
    private final ManifestLog log;
    private final StateLimit stateLimit;
    private final long expiresAtNanos;

    DroppedDatabaseCollector(
            String databaseId, CommitEnvironment environment, StateLimit stateLimit, Duration retention) {
        this.stateLimit = stateLimit;
        this.databaseId = databaseId;
        this.environment = environment;
        this.log = new ManifestLog(environment.store(), databaseId);
        this.expiresAtNanos = environment.ticker().read() + retention.toNanos();
    }

    @Override
    public boolean isDue(long latestVersion) {
        return environment.ticker().read() - expiresAtNanos >= 0;
    }

    /** The node that ran DROP DATABASE may have died before it wrote the final fence. */
    @Override
    public void fixHorizon() {
        new LogFollower(log, environment.tableStorage(), stateLimit).appendFence(LogHead.DROPPED_EPOCH);
    }

    @Override
    public void deleteGarbage(PinSet pins) {
        if (!pins.isEmpty()) {
            return;
        }
        LogRoot root = log.updateRoot(LogRoot::markDropped);
        ObjectDeleter deleter = new ObjectDeleter(log);
        deleter.deleteEntries(root.trimmedVersion(), Long.MAX_VALUE);
        deleter.deleteObjects(deleter.listKeys(log.getDataPrefix()));
        deleter.deleteObjects(deleter.listKeys(log.getCheckpointPrefix()));
        deleter.deleteObjects(deleter.listKeys(log.getOutcomePrefix()));
        deleter.deleteObjects(deleter.listKeys(log.getCounterBoundPrefix()));
        deleter.deleteObjects(deleter.listKeys(log.getCounterPrefix()));
        deleter.deleteObjects(List.of(
                log.getTakeoverKey(), log.getLockTableKey(), log.getIcebergRegistryKey(), log.getRetentionKey()));
        new Catalog(environment.store()).updateTopology(topology -> topology.removeDatabase(databaseId));
    }
}
