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
import io.wharf.store.protocol.Shards;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Works off a replica's pending blobs: fetches those that its records name, and removes those that nothing can name. */
final class BlobReconciler {
    private static final Logger LOG = LoggerFactory.getLogger(BlobReconciler.class);

    private final ShardClient shard;
    private final Proposer proposer;
    private final Replica replica;
    private final int nodeIndex;

    BlobReconciler(ShardClient shard, Proposer proposer, Replica replica, int nodeIndex) {
        this.shard = shard;
        this.proposer = proposer;
        this.replica = replica;
        this.nodeIndex = nodeIndex;
    }

    void reconcileBlobs() {
        if (!replica.getStatus().getVoting() || !replica.getStatus().getVerified()) {
            replica.setRestored(false);
            return;
        }
        boolean holdsAllBlobs = true;
        List<KeyRecord> page = listPendingBlobs(ByteString.EMPTY);
        while (!page.isEmpty()) {
            // One read of a key that is overwritten often supersedes all its blobs on the page.
            Map<ByteString, KeyRecord> chosenRecords = new HashMap<>();
            for (KeyRecord pending : page) {
                if (replica.isSuperseded()) {
                    return;
                }
                holdsAllBlobs &= reconcileBlob(pending, chosenRecords);
            }
            page = listPendingBlobs(page.getLast().getValue().getBlobId());
        }
        if (holdsAllBlobs) {
            replica.setRestored(true);
        }
    }

    private List<KeyRecord> listPendingBlobs(ByteString startAfterBlobId) {
        return shard.requireReply(nodeIndex, shard.createRequest().setListPendingBlobsAfter(startAfterBlobId))
                .getRecordsList();
    }

    /** Returns false if the blob is needed and no replica served it. */
    private boolean reconcileBlob(KeyRecord pending, Map<ByteString, KeyRecord> chosenRecords) {
        Reply reply =
                resolveBlob(pending, chosenRecords.getOrDefault(pending.getKey(), KeyRecord.getDefaultInstance()));
        if (reply.getCode() == Reply.Code.NO_BLOB) {
            return fetchBlob(reply.getRecords(0))
                    && resolveBlob(pending, KeyRecord.getDefaultInstance()).getCode() == Reply.Code.OK;
        }
        if (reply.getCode() == Reply.Code.CONDITION_FAILED) {
            chosenRecords.put(
                    pending.getKey(),
                    removeBlob(pending, reply.getStatus()).toBuilder()
                            .clearContent()
                            .build());
            return true;
        }
        return reply.getCode() == Reply.Code.OK;
    }

    private boolean fetchBlob(KeyRecord record) {
        // A departing replica comes first, because it serves no votes.
        int source = Shards.listBlobSources(shard.getShard()).stream()
                .filter(node -> node != nodeIndex)
                .findFirst()
                .orElseThrow();
        TransferPacer pacer = new TransferPacer(
                shard.getEnvironment(),
                shard.getShard().hasDeparting() && Shards.isMoveTarget(shard.getShard(), nodeIndex));
        boolean isFetched = new BlobDownload(shard, Peer.BULK_GROUP, record, source)
                .readRange(0, record.getValue().getSizeBytes(), chunk -> {
                    shard.requireReply(
                            nodeIndex,
                            shard.createRequest().setBulkGroup(Peer.BULK_GROUP).setWriteBlocks(chunk));
                    pacer.pauseAfterStep();
                });
        if (!isFetched) {
            LOG.debug("no replica served the blob of key {}", record.getKey().toStringUtf8());
        }
        return isFetched;
    }

    /** Proves by a chosen record of the current epoch that no writer relies on the blob, and returns that record. */
    private KeyRecord removeBlob(KeyRecord pending, ReplicaStatus status) {
        KeyRecord chosen = proposer.readRecord(pending.getKey(), true).record();
        if (!tryRemoveBlob(pending, chosen, status)) {
            tryRemoveBlob(pending, proposer.settleKey(pending.getKey()), status);
        }
        return chosen;
    }

    @CanIgnoreReturnValue
    private boolean tryRemoveBlob(KeyRecord pending, KeyRecord chosen, ReplicaStatus status) {
        new Peer(shard, nodeIndex, status)
                .callInGeneration(shard.createRequest()
                        .setInstallRecords(RecordList.newBuilder().addRecords(chosen)));
        return resolveBlob(pending, chosen).getCode() != Reply.Code.CONDITION_FAILED;
    }

    private Reply resolveBlob(KeyRecord pending, KeyRecord chosen) {
        boolean namesBlob =
                chosen.getValue().getBlobId().equals(pending.getValue().getBlobId());
        Ballot chosenBallot = namesBlob ? Ballot.getDefaultInstance() : chosen.getBallot();
        return shard.callNode(
                nodeIndex,
                shard.createRequest()
                        .setResolveBlob(ResolveBlob.newBuilder()
                                .setKey(pending.getKey())
                                .setBlobId(pending.getValue().getBlobId())
                                .setChosenBallot(chosenBallot)));
    }
}
