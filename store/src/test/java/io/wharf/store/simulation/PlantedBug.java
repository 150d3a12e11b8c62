package io.wharf.store.simulation;

import io.wharf.store.proto.Reply;
import io.wharf.store.proto.Request;
import io.wharf.store.proto.ShardMap;
import io.wharf.store.proto.WitnessEntry;
import io.wharf.store.proto.WitnessRequest;

/** Defects that the simulation introduces around the unchanged protocol code, to show that its checks find them. */
enum PlantedBug {
    NONE,

    /** The disk acknowledges writes before they are durable. */
    NO_SYNC,

    /** A rejoining replica leaves the epoch as it is. */
    NO_FENCE {
        @Override
        Request alterRequest(Request request, ShardMap map) {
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
        Reply alterReply(Request request, Reply reply, ShardMap map) {
            return reply.toBuilder().clearDigests().build();
        }
    },

    /** Proposers count the votes of an excluded replica. */
    NO_EXCLUSION_CHECK {
        @Override
        Reply alterReply(Request request, Reply reply, ShardMap map) {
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
        Reply alterReply(Request request, Reply reply, ShardMap map) {
            if (!request.hasFence()) {
                return reply;
            }
            Reply.Builder builder = reply.toBuilder();
            builder.getStatusBuilder().getStateBuilder().clearPurgedEpoch();
            return builder.build();
        }
    },
    /** The target of a move takes the state of its predecessor, but not the records written since the advance copy. */
    NO_FINAL_COPY {
        @Override
        Reply alterReply(Request request, Reply reply, ShardMap map) {
            boolean isFromDeparting = map.getShardsList().stream()
                    .anyMatch(shard -> shard.getFirstSlot() == request.getShard()
                            && shard.hasDeparting()
                            && shard.getDeparting().getNode() == reply.getNodeIndex());
            return isFromDeparting ? reply.toBuilder().clearDigests().build() : reply;
        }
    },
    /** Replicas vote on requests for any version of their shard. */
    NO_VERSION_CHECK {
        @Override
        Request alterRequest(Request request, ShardMap map) {
            boolean isVote =
                    request.hasPrepare() || request.hasAccept() || request.hasReadKey() || request.hasAdvanceEpoch();
            return map.getShardsList().stream()
                    .filter(shard -> isVote && shard.getFirstSlot() == request.getShard())
                    .findFirst()
                    .map(shard -> request.toBuilder()
                            .setShardVersion(shard.getVersion())
                            .build())
                    .orElse(request);
        }
    },
    /** A witness confirms a quorum without storing its disk versions. */
    NO_ATTESTATION {
        @Override
        Request alterRequest(Request request, ShardMap map) {
            return request.getWitness().getKind() == WitnessRequest.Kind.ATTEST
                    ? request.toBuilder()
                            .setWitness(request.getWitness().toBuilder().clearUpdate())
                            .build()
                    : request;
        }
    },
    /** A witness does not store exclusions. */
    NO_EXCLUSION_RECORD {
        @Override
        Request alterRequest(Request request, ShardMap map) {
            if (!request.getWitness().hasUpdate()) {
                return request;
            }
            Request.Builder builder = request.toBuilder();
            builder.getWitnessBuilder()
                    .getUpdateBuilder()
                    .getEntriesBuilderList()
                    .forEach(WitnessEntry.Builder::clearExcludedEpoch);
            return builder.build();
        }
    };

    boolean needsWitness() {
        return this == NO_ATTESTATION || this == NO_EXCLUSION_RECORD;
    }

    boolean needsMoves() {
        return this == NO_FINAL_COPY || this == NO_VERSION_CHECK;
    }

    /** {@code map} is that of the node which receives the request. */
    Request alterRequest(Request request, ShardMap map) {
        return request;
    }

    Reply alterReply(Request request, Reply reply, ShardMap map) {
        return reply;
    }
}
