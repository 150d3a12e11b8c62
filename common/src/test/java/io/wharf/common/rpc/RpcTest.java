package io.wharf.common.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.wharf.common.rpc.RpcException.Reason;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@ValueSource(booleans = {false, true})
class RpcTest {
    private static final int ECHO = 1;
    private static final int NEVER_RESPOND = 2;
    private static final int THROW = 3;
    private static final int PUSH_THREE = 4;
    private static final Duration TIMEOUT = Duration.ofSeconds(20);
    private static final ByteString PAYLOAD = ByteString.copyFromUtf8("payload");

    private final RpcTransport transport;
    private final AtomicInteger echoCount = new AtomicInteger();
    private RpcServer server;
    private InetSocketAddress address;

    RpcTest(boolean writesDirectly) {
        try (RpcTransport parent = new RpcTransport("rpc-parent", 1, "secret")) {
            transport = writesDirectly
                    ? parent.createLowLatencySibling("rpc-test", 2)
                    : parent.createSibling("rpc-test", 2);
        }
    }

    @BeforeEach
    void startServerOnEphemeralPort() {
        startServer(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    }

    @AfterEach
    void closeTransport() {
        transport.close();
    }

    private void startServer(InetSocketAddress bindAddress) {
        server = transport.createServer();
        server.registerHandler(ECHO, (connection, request) -> {
            echoCount.incrementAndGet();
            return CompletableFuture.completedFuture(request);
        });
        server.registerHandler(NEVER_RESPOND, (connection, request) -> new CompletableFuture<>());
        server.registerHandler(THROW, (connection, request) -> {
            throw new IOException("expected failure");
        });
        server.registerHandler(PUSH_THREE, (connection, request) -> {
            IntStream.range(0, 3).forEach(methodId -> connection.sendPush(methodId, request));
            return CompletableFuture.completedFuture(ByteString.EMPTY);
        });
        address = server.bindAddress(bindAddress);
    }

    private static RpcException catchFailure(RpcClient client, int methodId, Duration timeout) {
        return catchThrowableOfType(RpcException.class, () -> client.callMethodAndWait(methodId, PAYLOAD, timeout));
    }

    @Test
    void matchesConcurrentResponsesOfEverySize() {
        RpcClient client = transport.createClient(address);
        Random random = new Random(1);
        Map<ByteString, CompletableFuture<ByteString>> responses = new HashMap<>();
        for (int size = 0; size < 10 << 20; size = size * 2 + 1) {
            byte[] bytes = new byte[size];
            random.nextBytes(bytes);
            responses.put(ByteString.copyFrom(bytes), client.callMethod(ECHO, ByteString.copyFrom(bytes), TIMEOUT));
        }
        responses.forEach((request, response) ->
                assertThat(request.equals(response.join())).isTrue());
        assertThat(transport.getReceivedBytes()).isGreaterThanOrEqualTo(transport.getSentBytes());
    }

    @Test
    void keepsPartlyWrittenFramesOfConcurrentSendersIntact() {
        RpcClient client = transport.createClient(address);
        List<Boolean> matches = IntStream.range(0, 200)
                .boxed()
                .gather(Gatherers.mapConcurrent(4, seed -> {
                    byte[] bytes = new byte[seed % 20 == 19 ? 8 << 20 : 100 * seed];
                    new Random(seed).nextBytes(bytes);
                    ByteString request = ByteString.copyFrom(bytes);
                    return request.equals(client.callMethodAndWait(ECHO, request, TIMEOUT));
                }))
                .toList();
        assertThat(matches).containsOnly(true);
    }

    @Test
    void reportsTimeoutOfWrittenRequest() {
        RpcClient client = transport.createClient(address);
        client.callMethodAndWait(ECHO, PAYLOAD, TIMEOUT);
        RpcException failure = catchFailure(client, NEVER_RESPOND, Duration.ofMillis(50));
        assertThat(failure.getReason()).isEqualTo(Reason.TIMEOUT);
        assertThat(failure.isRequestWritten()).isTrue();
    }

    @Test
    void reportsRefusedConnectionAndReconnects() {
        RpcClient client = transport.createClient(address);
        server.close();
        await().untilAsserted(() -> {
            RpcException failure = catchFailure(client, ECHO, TIMEOUT);
            assertThat(failure.getReason()).isEqualTo(Reason.CONNECTION_REFUSED);
            assertThat(failure.isRequestWritten()).isFalse();
        });
        startServer(address);
        assertThat(client.callMethodAndWait(ECHO, PAYLOAD, TIMEOUT)).isEqualTo(PAYLOAD);
    }

    @Test
    void reportsHandlerFailureAndUnknownMethod() {
        RpcClient client = transport.createClient(address);
        assertThat(catchFailure(client, THROW, TIMEOUT)).hasMessageContaining("expected failure");
        assertThat(catchFailure(client, 99, TIMEOUT)).hasMessageContaining("methodId 99");
    }

    @Test
    void rejectsWrongSecret() {
        try (RpcTransport otherCluster = new RpcTransport("other-cluster", 1, "another secret")) {
            RpcException failure = catchFailure(otherCluster.createClient(address), ECHO, TIMEOUT);
            assertThat(failure.getReason()).isEqualTo(Reason.AUTHENTICATION_FAILED);
            assertThat(failure.isRequestWritten()).isFalse();
            assertThat(echoCount).hasValue(0);
        }
    }

    @Test
    void reportsAnotherProtocolVersion() throws Exception {
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            RpcClient client = transport.createClient((InetSocketAddress) listener.getLocalSocketAddress());
            CompletableFuture<RpcException> failure =
                    CompletableFuture.supplyAsync(() -> catchFailure(client, ECHO, TIMEOUT));
            try (Socket peer = listener.accept()) {
                ByteBuf challenge = new Frame(Frame.Kind.CHALLENGE, 1, 0, ByteString.copyFrom(new byte[16]))
                        .encodeFrame(ByteBufAllocator.DEFAULT);
                challenge
                        .readBytes(peer.getOutputStream(), challenge.readableBytes())
                        .release();
                assertThat(failure.get()).hasMessageContainingAll("VERSION_MISMATCH", "protocol version 1");
            }
        }
    }

    @Test
    void deliversPushesInOrderAndReportsDisconnect() {
        List<Integer> events = new CopyOnWriteArrayList<>();
        RpcClient client = transport.createClient(address, new RpcClient.Listener() {
            @Override
            public void handlePush(int methodId, ByteString payload) {
                events.add(methodId);
            }

            @Override
            public void handleDisconnect() {
                events.add(-1);
            }
        });
        client.callMethodAndWait(PUSH_THREE, PAYLOAD, TIMEOUT);
        server.close();
        await().untilAsserted(() -> assertThat(events).containsExactly(0, 1, 2, -1));
    }
}
