package io.wharf.commit;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.catalog.DatabaseRecord;
import io.wharf.catalog.Lease;
import io.wharf.catalog.NodeRecord;
import io.wharf.catalog.Topology;
import io.wharf.commit.log.Messages;
import io.wharf.commit.log.TransactionId;
import io.wharf.commit.node.PeerMethod;
import io.wharf.commit.proto.OwnerRequest;
import io.wharf.commit.proto.OwnerResponse;
import io.wharf.commit.proto.OwnerResponse.Status;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.common.rpc.RpcException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;

/** Sends requests to the owner of one database: by a direct call if it is this node, and otherwise by RPC. */
final class OwnerClient {
    /** Failing writers share topology reads at this interval. */
    static final Duration RETRY_INTERVAL = Duration.ofMillis(10);

    /** How long a request waits for a reachable lease holder to finish its takeover. */
    private static final Duration HANDOVER_GRACE = Duration.ofMillis(500);

    /** While the owner does not answer, its writers share topology reads at this interval. */
    private static final Duration LEASE_CHECK_INTERVAL = Duration.ofMillis(100);

    static final OwnerResponse NO_RESPONSE = OwnerResponse.getDefaultInstance();
    private static final OwnerResponse NOT_DELIVERED = OwnerResponse.newBuilder()
            .setStatus(Status.NOT_OWNER)
            .setMessage("its owner is unreachable")
            .build();

    /** The last response, and the request to which it answers. */
    record Exchange(OwnerRequest request, OwnerResponse response) {}

    /** An owner that did not answer an abort. Writes to it are refused until {@code untilNanos} instead of piling up. */
    private record Suspicion(long epoch, long untilNanos) {}

    private final DatabaseRecord database;
    private final NodeServices node;
    private final PendingCommits pendingCommits = new PendingCommits();
    private volatile Suspicion suspicion = new Suspicion(0, 0);
    private volatile long ownerMaxTailBytes;
    private volatile long undecidedUntilNanos = System.nanoTime();

    OwnerClient(DatabaseRecord database, NodeServices node) {
        this.database = database;
        this.node = node;
    }

    /**
     * Sends {@code request} to the current owner, and again wherever the lease moves for as long as it is certainly not
     * applied. The status is never NOT_OWNER: that is error 57P03. An owner that commits, but answers too late, causes 53000.
     */
    @CanIgnoreReturnValue
    Exchange sendRequest(OwnerRequest.Builder request, Duration timeout) {
        long deadlineNanos = System.nanoTime() + HANDOVER_GRACE.toNanos();
        Lease lease = getLease(node.membership().getTopology());
        while (true) {
            OwnerRequest addressedRequest = addressRequest(request, lease.epoch());
            OwnerResponse response = isSuspected(lease) || isSilent(lease)
                    ? NOT_DELIVERED
                    : awaitResponse(lease, addressedRequest, timeout);
            if (response.getStatus() != Status.NOT_OWNER) {
                if (response.getStatus() == Status.OK) {
                    ownerMaxTailBytes = response.getMaxTailBytes();
                }
                return new Exchange(addressedRequest, response);
            }
            Lease newLease = getLease(node.membership().refreshTopology(RETRY_INTERVAL));
            if (newLease.equals(lease)) {
                if (response.equals(NOT_DELIVERED)) {
                    throw isSaturated(lease)
                            ? WharfException.createOverloaded(
                                    "the owner of database \"%s\" is overloaded".formatted(database.name()),
                                    node.getOptions().responseTimeout())
                            : createUnavailable(response.getMessage());
                }
                if (System.nanoTime() - deadlineNanos > 0) {
                    throw createUnavailable("its ownership is moving");
                }
                Uninterruptibles.sleepUninterruptibly(RETRY_INTERVAL.dividedBy(2));
            }
            lease = newLease;
        }
    }

    /**
     * Stops waiting once the lease has moved, which a holder without storage cannot learn. An announcement changes nothing and is sent again.
     * The log decides a commit; one at a silent holder waits for {@code timeout}, after which it is refused instead of repeated.
     */
    private OwnerResponse awaitResponse(Lease lease, OwnerRequest request, Duration timeout) {
        if (request.hasCommit()) {
            return awaitOwner(
                    lease,
                    pendingCommits.sendCommit(timeout, callTimeout -> callOwner(lease, request, callTimeout)),
                    NO_RESPONSE,
                    () -> respondsPromptly(lease));
        }
        CompletableFuture<OwnerResponse> call = callOwner(lease, request, timeout);
        return request.hasAnnounce() ? awaitOwner(lease, call, NOT_DELIVERED) : call.join();
    }

    private boolean respondsPromptly(Lease lease) {
        return node.membership()
                .getTopology()
                .findHolder(lease)
                .map(node.peers()::checkResponse)
                .filter(response -> completesInCheckInterval(response) && response.join())
                .isPresent();
    }

    long getMaxTailBytes() {
        long reportedBytes = ownerMaxTailBytes;
        return reportedBytes == 0 ? node.getOptions().maxTailBytes() : reportedBytes;
    }

    /** Throws 57P03 if the current owner does not answer a ping. */
    void checkNotSilent() {
        if (findLease().filter(this::isSilent).isPresent()) {
            throw createUnavailable(NOT_DELIVERED.getMessage());
        }
    }

    /** Sends {@code request} to the current owner once, and ignores the response. */
    void sendNotification(OwnerRequest.Builder request) {
        findLease().ifPresent(lease -> {
            var _ = callOwner(
                    lease,
                    addressRequest(request, lease.epoch()),
                    node.getOptions().responseTimeout());
        });
    }

    /** Asks the owner of the transaction's epoch never to apply it, and returns the last version that can hold it. */
    OptionalLong abortTransaction(TransactionId id) {
        Optional<Lease> lease = findLease().filter(current -> current.epoch() == id.epoch());
        if (lease.isEmpty()) {
            return OptionalLong.empty();
        }
        OwnerRequest.Builder request = OwnerRequest.newBuilder()
                .setAbort(OwnerRequest.Abort.newBuilder().setNonce(id.nonce()).setStartVersion(id.startVersion()));
        Duration timeout = node.getOptions().responseTimeout();
        long startNanos = System.nanoTime();
        OwnerResponse response = awaitOwner(
                lease.get(),
                callOwner(lease.get(), addressRequest(request, id.epoch()), timeout.dividedBy(2)),
                NO_RESPONSE);
        // An abort waits behind the node's commits, so an owner that decides those is not silent.
        boolean silent = response.getStatus() == Status.OUTCOME_UNKNOWN && !pendingCommits.hasDecisionSince(startNanos);
        suspicion = new Suspicion(silent ? id.epoch() : 0, System.nanoTime() + timeout.toNanos());
        if (response.getStatus() == Status.OK) {
            return OptionalLong.of(response.getVersion());
        }
        undecidedUntilNanos = System.nanoTime() + timeout.toNanos();
        return OptionalLong.empty();
    }

    /** Returns whether the owner has just failed to decide a commit of this node. */
    boolean hasUndecidedCommit() {
        return System.nanoTime() - undecidedUntilNanos < 0;
    }

    WharfException createUnavailable(String reason) {
        return new WharfException(
                        SqlState.CANNOT_CONNECT_NOW,
                        "database \"%s\" cannot accept writes now: %s".formatted(database.name(), reason))
                .withHint("The transaction was not applied. Retry it.");
    }

    /** Returns whether the cached topology shows the database as dropped. */
    boolean isDropped() {
        return isDropped(node.membership().getTopology());
    }

    private boolean isDropped(Topology topology) {
        DatabaseRecord current = topology.databases().get(database.id());
        return current == null || current.dropped();
    }

    WharfException createDropped() {
        return new WharfException(
                SqlState.DATABASE_DROPPED, "database \"%s\" has been dropped".formatted(database.name()));
    }

    /** Returns the result of {@code call} to the holder of {@code lease}, or {@code fallback} if the lease moves while the call is slow. */
    private <T> T awaitOwner(Lease lease, CompletableFuture<T> call, T fallback) {
        return awaitOwner(lease, call, fallback, () -> true);
    }

    private <T> T awaitOwner(Lease lease, CompletableFuture<T> call, T fallback, BooleanSupplier allowsFallback) {
        if (lease.isHeldBy(node.membership().getNode())) {
            return call.join();
        }
        while (!completesInCheckInterval(call)) {
            node.membership().getTopology().findHolder(lease).ifPresent(node.peerSaturation()::requestRefresh);
            var _ = completesInCheckInterval(
                    CompletableFuture.anyOf(call, node.membership().requestRefresh(LEASE_CHECK_INTERVAL)));
            if (!call.isDone()
                    && !findLease().equals(Optional.of(lease))
                    && allowsFallback.getAsBoolean()
                    && !call.isDone()) {
                return fallback;
            }
        }
        return call.join();
    }

    private static boolean completesInCheckInterval(CompletableFuture<?> future) {
        try {
            Uninterruptibles.getUninterruptibly(future, LEASE_CHECK_INTERVAL);
            return true;
        } catch (ExecutionException | TimeoutException _) {
            return future.isDone();
        }
    }

    private boolean isSaturated(Lease lease) {
        if (node.membership()
                .getTopology()
                .findHolder(lease)
                .filter(node.peerSaturation()::isSaturated)
                .isPresent()) {
            return true;
        }
        return isSuspected(lease)
                && node.replicas()
                        .openReplica(database.id())
                        .getFollower()
                        .hasAdvancedWithin(node.getOptions().responseTimeout())
                && !isSilent(lease);
    }

    private boolean isSuspected(Lease lease) {
        Suspicion current = suspicion;
        return current.epoch() == lease.epoch() && System.nanoTime() - current.untilNanos() < 0;
    }

    /** Blocks while a remote holder of {@code lease} may still respond. */
    private boolean isSilent(Lease lease) {
        return !lease.isHeldBy(node.membership().getNode())
                && node.membership()
                        .getTopology()
                        .findHolder(lease)
                        .filter(holder -> !awaitOwner(lease, node.peers().checkResponse(holder), false))
                        .isPresent();
    }

    private Optional<Lease> findLease() {
        return Optional.ofNullable(node.membership().getTopology().databases().get(database.id()))
                .map(DatabaseRecord::lease);
    }

    private Lease getLease(Topology topology) {
        if (isDropped(topology)) {
            throw createDropped();
        }
        return Objects.requireNonNull(topology.databases().get(database.id())).lease();
    }

    private OwnerRequest addressRequest(OwnerRequest.Builder request, long epoch) {
        return request.setDatabaseId(database.id())
                .setEpoch(epoch)
                .setGroupName(node.membership().getNode().getGroupName())
                .build();
    }

    /** The future completes normally within {@code timeout}. */
    private CompletableFuture<OwnerResponse> callOwner(Lease lease, OwnerRequest request, Duration timeout) {
        if (lease.isHeldBy(node.membership().getNode())) {
            return node.owners()
                    .handleRequest(request)
                    .completeOnTimeout(NO_RESPONSE, timeout.toNanos(), TimeUnit.NANOSECONDS);
        }
        Optional<NodeRecord> holder = node.membership().getTopology().findHolder(lease);
        if (holder.isEmpty()) {
            return CompletableFuture.completedFuture(NOT_DELIVERED);
        }
        return node.peers()
                .callPeer(holder.get(), PeerMethod.OWNER_REQUEST, request.toByteString(), timeout)
                .handle((response, failure) -> failure == null
                        ? Messages.parseMessage(OwnerResponse.parser(), response)
                        : describeFailure(failure));
    }

    private static OwnerResponse describeFailure(Throwable failure) {
        if (!(failure instanceof RpcException e) || e.isRequestWritten()) {
            return NO_RESPONSE;
        }
        return e.getReason() == RpcException.Reason.QUEUE_FULL
                ? OwnerResponse.newBuilder()
                        .setStatus(Status.OVERLOADED)
                        .setMessage("its connection to the owner is full")
                        .build()
                : NOT_DELIVERED;
    }
}
