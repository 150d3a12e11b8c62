package io.wharf.store.s3;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Uploads a file in one request, or a large one in concurrent parts. */
final class FileUploader {
    static final long MIN_PART_BYTES = 16 << 20;

    private static final int MAX_PART_COUNT = 10_000;
    private static final int CONCURRENT_PART_COUNT = 4;

    private FileUploader() {}

    /** Uploads in one request, and returns the object's ETag. */
    static String uploadPayload(S3Client client, String bucket, String key, Payload payload) {
        return uploadPayload(client, PutObjectRequest.builder().bucket(bucket).key(key), payload);
    }

    private static String uploadPayload(S3Client client, PutObjectRequest.Builder builder, Payload payload) {
        PutObjectRequest request = builder.contentMD5(payload.computeMd5()).build();
        return UploadWatchdog.runUpload(payload, body -> client.putObject(request, body))
                .eTag();
    }

    /** Returns the object's ETag. */
    static String uploadFile(S3Client client, String bucket, String key, Path sourceFile) {
        return uploadFile(client, bucket, key, sourceFile, null);
    }

    /** Returns false if {@code key} exists, and is another writer's. */
    static boolean uploadFileIfAbsent(S3Client client, String bucket, String key, Path sourceFile) {
        try {
            var _ = uploadFile(client, bucket, key, sourceFile, "*");
            return true;
        } catch (S3Exception e) {
            if (e.statusCode() != ConditionalWriter.PRECONDITION_FAILED) {
                throw e;
            }
            return false;
        }
    }

    private static String uploadFile(
            S3Client client, String bucket, String key, Path sourceFile, @Nullable String ifNoneMatch) {
        long sizeBytes;
        try {
            sizeBytes = Files.size(sourceFile);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        WriteId writeId = WriteId.generateId();
        if (sizeBytes <= MIN_PART_BYTES) {
            Payload payload = Payload.fromFile(sourceFile, 0, sizeBytes);
            PutObjectRequest.Builder request =
                    PutObjectRequest.builder().ifNoneMatch(ifNoneMatch).metadata(writeId.toMetadata());
            try {
                return uploadPayload(client, request.bucket(bucket).key(key), payload);
            } catch (S3Exception e) {
                if (e.statusCode() != ConditionalWriter.PRECONDITION_FAILED) {
                    throw e;
                }
                return writeId.findOwnObject(client, bucket, key).orElseThrow(() -> e);
            }
        }
        long partBytes = Math.max(MIN_PART_BYTES, Math.ceilDiv(sizeBytes, MAX_PART_COUNT));
        String uploadId = client.createMultipartUpload(
                        request -> request.bucket(bucket).key(key).metadata(writeId.toMetadata()))
                .uploadId();
        try {
            List<CompletedPart> parts = IntStream.rangeClosed(1, (int) Math.ceilDiv(sizeBytes, partBytes))
                    .boxed()
                    .gather(Gatherers.mapConcurrent(CONCURRENT_PART_COUNT, partNumber -> {
                        long offset = (partNumber - 1) * partBytes;
                        Payload payload = Payload.fromFile(sourceFile, offset, Math.min(partBytes, sizeBytes - offset));
                        String etag = UploadWatchdog.runUpload(
                                        payload,
                                        body -> client.uploadPart(
                                                request -> request.bucket(bucket)
                                                        .key(key)
                                                        .uploadId(uploadId)
                                                        .partNumber(partNumber)
                                                        .contentMD5(payload.computeMd5()),
                                                body))
                                .eTag();
                        return CompletedPart.builder()
                                .partNumber(partNumber)
                                .eTag(etag)
                                .build();
                    }))
                    .toList();
            try {
                return client.completeMultipartUpload(request -> request.bucket(bucket)
                                .key(key)
                                .uploadId(uploadId)
                                .ifNoneMatch(ifNoneMatch)
                                .multipartUpload(upload -> upload.parts(parts)))
                        .eTag();
            } catch (SdkException e) {
                // After a lost response, a repeated request finds that its upload no longer exists.
                return writeId.findOwnObject(client, bucket, key).orElseThrow(() -> e);
            }
        } catch (RuntimeException e) {
            try {
                client.abortMultipartUpload(
                        request -> request.bucket(bucket).key(key).uploadId(uploadId));
            } catch (SdkException abortFailure) {
                e.addSuppressed(abortFailure);
            }
            throw e;
        }
    }
}
