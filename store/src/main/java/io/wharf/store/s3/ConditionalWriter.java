package io.wharf.store.s3;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.wharf.store.StoreUnavailableException;
import java.time.Duration;
import java.util.Optional;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * Single-request writes. A conditional PUT is not idempotent: after a lost response, the SDK's retry is refused because
 * of the first attempt. So each write stores a {@link WriteId}.
 */
final class ConditionalWriter {
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(5);
    private static final int MIN_BYTES_PER_SECOND = 256 << 10;
    private static final int MAX_CONFLICT_COUNT = 8;
    static final int CONFLICT = 409;
    static final int PRECONDITION_FAILED = 412;

    private final S3Client client;
    private final String bucket;

    /** MinIO does before September 2025. */
    private final boolean ignoresIfMatchOnMissingKey;

    ConditionalWriter(S3Client client, S3Config config) {
        this.ignoresIfMatchOnMissingKey = config.endpoint() != null;
        this.client = client;
        this.bucket = config.bucket();
    }

    String putUnconditionally(String key, ByteString content) {
        Payload payload = Payload.fromBytes(content);
        return UploadWatchdog.runUpload(
                        payload,
                        body -> client.putObject(
                                request -> request.bucket(bucket).key(key).contentMD5(payload.computeMd5()), body))
                .eTag();
    }

    Optional<String> putIfAbsent(String key, ByteString content) {
        return putConditionally(key, PutObjectRequest.builder().ifNoneMatch("*"), content);
    }

    Optional<String> putIfMatch(String key, String expectedEtag, ByteString content) {
        if (ignoresIfMatchOnMissingKey && fetchMetadata(client, bucket, key).isEmpty()) {
            return Optional.empty();
        }
        return putConditionally(key, PutObjectRequest.builder().ifMatch(expectedEtag), content);
    }

    private Optional<String> putConditionally(String key, PutObjectRequest.Builder request, ByteString content) {
        WriteId writeId = WriteId.generateId();
        Payload payload = Payload.fromBytes(content);
        request.bucket(bucket).key(key).metadata(writeId.toMetadata()).contentMD5(payload.computeMd5());
        request.overrideConfiguration(configuration -> configuration.apiCallAttemptTimeout(
                content.size() <= FileUploader.MIN_PART_BYTES
                        ? ATTEMPT_TIMEOUT
                        : Duration.ofSeconds(content.size() / MIN_BYTES_PER_SECOND)));
        boolean wasRepeated = false;
        for (int conflictCount = 0; ; conflictCount++) {
            try {
                return Optional.of(
                        client.putObject(request.build(), payload.createBody()).eTag());
            } catch (S3Exception e) {
                wasRepeated |= e.numAttempts() != null && e.numAttempts() > 1;
                if (e.statusCode() == PRECONDITION_FAILED || e instanceof NoSuchKeyException) {
                    return wasRepeated ? Optional.of(findOwnWrite(key, writeId, e)) : Optional.empty();
                }
                if (e.statusCode() != CONFLICT || conflictCount == MAX_CONFLICT_COUNT) {
                    throw e;
                }
                // A conflict with a concurrent request decides nothing.
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5L << conflictCount));
            }
        }
    }

    /** If the object is another writer's, it may have replaced this write, so the outcome stays unknown. */
    private String findOwnWrite(String key, WriteId writeId, S3Exception refusal) {
        return fetchMetadata(client, bucket, key)
                .filter(writeId::matchesObject)
                .map(HeadObjectResponse::eTag)
                .orElseThrow(() -> new StoreUnavailableException(
                        "the outcome of the repeated write of key " + key + " is unknown", refusal));
    }

    static Optional<HeadObjectResponse> fetchMetadata(S3Client client, String bucket, String key) {
        try {
            return Optional.of(client.headObject(request -> request.bucket(bucket)
                    .key(key)
                    .overrideConfiguration(configuration -> configuration.apiCallAttemptTimeout(ATTEMPT_TIMEOUT))));
        } catch (NoSuchKeyException e) {
            return Optional.empty();
        }
    }
}
