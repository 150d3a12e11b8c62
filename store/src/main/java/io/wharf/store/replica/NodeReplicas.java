package io.wharf.store.replica;

import com.google.protobuf.ByteString;
import io.wharf.store.proto.BlobBlocks;
import io.wharf.store.proto.DiskVersion;
import io.wharf.store.proto.KeyRecord;
import io.wharf.store.proto.MapShard;
import io.wharf.store.proto.ReplicaStatus;
import io.wharf.store.proto.Reply;
import io.wharf.store.proto.Request;
import io.wharf.store.proto.ShardMap;
import io.wharf.store.proto.ShardState;
import io.wharf.store.protocol.BlobFormat;
import io.wharf.store.protocol.MapRegister;
import io.wharf.store.protocol.Messages;
import io.wharf.store.protocol.ShardLayout;
import io.wharf.store.protocol.Shards;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The replicas of all shards on one node, without threads or I/O of its own. They start without voting. */
public final class NodeReplicas {
    /** A map, and the replicas that it assigns to the node by their first slots. */
    record Assignment(@Nullable ShardLayout layout, NavigableMap<Integer, Replica> replicas) {
        long getMapVersion() {
            return layout == null ? 0 : layout.getVersion();
        }

        @Nullable
        Replica findReplica(int slot) {
            Map.Entry<Integer, Replica> entry = replicas.floorEntry(slot);
            return entry != null && Shards.containsSlot(entry.getValue().getShard(), slot) ? entry.getValue() : null;
        }
    }

    private final int nodeIndex;
    private final RowStore rows;
    private final BlobStore blobs;
    private final DiskPreserver preserver;
    private final long incarnation;
    private final WitnessTable witnessTable;
    private final DiskVerifier verifier;
    private final RangeReader rangeReader;
    private final Map<ByteString, Optional<ByteString>> batch = new HashMap<>();

    /** Includes the changes of the current batch. */
    private Assignment writerAssignment = new Assignment(null, new TreeMap<>());

    private volatile Assignment durableAssignment;
    private volatile boolean mapConfirmed;

    /** The version of the map on the disk at the start, until {@link MapVerifier} accepts it. Otherwise 0. */
    private volatile long unverifiedMapVersion;

    /** Opens the replicas. {@code incarnation} must differ from that of every earlier start. */
    public NodeReplicas(int nodeIndex, RowStore rows, BlobStore blobs, long incarnation) {
        this.nodeIndex = nodeIndex;
        this.rows = rows;
        this.blobs = blobs;
        this.preserver = new DiskPreserver(rows);
        this.incarnation = incarnation;
        this.witnessTable = new WitnessTable(rows, batch, incarnation);
        NodeRows.readMap(rows).map(ShardLayout::new).ifPresent(layout -> {
            writerAssignment = new Assignment(layout, new TreeMap<>());
            listHeldShards(layout)
                    .forEach(
                            shard -> writerAssignment.replicas().put(shard.getFirstSlot(), openReplica(layout, shard)));
        });
        durableAssignment = writerAssignment;
        unverifiedMapVersion = writerAssignment.getMapVersion();
        verifier = new DiskVerifier(rows, blobs, this::getAssignment);
        rangeReader = new RangeReader(this::readRecord, blobs);
    }

    /** Applies the requests in order with at most one sync. Not thread-safe; after an exception the object is unusable. */
    public List<Reply> processWrites(List<Request> requests) {
        List<Reply> replies = new ArrayList<>(requests.size());
        for (Request request : requests) {
            replies.add(signReply(applyWrite(request)));
        }
        NodeRows.writeBatch(rows, batch);
        writerAssignment.replicas().values().forEach(Replica::publishStatus);
        durableAssignment = writerAssignment;
        return replies;
    }

    /** Answers a request that changes no row. Thread-safe. */
    public Reply processQuery(Request request) {
        return signReply(answerQuery(request, durableAssignment));
    }

    /** Returns the reply to a request that was not processed. */
    public Reply createFailureReply(Reply.Code code) {
        return signReply(Messages.createReply(code));
    }

    public Optional<ShardMap> findMap() {
        return Optional.ofNullable(durableAssignment.layout()).map(ShardLayout::getMap);
    }

    public List<ShardState> listStates() {
        return durableAssignment.replicas().values().stream()
                .map(replica -> replica.getStatus().getState())
                .toList();
    }

    public DiskVerifier getVerifier() {
        return verifier;
    }

    boolean hasSpaceForBlobs() {
        return blobs.hasSpace();
    }

    boolean hasSpaceForBlob(ByteString key) {
        return blobs.hasSpace(key);
    }

    boolean hasSpaceForRecords() {
        return rows.hasSpace();
    }

    boolean hasSpaceOnlyForBallots() {
        return !rows.hasSpace() && rows.hasSpaceForBallots();
    }

    /** Records that a quorum has answered a request with this node's cluster id. */
    void confirmMap() {
        mapConfirmed = true;
    }

    /** Returns false while the map may be one that only a copy of the cluster has chosen. */
    boolean isMapVerified() {
        return isMapVerified(durableAssignment);
    }

    private boolean isMapVerified(Assignment assignment) {
        return assignment.getMapVersion() > unverifiedMapVersion
                || assignment.getMapVersion() <= ShardLayout.INITIAL_VERSION;
    }

    void markMapVerified() {
        unverifiedMapVersion = 0;
    }

    /** Returns the durable record with its content, even if the node no longer holds the key's shard. Needs a map. */
    public KeyRecord readRecord(ByteString key) {
        ShardLayout layout = Objects.requireNonNull(durableAssignment.layout());
        return openDurableTable(layout, layout.getShard(key)).getRecordWithContent(key, Long.MAX_VALUE);
    }

    /** Returns the write that has {@code blob} fetched or removed, unless it is both referenced and intact. */
    public Request createBlobCheck(BlobBlocks blob) {
        ShardLayout layout = durableAssignment.layout();
        MapShard shard = layout == null ? MapShard.getDefaultInstance() : layout.getShard(blob.getKey());
        Request.Builder request = createRequest(shard);
        if (Shards.findReplica(shard, nodeIndex).isPresent()) {
            request.getResolveBlobBuilder().setKey(blob.getKey()).setBlobId(blob.getBlobId());
        } else {
            request.getDropRecordsBuilder()
                    .addRecordsBuilder()
                    .setKey(blob.getKey())
                    .getValueBuilder()
                    .setBlobId(blob.getBlobId());
        }
        return request.build();
    }

    int getNodeIndex() {
        return nodeIndex;
    }

    Assignment getAssignment() {
        return durableAssignment;
    }

    RecordTable openDurableTable(ShardLayout layout, MapShard shard) {
        return new RecordTable(rows, layout, shard, Map.of());
    }

    private Reply.Builder applyWrite(Request request) {
        if (isFromOtherCluster(request, writerAssignment)) {
            return Messages.createReply(Reply.Code.CONDITION_FAILED);
        }
        if (request.hasAdoptMap()) {
            if (!mayAdoptFromSender(request)) {
                return Messages.createReply(Reply.Code.CONDITION_FAILED);
            }
            adoptMap(request.getAdoptMap());
            return Messages.createReply(Reply.Code.OK);
        }
        if (request.hasWitness()) {
            return witnessTable.applyRequest(request.getShard(), request.getWitness());
        }
        if (request.hasDropRecords()) {
            dropRecords(request.getDropRecords().getRecordsList());
            return Messages.createReply(Reply.Code.OK);
        }
        Replica replica = findRequestedReplica(request, writerAssignment);
        if (replica == null) {
            return reportMap(Reply.Code.OTHER_VERSION, request, writerAssignment);
        }
        Acceptor acceptor = replica.getAcceptor();
        Reply.Builder refusal = RequestRules.checkPreconditions(request, acceptor.getStatus());
        return (refusal != null ? refusal : acceptor.applyRequest(request)).setStatus(acceptor.getStatus());
    }

    private Reply.Builder answerQuery(Request request, Assignment assignment) {
        if (isFromOtherCluster(request, assignment)) {
            return Messages.createReply(Reply.Code.CONDITION_FAILED);
        }
        if (request.hasGetMap()) {
            return reportMap(Reply.Code.OK, request, assignment);
        }
        if (request.hasGetDiskUsage()) {
            return Messages.createReply(Reply.Code.OK).setDiskUsage(blobs.measureDiskUsage());
        }
        if (request.hasReadRanges()) {
            return assignment.layout() == null
                    ? Messages.createReply(Reply.Code.NO_BLOB)
                    : Messages.createReply(Reply.Code.OK)
                            .addAllRangeContents(rangeReader.readRanges(request.getReadRanges()));
        }
        if (request.hasReadBlocks()) {
            // A blob never changes, so any copy will do.
            ByteString data = blobs.readChunks(BlobFormat.listReadBlocks(request));
            if (data == null) {
                verifier.reportFailedRead(request.getReadBlocks());
                return Messages.createReply(Reply.Code.NO_BLOB);
            }
            return Messages.createReply(Reply.Code.OK).setData(data);
        }
        Replica replica = findRequestedReplica(request, assignment);
        if (replica == null) {
            return reportMap(Reply.Code.OTHER_VERSION, request, assignment);
        }
        if (replica.findSuspensionCause().isPresent()) {
            return Messages.createReply(Reply.Code.UNREACHABLE);
        }
        if (request.hasDeclareLostNode()) {
            replica.getDeclaredLostNodes().add(request.getDeclareLostNode());
            return Messages.createReply(Reply.Code.OK);
        }
        ReplicaStatus status = request.hasGetStatus() ? replica.getFullStatus() : replica.getStatus();
        Reply.Builder refusal = RequestRules.checkPreconditions(request, status);
        Reply.Builder reply = refusal != null ? refusal : replica.getQueries().answerRequest(request);
        if (replica.getShard().getWitnessCount() > 0 && (request.hasReadKey() || request.hasListKeys())) {
            // A witness may attest the version, which must cover the rows that were written during the query.
            DiskVersion version = replica.getQueries().readVersion();
            if (version.getJoinEpoch() != status.getState().getVersion().getJoinEpoch()) {
                reply = Messages.createReply(Reply.Code.NOT_VOTING);
            }
            status = status.toBuilder()
                    .setState(status.getState().toBuilder().setVersion(version))
                    .build();
        }
        // The rows may have been dropped during the query.
        return replica.isSuperseded() && !request.hasWriteBlocks()
                ? reportMap(Reply.Code.OTHER_VERSION, request, durableAssignment)
                : reply.setStatus(status);
    }

    /** An upload may outlast a version of its shard, since only the promise that follows it relies on the copy. */
    private static @Nullable Replica findRequestedReplica(Request request, Assignment assignment) {
        ShardLayout layout = assignment.layout();
        if (request.hasWriteBlocks() && layout != null) {
            return assignment.findReplica(
                    layout.getSlot(request.getWriteBlocks().getKey()));
        }
        Replica replica = assignment.replicas().get(request.getShard());
        return replica != null
                        && replica.getShard().getVersion() == request.getShardVersion()
                        && replica.getShard().getWitnessCount() == request.getWitnessCount()
                ? replica
                : null;
    }

    private static boolean isFromOtherCluster(Request request, Assignment assignment) {
        ShardLayout layout = assignment.layout();
        return layout != null && !layout.mayBeSameCluster(request.getFormattedNodeCount(), request.getClusterId());
    }

    /**
     * Until its map has a cluster id, a node adopts only a map that it has requested itself. A process of an earlier cluster
     * at the same addresses may send one too, and a delayed map may not yet require the id.
     */
    private boolean mayAdoptFromSender(Request request) {
        ShardLayout layout = writerAssignment.layout();
        return (layout != null && layout.getMap().getClusterId() != 0)
                || (request.hasSenderNode() && request.getSenderNode() == nodeIndex);
    }

    private Reply.Builder reportMap(Reply.Code code, Request request, Assignment assignment) {
        boolean isVerified = isMapVerified(assignment);
        if (!isVerified && code == Reply.Code.OTHER_VERSION && assignment.getMapVersion() >= request.getMapVersion()) {
            // The sender cannot repeat the request with another map, so it must wait for the other replicas.
            return Messages.createReply(Reply.Code.UNREACHABLE);
        }
        Reply.Builder reply = Messages.createReply(code).setMapVersion(assignment.getMapVersion());
        ShardLayout layout = assignment.layout();
        if (layout != null
                && layout.getVersion() > request.getMapVersion()
                && (isVerified || request.getAcceptsUnverifiedMap())) {
            reply.setMap(layout.getMap())
                    .setMapConfirmed(mapConfirmed
                            || assignment.replicas().values().stream()
                                    .anyMatch(replica -> replica.getStatus().getVoting()));
        }
        return reply;
    }

    /** Changes the map and the states of the replicas in one batch. No record is read or written. */
    private void adoptMap(ShardMap map) {
        Assignment previous = writerAssignment;
        ShardLayout previousLayout = previous.layout();
        if (previousLayout != null && !previousLayout.isSupersededBy(map)) {
            return;
        }
        ShardLayout layout = new ShardLayout(map);
        boolean isUnidentified = previousLayout != null
                && previousLayout.getMap().getClusterId() == 0
                && map.getClusterIdRequired()
                && !hasAcceptedClusterId(previousLayout, map.getClusterId());
        for (Replica replica : previous.replicas().values()) {
            if (isUnidentified || !map.getShardsList().contains(replica.getShard())) {
                replica.markSuperseded();
                new RecordTable(rows, layout, replica.getShard(), batch).removeState();
            }
        }
        writerAssignment = new Assignment(layout, new TreeMap<>());
        for (MapShard shard : listHeldShards(layout)) {
            Replica predecessor = previous.findReplica(shard.getFirstSlot());
            writerAssignment
                    .replicas()
                    .put(shard.getFirstSlot(), continueReplica(layout, shard, predecessor, isUnidentified));
        }
        NodeRows.putMap(map, batch);
    }

    /** Returns whether the disk holds a vote for a map with {@code clusterId}, which shows its origin as well as adopting it would. */
    private boolean hasAcceptedClusterId(ShardLayout layout, long clusterId) {
        KeyRecord record = openDurableTable(layout, layout.getShard(MapRegister.KEY))
                .getRecordWithContent(MapRegister.KEY, Long.MAX_VALUE);
        return Messages.parseMessage(ShardMap.parser(), record.getContent()).getClusterId() == clusterId;
    }

    private Replica continueReplica(
            ShardLayout layout, MapShard shard, @Nullable Replica predecessor, boolean isUnidentified) {
        if (predecessor != null && !predecessor.isSuperseded()) {
            return predecessor;
        }
        Replica replica = openReplica(layout, shard);
        if (predecessor != null
                && !isUnidentified
                && Shards.findReplica(predecessor.getShard(), nodeIndex).equals(Shards.findReplica(shard, nodeIndex))) {
            replica.inheritState(predecessor, nodeIndex);
        } else if (predecessor != null && !isUnidentified && isHandedBack(predecessor, shard)) {
            // The target of the move may never have taken over, and then has no state to return.
            replica.getAcceptor()
                    .setState(predecessor.getAcceptor().getStatus().getState().toBuilder()
                            .setAwaitsHandover(true));
        } else {
            // Records that remain from an earlier replica on this node count as those of an old disk, which may
            // have been another cluster's.
            replica.getAcceptor()
                    .setState(ShardState.newBuilder()
                            .setDamaged(true)
                            .setUnidentified(true)
                            .setAwaitsHandover(Shards.isMoveTarget(shard, nodeIndex)));
        }
        return replica;
    }

    /** Returns whether {@code shard} reverses the handover in which {@code predecessor} was the departing replica. */
    private boolean isHandedBack(Replica predecessor, MapShard shard) {
        MapShard previousShard = predecessor.getShard();
        return predecessor.isDeparting(nodeIndex)
                && shard.hasDeparting()
                && Shards.isMoveTarget(shard, nodeIndex)
                && shard.getDeparting().equals(previousShard.getMembers(previousShard.getMovingPosition()));
    }

    /** A blob goes only after the removal of its record is durable, so that no record lacks its blob unnoticed. */
    private void dropRecords(List<KeyRecord> records) {
        ShardLayout layout = writerAssignment.layout();
        for (KeyRecord record : records) {
            ByteString key = record.getKey();
            if (layout == null
                    || !writerAssignment.equals(durableAssignment)
                    || writerAssignment.findReplica(layout.getSlot(key)) != null) {
                continue;
            }
            RecordTable table = new RecordTable(rows, layout, layout.getShard(key), batch);
            ByteString blobId = record.getValue().getBlobId();
            if (blobId.isEmpty()) {
                new Acceptor(table, rows, blobs, preserver, incarnation).removeRecords(List.of(record));
            } else if (!openDurableTable(layout, layout.getShard(key))
                    .getRecord(key)
                    .getValue()
                    .getBlobId()
                    .equals(blobId)) {
                blobs.removeBlob(blobId);
                table.setBlobPending(key, blobId, false);
            }
        }
    }

    private List<MapShard> listHeldShards(ShardLayout layout) {
        return layout.getMap().getShardsList().stream()
                .filter(shard -> Shards.findReplica(shard, nodeIndex).isPresent())
                .toList();
    }

    private Replica openReplica(ShardLayout layout, MapShard shard) {
        return new Replica(
                shard,
                new Acceptor(new RecordTable(rows, layout, shard, batch), rows, blobs, preserver, incarnation),
                new ReplicaQueries(openDurableTable(layout, shard), blobs),
                preserver);
    }

    private static Request.Builder createRequest(MapShard shard) {
        return Request.newBuilder()
                .setShard(shard.getFirstSlot())
                .setShardVersion(shard.getVersion())
                .setWitnessCount(shard.getWitnessCount());
    }

    private Reply signReply(Reply.Builder reply) {
        return reply.setNodeIndex(nodeIndex).build();
    }
}
