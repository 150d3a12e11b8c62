package io.wharf.commit;

import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.Uninterruptibles;
import io.wharf.catalog.JsonObjects;
import io.wharf.commit.log.ManifestLog;
import io.wharf.commit.log.TransactionId;
import io.wharf.store.StoreUnavailableException;
import java.util.Optional;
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
        try {
            executor.execute(() -> {
                while (isServing() && !tryArchive(id)) {
                    Uninterruptibles.sleepUninterruptibly(node.getOptions().heartbeatInterval());
                }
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
        Optional<OutcomeResolver.Resolution> resolution =
                resolver.tryResolveOutcome(node.replicas().openReplica(databaseId), id);
        try {
            resolution.ifPresent(decided -> objects.writeValue(keyPrefix + id, decided.outcome()));
            return resolution.isPresent();
        } catch (StoreUnavailableException e) {
            LOG.debug("cannot store the outcome of transaction {} yet", id, e);
            return false;
        }
    }
}
