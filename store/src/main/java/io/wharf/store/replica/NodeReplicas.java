package io.wharf.store.replica;

import com.google.protobuf.ByteString;
import io.wharf.store.proto.Guard;
import io.wharf.store.proto.ReplicaStatus;
import io.wharf.store.proto.Reply;
import io.wharf.store.proto.Request;
import io.wharf.store.proto.ShardState;
import io.wharf.store.protocol.Messages;
import io.wharf.store.protocol.ShardLayout;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The replicas of all shards on one node, without threads or I/O of its own. They start without voting. */
public final class NodeReplicas {
    private static final class Replica {
        final Acceptor acceptor;
        final ReplicaQueries queries;
        volatile ReplicaStatus durableStatus;
        volatile List<Integer> silentNodes = List.of();

        Replica(Acceptor acceptor, ReplicaQueries queries) {
            this.acceptor = acceptor;
            this.queries = queries;
            this.durableStatus = acceptor.getStatus();
        }
    }

    private final ShardLayout layout;
    private final int nodeIndex;
    private final RowStore rows;
    private final Map<ByteString, Optional<ByteString>> batch = new HashMap<>();
    private final Map<Integer, Replica> replicas = new TreeMap<>();

    /** Opens the replicas. {@code incarnation} must differ from that of every earlier start. */
    public NodeReplicas(ShardLayout layout, int nodeIndex, RowStore rows, BlobStore blobs, long incarnation) {
        this.layout = layout;
        this.nodeIndex = nodeIndex;
        this.rows = rows;
        for (int shard : layout.getShards(nodeIndex)) {
            replicas.put(
                    shard,
                    new Replica(
                            new Acceptor(new RecordTable(rows, shard, batch), rows, blobs, incarnation),
                            new ReplicaQueries(new RecordTable(rows, shard, Map.of()), blobs)));
        }
    }

    /** Writes the initial state of a node of a new cluster. */
    public static void formatRows(ShardLayout layout, int nodeIndex, RowStore rows) {
        Map<ByteString, Optional<ByteString>> batch = new HashMap<>();
        for (int shard : layout.getShards(nodeIndex)) {
            new RecordTable(rows, shard, batch)
                    .putState(ShardState.newBuilder().setEpoch(1).build());
        }
        rows.writeRows(batch);
    }

    /** Returns whether the request belongs in {@link #processWrites} rather than {@link #processQuery}. */
    public static boolean isWrite(Request request) {
        return switch (request.getOperationCase()) {
            case PREPARE,
                    ACCEPT,
                    ADVANCE_EPOCH,
                    RESOLVE_BLOB,
                    FENCE,
                    INSTALL_RECORDS,
                    DISCARD_RECORDS,
                    ADOPT_PURGED_EPOCH,
                    START_VOTING,
                    MARK_COMPLETE,
                    PREPARE_PURGE_EPOCH,
                    PURGE -> true;
            default -> false;
        };
    }

    /** Applies the requests in order with at most one sync. Not thread-safe; after an exception the object is unusable. */
    public List<Reply> processWrites(List<Request> requests) {
        List<Reply> replies = new ArrayList<>(requests.size());
        for (Request request : requests) {
            Replica replica = replicas.get(request.getShard());
            if (replica == null) {
                replies.add(createFailureReply());
                continue;
            }
            Reply.Builder refusal = checkPreconditions(request, replica.acceptor.getStatus());
            Reply.Builder reply = refusal != null ? refusal : replica.acceptor.applyRequest(request);
            replies.add(signReply(reply.setStatus(replica.acceptor.getStatus())));
        }
        if (!batch.isEmpty()) {
            rows.writeRows(batch);
            batch.clear();
        }
        replicas.values().forEach(replica -> replica.durableStatus = replica.acceptor.getStatus());
        return replies;
    }

    /** Answers a request that changes no row. Thread-safe. */
    public Reply processQuery(Request request) {
        Replica replica = replicas.get(request.getShard());
        if (replica == null) {
            return createFailureReply();
        }
        ReplicaStatus status = replica.durableStatus;
        if (request.hasGetStatus()) {
            status = status.toBuilder().addAllSilentNodes(replica.silentNodes).build();
        }
        Reply.Builder refusal = checkPreconditions(request, status);
        return signReply((refusal != null ? refusal : replica.queries.answerRequest(request)).setStatus(status));
    }

    /** Returns the reply to a request that was not processed. */
    public Reply createFailureReply() {
        return signReply(Messages.createReply(Reply.Code.UNREACHABLE));
    }

    public ReplicaStatus getStatus(int shard) {
        return Objects.requireNonNull(replicas.get(shard)).durableStatus;
    }

    void setSilentNodes(int shard, List<Integer> silentNodes) {
        Objects.requireNonNull(replicas.get(shard)).silentNodes = silentNodes;
    }

    private Reply signReply(Reply.Builder reply) {
        return reply.setNodeIndex(nodeIndex).setNodeCount(layout.nodeCount()).build();
    }

    private static Reply.@Nullable Builder checkPreconditions(Request request, ReplicaStatus status) {
        Guard guard = request.getGuard();
        if (request.hasGuard()
                && (guard.getIncarnation() != status.getIncarnation()
                        || (guard.hasFenceCount() && guard.getFenceCount() != status.getFenceCount())
                        || (guard.hasGeneration() && guard.getGeneration() != status.getGeneration()))) {
            return Messages.createReply(Reply.Code.CONDITION_FAILED);
        }
        boolean requiresVoting = switch (request.getOperationCase()) {
            case PREPARE,
                    ACCEPT,
                    ADVANCE_EPOCH,
                    READ_KEY,
                    LIST_KEYS,
                    WRITE_BLOCKS,
                    RESOLVE_BLOB,
                    MARK_COMPLETE,
                    PREPARE_PURGE_EPOCH,
                    PURGE -> true;
            default -> false;
        };
        return requiresVoting && !status.getVoting() ? Messages.createReply(Reply.Code.NOT_VOTING) : null;
    }
}
