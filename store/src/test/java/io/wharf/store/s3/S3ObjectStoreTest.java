package io.wharf.store.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.wharf.store.ObjectStore;
import io.wharf.store.ObjectStoreContract;
import io.wharf.store.StoreUnavailableException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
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
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/** Runs against a real MinIO on loopback. WHARF_MINIO_BIN names the directory that holds the program. */
@EnabledIfEnvironmentVariable(named = "WHARF_MINIO_BIN", matches = ".+")
class S3ObjectStoreTest extends ObjectStoreContract {
    private static final ByteString CONTENT = ByteString.copyFromUtf8("content");

    private static MinioServer server;
    private static S3Config config;
    private static S3ObjectStore store;

    @BeforeAll
    static void startServer(@TempDir Path directory) throws IOException {
        server = new MinioServer(directory);
        config = server.getConfig();
        store = S3ObjectStore.openStore(config);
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
        return new S3ObjectStore(config, builder.build());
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
