package io.wharf.engine.access;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.catalog.AccessPolicy;
import io.wharf.catalog.PendingPolicy;
import io.wharf.commit.Database;
import io.wharf.common.Cancellation;
import io.wharf.store.StoreUnavailableException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's copy of the cluster's {@link AccessPolicy}. It is read on demand, and a
 * busy node refreshes it in the background before it expires. Thread-safe.
 */
public final class PolicyCache implements PolicyStore {
    private static final Logger LOGGER = LoggerFactory.getLogger(PolicyCache.class);
    private static final long BACKGROUND_REFRESH_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** Below the 5 s within which a revocation takes effect on every node. */
    private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(4);

    private record Copy(AccessPolicy policy, long requestNanos) {}

    private final PolicyCommitter committer;
    private final AtomicBoolean refreshing = new AtomicBoolean();
    private final ReentrantLock readLock = new ReentrantLock();
    private volatile Copy copy = new Copy(AccessPolicy.EMPTY, System.nanoTime() - MAX_AGE_NANOS);

    public PolicyCache(PolicyCommitter committer) {
        this.committer = committer;
    }

    @Override
    public AccessPolicy getPolicy() {
        Copy current = copy;
        long nowNanos = System.nanoTime();
        long ageNanos = nowNanos - current.requestNanos();
        if (ageNanos >= MAX_AGE_NANOS) {
            return readPolicySince(nowNanos - BACKGROUND_REFRESH_AGE_NANOS);
        }
        if (ageNanos >= BACKGROUND_REFRESH_AGE_NANOS) {
            requestRefresh();
        }
        return current.policy();
    }

    /** Returns the last policy that was read, however old. It does not block. */
    public AccessPolicy peekPolicy() {
        return copy.policy();
    }

    /** Starts a read, which also finishes the changes that a failed node has left pending or unapplied. It does not block. */
    public void requestRefresh() {
        if (!refreshing.get() && refreshing.compareAndSet(false, true)) {
            Thread.startVirtualThread(this::refreshInBackground);
        }
    }

    /** Concurrent callers share one request. */
    @Override
    @CanIgnoreReturnValue
    public AccessPolicy readCurrentPolicy() {
        return readPolicySince(System.nanoTime());
    }

    @Override
    public void updatePolicy(UnaryOperator<AccessPolicy> update) {
        committer.updatePolicy(update);
        var _ = Cancellation.runUncancellably(this::readCurrentPolicy);
    }

    /** See {@link PolicyCommitter#preparePolicy}. */
    public PendingPolicy preparePolicy(Database database, UnaryOperator<AccessPolicy> update) {
        return committer.preparePolicy(database, update);
    }

    /** Applies or discards {@code pending}. Later reads of this store reflect that. */
    public void finishPolicy(PendingPolicy pending, boolean committed) {
        committer.finishPolicy(pending, committed);
        readCurrentPolicy();
    }

    /** Writes the committed settings of {@code databaseIds} to the topology and their log roots, unless another node has. */
    public void applySettings(Set<String> databaseIds) {
        committer.applySettings(databaseIds);
    }

    /** Another thread reads, so that the caller's statement can be cancelled meanwhile. */
    private AccessPolicy readPolicySince(long minRequestNanos) {
        return Cancellation.awaitCancellably(
                CompletableFuture.supplyAsync(() -> refreshCopy(minRequestNanos), Thread::startVirtualThread));
    }

    private AccessPolicy refreshCopy(long minRequestNanos) {
        readLock.lock();
        try {
            if (copy.requestNanos() - minRequestNanos < 0) {
                long requestNanos = System.nanoTime();
                AccessPolicy policy = committer.readPolicy();
                copy = new Copy(policy.equals(copy.policy()) ? copy.policy() : policy, requestNanos);
            }
            return copy.policy();
        } finally {
            readLock.unlock();
        }
    }

    private void refreshInBackground() {
        try {
            readCurrentPolicy();
        } catch (StoreUnavailableException e) {
            LOGGER.debug("The access policy could not be refreshed", e);
        } finally {
            refreshing.set(false);
        }
    }
}
