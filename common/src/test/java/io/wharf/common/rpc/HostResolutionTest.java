package io.wharf.common.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.net.InetAddresses;
import com.google.protobuf.ByteString;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class HostResolutionTest {
    @Test
    void connectsToTheCurrentAddressOfAHostName() throws Exception {
        try (RpcTransport transport = new RpcTransport("test", 1, "secret");
                RpcServer server = transport.createServer()) {
            server.registerHandler(1, (_, request) -> CompletableFuture.completedFuture(request));
            int port = server.bindAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                    .getPort();
            InetAddress outdatedAddress = InetAddress.getByAddress("localhost", new byte[] {127, 0, 0, 2});
            ByteString request = ByteString.copyFromUtf8("request");

            try (RpcClient client = transport.createClient(new InetSocketAddress(outdatedAddress, port))) {
                assertThat(client.callMethodAndWait(1, request, Duration.ofSeconds(30)))
                        .isEqualTo(request);
            }
        }
    }

    @Test
    void reconnectsOnceTheHostNameNoLongerHasTheConnectedAddress() throws Exception {
        InetAddress oldAddress = InetAddresses.forString("127.0.0.1");
        InetAddress newAddress = InetAddresses.forString("127.0.0.2");
        AtomicReference<List<InetAddress>> addresses = new AtomicReference<>(List.of(oldAddress));
        AtomicInteger lookupCount = new AtomicInteger();
        try (RpcTransport transport = new RpcTransport("test", 1, "secret");
                RpcServer oldServer = transport.createServer();
                RpcServer newServer = transport.createServer()) {
            oldServer.registerHandler(1, (_, _) -> CompletableFuture.completedFuture(ByteString.copyFromUtf8("old")));
            newServer.registerHandler(1, (_, _) -> CompletableFuture.completedFuture(ByteString.copyFromUtf8("new")));
            int port =
                    oldServer.bindAddress(new InetSocketAddress(oldAddress, 0)).getPort();
            newServer.bindAddress(new InetSocketAddress(newAddress, port));
            RpcClient client =
                    transport.createClientWithResolver(InetSocketAddress.createUnresolved("node", port), _ -> {
                        lookupCount.incrementAndGet();
                        return addresses.get();
                    });
            Callable<String> fetchServerName =
                    () -> client.callMethodAndWait(1, ByteString.EMPTY, Duration.ofSeconds(30))
                            .toStringUtf8();
            assertThat(fetchServerName.call()).isEqualTo("old");

            // Neither a failed lookup nor another order of the addresses ends the connection.
            for (List<InetAddress> answer : List.of(List.<InetAddress>of(), List.of(newAddress, oldAddress))) {
                addresses.set(answer);
                lookupCount.set(0);
                await().atMost(Duration.ofMinutes(1)).until(() -> lookupCount.get() >= 2);
                assertThat(fetchServerName.call()).isEqualTo("old");
            }
            addresses.set(List.of(newAddress));

            await().atMost(Duration.ofMinutes(1))
                    .ignoreException(RpcException.class)
                    .until(fetchServerName, "new"::equals);
        }
    }
}
