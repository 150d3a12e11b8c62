package io.wharf.store.s3;

import io.wharf.common.UniqueIds;
import java.util.Map;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;

/** A unique value in an object's metadata, by which a writer recognises its own object after a lost response. */
record WriteId(String value) {
    private static final String FIELD_NAME = "wharf-write-id";

    static WriteId generateId() {
        return new WriteId(UniqueIds.generateId());
    }

    Map<String, String> toMetadata() {
        return Map.of(FIELD_NAME, value);
    }

    boolean matchesObject(HeadObjectResponse object) {
        return value.equals(object.metadata().get(FIELD_NAME));
    }
}
