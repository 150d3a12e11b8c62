package io.wharf.commit.owner;

import io.wharf.commit.proto.OwnerResponse;
import io.wharf.commit.proto.OwnerResponse.Status;

/** Builds the owner's responses. */
final class Responses {
    static final OwnerResponse OK = createResponse(Status.OK, "");
    static final OwnerResponse NOT_OWNER = createResponse(Status.NOT_OWNER, "");
    static final OwnerResponse OUTCOME_UNKNOWN = createResponse(Status.OUTCOME_UNKNOWN, "");
    static final OwnerResponse STORAGE_UNAVAILABLE =
            createResponse(Status.STORAGE_UNAVAILABLE, "its owner cannot write to storage");

    static final OwnerResponse STORAGE_FULL = createResponse(Status.STORAGE_FULL, "storage is full");

    private Responses() {}

    static OwnerResponse createResponse(Status status, String message) {
        return OwnerResponse.newBuilder().setStatus(status).setMessage(message).build();
    }

    static OwnerResponse addVersion(OwnerResponse response, long version) {
        return response.toBuilder().setVersion(version).build();
    }
}
