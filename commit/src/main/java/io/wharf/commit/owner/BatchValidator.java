package io.wharf.commit.owner;

import io.wharf.commit.log.CommitTime;
import io.wharf.commit.log.LogHead;
import io.wharf.commit.log.ManifestLog;
import io.wharf.commit.log.StoredEntry;
import io.wharf.commit.log.TransactionId;
import io.wharf.commit.log.UploadLeases;
import io.wharf.commit.node.ClusterClock;
import io.wharf.commit.node.Responses;
import io.wharf.commit.proto.LogEntry;
import io.wharf.commit.proto.LoggedTransaction;
import io.wharf.commit.proto.OwnerRequest;
import io.wharf.commit.proto.OwnerResponse;
import io.wharf.commit.proto.OwnerResponse.Status;
import io.wharf.commit.proto.RevokedUploads;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.proto.TableWrite;
import io.wharf.table.state.ChangeCheck;
import io.wharf.table.state.DatabaseState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides the requests of a batch in order, and builds the log entry of those that it accepts. It does no I/O. */
final class BatchValidator {
    private static final Logger LOG = LoggerFactory.getLogger(BatchValidator.class);

    /** Compressed rows can fill the tail within one batch, so the refusals are decided again after each such part of its limit. */
    private static final int REFUSAL_STEP_DIVISOR = 16;

    /** Writers upload such rows as files. Only one of an earlier release sends them. */
    private static final long MAX_COMMIT_ROW_BYTES = 96 << 20;

    /**
     * A decided batch.
     *
     * @param entry the next log entry, or null if the batch changes nothing
     * @param head the head once {@code entry} is durable
     * @param responses the response to each request, without a version
     */
    record Decision(@Nullable StoredEntry entry, LogHead head, List<OwnerResponse> responses) {
        boolean hasOverloadRefusal() {
            return responses.stream().anyMatch(response -> response.getStatus() == Status.OVERLOADED);
        }
    }

    private final long maxTailBytes;
    private final TailLimit tailLimit;
    private final NodeTailLimit nodeTailLimit;
    private final OwnedStateLimit.Share stateShare;
    private final ClusterClock clock;
    private final RecentClaims recentClaims = new RecentClaims();
    private final StateTransitions transitions = new StateTransitions();

    /** The start version of each aborted transaction that is still within its version window, by nonce. */
    private final Map<Long, Long> abortedTransactions = new HashMap<>();

    BatchValidator(
            long maxTailBytes, NodeTailLimit nodeTailLimit, OwnedStateLimit.Share stateShare, ClusterClock clock) {
        this.maxTailBytes = maxTailBytes;
        this.nodeTailLimit = nodeTailLimit;
        this.stateShare = stateShare;
        this.clock = clock;
        this.tailLimit = new TailLimit(maxTailBytes);
    }

    StateTransitions getTransitions() {
        return transitions;
    }

    Decision decideBatch(LogHead head, List<PendingRequest> requests) {
        recentClaims.startBatch(head.getVersion());
        Batch batch = new Batch(head);
        List<OwnerResponse> responses = new ArrayList<>(requests.size());
        for (PendingRequest request : requests) {
            responses.add(batch.decideRequest(request));
        }
        transitions.discardSpeculations();
        if (batch.entry.getTransactionsCount() == 0 && !batch.entry.hasRevokedUploads()) {
            return new Decision(null, head, responses);
        }
        CommitTime now = clock.readTime();
        long nowMicros = now.epochMicros();
        // A time that is far ahead is not carried forward, or every commit would have a wrong time until it is reached.
        batch.entry.setCommitMicros(
                head.commitMicros() - nowMicros > 2 * ClusterClock.TOLERANCE_MICROS
                        ? nowMicros
                        : Math.max(head.commitMicros() + 1, nowMicros));
        batch.entry
                .setUncertaintyBeforeMicros(now.uncertaintyBeforeMicros())
                .setUncertaintyAfterMicros(now.uncertaintyAfterMicros());
        StoredEntry entry = StoredEntry.encodeEntry(batch.entry.build());
        return new Decision(entry, head.advanceTo(entry, batch.state), responses);
    }

    private final class Batch {
        final LogEntry.Builder entry;
        final long lastSharingVersion;
        /** The size for which {@link #refusedGroups} was decided. */
        long tailBytes;

        Predicate<String> refusedGroups;
        DatabaseState state;
        RevokedUploads revokedUploads;

        Batch(LogHead head) {
            entry = head.startEntry(head.epoch());
            state = head.state();
            // Full storage may have refused the previous batch.
            stateShare.recordState(state);
            lastSharingVersion = head.lastSharingVersion();
            tailBytes = state.getTailBytes();
            refusedGroups = tailLimit.findRefusedGroups(tailBytes, state::getTailBytes);
            revokedUploads = head.revokedUploads();
        }

        OwnerResponse decideRequest(PendingRequest pending) {
            OwnerRequest request = pending.request();
            if (request.hasCommit()) {
                try {
                    return decideCommit(pending);
                } catch (RuntimeException e) {
                    LOG.error(
                            "cannot apply a commit of group {} to database {}",
                            request.getGroupName(),
                            request.getDatabaseId(),
                            e);
                    return Responses.createResponse(Status.FAILED, e.toString());
                }
            }
            if (request.hasAbort()) {
                abortedTransactions.values().removeIf(this::isOutsideWindow);
                abortedTransactions.put(
                        request.getAbort().getNonce(), request.getAbort().getStartVersion());
            } else if (request.hasRevokeUploads()) {
                revokedUploads = UploadLeases.mergeRevocations(revokedUploads, request.getRevokeUploads());
                entry.setRevokedUploads(revokedUploads);
            }
            return Responses.OK;
        }

        private OwnerResponse decideCommit(PendingRequest pending) {
            OwnerRequest.Commit commit = pending.request().getCommit();
            String groupName = pending.request().getGroupName();
            if (commit.getStartVersion() >= entry.getVersion()) {
                // The writer has seen a successor's fence, so its changes may rest on a state that this owner never
                // had.
                return Responses.NOT_OWNER;
            }
            if (isOutsideWindow(commit.getStartVersion()) || abortedTransactions.containsKey(commit.getNonce())) {
                return Responses.createResponse(Status.EXPIRED, "");
            }
            for (ObjectReference upload : pending.uploads()) {
                if (UploadLeases.isRevoked(
                        revokedUploads,
                        ManifestLog.findKeyVersion(upload.getKey()).orElseThrow())) {
                    return Responses.createResponse(
                            Status.UPLOAD_REVOKED, "the upload lease of %s has expired".formatted(upload.getKey()));
                }
            }
            for (long version : pending.sourceVersions()) {
                if (UploadLeases.isRevoked(revokedUploads.getShares(), version)) {
                    return Responses.createResponse(
                            Status.UPLOAD_REVOKED, "version %d is outside the history retention".formatted(version));
                }
            }
            OwnerResponse refusal = findTailRefusal(pending);
            if (refusal != null) {
                return refusal;
            }
            if (recentClaims.mayConflict(pending.changes().getKeyClaims())) {
                return Responses.createResponse(
                        Status.STALE, "concurrent commits changed the tables of its foreign keys");
            }
            StateTransitions.Transition transition = transitions.getTransition(state, pending);
            return switch (transition.check()) {
                case ChangeCheck.Conflict conflict -> Responses.createResponse(Status.STALE, conflict.reason());
                case ChangeCheck.Revalidate _ ->
                    Responses.createResponse(Status.STALE, "concurrent commits changed its tables");
                case ChangeCheck.Valid _ -> {
                    DatabaseState oldState = state;
                    DatabaseState newState = transition.newState();
                    long addedBytes = newState.getTailBytes() - oldState.getTailBytes();
                    if (addedBytes > Math.max(maxTailBytes, MAX_COMMIT_ROW_BYTES)) {
                        yield nodeTailLimit.createRefusal(
                                "one commit has %d bytes of inline rows".formatted(addedBytes));
                    }
                    // A flush is never refused, since it is what frees memory.
                    String reason = newState.getTailBytes() < oldState.getTailBytes()
                                    && pending.changes().getRewritesCount() > 0
                            ? null
                            : stateShare.findRefusal(
                                    oldState, newState, pending.changes().getSchemaChangesCount() > 0);
                    if (reason != null) {
                        yield nodeTailLimit.createRefusal(reason);
                    }
                    state = newState;
                    recentClaims.addClaims(pending.changes().getKeyClaims(), entry.getVersion());
                    stateShare.recordState(state);
                    if (!pending.sourceVersions().isEmpty()) {
                        entry.setPreviousSharingVersion(lastSharingVersion);
                    }
                    entry.addTransactions(LoggedTransaction.newBuilder()
                            .setNonce(commit.getNonce())
                            .setChanges(commit.getChanges()));
                    for (TableWrite write : pending.changes().getWritesList()) {
                        long tableId = write.getTableId();
                        tailLimit.recordWrite(
                                groupName, tableId, oldState.getTailBytes(tableId), state.getTailBytes(tableId));
                    }
                    nodeTailLimit.recordWrite(
                            pending.request().getDatabaseId(),
                            groupName,
                            Math.max(0, state.getTailBytes() - oldState.getTailBytes()));
                    yield Responses.OK;
                }
            };
        }

        /** A commit with uploads is refused only if it has inline rows too, and later, because that discards much work. */
        private @Nullable OwnerResponse findTailRefusal(PendingRequest pending) {
            boolean hasUploads = !pending.uploads().isEmpty();
            if (pending.changes().getWritesList().stream()
                    .allMatch(write -> hasUploads && write.getInlineRows().isEmpty() && !write.hasPartialRows())) {
                return null;
            }
            if (state.getTailBytes() - tailBytes > maxTailBytes / REFUSAL_STEP_DIVISOR) {
                tailBytes = state.getTailBytes();
                refusedGroups = tailLimit.findRefusedGroups(tailBytes, state::getTailBytes);
            }
            OwnerRequest request = pending.request();
            if (refusedGroups.test(request.getGroupName()) && (!hasUploads || tailBytes > maxTailBytes * 3 / 2)) {
                return nodeTailLimit.createRefusal("%d bytes of rows wait to be flushed".formatted(tailBytes));
            }
            // Refused only after they are applied, rows would make the next commit copy the open chunk.
            String reason = stateShare.findMemoryRefusal();
            if (reason != null) {
                return nodeTailLimit.createRefusal(reason);
            }
            return nodeTailLimit.refusesWrite(request.getDatabaseId(), request.getGroupName(), hasUploads)
                    ? nodeTailLimit.createRefusal(
                            "%d bytes of rows wait to be flushed on its owner".formatted(nodeTailLimit.getTotalBytes()))
                    : null;
        }

        private boolean isOutsideWindow(long startVersion) {
            return entry.getVersion() > startVersion + TransactionId.VERSION_WINDOW;
        }
    }
}
