package io.wharf.maintenance.compaction;

import io.wharf.catalog.DatabaseRecord;
import io.wharf.catalog.TaskAttempts;
import io.wharf.commit.CommitService;
import io.wharf.common.WharfException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Flushes and compacts the databases for which this node is responsible. One thread calls {@link #scheduleWork}. */
public final class Compactor implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Compactor.class);

    private final CommitService commitService;
    /** Flushes have their own threads, because a late flush makes the owner refuse writes. */
    private final RewritePool flushPool = new RewritePool("flush-", 2);

    private final RewritePool compactionPool = new RewritePool("compaction-", 1);
    private final RewritePool indexPool = new RewritePool("index-", 2);
    private final RewritePool materializationPool = new RewritePool("materialization-", 1);

    /** The merges of small runs need a permit beside a build and the merges of large ones. */
    private final RewritePool projectionPool = new RewritePool("projection-", 6);

    private final Map<String, DatabaseCompactor> compactors = new HashMap<>();

    private final RewriteFailures failures;
    private final TaskAttempts attempts;

    public Compactor(CommitService commitService, RewriteFailures failures) {
        this.failures = failures;
        this.commitService = commitService;
        this.attempts = commitService.getTaskAttempts();
    }

    /** Starts the tasks that are due in {@code databases}, given their {@code latestVersions} by name. */
    public void scheduleWork(List<DatabaseRecord> databases, Map<String, Long> latestVersions) {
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
                                        failures,
                                        attempts))
                        .scheduleWork(latestVersion);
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
    }
}
