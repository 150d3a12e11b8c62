package io.wharf.store.s3;

import io.wharf.store.ObjectStore.Range;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** One download, which continues an interrupted response at its next byte. It restarts if the object has been replaced. */
final class ObjectDownload {
    private static final int MAX_ATTEMPT_COUNT = 4;
    private static final int BUFFER_BYTES = 64 << 10;

    interface Target {
        /** Returns a stream that replaces the target's content. */
        OutputStream openStream() throws IOException;
    }

    private final S3Client client;
    private final GetObjectRequest request;
    private final @Nullable Range range;
    private long receivedBytes;
    private String etag = "";

    private ObjectDownload(S3Client client, GetObjectRequest request, @Nullable Range range) {
        this.client = client;
        this.request = request;
        this.range = range;
    }

    /** Copies the non-empty {@code range}, or the whole object if that is null, and returns the object's ETag. */
    static String copyObject(S3Client client, GetObjectRequest request, @Nullable Range range, Target target) {
        for (int attempt = 1; ; attempt++) {
            try (OutputStream output = target.openStream()) {
                return new ObjectDownload(client, request, range).copyVersion(output);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            } catch (S3Exception e) {
                if (e.statusCode() != ConditionalWriter.PRECONDITION_FAILED || attempt == MAX_ATTEMPT_COUNT) {
                    throw e;
                }
            }
        }
    }

    /** Only consecutive attempts without progress count toward the limit. */
    private String copyVersion(OutputStream output) throws IOException {
        int failureCount = 0;
        while (true) {
            long previousBytes = receivedBytes;
            try {
                copyRemainder(output);
                return etag;
            } catch (RetryableException e) {
                failureCount = receivedBytes > previousBytes ? 0 : failureCount + 1;
                if (failureCount == MAX_ATTEMPT_COUNT) {
                    throw e;
                }
            }
        }
    }

    private void copyRemainder(OutputStream output) throws IOException {
        GetObjectRequest.Builder remainder = request.toBuilder();
        if (receivedBytes > 0) {
            remainder.ifMatch(etag).range("bytes=" + receivedBytes + "-");
        }
        if (range != null) {
            remainder.range("bytes=" + (range.offset() + receivedBytes) + "-" + (range.offset() + range.length() - 1));
        }
        try (ResponseInputStream<GetObjectResponse> body = client.getObject(remainder.build())) {
            try {
                etag = body.response().eTag();
                byte[] buffer = new byte[BUFFER_BYTES];
                for (int byteCount = readBody(body, buffer); byteCount >= 0; byteCount = readBody(body, buffer)) {
                    output.write(buffer, 0, byteCount);
                    receivedBytes += byteCount;
                }
            } catch (IOException | RuntimeException e) {
                // Closing alone would read the rest of the response.
                body.abort();
                throw e;
            }
        }
    }

    private static int readBody(ResponseInputStream<GetObjectResponse> body, byte[] buffer) {
        try {
            return body.read(buffer);
        } catch (IOException e) {
            throw RetryableException.create("the response was interrupted", e);
        }
    }
}
