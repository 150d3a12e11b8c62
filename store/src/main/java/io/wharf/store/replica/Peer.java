package io.wharf.store.replica;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.wharf.store.proto.Fence;
import io.wharf.store.proto.Guard;
import io.wharf.store.proto.KeyRecord;
import io.wharf.store.proto.ReplicaStatus;
import io.wharf.store.proto.Reply;
import io.wharf.store.proto.Request;
import io.wharf.store.proto.ShardState;
import io.wharf.store.protocol.Environment.Exchange;
import io.wharf.store.protocol.Environment.Response;
import io.wharf.store.protocol.Records;
import io.wharf.store.protocol.ShardClient;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * A replica, possibly the local one, with the status that it last reported. Requests through it are conditional on that
 * status, so that a delayed request or a restart cannot interleave with a procedure unnoticed. Each throws {@link
 * io.wharf.store.StoreUnavailableException} unless the reply is OK.
 */
record Peer(ShardClient shard, int node, ReplicaStatus status) {
    /** The group whose share of bulk bandwidth the traffic between storage nodes uses. */
    static final String BULK_GROUP = "";

    static final Duration STATUS_TIMEOUT = Duration.ofMillis(500);

    /** Returns the members that answer promptly and do not await a handover, by node index. */
    static Map<Integer, Peer> pollReplicas(ShardClient shard) {
        return pollReplicas(shard, shard.getNodes());
    }

    /** Like {@link #pollReplicas(ShardClient)}, but asks and waits for only {@code nodes}. */
    static Map<Integer, Peer> pollReplicas(ShardClient shard, List<Integer> nodes) {
        Exchange exchange = shard.openExchange();
        exchange.sendRequest(nodes, shard.createRequest().setGetStatus(true).build());
        long deadlineNanos = shard.getEnvironment().getTimeNanos() + STATUS_TIMEOUT.toNanos();
        Map<Integer, Peer> peers = new TreeMap<>();
        for (int i = 0; i < nodes.size(); i++) {
            Response response = exchange.takeResponse(deadlineNanos);
            if (response != null
                    && response.isOk()
                    && !response.reply().getStatus().getState().getAwaitsHandover()) {
                peers.put(
                        response.node(),
                        new Peer(shard, response.node(), response.reply().getStatus()));
            }
        }
        return peers;
    }

    /** Returns the replica of {@code node}, whatever its role in the shard. */
    static Peer fetchReplica(ShardClient shard, int node) {
        return new Peer(
                shard,
                node,
                shard.requireReply(node, shard.createRequest().setGetStatus(true))
                        .getStatus());
    }

    /** Returns an epoch above that of every one of {@code peers}. */
    static long getNextEpoch(Collection<Peer> peers) {
        return 1
                + peers.stream()
                        .mapToLong(peer -> peer.getState().getEpoch())
                        .max()
                        .orElseThrow();
    }

    /** Returns one of two {@code peers} that vote, and hold every chosen value and its blob without {@code excludedNode}. */
    static Optional<Peer> findCompletePair(Collection<Peer> peers, int excludedNode) {
        return peers.stream()
                .filter(peer -> peer.status().getVoting()
                        && peer.status().getRestored()
                        && peer.getState().getComplete()
                        && Records.excludesNode(peer.getState(), excludedNode))
                .skip(1)
                .findFirst();
    }

    /** Returns the member of the shard that is neither this one nor {@code partner}. */
    int getThirdNode(Peer partner) {
        return shard.getNodes().stream()
                .filter(member -> member != node && member != partner.node)
                .findFirst()
                .orElseThrow();
    }

    ShardState getState() {
        return status.getState();
    }

    /** Sends a query as bulk traffic, provided that the replica has not restarted. */
    Reply queryReplica(Request.Builder request) {
        return shard.requireReply(node, request.setGuard(createGuard()).setBulkGroup(BULK_GROUP));
    }

    /** Returns the record of {@code key} without its content. */
    KeyRecord fetchRecord(ByteString key) {
        Request.Builder request = shard.createRequest().setOmitContent(true);
        request.getFetchRecordsBuilder().addRecordsBuilder().setKey(key);
        return queryReplica(request).getRecords(0);
    }

    /** Sends a request, provided that the replica has neither restarted nor been fenced. */
    @CanIgnoreReturnValue
    Reply callIfUnfenced(Request.Builder request) {
        return shard.requireReply(node, request.setGuard(createGuard().setFenceCount(status.getFenceCount())));
    }

    /** Sends a change of records, provided that the replica is in the same generation. */
    void callInGeneration(Request.Builder request) {
        shard.requireReply(node, request.setGuard(createGuard().setGeneration(status.getGeneration())));
    }

    /** Sends a request under the conditions of both {@link #callIfUnfenced} and {@link #callInGeneration}. */
    void callIfUnchanged(Request.Builder request) {
        shard.requireReply(
                node,
                request.setGuard(
                        createGuard().setFenceCount(status.getFenceCount()).setGeneration(status.getGeneration())));
    }

    /** Fences the replica and returns it with its new status. */
    Peer applyFence(Fence.Builder fence) {
        Request.Builder request =
                shard.createRequest().setFence(fence).setGuard(createGuard().setFenceCount(status.getFenceCount()));
        Reply reply = shard.callNode(node, request);
        if (reply.getCode() == Reply.Code.CONDITION_FAILED) {
            throw new FenceConflictException(shard.getShard().getFirstSlot(), node);
        }
        return new Peer(shard, node, shard.checkReply(node, request, reply).getStatus());
    }

    private Guard.Builder createGuard() {
        return Guard.newBuilder().setIncarnation(status.getIncarnation());
    }
}
