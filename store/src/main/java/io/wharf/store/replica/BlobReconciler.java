package io.wharf.store.replica;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.wharf.store.proto.Ballot;
import io.wharf.store.proto.KeyRecord;
import io.wharf.store.proto.RecordList;
import io.wharf.store.proto.ReplicaStatus;
import io.wharf.store.proto.Reply;
import io.wharf.store.proto.ResolveBlob;
import io.wharf.store.protocol.BlobDownload;
import io.wharf.store.protocol.Proposer;
import io.wharf.store.protocol.ShardClient;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Works off a replica's pending blobs: fetches those that its records name, and removes those that nothing can name. */
final class BlobReconciler {
    private static final Logger LOG = LoggerFactory.getLogger(BlobReconciler.class);

    private final ShardClient shard;
    private final Proposer proposer;
    private final NodeReplicas replicas;
    private final int nodeIndex;
    private volatile boolean restored;

    BlobReconciler(ShardClient shard, Proposer proposer, NodeReplicas replicas, int nodeIndex) {
        this.shard = shard;
        this.proposer = proposer;
        this.replicas = replicas;
        this.nodeIndex = nodeIndex;
    }

    /** Returns whether the blobs that were missing when the replica began to vote have arrived. */
    boolean isRestored() {
        return restored;
    }

    void reconcileBlobs() {
        if (!replicas.getStatus(shard.getShard()).getVoting()) {
            restored = false;
            return;
        }
        boolean holdsAllBlobs = true;
        List<KeyRecord> page = listPendingBlobs(ByteString.EMPTY);
        while (!page.isEmpty()) {
            for (KeyRecord pending : page) {
                holdsAllBlobs &= reconcileBlob(pending);
            }
            page = listPendingBlobs(page.getLast().getValue().getBlobId());
        }
        if (holdsAllBlobs) {
            restored = true;
        }
    }

    private List<KeyRecord> listPendingBlobs(ByteString startAfterBlobId) {
        return replicas.processQuery(shard.createRequest()
                        .setListPendingBlobsAfter(startAfterBlobId)
                        .build())
                .getRecordsList();
    }

    /** Returns false if the blob is needed and no replica served it. */
    private boolean reconcileBlob(KeyRecord pending) {
        Reply reply = resolveBlob(pending, Ballot.getDefaultInstance());
        if (reply.getCode() == Reply.Code.NO_BLOB) {
            return fetchBlob(reply.getRecords(0))
                    && resolveBlob(pending, Ballot.getDefaultInstance()).getCode() == Reply.Code.OK;
        }
        if (reply.getCode() == Reply.Code.CONDITION_FAILED) {
            removeBlob(pending, reply.getStatus());
            return true;
        }
        return reply.getCode() == Reply.Code.OK;
    }

    private boolean fetchBlob(KeyRecord record) {
        int source = shard.getNodes().stream()
                .filter(node -> node != nodeIndex)
                .findFirst()
                .orElseThrow();
        boolean isFetched = new BlobDownload(shard, Peer.BULK_GROUP, record, source)
                .readRange(
                        0,
                        record.getValue().getSizeBytes(),
                        chunk -> shard.requireReply(
                                nodeIndex,
                                shard.createRequest()
                                        .setBulkGroup(Peer.BULK_GROUP)
                                        .setWriteBlocks(chunk)));
        if (!isFetched) {
            LOG.debug("no replica served the blob of key {}", record.getKey().toStringUtf8());
        }
        return isFetched;
    }

    /** Proves by a chosen record of the current epoch that no writer relies on the blob. */
    private void removeBlob(KeyRecord pending, ReplicaStatus status) {
        KeyRecord chosen = proposer.readRecord(pending.getKey(), true).record();
        if (!tryRemoveBlob(pending, chosen, status)) {
            tryRemoveBlob(pending, proposer.settleKey(pending.getKey()), status);
        }
    }

    @CanIgnoreReturnValue
    private boolean tryRemoveBlob(KeyRecord pending, KeyRecord chosen, ReplicaStatus status) {
        new Peer(shard, nodeIndex, status)
                .callInGeneration(shard.createRequest()
                        .setInstallRecords(RecordList.newBuilder().addRecords(chosen)));
        return resolveBlob(pending, chosen.getBallot()).getCode() != Reply.Code.CONDITION_FAILED;
    }

    private Reply resolveBlob(KeyRecord pending, Ballot chosenBallot) {
        return shard.callNode(
                nodeIndex,
                shard.createRequest()
                        .setResolveBlob(ResolveBlob.newBuilder()
                                .setKey(pending.getKey())
                                .setBlobId(pending.getValue().getBlobId())
                                .setChosenBallot(chosenBallot)));
    }
}
