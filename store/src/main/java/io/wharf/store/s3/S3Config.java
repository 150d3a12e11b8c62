package io.wharf.store.s3;

import java.net.URI;
import org.jspecify.annotations.Nullable;

/**
 * Where a cluster keeps its objects in S3.
 *
 * @param keyPrefix prepended to every key; may be empty
 * @param endpoint the address of an S3-compatible server, or null for AWS
 * @param accessKeyId with {@code secretAccessKey}, static credentials; if both are null, the SDK's default chain is used
 */
public record S3Config(
        String bucket,
        String keyPrefix,
        String region,
        @Nullable URI endpoint,
        @Nullable String accessKeyId,
        @Nullable String secretAccessKey) {
    public S3Config {
        if ((accessKeyId == null) != (secretAccessKey == null)) {
            throw new IllegalArgumentException("accessKeyId and secretAccessKey must be given together");
        }
    }

    S3Config withKeyPrefix(String newKeyPrefix) {
        return new S3Config(bucket, newKeyPrefix, region, endpoint, accessKeyId, secretAccessKey);
    }

    /** Omits the credentials. */
    @Override
    public String toString() {
        return "s3://" + bucket + "/" + keyPrefix + (endpoint == null ? " in " + region : " at " + endpoint);
    }
}
