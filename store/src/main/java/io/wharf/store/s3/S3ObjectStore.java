package io.wharf.store.s3;

import com.google.common.base.Stopwatch;
import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.util.concurrent.RateLimiter;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.wharf.store.ByteRanges;
import io.wharf.store.DataKeys;
import io.wharf.store.ObjectStore;
import io.wharf.store.StoreUnavailableException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.client.config.ClientOverrideConfiguration;
import software.amazon.awssdk.core.exception.AbortedException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.DeleteObjectsResponse;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** {@link ObjectStore} on a general purpose S3 bucket. Data objects have their own connections and {@link RetryPolicy}. */
public final class S3ObjectStore implements ObjectStore, AutoCloseable {
    /**
     * "Expect: 100-continue" costs a round trip, so most log entries go without it. The refusal of a body that exceeds the
     * socket buffers would then arrive as a connection reset.
     */
    private static final long EXPECT_CONTINUE_BYTES = 1 << 20;

    /** With the SDK's 50, a commit waits for a connection while two databases replay their logs. */
    private static final int MAX_CONNECTION_COUNT = 512;

    /** A GET that receives no byte for this long is sent again on another connection. */
    private static final Duration DOWNLOAD_SOCKET_TIMEOUT = Duration.ofSeconds(2);

    /** A server may send nothing while it syncs or assembles a large object. */
    private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(30);

    private static final Duration LIST_ATTEMPT_TIMEOUT = Duration.ofSeconds(10);
    /** An absent key, whose response is read only for its Date header. */
    private static final String CLOCK_KEY = "clock";

    private static final Logger LOG = LoggerFactory.getLogger(S3ObjectStore.class);

    private static final int MAX_DELETE_BATCH_SIZE = 1000;

    private final S3Config config;
    private final S3Client client;
    private final S3Client downloadClient;
    private final S3Client logWriteClient;
    private final S3Client logReadClient;
    private final ConditionalWriter writer;
    private final RateLimiter logLimiter = RateLimiter.create(1);
    private final LongAdder throttledRequestCount = new LongAdder();

    S3ObjectStore(S3Config config, S3ClientBuilder clientBuilder) {
        this.config = config;
        ClientOverrideConfiguration overrides = clientBuilder.overrideConfiguration();
        clientBuilder.overrideConfiguration(RetryPolicy.DATA.applyPolicy(overrides, throttledRequestCount::increment));
        this.client = buildClient(clientBuilder, SOCKET_TIMEOUT);
        this.downloadClient = buildClient(clientBuilder, DOWNLOAD_SOCKET_TIMEOUT);
        clientBuilder.overrideConfiguration(RetryPolicy.LOG.applyPolicy(overrides, throttledRequestCount::increment));
        this.logWriteClient = buildClient(clientBuilder, SOCKET_TIMEOUT);
        this.logReadClient = buildClient(clientBuilder, DOWNLOAD_SOCKET_TIMEOUT);
        this.writer = new ConditionalWriter(logWriteClient, config);
    }

    /** Returns the store of the keys under {@code subPrefix} within the configured prefix. It sends no request. */
    public static S3ObjectStore createUnprobed(S3Config config, String subPrefix) {
        return new S3ObjectStore(
                config.withKeyPrefix(KeyPrefixes.getCanonicalPrefix(config) + subPrefix), createClientBuilder(config));
    }

    /**
     * Connects to the bucket and probes its conditional writes and listings.
     *
     * @param markerKey a key that every existing warehouse has
     * @throws IllegalStateException if the server fails the probe
     */
    public static S3ObjectStore openStore(S3Config config, String markerKey) {
        String keyPrefix;
        S3ClientBuilder builder = createClientBuilder(config);
        builder.overrideConfiguration(RetryPolicy.LOG.applyPolicy(builder.overrideConfiguration(), () -> {}));
        try (S3Client client = buildClient(builder, DOWNLOAD_SOCKET_TIMEOUT)) {
            keyPrefix = KeyPrefixes.resolvePrefix(client, config, markerKey);
        } catch (SdkException e) {
            throw createRequestError(config, markerKey, e);
        }
        S3ObjectStore store = new S3ObjectStore(config.withKeyPrefix(keyPrefix), createClientBuilder(config));
        try {
            BucketProbe.verifyStore(store, config.toString());
        } catch (RuntimeException e) {
            store.close();
            throw e;
        }
        return store;
    }

    private static S3Client buildClient(S3ClientBuilder builder, Duration socketTimeout) {
        return builder.httpClientBuilder(Apache5HttpClient.builder()
                        .maxConnections(MAX_CONNECTION_COUNT)
                        .socketTimeout(socketTimeout))
                .build();
    }

    static S3ClientBuilder createClientBuilder(S3Config config) {
        // Each Payload has its own checksum, because compatible servers differ in their support of trailing ones.
        S3ClientBuilder builder = S3Client.builder()
                .region(Region.of(config.region()))
                .httpClientBuilder(Apache5HttpClient.builder())
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .serviceConfiguration(service -> service.expectContinueThresholdInBytes(EXPECT_CONTINUE_BYTES));
        ClientOverrideConfiguration.Builder overrides = ClientOverrideConfiguration.builder();
        if (config.endpoint() != null) {
            // Compatible servers differ in their support of virtual hosts.
            builder.endpointOverride(config.endpoint()).forcePathStyle(true);
            overrides.addExecutionInterceptor(new RefusalInterceptor());
            // Some require Content-MD5 for a batch of deletes.
            builder.addPlugin(LegacyMd5Plugin.create());
        }
        builder.overrideConfiguration(overrides.build());
        if (config.accessKeyId() != null) {
            builder.credentialsProvider(StaticCredentialsProvider.create(
                    AwsBasicCredentials.create(config.accessKeyId(), config.secretAccessKey())));
        }
        return builder;
    }

    /** Returns the bucket and the prefix, without the endpoint, which may differ between hosts. */
    public String getLocation() {
        return "s3://" + config.bucket() + "/" + config.keyPrefix();
    }

    @Override
    public String putObject(String key, ByteString content) {
        return callStore(
                key,
                () -> DataKeys.isDataKey(key)
                        ? FileUploader.uploadPayload(
                                client, config.bucket(), qualifyKey(key), Payload.fromBytes(content))
                        : writer.putUnconditionally(qualifyKey(key), content));
    }

    @Override
    public void putFile(String key, Path sourceFile) {
        callStore(key, () -> FileUploader.uploadFile(client, config.bucket(), qualifyKey(key), sourceFile));
    }

    @Override
    public Optional<String> putObjectIfAbsent(String key, ByteString content) {
        return callStore(key, () -> writer.putIfAbsent(qualifyKey(key), content));
    }

    @Override
    public Optional<String> putObjectIfMatch(String key, String expectedEtag, ByteString content) {
        return callStore(key, () -> writer.putIfMatch(qualifyKey(key), expectedEtag, content));
    }

    @Override
    public Optional<StoredObject> getObject(String key) {
        return readKey(key, () -> downloadBytes(key, null));
    }

    @Override
    public Optional<ByteString> getRange(String key, long offset, int length) {
        int byteCount = ByteRanges.clampLength(Long.MAX_VALUE, offset, length);
        // HTTP has no empty range.
        Range range = new Range(offset, Math.max(byteCount, 1));
        return readKey(key, () -> {
            try {
                return ByteRanges.sliceContent(downloadBytes(key, range).content(), 0, byteCount);
            } catch (S3Exception e) {
                if (e.statusCode() == ObjectDownload.RANGE_NOT_SATISFIABLE) {
                    return ByteString.EMPTY;
                }
                throw e;
            }
        });
    }

    private StoredObject downloadBytes(String key, @Nullable Range range) {
        return ObjectDownload.readObject(
                DataKeys.isDataKey(key) ? downloadClient : logReadClient,
                createGetRequest(key).build(),
                range);
    }

    @Override
    public boolean getFile(String key, Path targetFile) {
        return readKey(
                        key,
                        () -> ObjectDownload.copyObject(
                                downloadClient,
                                createGetRequest(key).build(),
                                null,
                                () -> Files.newOutputStream(targetFile)))
                .isPresent();
    }

    @Override
    public ObjectPage listObjects(String prefix, String startAfterKey, int maxKeyCount) {
        List<ObjectSummary> objects = new ArrayList<>();
        String continuationToken = null;
        // S3 may return a truncated page that is short or even empty.
        do {
            String token = continuationToken;
            ListObjectsV2Response page = callStore(
                    prefix,
                    () -> client.listObjectsV2(request -> request.bucket(config.bucket())
                            .prefix(qualifyKey(prefix))
                            .startAfter(
                                    startAfterKey.compareTo(prefix) < 0 || startAfterKey.isEmpty()
                                            ? null
                                            : qualifyKey(startAfterKey))
                            .continuationToken(token)
                            .overrideConfiguration(
                                    configuration -> configuration.apiCallAttemptTimeout(LIST_ATTEMPT_TIMEOUT))
                            .maxKeys(maxKeyCount - objects.size())));
            page.contents()
                    .forEach(object -> objects.add(new ObjectSummary(
                            object.key().substring(config.keyPrefix().length()), object.size())));
            continuationToken = page.isTruncated() ? page.nextContinuationToken() : null;
        } while (continuationToken != null && objects.size() < maxKeyCount);
        return new ObjectPage(objects, continuationToken != null);
    }

    @Override
    public Optional<String> findUrl(String key) {
        return Optional.of(getLocation() + key);
    }

    @Override
    public void deleteObject(String key) {
        callStore(
                key,
                () -> client.deleteObject(
                        request -> request.bucket(config.bucket()).key(qualifyKey(key))));
    }

    @Override
    public void deleteObjects(List<String> keys) {
        for (List<String> batch : Lists.partition(keys, MAX_DELETE_BATCH_SIZE)) {
            List<ObjectIdentifier> objects = batch.stream()
                    .map(key -> ObjectIdentifier.builder().key(qualifyKey(key)).build())
                    .toList();
            DeleteObjectsResponse response = callStore(
                    batch.getFirst(),
                    () -> client.deleteObjects(request -> request.bucket(config.bucket())
                            .delete(delete -> delete.objects(objects).quiet(true))));
            // S3 reports the failures of single keys in a successful response, which the SDK does not retry.
            ObjectStore.super.deleteObjects(response.errors().stream()
                    .map(error -> error.key().substring(config.keyPrefix().length()))
                    .toList());
        }
    }

    @Override
    public long getThrottledRequestCount() {
        return throttledRequestCount.sum();
    }

    /** The Date header is rounded down to a second. */
    @Override
    public List<ClockReading> readClocks() {
        Stopwatch stopwatch = Stopwatch.createStarted();
        SdkHttpResponse response = callStore(CLOCK_KEY, () -> {
            try {
                return logReadClient
                        .getObjectAsBytes(createGetRequest(CLOCK_KEY).build())
                        .response()
                        .sdkHttpResponse();
            } catch (NoSuchKeyException e) {
                return e.awsErrorDetails().sdkHttpResponse();
            }
        });
        long uncertaintyMicros =
                TimeUnit.MICROSECONDS.convert(stopwatch.elapsed().plusSeconds(1));
        return response.firstMatchingHeader("Date").stream()
                .map(date -> ChronoUnit.MICROS.between(
                        Instant.EPOCH, DateTimeFormatter.RFC_1123_DATE_TIME.parse(date, Instant::from)))
                .map(epochMicros -> new ClockReading(epochMicros, epochMicros + uncertaintyMicros))
                .toList();
    }

    @Override
    public void close() {
        client.close();
        downloadClient.close();
        logWriteClient.close();
        logReadClient.close();
    }

    private GetObjectRequest.Builder createGetRequest(String key) {
        return GetObjectRequest.builder().bucket(config.bucket()).key(qualifyKey(key));
    }

    private String qualifyKey(String key) {
        return config.keyPrefix() + key;
    }

    private <T> Optional<T> readKey(String key, Supplier<T> read) {
        return callStore(key, () -> {
            try {
                return Optional.of(read.get());
            } catch (NoSuchKeyException e) {
                return Optional.empty();
            }
        });
    }

    @CanIgnoreReturnValue
    private <T> T callStore(String key, Supplier<T> call) {
        try {
            return call.get();
        } catch (SdkException e) {
            StoreUnavailableException error = createRequestError(config, key, e);
            if (!(e instanceof AbortedException) && logLimiter.tryAcquire()) {
                LOG.warn("{}", error.getMessage());
            }
            throw error;
        }
    }

    private static StoreUnavailableException createRequestError(S3Config config, String key, SdkException cause) {
        String rootCause = cause.getCause() == null ? "" : ": " + Throwables.getRootCause(cause);
        return new StoreUnavailableException(
                "the request for key " + key + " of " + config + " failed: " + cause.getMessage() + rootCause, cause);
    }
}
