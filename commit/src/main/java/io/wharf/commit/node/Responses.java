package io.wharf.commit.node;

import io.wharf.commit.proto.OwnerResponse;
import io.wharf.commit.proto.OwnerResponse.Status;

/** Builds the responses of an owner or a relay. */
public final class Responses {
    public static final OwnerResponse OK = createResponse(Status.OK, "");
    public static final OwnerResponse NOT_OWNER = createResponse(Status.NOT_OWNER, "");
    public static final OwnerResponse OUTCOME_UNKNOWN = createResponse(Status.OUTCOME_UNKNOWN, "");
    public static final OwnerResponse STORAGE_UNAVAILABLE =
            createResponse(Status.STORAGE_UNAVAILABLE, "its owner cannot write to storage");

    public static final OwnerResponse STORAGE_FULL = createResponse(Status.STORAGE_FULL, "storage is full");

    private Responses() {}

    public static OwnerResponse createResponse(Status status, String message) {
        return OwnerResponse.newBuilder().setStatus(status).setMessage(message).build();
    }

    public static OwnerResponse addVersion(OwnerResponse response, long version) {
        return response.toBuilder().setVersion(version).build();
    }
}
