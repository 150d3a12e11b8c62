package io.wharf.commit.replica;

import io.wharf.catalog.DatabaseRecord;
import io.wharf.commit.node.Membership;
import io.wharf.commit.node.Responses;
import io.wharf.commit.proto.Announcement;
import io.wharf.commit.proto.OwnerResponse;
import io.wharf.commit.proto.PushedEntry;
import io.wharf.commit.proto.SubscriptionRequest;
import io.wharf.common.rpc.RpcConnection;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Serves the other nodes of this node's group in place of the owners: it forwards pushes without applying them first, and
 * answers head checks from one shared confirmation. Nothing here blocks.
 */
public final class Relay {
    /** The subscribers get this share of the owner's timeout, so that a slow one does not make the relay miss it. */
    private static final int FORWARDED_TIMEOUT_PERCENT = 90;

    private final Replicas replicas;
    private final Subscriptions subscriptions;
    private final Membership membership;
    private final Executor executor;
    private final Map<String, Subscribers> subscribersByDatabaseId = new ConcurrentHashMap<>();

    public Relay(Replicas replicas, Subscriptions subscriptions, Membership membership, Executor executor) {
        this.replicas = replicas;
        this.subscriptions = subscriptions;
        this.membership = membership;
        this.executor = executor;
    }

    /**
     * Serves {@link PeerMethod#SUBSCRIBE_AT_RELAY}, once this node has its own subscription at the owner of the request's
     * epoch. The future fails if it cannot reach storage or that owner.
     */
    public CompletableFuture<OwnerResponse> handleSubscription(RpcConnection connection, SubscriptionRequest request) {
        String databaseId = request.getDatabaseId();
        if (request.getCancel()) {
            findSubscribers(databaseId).ifPresent(subscribers -> subscribers.removeSubscriber(connection));
            return CompletableFuture.completedFuture(Responses.OK);
        }
        Replica replica = replicas.openReplica(databaseId);
        subscribersByDatabaseId.compute(databaseId, (_, existing) -> {
            Subscribers subscribers = existing == null ? new Subscribers(databaseId, true) : existing;
            subscribers.addSubscriber(connection, request.getStandby());
            replica.setRelaying(true);
            return subscribers;
        });
        return replica.confirmForSubscriber()
                .thenComposeAsync(_ -> subscriptions.subscribeAtOwner(replica, request.getEpoch()), executor)
                .thenApply(response -> Responses.addVersion(
                        response,
                        Math.max(response.getVersion(), replica.getHead().getVersion())));
    }

    /** Serves {@link PeerMethod#CONFIRM_HEAD}. A subscriber must learn of a DROP from storage. */
    public CompletableFuture<OwnerResponse> confirmHead(String databaseId) {
        return replicas.openReplica(databaseId)
                .confirmForSubscriber()
                .thenApply(head ->
                        head.isDropped() ? Responses.NOT_OWNER : Responses.addVersion(Responses.OK, head.getVersion()));
    }

    public void acknowledgeAnnouncement(RpcConnection connection, Announcement announcement) {
        findSubscribers(announcement.getDatabaseId())
                .ifPresent(subscribers -> subscribers.acknowledgeAnnouncement(connection, announcement));
    }

    /** Ends the relaying of databases without subscribers, and keeps the replicas of the others from becoming idle. */
    public void removeUnusedDatabases() {
        for (String databaseId : subscribersByDatabaseId.keySet()) {
            DatabaseRecord database = membership.getTopology().databases().get(databaseId);
            Replica replica = replicas.openReplica(databaseId);
            subscribersByDatabaseId.computeIfPresent(databaseId, (_, subscribers) -> {
                boolean used = database != null && !database.dropped() && subscribers.countSubscribers() > 0;
                replica.setRelaying(used);
                return used ? subscribers : null;
            });
        }
    }

    public int countSubscribers() {
        return subscribersByDatabaseId.values().stream()
                .mapToInt(Subscribers::countSubscribers)
                .sum();
    }

    void forwardEntry(PushedEntry push) {
        if (!push.getRelayed()) {
            findSubscribers(push.getDatabaseId()).ifPresent(subscribers -> subscribers.pushEntry(push.getEntry()));
        }
    }

    /** The future completes when the subscribers have prefetched the files, or shortly before the owner's timeout. */
    CompletableFuture<@Nullable Void> forwardAnnouncement(Announcement announcement) {
        Subscribers subscribers = subscribersByDatabaseId.get(announcement.getDatabaseId());
        return subscribers == null || announcement.getRelayed()
                ? CompletableFuture.completedFuture(null)
                : subscribers.announceFiles(
                        announcement.getChanges(),
                        Duration.ofMillis(announcement.getTimeoutMillis() * FORWARDED_TIMEOUT_PERCENT / 100));
    }

    private Optional<Subscribers> findSubscribers(String databaseId) {
        return Optional.ofNullable(subscribersByDatabaseId.get(databaseId));
    }
}
