package io.wharf.store.replica;

import io.wharf.store.proto.Guard;
import io.wharf.store.proto.ReplicaStatus;
import io.wharf.store.proto.Reply;
import io.wharf.store.proto.Request;
import io.wharf.store.protocol.Messages;
import org.jspecify.annotations.Nullable;

/** The thread and the replica status that each kind of request needs. */
public final class RequestRules {
    private RequestRules() {}

    /** Returns whether the request belongs in {@link NodeReplicas#processWrites} rather than {@link NodeReplicas#processQuery}. */
    public static boolean isWrite(Request request) {
        return switch (request.getOperationCase()) {
            case PREPARE,
                    ACCEPT,
                    VOTE_BATCH,
                    ADVANCE_EPOCH,
                    RESOLVE_BLOB,
                    FENCE,
                    INSTALL_RECORDS,
                    DISCARD_RECORDS,
                    DISCARD_VOID_RECORDS,
                    ADOPT_PURGED_EPOCH,
                    START_VOTING,
                    MARK_COMPLETE,
                    PREPARE_PURGE_EPOCH,
                    PURGE,
                    FINISH_HANDOVER,
                    STORE_JOIN_STAMP,
                    ADOPT_MAP,
                    WITNESS,
                    DROP_RECORDS -> true;
            default -> false;
        };
    }

    /** Returns the refusal of {@code request} by a replica with {@code status}, or null if it may proceed. */
    static Reply.@Nullable Builder checkPreconditions(Request request, ReplicaStatus status) {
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
                    VOTE_BATCH,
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
