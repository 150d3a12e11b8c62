package io.wharf.store.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.wharf.store.ObjectStore;
import io.wharf.store.ObjectStoreContract;
import io.wharf.store.StoreUnavailableException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.s3.S3Client;

/** Runs against a real MinIO on loopback. WHARF_MINIO_BIN names the directory that holds the program. */
@EnabledIfEnvironmentVariable(named = "WHARF_MINIO_BIN", matches = ".+")
class S3ObjectStoreTest extends ObjectStoreContract {
    private static final ByteString CONTENT = ByteString.copyFromUtf8("content");

    private static Process server;
    private static S3Config config;
    private static S3ObjectStore store;

    @BeforeAll
    static void startServer(@TempDir Path directory) throws IOException {
        String address = findFreeAddress();
        config = new S3Config(
                "wharf", "cluster/", "us-east-1", URI.create("http://" + address), "test-user", "test-password");
        ProcessBuilder builder = new ProcessBuilder(
                        Path.of(System.getenv("WHARF_MINIO_BIN"), "minio").toString(),
                        "server",
                        directory.resolve("data").toString(),
                        "--address",
                        address,
                        "--certs-dir",
                        directory.resolve("certs").toString())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("minio.log").toFile());
        builder.environment()
                .putAll(Map.of(
                        "MINIO_ROOT_USER", config.accessKeyId(),
                        "MINIO_ROOT_PASSWORD", config.secretAccessKey(),
                        "MINIO_UPDATE", "off",
                        "MINIO_CALLHOME_ENABLE", "off",
                        "MINIO_BROWSER", "off"));
        server = builder.start();
        try (S3Client client = S3ObjectStore.createClientBuilder(config).build()) {
            await().atMost(Duration.ofMinutes(1)).ignoreExceptions().untilAsserted(client::listBuckets);
            client.createBucket(request -> request.bucket(config.bucket()));
        }
        store = S3ObjectStore.openStore(config);
    }

    @AfterAll
    static void stopServer() throws InterruptedException {
        server.destroyForcibly().waitFor();
        if (store != null) {
            store.close();
        }
    }

    private static String findFreeAddress() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return socket.getInetAddress().getHostAddress() + ":" + socket.getLocalPort();
        }
    }

    private static S3ObjectStore createInterceptedStore(ExecutionInterceptor interceptor) {
        return new S3ObjectStore(
                config,
                S3ObjectStore.createClientBuilder(config)
                        .overrideConfiguration(configuration -> configuration.addExecutionInterceptor(interceptor))
                        .build());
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
            assertThatThrownBy(() -> ConditionalWriteProbe.verifyStore(unconditionalStore, "the store"))
                    .isInstanceOf(IllegalStateException.class)
                    .hasMessageContaining("8 of 8 racing writes with " + header);
        }
    }
}
