package io.wharf.engine.access;

import com.google.common.util.concurrent.Uninterruptibles;
import io.wharf.catalog.AccessPolicy;
import io.wharf.catalog.Catalog;
import io.wharf.catalog.PendingPolicy;
import io.wharf.commit.CommitService;
import io.wharf.commit.Database;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.common.Cancellation;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SchemaChange;
import io.wharf.store.StoreUnavailableException;
import io.wharf.table.write.Workspace;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads and changes the stored {@link AccessPolicy}. A transaction that also changes its database commits in two phases,
 * through a {@link PendingPolicy}, and any node finishes the second phase after a failure. Thread-safe.
 */
public final class PolicyCommitter {
    private static final Logger LOGGER = LoggerFactory.getLogger(PolicyCommitter.class);

    /** A change of the policy aborts a pending one that has stayed undecided for this long. */
    private static final Duration CONTENDED_TIMEOUT = Duration.ofSeconds(5);

    private static final Duration ABANDONED_TIMEOUT = Duration.ofMinutes(10);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    private enum Outcome {
        UNDECIDED,
        COMMITTED,
        ABORTED
    }

    private record Observation(String pendingId, long firstSeenNanos) {}

    private final Catalog catalog;
    private final CommitService commitService;
    private final DatabaseSettingApplier settingApplier;
    private final MembershipTimes membershipTimes;
    private volatile @Nullable Observation undecidedPolicy;

    public PolicyCommitter(Catalog catalog, CommitService commitService) {
        this.catalog = catalog;
        this.commitService = commitService;
        this.settingApplier = new DatabaseSettingApplier(catalog, commitService);
        this.membershipTimes = new MembershipTimes(commitService);
    }

    /** Returns the policy in effect. A pending one is unacknowledged, so it may be omitted if its database is unreadable. */
    AccessPolicy readPolicy() {
        AccessPolicy policy = readDecidedPolicy();
        if (!policy.unappliedSettings().isEmpty()) {
            settingApplier.recoverSettings();
        }
        return policy;
    }

    void applySettings(Set<String> databaseIds) {
        settingApplier.applySettings(databaseIds::contains);
    }

    private AccessPolicy readDecidedPolicy() {
        AccessPolicy stored = catalog.readAccessPolicy();
        PendingPolicy pending = stored.pendingPolicy();
        if (pending == null) {
            undecidedPolicy = null;
            return stored;
        }
        Outcome outcome = Outcome.UNDECIDED;
        try {
            outcome = readOutcome(pending);
            resolvePending(pending, outcome, ABANDONED_TIMEOUT);
        } catch (WharfException | StoreUnavailableException e) {
            LOGGER.debug("The pending policy {} remains", pending.id(), e);
        }
        return outcome == Outcome.COMMITTED ? pending.applyToPolicy(stored) : stored.withPendingPolicy(null);
    }

    /** See {@link PolicyStore#updatePolicy}. */
    void updatePolicy(UnaryOperator<AccessPolicy> update) {
        var _ = updateExclusively(
                null,
                policy -> membershipTimes.startMemberships(
                        membershipTimes.markNewMemberships(policy, update.apply(policy))));
    }

    /** Stores the result of {@code update} as a pending policy of {@code database}. After any failure, it never takes effect. */
    PendingPolicy preparePolicy(Database database, UnaryOperator<AccessPolicy> update) {
        String id = UUID.randomUUID().toString();
        return Objects.requireNonNull(updateExclusively(
                id,
                policy -> policy.withPendingPolicy(new PendingPolicy(
                        id,
                        database.getId(),
                        readDecisionId(database),
                        membershipTimes
                                .markNewMemberships(policy, update.apply(policy.withSettings(List.of())))
                                .recordChange(id)))));
    }

    /** Applies or discards {@code pending}, unless another node has. */
    void finishPolicy(PendingPolicy pending, boolean committed) {
        catalog.updateAccessPolicy(stored -> {
            PendingPolicy current = stored.pendingPolicy();
            if (current == null
                    || !current.id().equals(pending.id())
                    || !Objects.equals(current.previousDecisionId(), pending.previousDecisionId())) {
                return stored;
            }
            return committed
                    ? membershipTimes.startMemberships(pending.applyToPolicy(stored))
                    : stored.withPendingPolicy(null);
        });
    }

    /**
     * Applies {@code update} once no policy is pending, and returns the pending policy {@code ownId} if it has added that.
     * A cancellation ends the wait unless a write was attempted, which storage may have applied.
     */
    private @Nullable PendingPolicy updateExclusively(@Nullable String ownId, UnaryOperator<AccessPolicy> update) {
        AtomicBoolean hasAttemptedWrite = new AtomicBoolean();
        while (true) {
            AtomicReference<@Nullable PendingPolicy> result = new AtomicReference<>();
            catalog.updateAccessPolicy(stored -> {
                hasAttemptedWrite.compareAndSet(false, stored.pendingPolicy() == null);
                AccessPolicy updated = stored.pendingPolicy() == null ? update.apply(stored) : stored;
                result.set(updated.pendingPolicy());
                return updated;
            });
            PendingPolicy pending = result.get();
            if (pending == null || pending.id().equals(ownId)) {
                return pending;
            }
            Supplier<Boolean> wait = () -> {
                resolvePending(pending, readOutcome(pending), CONTENDED_TIMEOUT);
                Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
                return true;
            };
            // A pending policy takes effect only with its transaction, so its write is no commit.
            var _ = (hasAttemptedWrite.get() && ownId == null)
                    ? Cancellation.runUncancellably(wait)
                    : Cancellation.callCancellably(wait);
        }
    }

    /** Finishes a decided policy, or aborts one that this node has seen undecided for {@code timeout}. */
    private void resolvePending(PendingPolicy pending, Outcome outcome, Duration timeout) {
        Observation observation = undecidedPolicy;
        long nowNanos = commitService.getEnvironment().ticker().read();
        if (outcome != Outcome.UNDECIDED) {
            finishPolicy(pending, outcome == Outcome.COMMITTED);
        } else if (observation == null || !observation.pendingId.equals(pending.id())) {
            undecidedPolicy = new Observation(pending.id(), nowNanos);
        } else if (nowNanos - observation.firstSeenNanos >= timeout.toNanos()) {
            findDatabase(pending).ifPresent(database -> abortPolicy(pending, database));
        }
    }

    private static void abortPolicy(PendingPolicy pending, Database database) {
        SchemaChange decision = pending.createDecision(UUID.randomUUID().toString());
        try (PinnedSnapshot pin = database.acquireSnapshot(0, true)) {
            database.commitTransaction(
                    Workspace.begin(pin.getState()).applySchemaChanges(List.of(decision)), Workspace::rebase);
        } catch (WharfException e) {
            if (e.getSqlState() != SqlState.SERIALIZATION_FAILURE) {
                throw new WharfException(
                        SqlState.CANNOT_CONNECT_NOW,
                        "an earlier change of roles waits for database \"%s\": %s"
                                .formatted(database.getName(), e.getMessage()),
                        e);
            }
        }
    }

    private Outcome readOutcome(PendingPolicy pending) {
        Optional<Database> database = findDatabase(pending);
        if (database.isEmpty()) {
            return Outcome.ABORTED;
        }
        String decisionId = readDecisionId(database.get());
        if (pending.id().equals(decisionId)) {
            return Outcome.COMMITTED;
        }
        return Objects.equals(decisionId, pending.previousDecisionId()) ? Outcome.UNDECIDED : Outcome.ABORTED;
    }

    private Optional<Database> findDatabase(PendingPolicy pending) {
        return Optional.ofNullable(catalog.readTopology().databases().get(pending.databaseId()))
                .filter(record -> !record.dropped())
                .map(commitService::getDatabase);
    }

    private static @Nullable String readDecisionId(Database database) {
        try (PinnedSnapshot pin = database.acquireSnapshot(0, true)) {
            return PendingPolicy.findDecisionId(pin.getState().getCatalog());
        }
    }
}
