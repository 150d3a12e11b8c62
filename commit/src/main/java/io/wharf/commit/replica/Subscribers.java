package io.wharf.commit.replica;

import com.google.protobuf.ByteString;
import io.wharf.commit.node.PeerMethod;
import io.wharf.commit.proto.Announcement;
import io.wharf.commit.proto.PushedEntry;
import io.wharf.common.rpc.RpcConnection;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The nodes that follow one database through this node, which is its owner or a relay. Nothing here waits for a subscriber. */
public final class Subscribers {
    /** An announcement that some subscribers have not acknowledged. */
    private record PendingAnnouncement(
            Set<RpcConnection> remainingConnections, CompletableFuture<@Nullable Void> acknowledged) {
        void removeConnection(RpcConnection connection) {
            remainingConnections.remove(connection);
            completeIfAcknowledged();
        }

        void completeIfAcknowledged() {
            if (remainingConnections.isEmpty()) {
                acknowledged.complete(null);
            }
        }
    }

    private final String databaseId;
    private final boolean relayed;
    private final Set<RpcConnection> connections = ConcurrentHashMap.newKeySet();
    private final Map<Long, PendingAnnouncement> announcements = new ConcurrentHashMap<>();

    /** Standbys, and subscribers that missed a timeout and have acknowledged nothing since. Announcements do not wait for them. */
    private final Set<RpcConnection> unawaitedConnections = ConcurrentHashMap.newKeySet();

    /** {@code relayed} marks the pushes as a relay's, which no node forwards again. */
    public Subscribers(String databaseId, boolean relayed) {
        this.databaseId = databaseId;
        this.relayed = relayed;
    }

    /** Returns the number of subscribers whose connection is open. */
    public int countSubscribers() {
        removeClosedSubscribers();
        return connections.size();
    }

    /** Ends the waits of announcements for nodes that have stopped. */
    public void removeClosedSubscribers() {
        connections.stream().filter(connection -> !connection.isOpen()).forEach(this::removeSubscriber);
    }

    public void addSubscriber(RpcConnection connection, boolean isStandby) {
        if (isStandby) {
            unawaitedConnections.add(connection);
        }
        connections.add(connection);
    }

    public void removeSubscriber(RpcConnection connection) {
        connections.remove(connection);
        unawaitedConnections.remove(connection);
        announcements.values().forEach(announcement -> announcement.removeConnection(connection));
    }

    /** Stops waiting for the current subscribers, whose acknowledgements no longer arrive here. */
    public void releaseAnnouncements() {
        unawaitedConnections.addAll(connections);
        announcements
                .values()
                .forEach(announcement -> announcement.acknowledged().complete(null));
    }

    public void pushEntry(ByteString content) {
        if (!connections.isEmpty()) {
            ByteString payload = PushedEntry.newBuilder()
                    .setDatabaseId(databaseId)
                    .setEntry(content)
                    .setRelayed(relayed)
                    .build()
                    .toByteString();
            pushMessage(PeerMethod.PUSH_ENTRY, payload);
        }
    }

    /** Returns a future that completes when every subscriber has prefetched the files, or after {@code timeout}. */
    public CompletableFuture<@Nullable Void> announceFiles(ByteString changes, Duration timeout) {
        PendingAnnouncement pending = new PendingAnnouncement(ConcurrentHashMap.newKeySet(), new CompletableFuture<>());
        pending.remainingConnections().addAll(connections);
        pending.remainingConnections().removeAll(unawaitedConnections);
        pending.completeIfAcknowledged();
        long announcementId = ThreadLocalRandom.current().nextLong();
        announcements.put(announcementId, pending);
        Announcement announcement = Announcement.newBuilder()
                .setDatabaseId(databaseId)
                .setAnnouncementId(announcementId)
                .setChanges(changes)
                .setTimeoutMillis(timeout.toMillis())
                .setRelayed(relayed)
                .build();
        pushMessage(PeerMethod.PUSH_ANNOUNCEMENT, announcement.toByteString());
        return pending.acknowledged()
                .completeOnTimeout(null, timeout.toNanos(), TimeUnit.NANOSECONDS)
                .thenRun(() -> {
                    announcements.remove(announcementId);
                    unawaitedConnections.addAll(pending.remainingConnections());
                });
    }

    public void acknowledgeAnnouncement(RpcConnection connection, Announcement acknowledgement) {
        if (acknowledgement.getStandby()) {
            unawaitedConnections.add(connection);
        } else {
            unawaitedConnections.remove(connection);
        }
        PendingAnnouncement pending = announcements.get(acknowledgement.getAnnouncementId());
        if (pending != null) {
            pending.removeConnection(connection);
        }
    }

    private void pushMessage(PeerMethod method, ByteString payload) {
        for (RpcConnection connection : connections) {
            if (!connection.sendPush(method.getId(), payload)) {
                removeSubscriber(connection);
            }
        }
    }
}
