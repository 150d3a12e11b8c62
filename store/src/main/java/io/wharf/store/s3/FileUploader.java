package io.wharf.store.s3;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;

/** Uploads a file in one request, or a large one in concurrent parts. */
final class FileUploader {
    static final long MIN_PART_BYTES = 16 << 20;

    private static final int MAX_PART_COUNT = 10_000;
    private static final int CONCURRENT_PART_COUNT = 4;

    private FileUploader() {}

    /** Uploads in one request, and returns the object's ETag. */
    static String uploadPayload(S3Client client, String bucket, String key, Payload payload) {
        return UploadWatchdog.runUpload(
                        payload,
                        body -> client.putObject(
                                request -> request.bucket(bucket).key(key).contentMD5(payload.computeMd5()), body))
                .eTag();
    }

    /** Returns the object's ETag. */
    static String uploadFile(S3Client client, String bucket, String key, Path sourceFile) {
        long sizeBytes;
        try {
            sizeBytes = Files.size(sourceFile);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        if (sizeBytes <= MIN_PART_BYTES) {
            return uploadPayload(client, bucket, key, Payload.fromFile(sourceFile, 0, sizeBytes));
        }
        long partBytes = Math.max(MIN_PART_BYTES, Math.ceilDiv(sizeBytes, MAX_PART_COUNT));
        WriteId writeId = WriteId.generateId();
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
                                .multipartUpload(upload -> upload.parts(parts)))
                        .eTag();
            } catch (SdkException e) {
                // After a lost response, the SDK's retry may find that the upload no longer exists.
                return ConditionalWriter.fetchMetadata(client, bucket, key)
                        .filter(writeId::matchesObject)
                        .orElseThrow(() -> e)
                        .eTag();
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
