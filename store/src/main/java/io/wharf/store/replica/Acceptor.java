package io.wharf.store.replica;

import static io.wharf.store.protocol.Messages.createReply;
import static io.wharf.store.protocol.Records.excludesNode;

import com.google.protobuf.ByteString;
import io.wharf.store.proto.Accept;
import io.wharf.store.proto.Ballot;
import io.wharf.store.proto.DiskVersion;
import io.wharf.store.proto.Fence;
import io.wharf.store.proto.KeyRecord;
import io.wharf.store.proto.Prepare;
import io.wharf.store.proto.ReplicaStatus;
import io.wharf.store.proto.Reply;
import io.wharf.store.proto.Reply.Code;
import io.wharf.store.proto.Request;
import io.wharf.store.proto.ResolveBlob;
import io.wharf.store.proto.ShardState;
import io.wharf.store.proto.VoteBatch;
import io.wharf.store.protocol.Records;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The state transitions of one replica of one shard. It is confined to one thread, and its replies may be sent only
 * after its batch of row changes is durable.
 */
final class Acceptor {
    private final RecordTable table;
    private final RowStore rows;
    private final BlobStore blobs;
    private final DiskPreserver preserver;

    /** Promises of the current epoch above the accepted ballot. A restart raises the epoch, so they need no disk write. */
    private final Map<ByteString, Ballot> promises = new HashMap<>();

    /** By blob id, the highest ballot of the current epoch that relied on the local copy, other than the accepted one. */
    private final Map<ByteString, Ballot> blobBallots = new HashMap<>();

    private ReplicaStatus status;

    Acceptor(RecordTable table, RowStore rows, BlobStore blobs, DiskPreserver preserver, long incarnation) {
        this.table = table;
        this.rows = rows;
        this.blobs = blobs;
        this.preserver = preserver;
        this.status = ReplicaStatus.newBuilder()
                .setState(table.getState())
                .setIncarnation(incarnation)
                .build();
    }

    /** Continues {@code predecessor}, the same replica in an earlier version of the shard, with {@code state}. */
    void inheritVotes(Acceptor predecessor, ShardState.Builder state, boolean mayVote) {
        promises.putAll(predecessor.promises);
        blobBallots.putAll(predecessor.blobBallots);
        status = predecessor.status.toBuilder()
                .setVoting(predecessor.status.getVoting() && mayVote)
                .setTransfersVotes(!mayVote
                        && predecessor.status.getVoting()
                        && predecessor.status.getVerified()
                        && !state.hasExcludedNode())
                .build();
        setState(state);
    }

    ReplicaStatus getStatus() {
        return status;
    }

    Reply.Builder applyRequest(Request request) {
        switch (request.getOperationCase()) {
            case PREPARE -> {
                return prepareKey(
                        request.getPrepare(), request.getOmitContent() ? 0 : ReplicaQueries.MAX_VOTE_CONTENT_BYTES);
            }
            case ACCEPT -> {
                return acceptRecord(request.getAccept());
            }
            case VOTE_BATCH -> {
                return applyVotes(request.getVoteBatch());
            }
            case INSTALL_RECORDS -> {
                return installRecords(request.getInstallRecords().getRecordsList());
            }
            case PREPARE_PURGE_EPOCH -> preparePurge(request.getPreparePurgeEpoch());
            case RESOLVE_BLOB -> {
                return resolveBlob(request.getResolveBlob());
            }
            case ADVANCE_EPOCH -> raiseEpoch(request.getAdvanceEpoch());
            case FENCE -> applyFence(request.getFence());
            case DISCARD_RECORDS -> {
                removeRecords(request.getDiscardRecords().getRecordsList());
                setState(status.getState().toBuilder().setDamaged(true));
            }
            case DISCARD_VOID_RECORDS -> {
                if (!status.getState().getDamaged()) {
                    preserver.preserveDisk(request.getShard());
                }
                removeRecords(request.getDiscardVoidRecords().getRecordsList());
            }
            case STORE_JOIN_STAMP -> setState(JoinStamps.applyRequest(status.getState(), request.getStoreJoinStamp()));
            case ADOPT_PURGED_EPOCH ->
                setState(mergePurgeEpochs(request.getAdoptPurgedEpoch(), request.getAdoptPurgedEpoch())
                        .clearUnidentified()
                        .clearPartlySalvaged()
                        .setDamaged(true));
            case START_VOTING -> startVoting(request.getStartVoting());
            case FINISH_HANDOVER -> {
                setState(request.getFinishHandover().toBuilder().clearAwaitsHandover());
                status = status.toBuilder()
                        .setGeneration(status.getGeneration() + 1)
                        .build();
            }
            case MARK_COMPLETE -> {
                setState(mergeEpochs(request.getPairState()).setComplete(true));
                status = status.toBuilder().setVerified(true).build();
            }
            case PURGE -> {
                removeRecords(request.getPurge().getTombstonesList());
                setState(mergePurgeEpochs(0, request.getPurge().getEpoch()));
            }
            default -> throw new IllegalArgumentException(request.getOperationCase() + " is not a write");
        }
        return createReply(Code.OK);
    }

    private Reply.Builder applyVotes(VoteBatch votes) {
        Reply.Builder batchReply = createReply(Code.OK);
        for (Prepare prepare : votes.getPreparesList()) {
            Reply.Builder reply = prepareKey(prepare, 0);
            if (reply.getCode() != Code.OK) {
                return reply;
            }
            batchReply.addRecords(reply.getRecords(0));
        }
        for (Accept accept : votes.getAcceptsList()) {
            Reply.Builder reply = acceptRecord(accept);
            if (reply.getCode() != Code.OK) {
                return reply;
            }
        }
        return batchReply;
    }

    private Reply.Builder prepareKey(Prepare prepare, int maxContentBytes) {
        KeyRecord current = table.getRecordWithContent(prepare.getKey(), maxContentBytes);
        Reply.Builder rejection = checkBallot(prepare.getBallot(), current);
        if (rejection != null) {
            return rejection;
        }
        if (!prepare.getBlobId().isEmpty() && !blobs.hasBlob(prepare.getBlobId())) {
            return createReply(Code.NO_BLOB);
        }
        if (prepare.hasNewSizeBytes()
                && !Records.isLive(current)
                && !current.getValueOmitted()
                && !hasSpaceFor(prepare.getKey(), prepare.getNewSizeBytes())) {
            return createReply(Code.NO_SPACE);
        }
        promiseBallot(current, prepare.getBallot());
        raiseBlobBallot(prepare.getBlobId(), prepare.getBallot());
        return createReply(Code.OK).addRecords(current);
    }

    private Reply.Builder acceptRecord(Accept accept) {
        KeyRecord record = accept.getRecord();
        KeyRecord current = table.getRecord(record.getKey());
        Reply.Builder rejection = checkBallot(record.getBallot(), current);
        if (rejection != null) {
            return rejection;
        }
        // A key cannot be read until a write that one replica has accepted is finished.
        boolean finishesWrite = !record.getValue().getWriteId().equals(record.getBallot());
        if (!hasSpaceFor(current, record) && !(finishesWrite && rows.tryAdmitCompletion(record.getSerializedSize()))) {
            return createReply(Code.NO_SPACE);
        }
        replaceRecord(current, record);
        Reply.Builder reply = createReply(Code.OK);
        // On a full disk, the next write must prepare, so that it is refused before any replica accepts it.
        if (!accept.getNextKey().isEmpty() && rows.hasSpace()) {
            KeyRecord next = table.getRecord(accept.getNextKey());
            if (!next.hasBallot() && checkBallot(record.getBallot(), next) == null) {
                promiseBallot(next, record.getBallot());
                reply.setNextKeyPromised(true);
            }
        }
        return reply;
    }

    /** Returns the rejection of a vote for {@code ballot}, or null if the vote is allowed. */
    private Reply.@Nullable Builder checkBallot(Ballot ballot, KeyRecord current) {
        if (ballot.getEpoch() < status.getState().getEpoch()) {
            return createReply(Code.OLD_EPOCH);
        }
        raiseEpoch(ballot.getEpoch());
        Ballot promised = promises.getOrDefault(current.getKey(), current.getBallot());
        return Records.isHigher(promised, ballot) ? createReply(Code.OLD_BALLOT).setPromisedBallot(promised) : null;
    }

    private void promiseBallot(KeyRecord current, Ballot ballot) {
        if (Records.isHigher(ballot, current.getBallot())) {
            // The copy keeps the map from retaining the whole request, whose memory the key shares.
            promises.put(ByteString.copyFrom(current.getKey().toByteArray()), ballot);
        }
    }

    private Reply.Builder installRecords(List<KeyRecord> records) {
        for (KeyRecord record : records) {
            KeyRecord current = table.getRecord(record.getKey());
            if (Records.isHigher(record.getBallot(), current.getBallot())) {
                // A rejoin may use the reserve: until the replica votes, it cannot accept the deletes that free space.
                boolean omitsValue = status.getVoting() && !hasSpaceFor(current, record);
                if (omitsValue && !rows.hasSpaceForBallots()) {
                    return createReply(Code.NO_SPACE);
                }
                raiseEpoch(record.getBallot().getEpoch());
                replaceRecord(current, omitsValue ? OmittedValues.omitValue(record) : record);
            } else if (current.getValueLost()
                    && record.getBallot().equals(current.getBallot())
                    && (!current.getValueOmitted() || hasSpaceFor(current, record))) {
                replaceRecord(current, record);
            }
        }
        return createReply(Code.OK);
    }

    private boolean hasSpaceFor(KeyRecord current, KeyRecord record) {
        return !Records.isLive(record)
                || record.getValue().equals(current.getValue())
                || hasSpaceFor(record.getKey(), record.getValue().getSizeBytes());
    }

    private boolean hasSpaceFor(ByteString key, long sizeBytes) {
        return rows.hasSpace() || (OmittedValues.mayUseReserve(key, sizeBytes) && rows.hasReservedSpace());
    }

    /** Removes each record that is still at the given ballot. */
    void removeRecords(List<KeyRecord> records) {
        for (KeyRecord record : records) {
            KeyRecord current = table.getRecord(record.getKey());
            if (current.hasBallot() && current.getBallot().equals(record.getBallot())) {
                replaceRecord(
                        current, KeyRecord.newBuilder().setKey(record.getKey()).build());
            }
        }
    }

    private void replaceRecord(KeyRecord current, KeyRecord record) {
        table.replaceRecord(current, record);
        incrementVersion();
        promises.computeIfPresent(
                record.getKey(), (_, promised) -> Records.isHigher(promised, record.getBallot()) ? promised : null);
        ByteString previousBlobId = current.getValue().getBlobId();
        ByteString blobId = record.getValue().getBlobId();
        if (!previousBlobId.isEmpty() && !previousBlobId.equals(blobId)) {
            table.setBlobPending(record.getKey(), previousBlobId, true);
            raiseBlobBallot(previousBlobId, current.getBallot());
        }
        blobBallots.computeIfPresent(
                blobId, (_, ballot) -> Records.isHigher(ballot, record.getBallot()) ? ballot : null);
        if (!blobId.isEmpty() && (!blobs.hasBlob(blobId) || blobs.needsVerification(blobId))) {
            table.setBlobPending(record.getKey(), blobId, true);
        }
    }

    /**
     * Replies OK if nothing remains to be done for the blob, NO_BLOB with the record if it must be fetched, and
     * CONDITION_FAILED if it is unreferenced but some writer may still rely on this copy.
     */
    private Reply.Builder resolveBlob(ResolveBlob request) {
        KeyRecord current = table.getRecord(request.getKey());
        boolean isHeld = blobs.hasBlob(request.getBlobId());
        Code code;
        if (current.getValue().getBlobId().equals(request.getBlobId())) {
            code = isHeld ? Code.OK : Code.NO_BLOB;
        } else if (!isHeld || isBlobSuperseded(request)) {
            blobBallots.remove(request.getBlobId());
            blobs.removeBlob(request.getBlobId());
            code = Code.OK;
        } else {
            code = Code.CONDITION_FAILED;
        }
        table.setBlobPending(request.getKey(), request.getBlobId(), code != Code.OK);
        return createReply(code).addRecords(current);
    }

    /** Only a promise or an accepted record relies on a copy, and a higher chosen ballot supersedes both. */
    private boolean isBlobSuperseded(ResolveBlob request) {
        return request.getChosenBallot().getEpoch() == status.getState().getEpoch()
                && Records.isHigher(
                        request.getChosenBallot(),
                        blobBallots.getOrDefault(request.getBlobId(), Ballot.getDefaultInstance()));
    }

    private void raiseBlobBallot(ByteString blobId, Ballot ballot) {
        if (!blobId.isEmpty()) {
            blobBallots.merge(
                    ByteString.copyFrom(blobId.toByteArray()), ballot, BinaryOperator.maxBy(Records.BALLOT_ORDER));
        }
    }

    /** Fences the ballots that the tombstones have superseded. */
    private void preparePurge(long epoch) {
        raiseEpoch(epoch);
        setState(mergePurgeEpochs(epoch, 0));
        status = status.toBuilder().setGeneration(status.getGeneration() + 1).build();
    }

    private void applyFence(Fence fence) {
        raiseEpoch(fence.getEpoch());
        ShardState.Builder state = fence.getOutdatesOtherDisks()
                ? mergePurgeEpochs(fence.getEpoch(), fence.getEpoch())
                : status.getState().toBuilder();
        if (fence.hasPairStamp()) {
            PairStamps.mergeStamps(state, List.of(fence.getPairStamp()));
        }
        if (!fence.hasExcludedNode()) {
            state.clearExcludedNode().clearComplete();
        } else if (!excludesNode(state.build(), fence.getExcludedNode())) {
            state.setExcludedNode(fence.getExcludedNode()).clearComplete();
        }
        if (fence.getPairing()) {
            state.clearComplete().setPairingEpoch(fence.getEpoch());
        }
        if (fence.getTrustedEpoch() > state.getTrustedEpoch()) {
            state.clearComplete().setTrustedEpoch(fence.getTrustedEpoch());
        }
        // An unverified replica may lack values that its partner holds, so it must not vote with the third.
        boolean losesPartner = status.getVoting()
                && !status.getVerified()
                && !(fence.hasExcludedNode() && excludesNode(status.getState(), fence.getExcludedNode()));
        setState(state);
        ReplicaStatus.Builder builder =
                status.toBuilder().setFenceCount(status.getFenceCount() + 1).clearTransfersVotes();
        if (fence.getStopVoting() || losesPartner) {
            builder.setVoting(false).setGeneration(status.getGeneration() + 1);
        }
        status = builder.build();
    }

    /** Ends a rejoin. {@code sources} is the merged state of the peers, without a synced epoch after a pairing. */
    private void startVoting(ShardState sources) {
        ShardState.Builder state = mergeEpochs(sources).setVersion(sources.getVersion());
        JoinStamps.mergeStamps(state, sources);
        PairStamps.mergeStamps(state, sources.getKnownPairStampsList());
        if (sources.hasPairStamp()) {
            state.setPairStamp(sources.getPairStamp());
        }
        // A fence of the excluded node during the copy has cleared the exclusion, and with it the completeness.
        setState(state.setDamaged(false).setComplete(sources.getComplete() && state.hasExcludedNode()));
        status = status.toBuilder()
                .setVoting(true)
                .setVerified(status.getVerified() || sources.hasSyncedEpoch())
                .setGeneration(status.getGeneration() + 1)
                .build();
    }

    private ShardState.Builder mergeEpochs(ShardState other) {
        ShardState state = status.getState();
        return mergePurgeEpochs(other.getPurgePreparedEpoch(), other.getPurgedEpoch())
                .setSyncedEpoch(Math.max(state.getSyncedEpoch(), other.getSyncedEpoch()))
                .setPairingEpoch(Math.max(state.getPairingEpoch(), other.getPairingEpoch()));
    }

    private ShardState.Builder mergePurgeEpochs(long preparedEpoch, long purgedEpoch) {
        ShardState state = status.getState();
        return state.toBuilder()
                .setPurgePreparedEpoch(Math.max(state.getPurgePreparedEpoch(), preparedEpoch))
                .setPurgedEpoch(Math.max(state.getPurgedEpoch(), purgedEpoch));
    }

    private void raiseEpoch(long epoch) {
        if (epoch > status.getState().getEpoch()) {
            promises.clear();
            blobBallots.clear();
            setState(status.getState().toBuilder().setEpoch(epoch));
            incrementVersion();
        }
    }

    private void incrementVersion() {
        if (status.getVoting()) {
            DiskVersion version = status.getState().getVersion();
            setState(status.getState().toBuilder()
                    .setVersion(version.toBuilder().setChangeCount(version.getChangeCount() + 1)));
        }
    }

    void setState(ShardState.Builder state) {
        status = status.toBuilder().setState(state).build();
        table.putState(status.getState());
    }
}
