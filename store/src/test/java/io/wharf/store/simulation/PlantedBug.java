package io.wharf.store.simulation;

import io.wharf.store.proto.Reply;
import io.wharf.store.proto.Request;

/** Defects that the simulation introduces around the unchanged protocol code, to show that its checks find them. */
enum PlantedBug {
    NONE,

    /** The disk acknowledges writes before they are durable. */
    NO_SYNC,

    /** A rejoining replica leaves the epoch as it is. */
    NO_FENCE {
        @Override
        Request alterRequest(Request request) {
            return request.hasFence()
                    ? request.toBuilder()
                            .setFence(request.getFence().toBuilder().clearEpoch())
                            .build()
                    : request;
        }
    },

    /** A rejoining replica copies nothing. */
    NO_CATCH_UP {
        @Override
        Reply alterReply(Request request, Reply reply) {
            return reply.toBuilder().clearDigests().build();
        }
    },

    /** Proposers count the votes of an excluded replica. */
    NO_EXCLUSION_CHECK {
        @Override
        Reply alterReply(Request request, Reply reply) {
            if (request.hasGetStatus() || request.hasFence()) {
                return reply;
            }
            Reply.Builder builder = reply.toBuilder();
            builder.getStatusBuilder().getStateBuilder().clearExcludedNode();
            return builder.build();
        }
    },

    /** An old disk is not recognised as older than a purge. */
    NO_PURGE_CHECK {
        @Override
        Reply alterReply(Request request, Reply reply) {
            if (!request.hasFence()) {
                return reply;
            }
            Reply.Builder builder = reply.toBuilder();
            builder.getStatusBuilder().getStateBuilder().clearPurgedEpoch();
            return builder.build();
        }
    };

    Request alterRequest(Request request) {
        return request;
    }

    Reply alterReply(Request request, Reply reply) {
        return reply;
    }
}
