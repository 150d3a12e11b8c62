package io.wharf.commit.replica;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.wharf.commit.log.Messages;
import io.wharf.commit.node.CommitEnvironment;
import io.wharf.commit.node.Membership;
import io.wharf.commit.node.PeerMethod;
import io.wharf.commit.node.Peers;
import io.wharf.commit.node.Responses;
import io.wharf.commit.proto.OwnerResponse;
import io.wharf.commit.proto.OwnerResponse.Status;
import io.wharf.commit.proto.SubscriptionRequest;
import java.time.Duration;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Keeps one subscription for each loaded replica, at the group's relay or at the owner. No public method blocks. */
public final class Subscriptions {
    /** A read that needs a head check waits this long for the relay before it goes to storage. */
    private static final Duration RELAY_CHECK_TIMEOUT = Duration.ofMillis(250);

    private static final Duration TOPOLOGY_MAX_AGE = Duration.ofMillis(100);

    private record Subscription(Route route, CompletableFuture<OwnerResponse> response) {
        boolean hasFailed() {
            return response.isDone()
                    && (response.isCompletedExceptionally() || response.join().getStatus() != Status.OK);
        }
    }

    private final Replicas replicas;
    private final Membership membership;
    private final Peers peers;
    private final CommitEnvironment environment;
    private final RouteSelector routes;
    private final Map<String, Subscription> subscriptions = new ConcurrentHashMap<>();

    public Subscriptions(Replicas replicas, Membership membership, Peers peers, CommitEnvironment environment) {
        this.replicas = replicas;
        this.membership = membership;
        this.peers = peers;
        this.environment = environment;
        this.routes = new RouteSelector(membership, environment.ticker());
    }

    /** Renews the subscriptions that have failed, are silent or have a new route, and cancels those of forgotten replicas. */
    public void reconcileSubscriptions() {
        routes.retainDatabases(replicas.getReplicas().keySet());
        subscriptions.forEach((databaseId, subscription) -> {
            if (!replicas.getReplicas().containsKey(databaseId) && subscriptions.remove(databaseId, subscription)) {
                sendRequest(databaseId, subscription.route(), true);
            }
        });
        replicas.getReplicas().values().forEach(this::updateSubscription);
    }

    /** Subscribes at once, instead of at the next reconciliation, if the replica needs a subscription and has none. */
    public void ensureSubscribed(Replica replica) {
        if (!subscriptions.containsKey(replica.getDatabaseId()) && routes.chooseRoute(replica) != null) {
            updateSubscription(replica);
        }
    }

    /** Returns the owner's response to the subscription of a relaying replica, or NOT_OWNER if it is not in {@code epoch}. */
    CompletableFuture<OwnerResponse> subscribeAtOwner(Replica replica, long epoch) {
        updateSubscription(replica);
        Subscription subscription = subscriptions.get(replica.getDatabaseId());
        if (subscription == null
                || subscription.route().relayed()
                || subscription.route().epoch() != epoch) {
            membership.requestRefresh(TOPOLOGY_MAX_AGE);
            return CompletableFuture.completedFuture(Responses.NOT_OWNER);
        }
        return subscription.response();
    }

    /** Forgets the subscriptions that a closed connection to {@code nodeId} has ended. */
    void removeSubscriptionsAt(String nodeId) {
        subscriptions
                .values()
                .removeIf(subscription ->
                        subscription.route().source().getNodeId().equals(nodeId));
    }

    private synchronized void updateSubscription(Replica replica) {
        String databaseId = replica.getDatabaseId();
        Subscription previous = subscriptions.get(databaseId);
        boolean silent = previous != null && !previous.hasFailed() && replica.hasMissedPushes();
        if (previous != null && silent) {
            routes.recordFailure(databaseId, previous.route());
        }
        Route route = routes.chooseRoute(replica);
        if (previous != null && previous.route().equals(route) && !silent && !previous.hasFailed()) {
            return;
        }
        replica.setRelayHeadSource(route != null && route.relayed() ? () -> fetchRelayHead(databaseId, route) : null);
        if (route == null) {
            subscriptions.remove(databaseId);
            cancelReplaced(databaseId, previous);
            return;
        }
        replica.recordSubscriptionActivity(0);
        Subscription subscription = new Subscription(route, sendRequest(databaseId, route, false));
        subscriptions.put(databaseId, subscription);
        var _ = subscription.response().whenComplete((response, failure) -> {
            if (failure != null) {
                routes.recordFailure(databaseId, route);
            } else if (response.getStatus() == Status.OK) {
                replica.startSubscription(response.getVersion());
            }
            // The old subscription has delivered the versions until now.
            cancelReplaced(databaseId, previous);
        });
    }

    private void cancelReplaced(String databaseId, @Nullable Subscription replaced) {
        Subscription current = subscriptions.get(databaseId);
        if (replaced != null && (current == null || !current.route().hasSameSubscribers(replaced.route()))) {
            sendRequest(databaseId, replaced.route(), true);
        }
    }

    /** Returns the version that the relay has confirmed, or empty if it does not answer in time. */
    private OptionalLong fetchRelayHead(String databaseId, Route route) {
        OwnerResponse response = callSource(
                        route, PeerMethod.CONFIRM_HEAD, ByteString.copyFromUtf8(databaseId), RELAY_CHECK_TIMEOUT)
                .exceptionally(_ -> Responses.OUTCOME_UNKNOWN)
                .join();
        if (response.getStatus() != Status.OK) {
            routes.recordFailure(databaseId, route);
            return OptionalLong.empty();
        }
        return OptionalLong.of(response.getVersion());
    }

    @CanIgnoreReturnValue
    private CompletableFuture<OwnerResponse> sendRequest(String databaseId, Route route, boolean cancel) {
        SubscriptionRequest request = SubscriptionRequest.newBuilder()
                .setDatabaseId(databaseId)
                .setEpoch(route.epoch())
                .setCancel(cancel)
                .setStandby(replicas.isOnlyStandby(databaseId))
                .build();
        return callSource(
                route,
                route.relayed() ? PeerMethod.SUBSCRIBE_AT_RELAY : PeerMethod.SUBSCRIBE,
                request.toByteString(),
                environment.options().responseTimeout());
    }

    private CompletableFuture<OwnerResponse> callSource(
            Route route, PeerMethod method, ByteString request, Duration timeout) {
        return peers.callPeer(route.source(), method, request, timeout)
                .thenApply(response -> Messages.parseMessage(OwnerResponse.parser(), response));
    }
}
