package io.wharf.commit;

import com.google.protobuf.ByteString;
import io.wharf.catalog.DatabaseRecord;
import io.wharf.catalog.NodeRecord;
import io.wharf.commit.log.Messages;
import io.wharf.commit.log.TransactionId;
import io.wharf.commit.node.FailureDetector;
import io.wharf.commit.node.PeerMethod;
import io.wharf.commit.owner.LeaseTransfers;
import io.wharf.commit.owner.Owners;
import io.wharf.commit.proto.Announcement;
import io.wharf.commit.proto.OwnerRequest;
import io.wharf.commit.proto.OwnerResponse;
import io.wharf.commit.proto.PingResponse;
import io.wharf.commit.proto.ResolutionRequest;
import io.wharf.commit.proto.SubscriptionRequest;
import io.wharf.common.rpc.RpcHandler;
import io.wharf.common.rpc.RpcServer;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;

/** Connects each {@link PeerMethod} to the part of the node that serves it. */
final class PeerHandlers {
    private static final CompletableFuture<ByteString> EMPTY_RESPONSE =
            CompletableFuture.completedFuture(ByteString.EMPTY);

    private PeerHandlers() {}

    static void registerHandlers(
            RpcServer server,
            NodeServices node,
            FailureDetector failureDetector,
            LeaseTransfers leaseTransfers,
            Function<DatabaseRecord, Database> getDatabase,
            Executor executor) {
        Owners owners = node.owners();
        server.registerHandler(
                PeerMethod.PING.getId(),
                (connection, request) -> CompletableFuture.completedFuture(PingResponse.newBuilder()
                        .setEpochMicros(node.environment().clock().readLocalMicros())
                        .setSlowWriteNanos(node.membership().getWriteProbe().getSlowWriteNanos())
                        .setProcessToken(node.membership().getNode().processToken())
                        .setHeartbeatSequence(node.membership().getHeartbeatSequence())
                        .setWritesBlocked(owners.areWritesBlocked())
                        .build()
                        .toByteString()));
        server.registerHandler(
                PeerMethod.PROBE_NODE.getId(),
                (connection, request) -> failureDetector.probeNode(request.toStringUtf8()));
        server.registerHandler(
                PeerMethod.PING_CALLER.getId(), createBlockingHandler(nodeId -> pingCaller(nodeId, node), executor));
        server.registerHandler(PeerMethod.REFRESH_TOPOLOGY.getId(), (connection, request) -> {
            node.membership().requestRefresh(Duration.ZERO);
            return EMPTY_RESPONSE;
        });
        server.registerHandler(
                PeerMethod.ADOPT_DATABASE.getId(), createBlockingHandler(leaseTransfers::adoptDatabase, executor));
        server.registerHandler(
                PeerMethod.ADOPT_LEASES.getId(), createBlockingHandler(leaseTransfers::adoptLeasesOf, executor));
        server.registerHandler(
                PeerMethod.ADOPT_DECLINED_LEASE.getId(),
                createBlockingHandler(leaseTransfers::adoptDeclinedLease, executor));
        server.registerHandler(
                PeerMethod.OWNER_REQUEST.getId(),
                (connection, request) -> owners.handleRequest(Messages.parseMessage(OwnerRequest.parser(), request))
                        .thenApply(OwnerResponse::toByteString));
        server.registerHandler(PeerMethod.RESOLVE_TRANSACTION.getId(), (connection, payload) -> {
            ResolutionRequest request = ResolutionRequest.parseFrom(payload);
            DatabaseRecord database =
                    node.membership().getTopology().databases().get(request.getDatabaseId());
            return database == null
                    ? EMPTY_RESPONSE
                    : CompletableFuture.supplyAsync(
                            () -> getDatabase
                                    .apply(database)
                                    .resolveForPeer(TransactionId.parseId(request.getTransactionId()))
                                    .toByteString(),
                            executor);
        });
        server.registerHandler(
                PeerMethod.SUBSCRIBE.getId(),
                (connection, request) -> owners.handleSubscription(connection, SubscriptionRequest.parseFrom(request))
                        .thenApply(OwnerResponse::toByteString));
        server.registerHandler(PeerMethod.ACKNOWLEDGE_ANNOUNCEMENT.getId(), (connection, request) -> {
            Announcement announcement = Announcement.parseFrom(request);
            owners.acknowledgeAnnouncement(connection, announcement);
            node.relay().acknowledgeAnnouncement(connection, announcement);
            return EMPTY_RESPONSE;
        });
        server.registerHandler(
                PeerMethod.SUBSCRIBE_AT_RELAY.getId(),
                (connection, request) -> node.relay()
                        .handleSubscription(connection, SubscriptionRequest.parseFrom(request))
                        .thenApply(OwnerResponse::toByteString));
        server.registerHandler(
                PeerMethod.CONFIRM_HEAD.getId(),
                (connection, request) ->
                        node.relay().confirmHead(request.toStringUtf8()).thenApply(OwnerResponse::toByteString));
    }

    private static void pingCaller(String nodeId, NodeServices node) {
        NodeRecord caller = Objects.requireNonNull(
                node.membership().refreshTopology(Duration.ZERO).nodes().get(nodeId));
        node.peers()
                .callPeer(
                        caller,
                        PeerMethod.PING,
                        ByteString.EMPTY,
                        node.getOptions().responseTimeout())
                .join();
    }

    /** Runs {@code action} on the request's text, and answers when it has returned. */
    private static RpcHandler createBlockingHandler(Consumer<String> action, Executor executor) {
        return (connection, request) -> CompletableFuture.runAsync(
                        () -> action.accept(request.toStringUtf8()), executor)
                .thenApply(_ -> ByteString.EMPTY);
    }
}
