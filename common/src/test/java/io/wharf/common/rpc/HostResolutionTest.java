package io.wharf.common.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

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
}
