package io.wharf.store.s3;

import com.google.common.io.Closeables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.common.Cancellation;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** A bucket of users' files. Thread-safe. A failed request is a {@link WharfException} that names the URL, and the caller's statement can cancel a read. */
public final class ExternalBucket implements AutoCloseable {
    private static final int MAX_ATTEMPT_COUNT = 4;
    private static final int MAX_CONNECTION_COUNT = 256;

    /** {@code etag} has no quotes. */
    public record Entry(String key, String etag, long sizeBytes) {}

    private final String bucket;
    private final S3Client client;

    /** {@code config} must have credentials, so that those of the process are never used. Its key prefix is ignored. */
    public ExternalBucket(S3Config config) {
        Objects.requireNonNull(config.accessKeyId(), "accessKeyId");
        bucket = config.bucket();
        S3ClientBuilder builder = S3ObjectStore.createClientBuilder(config);
        client = builder.overrideConfiguration(RetryPolicy.DATA.applyPolicy(builder.overrideConfiguration(), () -> {}))
                .httpClientBuilder(Apache5HttpClient.builder().maxConnections(MAX_CONNECTION_COUNT))
                .build();
    }

    /** Returns the first {@code maxCount} objects whose keys begin with {@code prefix}. */
    public List<Entry> listObjects(String prefix, int maxCount) {
        return Cancellation.callCancellably(() -> sendRequest(
                prefix,
                () -> client
                        .listObjectsV2Paginator(
                                request -> request.bucket(bucket).prefix(prefix).maxKeys(Math.min(maxCount, 1000)))
                        .contents()
                        .stream()
                        .limit(maxCount)
                        .map(ExternalBucket::createEntry)
                        .toList()));
    }

    private static Entry createEntry(S3Object object) {
        return new Entry(object.key(), object.eTag().replace("\"", ""), object.size());
    }

    /** Returns the bytes of {@code object} from {@code startOffset} to {@code endOffset}. A read fails if the object has been replaced. */
    public InputStream openRange(Entry object, long startOffset, long endOffset) {
        return new RangeStream(object, startOffset, endOffset);
    }

    /** Returns false if {@code key} exists, and is another writer's. */
    public boolean uploadFileIfAbsent(String key, Path sourceFile) {
        return sendRequest(key, () -> FileUploader.uploadFileIfAbsent(client, bucket, key, sourceFile));
    }

    /** Returns false if {@code key} exists with another content. */
    public boolean putTextIfAbsent(String key, String text) {
        return sendRequest(key, () -> {
            try {
                client.putObject(
                        request -> request.bucket(bucket).key(key).ifNoneMatch("*"), RequestBody.fromString(text));
                return true;
            } catch (S3Exception error) {
                if (error.statusCode() != ConditionalWriter.PRECONDITION_FAILED) {
                    throw error;
                }
                // The SDK repeats a request whose response was lost.
                return hasText(key, text);
            }
        });
    }

    /** Returns whether {@code key} exists with the content {@code text}. */
    public boolean hasText(String key, String text) {
        return sendRequest(key, () -> {
            try {
                return ObjectDownload.readObject(
                                client,
                                GetObjectRequest.builder()
                                        .bucket(bucket)
                                        .key(key)
                                        .build(),
                                null)
                        .content()
                        .toString(StandardCharsets.ISO_8859_1)
                        .equals(text);
            } catch (NoSuchKeyException _) {
                return false;
            }
        });
    }

    public void deleteObject(String key) {
        sendRequest(
                key, () -> client.deleteObject(request -> request.bucket(bucket).key(key)));
    }

    @Override
    public void close() {
        client.close();
    }

    @CanIgnoreReturnValue
    private <T> T sendRequest(String key, Supplier<T> request) {
        try {
            return request.get();
        } catch (SdkException error) {
            throw createError(key, error);
        }
    }

    private WharfException createError(String key, Exception cause) {
        String url = "s3://" + bucket + "/" + key;
        return switch (cause instanceof S3Exception response ? response.statusCode() : 0) {
            case HttpStatusCode.NOT_FOUND ->
                new WharfException(SqlState.UNDEFINED_FILE, url + " or its bucket does not exist", cause);
            case HttpStatusCode.FORBIDDEN ->
                new WharfException(
                        SqlState.INSUFFICIENT_PRIVILEGE,
                        "the server denies the location's credentials access to " + url,
                        cause);
            case ConditionalWriter.PRECONDITION_FAILED ->
                new WharfException(SqlState.SERIALIZATION_FAILURE, url + " was replaced while it was read", cause);
            default ->
                new WharfException(
                        SqlState.IO_ERROR, "the request for " + url + " failed: " + cause.getMessage(), cause);
        };
    }

    /** Continues an interrupted response at its next byte. */
    private final class RangeStream extends InputStream {
        private final Entry object;
        private final long endOffset;
        private final Cancellation.@Nullable Registration registration;
        private long offset;
        private volatile @Nullable ResponseInputStream<GetObjectResponse> body;

        RangeStream(Entry object, long startOffset, long endOffset) {
            this.object = object;
            this.offset = startOffset;
            this.endOffset = endOffset;
            Cancellation cancellation = Cancellation.findCurrent();
            registration = cancellation == null ? null : cancellation.addListener(this::abortResponse);
        }

        @Override
        public int read() {
            byte[] bytes = new byte[1];
            return read(bytes, 0, 1) < 0 ? -1 : bytes[0] & 0xFF;
        }

        @Override
        public int read(byte[] target, int targetOffset, int length) {
            for (int attempt = 1; offset < endOffset; attempt++) {
                Cancellation.checkWait();
                ResponseInputStream<GetObjectResponse> response =
                        Objects.requireNonNullElseGet(body, this::requestRemainder);
                body = response;
                try {
                    int byteCount = response.read(target, targetOffset, length);
                    if (byteCount < 0) {
                        throw new EOFException("the response ended at offset " + offset);
                    }
                    offset += byteCount;
                    if (offset == endOffset) {
                        body = null;
                        Closeables.closeQuietly(response);
                    }
                    return byteCount;
                } catch (IOException error) {
                    abortResponse();
                    if (attempt == MAX_ATTEMPT_COUNT) {
                        throw createError(object.key(), error);
                    }
                }
            }
            return -1;
        }

        private ResponseInputStream<GetObjectResponse> requestRemainder() {
            GetObjectRequest request = GetObjectRequest.builder()
                    .bucket(bucket)
                    .key(object.key())
                    .ifMatch('"' + object.etag() + '"')
                    .range("bytes=" + offset + "-" + (endOffset - 1))
                    .build();
            return Cancellation.callCancellably(
                    () -> sendRequest(object.key(), () -> client.getObject(request)), ResponseInputStream::abort);
        }

        /** Closing a response would read the rest of it. */
        private void abortResponse() {
            Optional.ofNullable(body).ifPresent(ResponseInputStream::abort);
            body = null;
        }

        @Override
        public void close() {
            abortResponse();
            if (registration != null) {
                registration.close();
            }
        }
    }
}
