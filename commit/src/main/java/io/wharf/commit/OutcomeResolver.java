package io.wharf.commit;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.util.concurrent.Uninterruptibles;
import io.wharf.commit.log.LogHead;
import io.wharf.commit.log.ManifestLog;
import io.wharf.commit.log.TransactionId;
import io.wharf.commit.node.Membership;
import io.wharf.commit.proto.LoggedTransaction;
import io.wharf.commit.replica.Replica;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out from the log whether a transaction committed. It first obtains a barrier, a version after which the
 * transaction can no longer appear: a later epoch's fence, or the answer of its own epoch's owner to an abort. Only then
 * does absence from the log mean "not committed".
 */
final class OutcomeResolver {
    private static final Logger LOG = LoggerFactory.getLogger(OutcomeResolver.class);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(50);

    /** An outcome, and for a committed transaction its version. */
    record Resolution(TransactionOutcome outcome, long version) {
        static final Resolution UNKNOWN = new Resolution(TransactionOutcome.UNKNOWN, 0);
        static final Resolution NOT_COMMITTED = new Resolution(TransactionOutcome.NOT_COMMITTED, 0);
    }

    private record EntrySummary(long epoch, Set<Long> nonces) {}

    private final OwnerClient ownerClient;
    private final Membership membership;

    /** The writers that lose one connection together all scan the same entries. */
    private final Cache<Long, EntrySummary> summaries = Caffeine.newBuilder()
            .maximumSize(TransactionId.VERSION_WINDOW)
            .expireAfterWrite(Duration.ofSeconds(30))
            .build();

    OutcomeResolver(OwnerClient ownerClient, Membership membership) {
        this.ownerClient = ownerClient;
        this.membership = membership;
    }

    /** Decides the transaction, aborting it if it is still pending. It tries for about {@code timeout}. */
    Resolution resolveOutcome(Replica replica, TransactionId id, Duration timeout) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (true) {
            Optional<Resolution> resolution = tryResolveOutcome(replica, id);
            if (resolution.isPresent()) {
                return resolution.get();
            }
            if (System.nanoTime() - deadlineNanos >= 0) {
                return searchKnownVersions(replica, id);
            }
            Uninterruptibles.sleepUninterruptibly(RETRY_INTERVAL);
        }
    }

    /** Returns the final resolution, which is unknown only after a trim, or empty if a later call may know more. */
    Optional<Resolution> tryResolveOutcome(Replica replica, TransactionId id) {
        try {
            OptionalLong barrier = findBarrier(replica, id);
            if (barrier.isPresent()) {
                return Optional.of(searchLog(replica.getFollower().getLog(), id, barrier.getAsLong()));
            }
        } catch (RuntimeException e) {
            LOG.debug("cannot resolve transaction {} yet", id, e);
        }
        return Optional.empty();
    }

    private OptionalLong findBarrier(Replica replica, TransactionId id) {
        membership.requestRefresh(RETRY_INTERVAL);
        if (!hasPassed(replica.getHead(), id)) {
            OptionalLong barrier = ownerClient.abortTransaction(id);
            if (barrier.isPresent()) {
                return barrier;
            }
            replica.awaitConfirmation(RETRY_INTERVAL);
        }
        LogHead head = replica.getHead();
        if (!hasPassed(head, id)) {
            return OptionalLong.empty();
        }
        // The head of a reclaimed database may precede the final fence, so the search continues until it meets one.
        return OptionalLong.of(head.isDropped() ? Long.MAX_VALUE : head.getVersion());
    }

    private static boolean hasPassed(LogHead head, TransactionId id) {
        return head.epoch() > id.epoch() || head.getVersion() >= id.startVersion() + TransactionId.VERSION_WINDOW;
    }

    /** Without a barrier, only presence in the log decides anything. */
    private Resolution searchKnownVersions(Replica replica, TransactionId id) {
        try {
            Resolution resolution = searchLog(
                    replica.getFollower().getLog(), id, replica.getHead().getVersion());
            return resolution.outcome() == TransactionOutcome.COMMITTED ? resolution : Resolution.UNKNOWN;
        } catch (RuntimeException e) {
            LOG.debug("cannot search the log for transaction {}", id, e);
            return Resolution.UNKNOWN;
        }
    }

    private Resolution searchLog(ManifestLog log, TransactionId id, long barrierVersion) {
        long lastVersion = Math.min(barrierVersion, id.startVersion() + TransactionId.VERSION_WINDOW);
        long version = id.startVersion();
        while (version < lastVersion) {
            version++;
            EntrySummary summary = summaries.get(version, slot -> readSummary(log, slot));
            if (summary == null) {
                return Resolution.UNKNOWN;
            }
            if (summary.epoch() > id.epoch()) {
                break;
            }
            if (summary.nonces().contains(id.nonce())) {
                // A late put of a batch that lost its slot to a placeholder may have refilled that slot.
                return log.readRoot().mayHaveTrimmed(version)
                        ? Resolution.UNKNOWN
                        : new Resolution(TransactionOutcome.COMMITTED, version);
            }
        }
        // A stale candidate may have refilled the trimmed slot that held the transaction.
        boolean trimmed = version > id.startVersion() && log.readRoot().mayHaveTrimmed(id.startVersion() + 1);
        return trimmed ? Resolution.UNKNOWN : Resolution.NOT_COMMITTED;
    }

    private static @Nullable EntrySummary readSummary(ManifestLog log, long version) {
        return log.readEntry(version)
                .map(entry -> new EntrySummary(
                        entry.getEpoch(),
                        entry.entry().getTransactionsList().stream()
                                .map(LoggedTransaction::getNonce)
                                .collect(Collectors.toSet())))
                .orElse(null);
    }
}
