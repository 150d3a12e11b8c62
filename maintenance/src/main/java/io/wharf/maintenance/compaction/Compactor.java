package io.wharf.maintenance.compaction;

import io.wharf.catalog.DatabaseRecord;
import io.wharf.catalog.TaskAttempts;
import io.wharf.catalog.Topology;
import io.wharf.commit.CommitService;
import io.wharf.common.WharfException;
import io.wharf.table.merge.WorkShare;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Flushes and compacts the databases for which this node is responsible. One thread calls {@link #scheduleWork}. */
public final class Compactor implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Compactor.class);
    private static final long HEAP_BYTES_PER_WRITER = 256 << 20;

    private final CommitService commitService;
    /** Flushes have their own threads, because a late flush makes the owner refuse writes. */
    private final RewritePool flushPool;

    private final RewritePool compactionPool;
    private final RewritePool indexPool;
    private final RewritePool materializationPool;

    /** The merges of small runs need a permit beside a build and the merges of large ones. */
    private final RewritePool projectionPool;

    private final MergePool mergePool;
    private final Map<String, DatabaseCompactor> compactors = new ConcurrentHashMap<>();

    private final RewriteFailures failures;
    private final TaskAttempts attempts;

    public Compactor(CommitService commitService, RewriteFailures failures) {
        this.failures = failures;
        this.commitService = commitService;
        this.attempts = commitService.getTaskAttempts();
        int coreCount = Runtime.getRuntime().availableProcessors();
        // In any other group, clients' statements keep most of the cores.
        int maxCount = commitService.getNode().getGroupName().equals(Topology.MAINTENANCE_GROUP)
                ? (int) Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_WRITER, coreCount / 4, coreCount)
                : coreCount / 4;
        flushPool = new RewritePool("flush-", Math.max(2, Math.min(maxCount, coreCount / 2)));
        compactionPool = new RewritePool("compaction-", Math.max(1, Math.min(maxCount, coreCount / 2)));
        indexPool = new RewritePool("index-", Math.max(2, maxCount));
        materializationPool = new RewritePool("materialization-", Math.max(1, coreCount / 4));
        projectionPool = new RewritePool("projection-", Math.max(6, maxCount));
        // A task spends about a third of its time on its uploads.
        mergePool = new MergePool(
                Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_WRITER, 2, Math.max(2, maxCount * 3 / 2)));
    }

    /** Returns whether this node has a task that other nodes could share in the database {@code databaseId}. Thread-safe. */
    public boolean isBusy(String databaseId) {
        DatabaseCompactor compactor = compactors.get(databaseId);
        return compactor != null && compactor.isBusy();
    }

    /** Starts the tasks that are due in {@code databases}, given their {@code latestVersions} by name. {@code shares} has, by id, those that several nodes divide. */
    public void scheduleWork(
            List<DatabaseRecord> databases, Map<String, Long> latestVersions, Map<String, WorkShare> shares) {
        compactors.keySet().retainAll(databases.stream().map(DatabaseRecord::id).collect(Collectors.toSet()));
        for (DatabaseRecord database : databases) {
            Long latestVersion = latestVersions.get(database.name());
            if (latestVersion == null) {
                continue;
            }
            try {
                compactors
                        .computeIfAbsent(
                                database.id(),
                                _ -> new DatabaseCompactor(
                                        commitService.getDatabase(database),
                                        commitService.getEnvironment(),
                                        flushPool,
                                        compactionPool,
                                        indexPool,
                                        materializationPool,
                                        projectionPool,
                                        mergePool,
                                        failures,
                                        attempts))
                        .scheduleWork(latestVersion, shares.getOrDefault(database.id(), WorkShare.ALL));
            } catch (WharfException exception) {
                LOG.debug("cannot inspect database {}: {}", database.name(), exception.getMessage());
            }
        }
    }

    /** Abandons the running tasks. The garbage collector deletes their uploads. */
    @Override
    public void close() {
        flushPool.close();
        compactionPool.close();
        indexPool.close();
        materializationPool.close();
        projectionPool.close();
        mergePool.close();
    }
}
