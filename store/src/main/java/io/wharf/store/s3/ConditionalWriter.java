package io.wharf.store.s3;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.wharf.store.StoreUnavailableException;
import java.time.Duration;
import java.util.Optional;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.core.exception.ApiCallTimeoutException;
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
    /** Leaves time to repeat a stalled put before its owner stops renewing leases, after 2 s. It doubles with each stall. */
    private static final Duration FIRST_STALL_TIMEOUT = Duration.ofMillis(750);

    private static final int EXPECTED_BYTES_PER_MILLISECOND = 4 << 10;
    private static final int MAX_STALL_COUNT = 4;
    private static final int MAX_CONFLICT_COUNT = 8;
    static final int CONFLICT = 409;
    static final int PRECONDITION_FAILED = 412;

    private interface TimedRequest<T> {
        T sendRequest(AwsRequestOverrideConfiguration timeout, boolean hasStalled);
    }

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
        return repeatIfStalled(
                        content.size(),
                        (timeout, _) -> client.putObject(
                                request -> request.bucket(bucket)
                                        .key(key)
                                        .contentMD5(payload.computeMd5())
                                        .overrideConfiguration(timeout),
                                payload.createBody()))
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
        return repeatIfStalled(
                content.size(),
                (timeout, hasStalled) -> sendConditionalPut(
                        request.overrideConfiguration(timeout).build(), payload, writeId, hasStalled));
    }

    private Optional<String> sendConditionalPut(
            PutObjectRequest request, Payload payload, WriteId writeId, boolean hasStalled) {
        boolean wasRepeated = hasStalled;
        for (int conflictCount = 0; ; conflictCount++) {
            try {
                return Optional.of(
                        client.putObject(request, payload.createBody()).eTag());
            } catch (S3Exception e) {
                wasRepeated |= e.numAttempts() != null && e.numAttempts() > 1;
                if (e.statusCode() == PRECONDITION_FAILED || e instanceof NoSuchKeyException) {
                    return wasRepeated ? Optional.of(findOwnWrite(request.key(), writeId, e)) : Optional.empty();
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
        return writeId.findOwnObject(client, bucket, key)
                .orElseThrow(() -> new StoreUnavailableException(
                        "the outcome of the repeated write of key " + key + " is unknown", refusal));
    }

    static Optional<HeadObjectResponse> fetchMetadata(S3Client client, String bucket, String key) {
        try {
            return Optional.of(repeatIfStalled(
                    0,
                    (timeout, _) -> client.headObject(
                            request -> request.bucket(bucket).key(key).overrideConfiguration(timeout))));
        } catch (NoSuchKeyException e) {
            return Optional.empty();
        }
    }

    private static <T> T repeatIfStalled(int sizeBytes, TimedRequest<T> request) {
        Duration timeout = FIRST_STALL_TIMEOUT.plusMillis(sizeBytes / EXPECTED_BYTES_PER_MILLISECOND);
        for (int stallCount = 0; ; stallCount++) {
            try {
                return request.sendRequest(
                        AwsRequestOverrideConfiguration.builder()
                                .apiCallTimeout(timeout.multipliedBy(1L << stallCount))
                                .build(),
                        stallCount > 0);
            } catch (ApiCallTimeoutException e) {
                if (stallCount + 1 == MAX_STALL_COUNT) {
                    throw e;
                }
            }
        }
    }
}
