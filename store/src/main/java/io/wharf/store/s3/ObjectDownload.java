package io.wharf.store.s3;

import com.google.protobuf.UnsafeByteOperations;
import io.wharf.store.ObjectStore.Range;
import io.wharf.store.ObjectStore.StoredObject;
import java.io.ByteArrayOutputStream;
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
    static final int RANGE_NOT_SATISFIABLE = 416;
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

    /** Like {@link #copyObject}, into the heap. */
    static StoredObject readObject(S3Client client, GetObjectRequest request, @Nullable Range range) {
        ByteArrayOutputStream content = new ByteArrayOutputStream();
        String etag = copyObject(client, request, range, () -> {
            content.reset();
            return content;
        });
        return new StoredObject(UnsafeByteOperations.unsafeWrap(content.toByteArray()), etag);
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
            } catch (S3Exception e) {
                if (e.statusCode() != RANGE_NOT_SATISFIABLE || etag.isEmpty()) {
                    throw e;
                }
                // The previous response was complete, unless the 416 is that of a shorter replacement.
                var _ = client.headObject(
                        head -> head.bucket(request.bucket()).key(request.key()).ifMatch(etag));
                return etag;
            } catch (RetryableException e) {
                if (range != null && receivedBytes == range.length()) {
                    return etag;
                }
                failureCount = receivedBytes > previousBytes ? 0 : failureCount + 1;
                if (failureCount == MAX_ATTEMPT_COUNT) {
                    throw e;
                }
            }
        }
    }

    private void copyRemainder(OutputStream output) throws IOException {
        GetObjectRequest.Builder remainder = request.toBuilder();
        if (!etag.isEmpty()) {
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
            if (!RetryPolicy.isFramed(body.response().sdkHttpResponse())) {
                throw RetryableException.create("the response has no Content-Length, so it may be truncated");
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
