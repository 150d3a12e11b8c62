package io.wharf.commit.replica;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.wharf.catalog.DatabaseRecord;
import io.wharf.catalog.NodeRecord;
import io.wharf.catalog.Topology;
import io.wharf.commit.log.Messages;
import io.wharf.commit.node.CommitEnvironment;
import io.wharf.commit.node.Membership;
import io.wharf.commit.node.PeerMethod;
import io.wharf.commit.node.Peers;
import io.wharf.commit.proto.Announcement;
import io.wharf.commit.proto.OwnerResponse;
import io.wharf.commit.proto.OwnerResponse.Status;
import io.wharf.commit.proto.PushedEntry;
import io.wharf.commit.proto.SubscriptionRequest;
import io.wharf.table.proto.TransactionChanges;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one subscription at the owner for each loaded replica, and handles what the owners push. */
public final class Subscriptions implements Peers.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(Subscriptions.class);

    /** A subscription that has been requested and has not failed. */
    private record Subscription(NodeRecord owner, long epoch) {}

    private final Replicas replicas;
    private final Membership membership;
    private final Peers peers;
    private final CommitEnvironment environment;
    private final Executor executor;
    private final Map<String, Subscription> subscriptions = new ConcurrentHashMap<>();
    private volatile PrefetchListener prefetchListener = (table, files) -> {};

    public Subscriptions(
            Replicas replicas, Membership membership, Peers peers, CommitEnvironment environment, Executor executor) {
        this.replicas = replicas;
        this.membership = membership;
        this.peers = peers;
        this.environment = environment;
        this.executor = executor;
    }

    public void setPrefetchListener(PrefetchListener listener) {
        prefetchListener = listener;
    }

    /** Subscribes at new and silent owners, and cancels the subscriptions of forgotten replicas. It does not block. */
    public synchronized void reconcileSubscriptions() {
        subscriptions.forEach((databaseId, subscription) -> {
            Replica replica = replicas.getReplicas().get(databaseId);
            if (replica == null) {
                subscriptions.remove(databaseId);
                sendRequest(databaseId, subscription, true);
            } else if (replica.hasMissedPushes()) {
                subscriptions.remove(databaseId);
            }
        });
        replicas.getReplicas().values().forEach(this::ensureSubscribed);
    }

    /** Subscribes unless the replica has a subscription at the current owner. It does not block. */
    public void ensureSubscribed(Replica replica) {
        String databaseId = replica.getDatabaseId();
        Topology topology = membership.getTopology();
        DatabaseRecord database = topology.databases().get(databaseId);
        Subscription current = subscriptions.get(databaseId);
        if (database == null
                || (current != null && current.epoch() == database.lease().epoch())
                || !replica.isLoaded()) {
            return;
        }
        Optional<NodeRecord> owner = topology.findHolder(database.lease());
        if (owner.isEmpty() || database.dropped() || database.lease().isHeldBy(membership.getNode())) {
            return;
        }
        Subscription subscription =
                new Subscription(owner.get(), database.lease().epoch());
        subscriptions.put(databaseId, subscription);
        replica.recordSubscriptionActivity(0);
        var _ = sendRequest(databaseId, subscription, false)
                .thenApply(response -> Messages.parseMessage(OwnerResponse.parser(), response))
                .whenComplete((response, failure) -> {
                    if (failure == null && response.getStatus() == Status.OK) {
                        replica.startSubscription(response.getVersion());
                    } else {
                        subscriptions.remove(databaseId, subscription);
                    }
                });
    }

    /** Loads what this node will need of the announced files. The future completes normally, also after a failure. */
    public CompletableFuture<@Nullable Void> prefetchFiles(String databaseId, ByteString announcedChanges) {
        return CompletableFuture.runAsync(() -> prefetchFilesNow(databaseId, announcedChanges), executor);
    }

    @Override
    public void handlePush(String nodeId, int methodId, ByteString payload) {
        if (methodId == PeerMethod.PUSH_ENTRY.getId()) {
            PushedEntry push = Messages.parseMessage(PushedEntry.parser(), payload);
            Replica replica = replicas.getReplicas().get(push.getDatabaseId());
            if (replica != null) {
                replica.receiveEntry(push.getEntry());
            }
            return;
        }
        Announcement announcement = Messages.parseMessage(Announcement.parser(), payload);
        NodeRecord owner =
                Objects.requireNonNull(membership.getTopology().nodes().get(nodeId));
        ByteString acknowledgement =
                announcement.toBuilder().clearChanges().build().toByteString();
        var _ = prefetchFiles(announcement.getDatabaseId(), announcement.getChanges())
                .thenRun(() -> peers.callPeer(
                        owner,
                        PeerMethod.ACKNOWLEDGE_ANNOUNCEMENT,
                        acknowledgement,
                        environment.options().responseTimeout()));
    }

    @Override
    public void handleDisconnect(String nodeId) {
        subscriptions
                .values()
                .removeIf(subscription -> subscription.owner().getNodeId().equals(nodeId));
    }

    @CanIgnoreReturnValue
    private CompletableFuture<ByteString> sendRequest(String databaseId, Subscription subscription, boolean cancel) {
        SubscriptionRequest request = SubscriptionRequest.newBuilder()
                .setDatabaseId(databaseId)
                .setEpoch(subscription.epoch())
                .setCancel(cancel)
                .build();
        return peers.callPeer(
                subscription.owner(),
                PeerMethod.SUBSCRIBE,
                request.toByteString(),
                environment.options().responseTimeout());
    }

    private void prefetchFilesNow(String databaseId, ByteString announcedChanges) {
        Replica replica = replicas.getReplicas().get(databaseId);
        if (replica == null) {
            return;
        }
        try {
            TransactionChanges changes = Messages.parseMessage(TransactionChanges.parser(), announcedChanges);
            replica.getHead().state().prefetchDeletes(changes);
            for (var newFiles : replica.getHead().state().listNewFiles(changes)) {
                if (replica.hasWritten(newFiles.table().id())) {
                    environment.tableStorage().prefetchKeyIndexes(newFiles.files());
                }
                prefetchListener.prefetchFiles(newFiles.table(), newFiles.files());
            }
        } catch (RuntimeException e) {
            LOG.info("cannot prefetch announced files of database {}: {}", databaseId, e.toString());
        }
    }
}
