package io.wharf.commit.owner;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.wharf.catalog.DatabaseRecord;
import io.wharf.catalog.Topology;
import io.wharf.commit.node.CommitEnvironment;
import io.wharf.commit.node.Membership;
import io.wharf.commit.node.Responses;
import io.wharf.commit.proto.Announcement;
import io.wharf.commit.proto.OwnerRequest;
import io.wharf.commit.proto.OwnerResponse;
import io.wharf.commit.proto.OwnerResponse.Status;
import io.wharf.commit.proto.SubscriptionRequest;
import io.wharf.commit.replica.Prefetcher;
import io.wharf.commit.replica.Replicas;
import io.wharf.common.WharfException;
import io.wharf.common.rpc.RpcConnection;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Runs an {@link Owner} for each lease that the topology gives this node, and routes requests to them. */
public final class Owners {
    private static final Duration TOPOLOGY_MAX_AGE = Duration.ofMillis(10);

    private final Membership membership;
    private final Replicas replicas;
    private final Prefetcher prefetcher;
    private final CommitEnvironment environment;
    private final Executor executor;
    private final NodeTailLimit nodeTailLimit;
    private final OwnedStateLimit stateLimit;
    private final LongAdder commitRequestBytes = new LongAdder();

    /** An owner stays here until its lease changes or is declined, so that no epoch ever has two. */
    private final Map<String, Owner> owners = new ConcurrentHashMap<>();

    private boolean stopped;

    /** When the last request arrived for which this node reads files before it puts an entry. */
    private volatile long fileRequestAtNanos;

    public Owners(
            Membership membership,
            Replicas replicas,
            Prefetcher prefetcher,
            CommitEnvironment environment,
            Executor executor) {
        this.membership = membership;
        this.replicas = replicas;
        this.prefetcher = prefetcher;
        this.environment = environment;
        this.executor = executor;
        this.fileRequestAtNanos = environment.ticker().read();
        this.stateLimit = new OwnedStateLimit(replicas.getMemoryAccount());
        this.nodeTailLimit = new NodeTailLimit(environment.options().maxTailBytes(), membership.getWriteProbe());
    }

    /** Stops the owners whose lease has moved, and starts a takeover for each new lease. It does not block. */
    public synchronized void reconcileOwners() {
        if (stopped) {
            return;
        }
        Topology topology = membership.getTopology();
        owners.forEach((databaseId, owner) -> {
            DatabaseRecord database = topology.databases().get(databaseId);
            if (database == null || database.dropped() || !database.lease().equals(owner.getLease())) {
                owners.remove(databaseId);
                owner.stopOwner();
            }
        });
        for (DatabaseRecord database : topology.getLiveDatabases()) {
            if (database.lease().isHeldBy(membership.getNode())
                    && !owners.containsKey(database.id())
                    && !replicas.isDeclined(database)) {
                Owner owner = new Owner(
                        database.lease(),
                        replicas.openReplica(database.id()),
                        membership.getWriteProbe(),
                        nodeTailLimit,
                        stateLimit.openShare(),
                        environment,
                        executor);
                owners.put(database.id(), owner);
                executor.execute(() -> {
                    owner.takeOver();
                    if (owner.isOverHeapLimit()) {
                        declineLease(database.id(), owner);
                    }
                });
            }
        }
    }

    private synchronized void declineLease(String databaseId, Owner owner) {
        if (owners.remove(databaseId, owner)) {
            owner.stopOwner();
            replicas.declineLease(databaseId, owner.getLease());
        }
    }

    /** Serves a request from this node or another, without blocking. The future completes normally. */
    public CompletableFuture<OwnerResponse> handleRequest(OwnerRequest request) {
        Owner owner = findOwner(request.getDatabaseId(), request.getEpoch());
        CommitLoop loop = owner == null ? null : owner.findActiveLoop();
        if (owner == null || loop == null) {
            return CompletableFuture.completedFuture(Responses.NOT_OWNER);
        }
        commitRequestBytes.add(request.getSerializedSize());
        if (request.hasAnnounce()) {
            fileRequestAtNanos = environment.ticker().read();
            ByteString changes = request.getAnnounce().getChanges();
            Duration timeout = Duration.ofMillis(request.getAnnounce().getTimeoutMillis());
            return CompletableFuture.allOf(
                            owner.announceFiles(changes, timeout),
                            prefetcher.prefetchFiles(request.getDatabaseId(), changes))
                    .thenApply(_ -> Responses.OK)
                    .completeOnTimeout(Responses.OK, timeout.toNanos(), TimeUnit.NANOSECONDS);
        }
        PendingRequest pending = PendingRequest.parseRequest(request);
        if (pending.changes().getWritesCount() > 0 && !owner.getCheckpoints().tryAdmitWrite(pending)) {
            // Flushes, TRUNCATE and DROP continue, because they make the next checkpoint smaller.
            pending.response()
                    .complete(membership
                            .getWriteProbe()
                            .createBacklogRefusal("the database's log waits for a checkpoint"));
        } else if (pending.uploads().isEmpty()) {
            loop.submitRequest(pending);
        } else {
            fileRequestAtNanos = environment.ticker().read();
            executor.execute(() -> submitWithDeleteFiles(loop, pending));
        }
        return pending.response();
    }

    /** Serves {@link PeerMethod#SUBSCRIBE}. It waits for a running takeover. Every version after the response's is pushed. */
    public CompletableFuture<OwnerResponse> handleSubscription(RpcConnection connection, SubscriptionRequest request) {
        Owner owner = findOwner(request.getDatabaseId(), request.getEpoch());
        return owner == null
                ? CompletableFuture.completedFuture(Responses.NOT_OWNER)
                : owner.getTakeoverEnd().thenApply(_ -> updateSubscription(owner, connection, request));
    }

    private static OwnerResponse updateSubscription(
            Owner owner, RpcConnection connection, SubscriptionRequest request) {
        CommitLoop loop = owner.findActiveLoop();
        if (loop == null) {
            return Responses.NOT_OWNER;
        }
        if (request.getCancel()) {
            owner.getSubscribers().removeSubscriber(connection);
        } else {
            owner.getSubscribers().addSubscriber(connection, request.getStandby());
        }
        return Responses.addVersion(Responses.OK, loop.getHead().getVersion());
    }

    public void acknowledgeAnnouncement(RpcConnection connection, Announcement announcement) {
        Owner owner = owners.get(announcement.getDatabaseId());
        if (owner != null) {
            owner.getSubscribers().acknowledgeAnnouncement(connection, announcement);
        }
    }

    /** Returns whether this node accepts the database's writes, after waiting at most {@code timeout} for a takeover. */
    @CanIgnoreReturnValue
    public boolean awaitTakeover(String databaseId, Duration timeout) {
        reconcileOwners();
        Owner owner = owners.get(databaseId);
        return owner != null && owner.awaitTakeover(timeout);
    }

    /** Returns the last durable version of each database whose writes this node accepts, by database id. */
    public Map<String, Long> getOwnedVersions() {
        Map<String, Long> versions = new TreeMap<>();
        owners.forEach((databaseId, owner) -> {
            CommitLoop loop = owner.findActiveLoop();
            if (loop != null) {
                versions.put(databaseId, loop.getHead().getVersion());
            }
        });
        return versions;
    }

    /** Returns the number of subscriptions to all the databases that this node owns. */
    public int countSubscribers() {
        return owners.values().stream()
                .mapToInt(owner -> owner.getSubscribers().countSubscribers())
                .sum();
    }

    public long getCommitRequestBytes() {
        return commitRequestBytes.sum();
    }

    /** Returns whether this node holds a lease whose log it cannot append to. */
    public boolean hasStalledOwner() {
        return owners.values().stream().anyMatch(Owner::isStalled);
    }

    public boolean hasSlowOwner() {
        return owners.values().stream().map(Owner::findActiveLoop).anyMatch(loop -> loop != null && loop.isSlow());
    }

    /** Returns whether a put, a request with files or a heartbeat is slow, and no other write of this node has completed meanwhile. A stalled owner waits for its eviction instead. */
    public boolean areWritesBlocked() {
        long ageNanos = membership.getWriteProbe().getLastWriteAgeNanos();
        long delayNanos = ageNanos - CommitLoop.SLOW_PUT_NANOS;
        return delayNanos > 0
                && !hasStalledOwner()
                && (delayNanos > environment.options().heartbeatInterval().toNanos()
                        || environment.ticker().read() - fileRequestAtNanos < ageNanos
                        || hasSlowOwner());
    }

    /** Returns the {@link CommitLoad} of each owned database that has one, by database id. */
    public Map<String, Long> measureLoads() {
        Map<String, Long> loads = new TreeMap<>();
        owners.forEach((databaseId, owner) -> loads.put(databaseId, owner.measureLoad()));
        loads.values().removeIf(load -> load == 0);
        return loads;
    }

    public void runPeriodicChecks() {
        owners.values().forEach(Owner::runPeriodicChecks);
    }

    /** Stops every owner for good, and waits at most {@code timeout} for each batch in flight. */
    public void stopOwners(Duration timeout) throws InterruptedException {
        synchronized (this) {
            stopped = true;
        }
        owners.values().forEach(Owner::stopOwner);
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        for (Owner owner : owners.values()) {
            owner.awaitIdle(Duration.ofNanos(deadlineNanos - System.nanoTime()));
        }
    }

    /** Returns whether the takeover for the lease of {@code database} waits for an object that storage does not return. */
    boolean isUnableToLoad(DatabaseRecord database) {
        Owner owner = owners.get(database.id());
        return owner != null && owner.getLease().equals(database.lease()) && owner.isUnableToLoad();
    }

    /** Returns whether the commit loop for the lease of {@code database} has stopped. */
    boolean hasEnded(DatabaseRecord database) {
        Owner owner = owners.get(database.id());
        return owner != null && owner.getLease().equals(database.lease()) && owner.hasEnded();
    }

    private @Nullable Owner findOwner(String databaseId, long epoch) {
        Owner owner = owners.get(databaseId);
        if (owner == null || owner.getLease().epoch() != epoch) {
            // The sender may know of a lease that this node has not read yet.
            membership.requestRefresh(TOPOLOGY_MAX_AGE);
            return null;
        }
        return owner;
    }

    /** Loads the delete files and small mask layers first, so that the commit loop never waits for them. */
    private void submitWithDeleteFiles(CommitLoop loop, PendingRequest pending) {
        try {
            List<Object> retentions = loop.getHead().state().prefetchDeletes(pending.changes());
            var _ = pending.response().whenComplete((_, _) -> retentions.clear());
            loop.submitRequest(pending);
        } catch (RuntimeException e) {
            Status status = !(e instanceof WharfException failure)
                    ? Status.STORAGE_UNAVAILABLE
                    : switch (failure.getSqlState()) {
                        case SNAPSHOT_TOO_OLD -> Status.UPLOAD_REVOKED;
                        case INSUFFICIENT_RESOURCES -> Status.OVERLOADED;
                        default -> Status.STORAGE_UNAVAILABLE;
                    };

            pending.response()
                    .complete(
                            Responses.createResponse(status, "its owner cannot read a delete file: " + e.getMessage()));
        }
    }
}
