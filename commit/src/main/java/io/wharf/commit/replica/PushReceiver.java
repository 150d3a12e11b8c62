package io.wharf.commit.replica;

import com.google.protobuf.ByteString;
import io.wharf.catalog.NodeRecord;
import io.wharf.commit.log.Messages;
import io.wharf.commit.node.CommitEnvironment;
import io.wharf.commit.node.Membership;
import io.wharf.commit.node.PeerMethod;
import io.wharf.commit.node.Peers;
import io.wharf.commit.proto.Announcement;
import io.wharf.commit.proto.PushedEntry;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Handles what owners and relays push to this node. An owner's push also goes to the subscribers of this node's relay. */
public record PushReceiver(
        Replicas replicas,
        Subscriptions subscriptions,
        Relay relay,
        Prefetcher prefetcher,
        Membership membership,
        Peers peers,
        CommitEnvironment environment)
        implements Peers.Listener {
    @Override
    public void handlePush(String nodeId, int methodId, ByteString payload) {
        if (methodId == PeerMethod.PUSH_ENTRY.getId()) {
            receiveEntry(Messages.parseMessage(PushedEntry.parser(), payload));
        } else {
            receiveAnnouncement(nodeId, Messages.parseMessage(Announcement.parser(), payload));
        }
    }

    @Override
    public void handleDisconnect(String nodeId) {
        subscriptions.removeSubscriptionsAt(nodeId);
    }

    private void receiveEntry(PushedEntry push) {
        relay.forwardEntry(push);
        Replica replica = replicas.getReplicas().get(push.getDatabaseId());
        if (replica != null) {
            replica.receiveEntry(push.getEntry());
        }
    }

    private void receiveAnnouncement(String nodeId, Announcement announcement) {
        NodeRecord sender =
                Objects.requireNonNull(membership.getTopology().nodes().get(nodeId));
        ByteString acknowledgement = announcement.toBuilder()
                .clearChanges()
                .setStandby(replicas.isOnlyStandby(announcement.getDatabaseId()))
                .build()
                .toByteString();
        var _ = CompletableFuture.allOf(
                        relay.forwardAnnouncement(announcement),
                        prefetcher.prefetchFiles(announcement.getDatabaseId(), announcement.getChanges()))
                .thenRun(() -> peers.callPeer(
                        sender,
                        PeerMethod.ACKNOWLEDGE_ANNOUNCEMENT,
                        acknowledgement,
                        environment.options().responseTimeout()));
    }
}
