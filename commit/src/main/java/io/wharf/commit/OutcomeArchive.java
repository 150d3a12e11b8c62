package io.wharf.commit;

import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.Uninterruptibles;
import io.wharf.catalog.JsonObjects;
import io.wharf.commit.log.ManifestLog;
import io.wharf.commit.log.TransactionId;
import io.wharf.store.StoreUnavailableException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps deciding the transactions that this node reported as unknown, and stores each outcome as an object. The log is
 * trimmed within minutes, and a client may look a transaction up much later, on any node.
 */
final class OutcomeArchive {
    private static final Logger LOG = LoggerFactory.getLogger(OutcomeArchive.class);

    private final String databaseId;
    private final OwnerClient ownerClient;
    private final OutcomeResolver resolver;
    private final NodeServices node;
    private final JsonObjects objects;
    private final String keyPrefix;
    private final Executor executor;
    private final Set<TransactionId> pendingIds = ConcurrentHashMap.newKeySet();

    OutcomeArchive(String databaseId, OwnerClient ownerClient, OutcomeResolver resolver, NodeServices node) {
        this.ownerClient = ownerClient;
        this.databaseId = databaseId;
        this.resolver = resolver;
        this.node = node;
        this.objects = new JsonObjects(node.environment().store());
        this.keyPrefix = new ManifestLog(node.environment().store(), databaseId).getOutcomePrefix();
        this.executor = MoreExecutors.newSequentialExecutor(node.executor());
    }

    /** Works in the background, on one transaction at a time, until the node stops or the database is dropped. */
    void archiveWhenDecided(TransactionId id) {
        pendingIds.add(id);
        try {
            executor.execute(() -> {
                while (isServing() && pendingIds.contains(id) && !tryArchive(id)) {
                    // The log may be trimmed before the owner answers, so it is searched as it grows.
                    pendingIds.removeIf(this::tryArchiveCommit);
                    Uninterruptibles.sleepUninterruptibly(node.getOptions().heartbeatInterval());
                }
                pendingIds.remove(id);
            });
        } catch (RejectedExecutionException e) {
            LOG.debug("the node stopped before it could decide transaction {}", id, e);
        }
    }

    /** Returns the stored outcome, or unknown if there is none or storage is unavailable. */
    TransactionOutcome readOutcome(TransactionId id) {
        try {
            return objects.readValue(keyPrefix + id, TransactionOutcome.class).orElse(TransactionOutcome.UNKNOWN);
        } catch (StoreUnavailableException e) {
            return TransactionOutcome.UNKNOWN;
        }
    }

    private boolean isServing() {
        return !ownerClient.isDropped() && !node.executor().isShutdown();
    }

    private boolean tryArchive(TransactionId id) {
        return resolver.tryResolveOutcome(node.replicas().openReplica(databaseId), id)
                .or(() -> resolver.resolveThroughWatcher(databaseId, id))
                .filter(resolution -> tryStoreOutcome(id, resolution.outcome()))
                .isPresent();
    }

    private boolean tryArchiveCommit(TransactionId id) {
        return resolver.searchKnownVersions(node.replicas().openReplica(databaseId), id)
                                .outcome()
                        == TransactionOutcome.COMMITTED
                && tryStoreOutcome(id, TransactionOutcome.COMMITTED);
    }

    /** Returns false if storage is unavailable. An unknown outcome is not stored, since it would replace one that another node has found. */
    boolean tryStoreOutcome(TransactionId id, TransactionOutcome outcome) {
        try {
            if (outcome != TransactionOutcome.UNKNOWN) {
                objects.writeValue(keyPrefix + id, outcome);
            }
            return true;
        } catch (StoreUnavailableException e) {
            LOG.debug("cannot store the outcome of transaction {} yet", id, e);
            return false;
        }
    }
}
