package io.wharf.store.replica;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.wharf.store.StoreUnavailableException;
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
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Works off a replica's pending blobs: fetches those that its records name, and removes those that nothing can name. */
final class BlobReconciler {
    private static final Logger LOG = LoggerFactory.getLogger(BlobReconciler.class);

    private final ShardClient shard;
    private final Proposer proposer;
    private final Replica replica;
    private final NodeReplicas replicas;
    private final int nodeIndex;

    /** The last failure of the current pass. One blob's failure must not keep the others from being fetched or removed. */
    private @Nullable StoreUnavailableException failure;

    BlobReconciler(ShardClient shard, Proposer proposer, Replica replica, NodeReplicas replicas) {
        this.shard = shard;
        this.proposer = proposer;
        this.replica = replica;
        this.replicas = replicas;
        this.nodeIndex = replicas.getNodeIndex();
    }

    void reconcileBlobs() {
        ReplicaStatus status = replica.getStatus();
        if (!status.getVoting() || !status.getVerified()) {
            replica.setRestored(false);
            return;
        }
        failure = null;
        boolean holdsAllBlobs = reconcilePage(replicas.getVerifier().listDamagedBlobs(shard.getShard()));
        for (List<KeyRecord> page = listPendingBlobs(ByteString.EMPTY);
                !page.isEmpty();
                page = listPendingBlobs(page.getLast().getValue().getBlobId())) {
            holdsAllBlobs &= reconcilePage(page);
        }
        if (failure != null) {
            throw failure;
        }
        // A rejoin during the pass may have added pending blobs.
        replica.setRestored(holdsAllBlobs
                && !replica.getQueries().hasLostValues()
                && replica.getStatus().getVoting()
                && replica.getStatus().getState().getVersion().getJoinEpoch()
                        == status.getState().getVersion().getJoinEpoch());
    }

    /** Returns whether the replica holds those blobs of {@code page} that it needs. */
    private boolean reconcilePage(List<KeyRecord> page) {
        boolean holdsAllBlobs = true;
        // One read of a key that is overwritten often supersedes all its blobs on the page.
        Map<ByteString, KeyRecord> chosenRecords = new HashMap<>();
        for (KeyRecord pending : page) {
            replicas.getVerifier().verifyPendingBlob(pending);
            Reply reply =
                    resolveBlob(pending, chosenRecords.getOrDefault(pending.getKey(), KeyRecord.getDefaultInstance()));
            boolean isMissing = reply.getCode() == Reply.Code.NO_BLOB;
            try {
                if (isMissing) {
                    isMissing = !restoreBlob(pending, reply);
                } else if (reply.getCode() == Reply.Code.CONDITION_FAILED) {
                    chosenRecords.put(
                            pending.getKey(),
                            removeBlob(pending, reply.getStatus()).toBuilder()
                                    .clearContent()
                                    .build());
                }
            } catch (StoreUnavailableException e) {
                failure = e;
            }
            if (isMissing) {
                holdsAllBlobs = false;
                replica.setRestored(false);
            } else {
                replicas.getVerifier().clearDamage(pending.getValue().getBlobId());
            }
        }
        return holdsAllBlobs;
    }

    private List<KeyRecord> listPendingBlobs(ByteString startAfterBlobId) {
        return shard.requireReply(nodeIndex, shard.createRequest().setListPendingBlobsAfter(startAfterBlobId))
                .getRecordsList();
    }

    /** Returns false if the blob is still needed and missing. */
    private boolean restoreBlob(KeyRecord pending, Reply reply) {
        if (!replicas.hasSpaceForBlob(pending.getKey())) {
            return false;
        }
        if (!fetchBlob(reply.getRecords(0))) {
            // The peers remove a blob after a write that this replica may have missed.
            installRecord(proposer.readRecord(pending.getKey(), true).record(), reply.getStatus());
        }
        return resolveBlob(pending, KeyRecord.getDefaultInstance()).getCode() != Reply.Code.NO_BLOB;
    }

    private boolean fetchBlob(KeyRecord record) {
        // A departing replica comes first, because it serves no votes.
        int source = Shards.listBlobSources(shard.getShard()).stream()
                .filter(node -> node != nodeIndex)
                .min(Comparator.comparing(shard::isNodeTimedOut))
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
        installRecord(chosen, status);
        return resolveBlob(pending, chosen).getCode() != Reply.Code.CONDITION_FAILED;
    }

    private void installRecord(KeyRecord chosen, ReplicaStatus status) {
        new Peer(shard, nodeIndex, status)
                .callInGeneration(shard.createRequest()
                        .setInstallRecords(RecordList.newBuilder().addRecords(chosen)));
    }

    private Reply resolveBlob(KeyRecord pending, KeyRecord chosen) {
        boolean namesBlob =
                chosen.getValue().getBlobId().equals(pending.getValue().getBlobId());
        Ballot chosenBallot = namesBlob ? Ballot.getDefaultInstance() : chosen.getBallot();
        Reply reply = shard.callNode(
                nodeIndex,
                shard.createRequest()
                        .setResolveBlob(ResolveBlob.newBuilder()
                                .setKey(pending.getKey())
                                .setBlobId(pending.getValue().getBlobId())
                                .setChosenBallot(chosenBallot)));
        return switch (reply.getCode()) {
            case OK, NO_BLOB, CONDITION_FAILED -> reply;
            default -> throw new StoreUnavailableException("RESOLVE_BLOB on the local node: " + reply.getCode(), null);
        };
    }
}
