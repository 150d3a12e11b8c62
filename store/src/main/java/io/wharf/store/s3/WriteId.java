package io.wharf.store.s3;

import io.wharf.common.UniqueIds;
import java.util.Map;
import java.util.Optional;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;

/** A unique value in an object's metadata, by which a writer recognises its own object after a lost response. */
record WriteId(String value) {
    private static final String FIELD_NAME = "wharf-write-id";
    private static final int MAX_ATTEMPT_COUNT = 4;

    static WriteId generateId() {
        return new WriteId(UniqueIds.generateId());
    }

    Map<String, String> toMetadata() {
        return Map.of(FIELD_NAME, value);
    }

    /** Returns the ETag of {@code key} if the object has this id. Repeats a request whose headers may end before the end of the id. */
    Optional<String> findOwnObject(S3Client client, String bucket, String key) {
        for (int attempt = 1; attempt <= MAX_ATTEMPT_COUNT; attempt++) {
            Optional<HeadObjectResponse> object = ConditionalWriter.fetchMetadata(client, bucket, key);
            if (object.isEmpty()) {
                break;
            }
            String receivedId = object.get().metadata().getOrDefault(FIELD_NAME, "");
            if (value.equals(receivedId)) {
                return object.map(HeadObjectResponse::eTag);
            }
            if (!value.startsWith(receivedId)) {
                break;
            }
        }
        return Optional.empty();
    }
}
