package io.wharf.commit;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.wharf.catalog.NodeRecord;
import io.wharf.catalog.Topology;
import io.wharf.commit.log.LogHead;
import io.wharf.commit.log.ManifestLog;
import io.wharf.commit.log.Messages;
import io.wharf.commit.log.TransactionId;
import io.wharf.commit.node.PeerMethod;
import io.wharf.commit.proto.LoggedTransaction;
import io.wharf.commit.proto.ResolutionRequest;
import io.wharf.commit.proto.ResolutionResponse;
import io.wharf.commit.replica.Replica;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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
    private static final int MAX_PEER_COUNT = 2;

    /** An outcome, and for a committed transaction its version. */
    record Resolution(TransactionOutcome outcome, long version) {
        static final Resolution UNKNOWN = new Resolution(TransactionOutcome.UNKNOWN, 0);
        static final Resolution NOT_COMMITTED = new Resolution(TransactionOutcome.NOT_COMMITTED, 0);
    }

    private record EntrySummary(long epoch, Set<Long> nonces) {}

    private final OwnerClient ownerClient;
    private final NodeServices node;

    /** The writers that lose one connection together all scan the same entries. */
    private final Cache<Long, EntrySummary> summaries = Caffeine.newBuilder()
            .maximumSize(TransactionId.VERSION_WINDOW)
            .expireAfterWrite(Duration.ofSeconds(30))
            .build();

    /** The version up to which each undecided transaction is absent from the log, which may be trimmed before it is decided. */
    private final Cache<TransactionId, Long> searchedVersions =
            Caffeine.newBuilder().expireAfterAccess(Duration.ofHours(1)).build();

    OutcomeResolver(OwnerClient ownerClient, NodeServices node) {
        this.ownerClient = ownerClient;
        this.node = node;
    }

    /** Decides the transaction, aborting it if it is still pending. It tries for about {@code timeout}. */
    Resolution resolveOutcome(Replica replica, TransactionId id, Duration timeout) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (true) {
            Optional<Resolution> resolution;
            try {
                // The log may be trimmed before there is a barrier, so it is searched as it grows.
                resolution = resolveFromLog(replica, id)
                        .or(() -> Optional.of(searchKnownVersions(replica, id))
                                .filter(found -> found.outcome() == TransactionOutcome.COMMITTED));
            } catch (RuntimeException e) {
                LOG.debug("asking a peer to resolve transaction {}", id, e);
                resolution = resolveThroughPeer(replica.getDatabaseId(), id);
            }
            if (resolution.isPresent()) {
                return resolution.get();
            }
            node.membership().recordRefusedWrite(replica.getDatabaseId());
            if (System.nanoTime() - deadlineNanos >= 0) {
                return searchKnownVersions(replica, id);
            }
            Uninterruptibles.sleepUninterruptibly(RETRY_INTERVAL);
        }
    }

    /** Returns the final resolution, which is unknown only after a trim, or empty if a later call may know more. */
    Optional<Resolution> tryResolveOutcome(Replica replica, TransactionId id) {
        try {
            return resolveFromLog(replica, id);
        } catch (RuntimeException e) {
            LOG.debug("cannot resolve transaction {} yet", id, e);
            return Optional.empty();
        }
    }

    /** Asks the watchers of the owner in turn, which may reach the owner although this node does not. */
    Optional<Resolution> resolveThroughWatcher(String databaseId, TransactionId id) {
        Topology topology = node.membership().getTopology();
        return Optional.ofNullable(topology.databases().get(databaseId))
                .flatMap(database -> topology.findHolder(database.lease()))
                .flatMap(owner -> topology.getWatchers(owner).stream()
                        .filter(peer -> !peer.equals(node.membership().getNode())
                                && node.peers().awaitResponse(peer))
                        .flatMap(peer -> fetchResolution(peer, databaseId, id).stream())
                        .findFirst());
    }

    private Optional<Resolution> resolveFromLog(Replica replica, TransactionId id) {
        OptionalLong barrier = findBarrier(replica, id);
        return barrier.isPresent()
                ? Optional.of(searchLog(replica.getFollower().getLog(), id, barrier.getAsLong()))
                : Optional.empty();
    }

    /**
     * Asks the owner or its successor, which may still reach storage. If they are silent too, this node is isolated, and the
     * outcome is unknown at once, so that the client can look it up on another node.
     */
    private Optional<Resolution> resolveThroughPeer(String databaseId, TransactionId id) {
        Topology topology = node.membership().getTopology();
        List<NodeRecord> peers = Stream.ofNullable(topology.databases().get(databaseId))
                .flatMap(database -> topology.findHolder(database.lease()).stream())
                .flatMap(owner -> Stream.concat(Stream.of(owner), topology.getWatchers(owner).stream()))
                .filter(peer ->
                        !peer.getNodeId().equals(node.membership().getNode().getNodeId()))
                .limit(MAX_PEER_COUNT)
                .toList();
        for (NodeRecord peer : peers) {
            if (node.peers().awaitResponse(peer)) {
                return fetchResolution(peer, databaseId, id);
            }
        }
        return peers.isEmpty() ? Optional.empty() : Optional.of(Resolution.UNKNOWN);
    }

    private Optional<Resolution> fetchResolution(NodeRecord peer, String databaseId, TransactionId id) {
        ResolutionRequest request = ResolutionRequest.newBuilder()
                .setDatabaseId(databaseId)
                .setTransactionId(id.toString())
                .build();
        ResolutionResponse response = Messages.parseMessage(
                ResolutionResponse.parser(),
                node.peers()
                        .callPeer(
                                peer,
                                PeerMethod.RESOLVE_TRANSACTION,
                                request.toByteString(),
                                node.getOptions().responseTimeout())
                        .exceptionally(_ -> ByteString.EMPTY)
                        .join());
        if (!response.getDecided()) {
            return Optional.empty();
        }
        return Optional.of(
                response.getCommitVersion() == 0
                        ? Resolution.NOT_COMMITTED
                        : new Resolution(TransactionOutcome.COMMITTED, response.getCommitVersion()));
    }

    private OptionalLong findBarrier(Replica replica, TransactionId id) {
        node.membership().requestRefresh(RETRY_INTERVAL);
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
    Resolution searchKnownVersions(Replica replica, TransactionId id) {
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
        long searchedVersion = Objects.requireNonNullElse(searchedVersions.getIfPresent(id), id.startVersion());
        long version = searchedVersion;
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
        if (version > searchedVersion && log.readRoot().mayHaveTrimmed(searchedVersion + 1)) {
            return Resolution.UNKNOWN;
        }
        searchedVersions.put(id, version);
        return Resolution.NOT_COMMITTED;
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
