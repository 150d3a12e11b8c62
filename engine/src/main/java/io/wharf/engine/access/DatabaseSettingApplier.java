package io.wharf.engine.access;

import io.wharf.catalog.Catalog;
import io.wharf.catalog.DatabaseRecord;
import io.wharf.catalog.DatabaseSetting;
import io.wharf.commit.CommitService;
import io.wharf.commit.log.ManifestLog;
import io.wharf.common.WharfException;
import io.wharf.store.StoreUnavailableException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves committed {@link DatabaseSetting}s from the access policy to the topology and the log roots, in commit order for each
 * database. Any number of nodes may do so at once. Thread-safe.
 */
final class DatabaseSettingApplier {
    private static final Logger LOGGER = LoggerFactory.getLogger(DatabaseSettingApplier.class);
    private static final long RECOVERY_WAIT_MILLIS = 250;

    private final Catalog catalog;
    private final CommitService commitService;
    private CompletableFuture<?> recovery = CompletableFuture.completedFuture(null);

    DatabaseSettingApplier(Catalog catalog, CommitService commitService) {
        this.catalog = catalog;
        this.commitService = commitService;
    }

    /** Applies the settings of the matching databases. One database's error is thrown after the others have theirs. */
    void applySettings(Predicate<String> databaseIdFilter) {
        Map<String, RuntimeException> errorsByDatabaseId = new LinkedHashMap<>();
        for (DatabaseSetting setting : catalog.readAccessPolicy().unappliedSettings()) {
            if (databaseIdFilter.test(setting.databaseId()) && !errorsByDatabaseId.containsKey(setting.databaseId())) {
                try {
                    writeSetting(setting);
                    catalog.updateAccessPolicy(policy -> policy.removeSetting(setting));
                } catch (WharfException | StoreUnavailableException e) {
                    errorsByDatabaseId.put(setting.databaseId(), e);
                }
            }
        }
        if (!errorsByDatabaseId.isEmpty()) {
            throw errorsByDatabaseId.values().iterator().next();
        }
    }

    /** Applies all settings in the background. The wait is bounded, so that an unwritable root stops no reader of the policy. */
    void recoverSettings() {
        startRecovery()
                .completeOnTimeout(null, RECOVERY_WAIT_MILLIS, TimeUnit.MILLISECONDS)
                .join();
    }

    /** Returns a completed future if an earlier recovery is still running. */
    private synchronized CompletableFuture<?> startRecovery() {
        if (!recovery.isDone()) {
            return CompletableFuture.completedFuture(null);
        }
        recovery = CompletableFuture.runAsync(() -> applySettings(_ -> true), Thread::startVirtualThread)
                .exceptionally(error -> {
                    LOGGER.warn("A committed setting of a database is not applied yet: {}", error.getMessage());
                    return null;
                });
        return recovery.copy();
    }

    /**
     * Each conditional write checks, after its read, that {@code setting} is unapplied. Another node that applies it later
     * changes the object, so a delayed write cannot replace a later setting.
     */
    private void writeSetting(DatabaseSetting setting) {
        String groupName = setting.ownerGroup();
        DatabaseRecord database = catalog.readTopology().databases().get(setting.databaseId());
        if (database == null || database.dropped()) {
            return;
        }
        if (groupName == null) {
            new ManifestLog(commitService.getEnvironment().store(), database.id())
                    .updateRoot(root -> isUnapplied(setting) ? root.withRetention(setting.getRetention()) : root);
        } else {
            catalog.updateTopology(topology -> isUnapplied(setting)
                    ? topology.updateDatabases(
                            record -> record.id().equals(database.id()), record -> record.withPreferredGroup(groupName))
                    : topology);
        }
    }

    private boolean isUnapplied(DatabaseSetting setting) {
        return catalog.readAccessPolicy().unappliedSettings().contains(setting);
    }
}
