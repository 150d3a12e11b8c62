package io.wharf.store.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import com.sun.management.UnixOperatingSystemMXBean;
import io.wharf.store.CircuitBreakingStore;
import io.wharf.store.ObjectStore;
import io.wharf.store.ObjectStoreContract;
import io.wharf.store.StoreUnavailableException;
import io.wharf.store.s3.FaultyProxy.Action;
import io.wharf.store.s3.FaultyProxy.Fault;
import io.wharf.store.s3.S3ServiceProxy.Treatment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/** Runs against a real MinIO on loopback. WHARF_MINIO_BIN names the directory that holds the program. */
@EnabledIfEnvironmentVariable(named = "WHARF_MINIO_BIN", matches = ".+")
@Tag("slow")
class S3ObjectStoreTest extends ObjectStoreContract {
    private static final String MARKER_KEY = "catalog/marker";
    private static final ByteString CONTENT = ByteString.copyFromUtf8("content");

    private static MinioServer server;
    private static S3Config config;
    private static S3ObjectStore store;

    @BeforeAll
    static void startServer(@TempDir Path directory) throws IOException {
        server = new MinioServer(directory);
        config = server.getConfig();
        store = S3ObjectStore.openStore(config, MARKER_KEY);
    }

    @AfterAll
    static void stopServer() {
        server.close();
        if (store != null) {
            store.close();
        }
    }

    private static S3ObjectStore createInterceptedStore(ExecutionInterceptor interceptor) {
        S3ClientBuilder builder = S3ObjectStore.createClientBuilder(config);
        builder.overrideConfiguration(builder.overrideConfiguration().toBuilder()
                .addExecutionInterceptor(interceptor)
                .build());
        return new S3ObjectStore(config, builder);
    }

    /** Returns a store that sees {@code statusCode} as the status of its first PUT. */
    private static S3ObjectStore createStoreWithFailingPut(int statusCode) {
        AtomicBoolean hasFailed = new AtomicBoolean();
        return createInterceptedStore(new ExecutionInterceptor() {
            @Override
            public SdkHttpResponse modifyHttpResponse(
                    Context.ModifyHttpResponse context, ExecutionAttributes attributes) {
                boolean shouldFail = context.httpRequest().method() == SdkHttpMethod.PUT && !hasFailed.getAndSet(true);
                return shouldFail
                        ? context.httpResponse().toBuilder()
                                .statusCode(statusCode)
                                .build()
                        : context.httpResponse();
            }
        });
    }

    @Override
    protected ObjectStore getStore() {
        return store;
    }

    @Test
    void recognisesOwnWriteAfterLostResponse() {
        try (S3ObjectStore failingStore = createStoreWithFailingPut(503)) {
            assertThat(failingStore.putObjectIfAbsent("lost-response", CONTENT))
                    .contains(store.getObject("lost-response").orElseThrow().etag());
        }
    }

    @Test
    void reportsUnknownOutcomeIfRepeatedWriteFindsAnotherObject() {
        store.putObject("other-writer", CONTENT);
        try (S3ObjectStore failingStore = createStoreWithFailingPut(503)) {
            assertThatThrownBy(() -> failingStore.putObjectIfAbsent("other-writer", CONTENT))
                    .isInstanceOf(StoreUnavailableException.class);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 300_000, 1_000_000, 4_000_000})
    void sendsEachRequestOnceAfterRefusals(int sizeBytes) {
        ByteString content = createRandomContent(sizeBytes);
        AtomicInteger transmissionCount = new AtomicInteger();
        try (S3ObjectStore countingStore = createInterceptedStore(new ExecutionInterceptor() {
            @Override
            public void beforeTransmission(Context.BeforeTransmission context, ExecutionAttributes attributes) {
                transmissionCount.incrementAndGet();
            }
        })) {
            for (int index = 0; index < 10; index++) {
                assertThat(countingStore.putObjectIfAbsent("refused-" + sizeBytes + "-" + index, content))
                        .isPresent();
                assertThat(countingStore.putObjectIfAbsent("refused-" + sizeBytes + "-" + index, content))
                        .isEmpty();
            }
        }
        assertThat(transmissionCount).hasValue(20);
    }

    private static S3ObjectStore createProxiedStore(FaultyProxy proxy) {
        return new S3ObjectStore(
                config, S3ObjectStore.createClientBuilder(config).endpointOverride(proxy.getEndpoint()));
    }

    private static ExternalBucket createProxiedBucket(FaultyProxy proxy) {
        return new ExternalBucket(createProxiedConfig(proxy));
    }

    private static S3Config createProxiedConfig(FaultyProxy proxy) {
        return new S3Config(
                config.bucket(),
                "",
                config.region(),
                proxy.getEndpoint(),
                config.accessKeyId(),
                config.secretAccessKey());
    }

    private static S3ObjectStore createStoreWithLiteralPrefix(String keyPrefix) {
        return new S3ObjectStore(config.withKeyPrefix(keyPrefix), S3ObjectStore.createClientBuilder(config));
    }

    @ParameterizedTest
    @CsvSource({"first/,first", "second,second", "third,third/", "fourth/,fourth/"})
    void opensExistingWarehouseWithEitherFormOfPrefix(String storedPrefix, String configuredPrefix) {
        try (S3ObjectStore original = createStoreWithLiteralPrefix(storedPrefix)) {
            original.putObject(MARKER_KEY, CONTENT);
        }
        try (S3ObjectStore reopened = S3ObjectStore.openStore(config.withKeyPrefix(configuredPrefix), MARKER_KEY)) {
            assertThat(reopened.listAllObjects(""))
                    .containsExactly(new ObjectStore.ObjectSummary(MARKER_KEY, CONTENT.size()));
        }
    }

    @Test
    void newWarehouseGetsTrailingSlashAndConfiguredFormHasPrecedence() {
        try (S3ObjectStore bucket = createStoreWithLiteralPrefix("");
                S3ObjectStore created = S3ObjectStore.openStore(config.withKeyPrefix("both"), MARKER_KEY)) {
            created.putObject(MARKER_KEY, ByteString.copyFromUtf8("both/"));
            assertThat(bucket.getObject("both/" + MARKER_KEY)).isPresent();
            bucket.putObject("both" + MARKER_KEY, ByteString.copyFromUtf8("both"));
        }
        for (String prefix : List.of("both", "both/")) {
            try (S3ObjectStore reopened = S3ObjectStore.openStore(config.withKeyPrefix(prefix), MARKER_KEY)) {
                assertThat(reopened.getObject(MARKER_KEY)
                                .orElseThrow()
                                .content()
                                .toStringUtf8())
                        .isEqualTo(prefix);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"DISCONNECT,50000,true", "DISCONNECT,50000,false", "STALL,50000,true", "STALL,0,false"})
    @Timeout(25)
    void retriesInterruptedDownload(Action action, long responseBytes, boolean toFile, @TempDir Path directory)
            throws IOException {
        ByteString content = createRandomContent(300_000);
        store.putObject("download", content);
        try (FaultyProxy proxy = new FaultyProxy(config.endpoint(), new Fault("GET ", 1, responseBytes, action));
                S3ObjectStore proxiedStore = createProxiedStore(proxy)) {
            if (toFile) {
                Path targetFile = Files.createFile(directory.resolve("target"));
                assertThat(proxiedStore.getFile("download", targetFile)).isTrue();
                assertThat(targetFile).hasBinaryContent(content.toByteArray());
            } else {
                assertThat(proxiedStore.getRange("download", 7, 200_000)).contains(content.substring(7, 200_007));
            }
            assertThat(proxy.getMatchCount()).isGreaterThan(1);
        }
    }

    @Test
    void failedDownloadNamesItsCause() throws IOException {
        store.putObject("truncated", createRandomContent(300_000));
        try (FaultyProxy proxy = new FaultyProxy(config.endpoint(), new Fault("GET ", 100, 0, Action.DISCONNECT));
                S3ObjectStore proxiedStore = createProxiedStore(proxy)) {
            assertThatThrownBy(() -> proxiedStore.getObject("truncated"))
                    .isInstanceOf(StoreUnavailableException.class)
                    .hasMessageContainingAll("key truncated", "failed to respond");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"POST \\S*uploadId=", "PUT \\S*partNumber=2"})
    void completesMultipartUploadAfterLostResponse(String requestPattern, @TempDir Path directory) throws IOException {
        ByteString content = createRandomContent((int) FileUploader.MIN_PART_BYTES + 1000);
        Path sourceFile = Files.write(directory.resolve("source"), content.toByteArray());
        store.deleteObject("multipart");
        try (FaultyProxy proxy =
                        new FaultyProxy(config.endpoint(), new Fault(requestPattern, 1, 0, Action.DISCONNECT));
                S3ObjectStore proxiedStore = createProxiedStore(proxy)) {
            proxiedStore.putFile("multipart", sourceFile);
            assertThat(proxy.getMatchCount()).isGreaterThan(1);
        }
        assertThat(store.getObject("multipart").map(ObjectStore.StoredObject::content))
                .contains(content);
    }

    @ParameterizedTest
    @ValueSource(longs = {1000, FileUploader.MIN_PART_BYTES + 1000})
    void uploadsAUsersFileOnlyIfItIsAbsentOrItsOwn(long sizeBytes, @TempDir Path directory) throws IOException {
        ByteString content = createRandomContent((int) sizeBytes);
        Path sourceFile = Files.write(directory.resolve("source"), content.toByteArray());
        String lastRequestPattern = sizeBytes > FileUploader.MIN_PART_BYTES ? "POST \\S*uploadId=" : "PUT ";
        try (FaultyProxy proxy =
                        new FaultyProxy(config.endpoint(), new Fault(lastRequestPattern, 1, 0, Action.DISCONNECT));
                ExternalBucket bucket = createProxiedBucket(proxy)) {
            assertThat(bucket.uploadFileIfAbsent("export-" + sizeBytes, sourceFile))
                    .isTrue();
            assertThat(proxy.getMatchCount()).isGreaterThan(1);

            assertThat(bucket.uploadFileIfAbsent("export-" + sizeBytes, sourceFile))
                    .isFalse();
        }
    }

    @Test
    void probesAgainAfterARacingWriteWithUnknownOutcome() {
        AtomicBoolean hasFailed = new AtomicBoolean();
        try (S3ObjectStore failingStore = createInterceptedStore(new ExecutionInterceptor() {
            @Override
            public SdkHttpResponse modifyHttpResponse(
                    Context.ModifyHttpResponse context, ExecutionAttributes attributes) {
                return context.httpResponse().statusCode() == ConditionalWriter.PRECONDITION_FAILED
                                && !hasFailed.getAndSet(true)
                        ? context.httpResponse().toBuilder().statusCode(503).build()
                        : context.httpResponse();
            }
        })) {
            BucketProbe.verifyStore(failingStore, "bucket");
        }
        assertThat(hasFailed).isTrue();
    }

    @ParameterizedTest
    @CsvSource({
        "GET \\S*list-type, DISCONNECT",
        "POST \\S*uploads, DISCONNECT",
        "GET \\S*list-type, DISCONNECT_BEFORE_BODY",
        "POST \\S*uploads, DISCONNECT_BEFORE_BODY",
        "POST \\S*uploadId, DISCONNECT_BEFORE_BODY",
        "GET \\S*list-type, DISCONNECT_BEFORE_UNFRAMED_BODY",
        "POST \\S*uploads, DISCONNECT_BEFORE_UNFRAMED_BODY",
        "POST \\S*uploadId, DISCONNECT_BEFORE_UNFRAMED_BODY"
    })
    void repeatsRequestWhoseXmlResponseIsTruncated(String requestPattern, Action action, @TempDir Path directory)
            throws IOException {
        Path sourceFile = Files.write(directory.resolve("source"), new byte[(int) FileUploader.MIN_PART_BYTES + 1]);
        // The key makes the body longer than the headers, so that the response ends within it.
        String key = "xml" + "/a-directory-name".repeat(50);
        try (FaultyProxy proxy = new FaultyProxy(config.endpoint(), new Fault(requestPattern, 1, 1000, action));
                S3ObjectStore proxiedStore = createProxiedStore(proxy)) {
            proxiedStore.putFile(key, sourceFile);
            assertThat(proxiedStore.listAllObjects("xml/")).hasSize(1);
            assertThat(proxy.getMatchCount()).isGreaterThan(1);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"DISCONNECT", "DISCONNECT_WITHOUT_LENGTH"})
    void readsWholeObjectAfterTruncatedResponse(Action action) throws IOException {
        for (int sizeBytes : new int[] {0, 300}) {
            ByteString content = createRandomContent(sizeBytes);
            String etag = store.putObject("whole", content);
            runWithTruncatedResponses(
                    "GET ",
                    action,
                    (proxiedStore, _) -> assertThat(proxiedStore.getObject("whole"))
                            .contains(new ObjectStore.StoredObject(content, etag)));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 1000})
    void readsWholeRangeAfterTruncatedResponseWithoutLength(int length) throws IOException {
        ByteString content = createRandomContent(300);
        store.putObject("whole-range", content);
        runWithTruncatedResponses(
                "GET ",
                Action.DISCONNECT_WITHOUT_LENGTH,
                (proxiedStore, _) -> assertThat(proxiedStore.getRange("whole-range", 7, length))
                        .contains(content.substring(7, Math.min(7 + length, content.size()))));
    }

    @ParameterizedTest
    @EnumSource(names = {"DISCONNECT", "DISCONNECT_WITHOUT_LENGTH"})
    void reportsAbsenceAfterTruncatedResponse(Action action) throws IOException {
        runWithTruncatedResponses(
                "GET ",
                action,
                (proxiedStore, _) ->
                        assertThat(proxiedStore.getObject("absent")).isEmpty());
    }

    @ParameterizedTest
    @CsvSource({"DISCONNECT,23", "DISCONNECT,600", "DISCONNECT_WITHOUT_LENGTH,600"})
    void opensStoreAfterTruncatedResponse(Action action, long responseBytes) throws IOException {
        try (FaultyProxy proxy = new FaultyProxy(config.endpoint(), new Fault("GET ", 1, responseBytes, action));
                S3ObjectStore opened =
                        S3ObjectStore.openStore(createProxiedConfig(proxy).withKeyPrefix("absent"), MARKER_KEY)) {
            assertThat(opened.getLocation()).endsWith("/absent/");
            assertThat(proxy.getMatchCount()).isGreaterThan(1);
        }
    }

    @Test
    void recognisesOwnWriteAfterTruncatedMetadata() throws IOException {
        Fault lostResponse = new Fault("PUT ", 1, 0, Action.DISCONNECT);
        try (FaultyProxy putProxy = new FaultyProxy(config.endpoint(), lostResponse);
                FaultyProxy headProxy = new FaultyProxy(putProxy.getEndpoint(), lostResponse);
                S3ObjectStore proxiedStore = createProxiedStore(headProxy)) {
            for (int responseBytes = 0; responseBytes < 900; responseBytes += 29) {
                putProxy.setFault(lostResponse);
                headProxy.setFault(new Fault("HEAD ", 1, responseBytes, Action.DISCONNECT));
                String key = "truncated-head/" + responseBytes;
                assertThat(proxiedStore.putObjectIfAbsent(key, CONTENT))
                        .contains(store.getObject(key).orElseThrow().etag());
                assertThat(headProxy.getMatchCount()).isPositive();
            }
        }
    }

    @Test
    void returnsEtagOfConditionalWriteAfterTruncatedResponse() throws IOException {
        runWithTruncatedResponses("PUT ", Action.DISCONNECT, (proxiedStore, _) -> {
            String key = "truncated-put/" + UUID.randomUUID();
            assertThat(proxiedStore.putObjectIfAbsent(key, CONTENT))
                    .contains(store.getObject(key).orElseThrow().etag());
        });
    }

    @ParameterizedTest
    @CsvSource({"listObjects", "openRange", "hasText"})
    void readsAUsersWholeFileAfterTruncatedResponseWithoutLength(String operation) throws IOException {
        String text = "1,one\n".repeat(50);
        String etag = store.putObject("users-file", ByteString.copyFromUtf8(text));
        ExternalBucket.Entry entry =
                new ExternalBucket.Entry(config.keyPrefix() + "users-file", etag.replace("\"", ""), text.length());
        runWithTruncatedResponses("GET ", Action.DISCONNECT_WITHOUT_LENGTH, (_, bucket) -> {
            switch (operation) {
                case "listObjects" ->
                    assertThat(bucket.listObjects(entry.key(), 10)).containsExactly(entry);
                case "openRange" ->
                    assertThat(bucket.openRange(entry, 0, entry.sizeBytes()))
                            .hasBinaryContent(text.getBytes(StandardCharsets.US_ASCII));
                default -> assertThat(bucket.hasText(entry.key(), text)).isTrue();
            }
        });
    }

    /** Runs {@code check} repeatedly, and truncates the first response that matches at another offset each time. */
    private static void runWithTruncatedResponses(
            String requestPattern, Action action, BiConsumer<S3ObjectStore, ExternalBucket> check) throws IOException {
        try (FaultyProxy proxy = new FaultyProxy(config.endpoint(), new Fault(requestPattern, 0, 0, action));
                S3ObjectStore proxiedStore = createProxiedStore(proxy);
                ExternalBucket bucket = createProxiedBucket(proxy)) {
            for (int responseBytes = 0; responseBytes < 900; responseBytes += 29) {
                proxy.setFault(new Fault(requestPattern, 1, responseBytes, action));
                assertThatCode(() -> check.accept(proxiedStore, bucket))
                        .as("responseBytes = %d", responseBytes)
                        .doesNotThrowAnyException();
                assertThat(proxy.getMatchCount()).isPositive();
            }
        }
    }

    @Test
    @Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void repeatsUploadWhoseConnectionStalls(@TempDir Path directory) throws IOException {
        ByteString content = createRandomContent(12 << 20);
        Path sourceFile = Files.write(directory.resolve("source"), content.toByteArray());
        // The pattern matches the start of the body, which follows the server's "100 Continue".
        try (FaultyProxy proxy = new FaultyProxy(
                        config.endpoint(), new Fault("\\p{XDigit}+;chunk-signature", 1, 0, Action.STALL_REQUEST));
                S3ObjectStore proxiedStore = createProxiedStore(proxy)) {
            proxiedStore.putFile("stalled", sourceFile);
            assertThat(proxy.getMatchCount()).isGreaterThan(1);
        }
        assertThat(store.getObject("stalled").map(ObjectStore.StoredObject::content))
                .contains(content);
    }

    @Test
    void uploadClosesSourceFile(@TempDir Path directory) throws IOException {
        Path sourceFile = Files.write(directory.resolve("source"), CONTENT.toByteArray());
        UnixOperatingSystemMXBean system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        long initialCount = system.getOpenFileDescriptorCount();
        for (int index = 0; index < 30; index++) {
            store.putFile("closed", sourceFile);
            assertThat(system.getOpenFileDescriptorCount()).isLessThan(initialCount + 10);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1000, (int) FileUploader.MIN_PART_BYTES + 1000})
    void serverRefusesContentThatDiffersFromItsChecksum(int sizeBytes, @TempDir Path directory) throws IOException {
        Path sourceFile = Files.write(directory.resolve("source"), new byte[sizeBytes]);
        AtomicInteger requestCount = new AtomicInteger();
        try (S3ObjectStore corruptingStore = createInterceptedStore(new ExecutionInterceptor() {
            @Override
            public synchronized void beforeExecution(Context.BeforeExecution context, ExecutionAttributes attributes) {
                try {
                    Files.write(
                            sourceFile, new byte[] {(byte) requestCount.incrementAndGet()}, StandardOpenOption.WRITE);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }
        })) {
            assertThatThrownBy(() -> corruptingStore.putFile("corrupt", sourceFile))
                    .hasMessageContaining("Status Code: 400");
        }
        assertThat(store.getObject("corrupt")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"start-after", "max-keys"})
    void refusesServerThatIgnoresListingParameter(String parameter) {
        try (S3ObjectStore faultyStore = createInterceptedStore(new ExecutionInterceptor() {
            @Override
            public SdkHttpRequest modifyHttpRequest(Context.ModifyHttpRequest context, ExecutionAttributes attributes) {
                return context.httpRequest().toBuilder()
                        .removeQueryParameter(parameter)
                        .build();
            }
        })) {
            assertThatThrownBy(() -> BucketProbe.verifyStore(faultyStore, "the store"))
                    .isInstanceOf(IllegalStateException.class)
                    .hasMessageContaining("a listing returned");
        }
    }

    @Test
    void repeatsWriteAfterConflict() {
        store.putObject("conflict", CONTENT);
        try (S3ObjectStore failingStore = createStoreWithFailingPut(409)) {
            assertThat(failingStore.putObjectIfAbsent("conflict", CONTENT)).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"If-None-Match", "If-Match"})
    void refusesServerThatIgnoresCondition(String header) {
        try (S3ObjectStore unconditionalStore = createInterceptedStore(new ExecutionInterceptor() {
            @Override
            public SdkHttpRequest modifyHttpRequest(Context.ModifyHttpRequest context, ExecutionAttributes attributes) {
                return context.httpRequest().toBuilder().removeHeader(header).build();
            }
        })) {
            assertThatThrownBy(() -> BucketProbe.verifyStore(unconditionalStore, "the store"))
                    .isInstanceOf(IllegalStateException.class)
                    .hasMessageContaining("8 of 8 racing writes with " + header);
        }
    }

    @Test
    void resumesDownloadWhoseResponsesAreAllTruncated(@TempDir Path directory) throws IOException {
        ByteString content = createRandomContent(300_000);
        store.putObject("resumed", content);
        try (FaultyProxy proxy = new FaultyProxy(config.endpoint(), new Fault("GET ", 100, 50_000, Action.DISCONNECT));
                S3ObjectStore proxiedStore = createProxiedStore(proxy)) {
            assertThat(proxiedStore.getFile("resumed", directory.resolve("target")))
                    .isTrue();
            assertThat(directory.resolve("target")).hasBinaryContent(content.toByteArray());
            assertThat(proxy.getMatchCount()).isEqualTo(7);
        }
    }

    @Test
    void restartsDownloadOfReplacedObject() throws IOException {
        store.putObject("replaced", createRandomContent(300_000));
        ByteString newContent = ByteString.copyFrom(new byte[200_000]);
        try (FaultyProxy truncating =
                        new FaultyProxy(config.endpoint(), new Fault("GET ", 1, 50_000, Action.DISCONNECT));
                S3ServiceProxy proxy = new S3ServiceProxy(truncating.getEndpoint(), 0);
                S3ObjectStore proxiedStore = createServiceStore(proxy)) {
            proxy.setPolicy(request -> {
                if (request.contains("bytes=")) {
                    store.putObject("replaced", newContent);
                }
                return Treatment.FORWARD;
            });
            assertThat(proxiedStore.getObject("replaced").map(ObjectStore.StoredObject::content))
                    .contains(newContent);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"databases/throttled/root", "databases/throttled/data/file"})
    void outlastsFiveThrottledAttempts(String key) throws IOException {
        AtomicInteger requestCount = new AtomicInteger();
        try (S3ServiceProxy proxy = new S3ServiceProxy(config.endpoint(), 0);
                S3ObjectStore proxiedStore = createServiceStore(proxy)) {
            proxy.setPolicy(_ -> requestCount.incrementAndGet() % 6 == 0 ? Treatment.FORWARD : Treatment.THROTTLE);
            proxiedStore.putObject(key, CONTENT);
            assertThat(proxiedStore.putObjectIfAbsent(key + "2", CONTENT)).isPresent();
            assertThat(proxiedStore.getRange(key, 0, 100)).contains(CONTENT);
        }
    }

    @Test
    void repeatsStalledPutWithinTheLease() throws IOException {
        List<Long> arrivalNanos = new CopyOnWriteArrayList<>();
        try (S3ServiceProxy proxy = new S3ServiceProxy(config.endpoint(), 0);
                S3ObjectStore proxiedStore = createServiceStore(proxy)) {
            proxy.setPolicy(_ -> {
                arrivalNanos.add(System.nanoTime());
                return arrivalNanos.size() == 1 ? Treatment.STALL : Treatment.FORWARD;
            });
            assertThat(proxiedStore.putObjectIfAbsent("stalled-put", CONTENT)).isPresent();
            assertThat(Duration.ofNanos(arrivalNanos.get(1) - arrivalNanos.get(0)))
                    .isLessThan(Duration.ofSeconds(2));
        }
    }

    @Test
    void recognisesOwnWriteAfterStalledResponse() throws IOException {
        try (FaultyProxy proxy = new FaultyProxy(config.endpoint(), new Fault("PUT ", 1, 0, Action.STALL));
                S3ObjectStore proxiedStore = createProxiedStore(proxy)) {
            assertThat(proxiedStore.putObjectIfAbsent("stalled-response", CONTENT))
                    .contains(store.getObject("stalled-response").orElseThrow().etag());
        }
    }

    @Test
    void deletesInBatches() throws IOException {
        List<String> keys =
                IntStream.range(0, 1001).mapToObj(index -> "batch/" + index).toList();
        List.of(keys.getFirst(), keys.getLast(), "batch/kept").forEach(key -> store.putObject(key, CONTENT));
        AtomicInteger requestCount = new AtomicInteger();
        try (S3ServiceProxy proxy = new S3ServiceProxy(config.endpoint(), 0);
                S3ObjectStore proxiedStore = createServiceStore(proxy)) {
            proxy.setPolicy(_ -> {
                requestCount.incrementAndGet();
                return Treatment.FORWARD;
            });
            proxiedStore.deleteObjects(keys);
        }
        assertThat(requestCount).hasValue(2);
        assertThat(store.listAllObjects("batch/"))
                .map(ObjectStore.ObjectSummary::key)
                .containsExactly("batch/kept");
    }

    @Test
    void throttlingClosesTheCircuitBreaker() throws IOException {
        try (S3ServiceProxy proxy = new S3ServiceProxy(config.endpoint(), 0);
                S3ObjectStore proxiedStore = createServiceStore(proxy);
                CircuitBreakingStore breaker = new CircuitBreakingStore(proxiedStore, Duration.ofSeconds(1))) {
            proxy.setPolicy(_ -> Treatment.DISCONNECT);
            await().until(() -> !breaker.isAvailable());
            proxy.setPolicy(_ -> Treatment.THROTTLE);
            await().until(breaker::isAvailable);
        }
    }

    private static S3ObjectStore createServiceStore(S3ServiceProxy proxy) {
        return new S3ObjectStore(config, S3ObjectStore.createClientBuilder(proxy.redirectConfig(config)));
    }
}
