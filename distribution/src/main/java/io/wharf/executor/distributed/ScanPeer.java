package io.wharf.executor.distributed;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.wharf.common.Cancellation;
import io.wharf.common.rpc.RpcClient;
import io.wharf.common.rpc.RpcTransport;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Another node of this node's group, with the address of its RPC server. */
public record ScanPeer(String nodeId, String host, int port) {
    private static final long POLL_PERIOD_MILLIS = 250;

    /** Pings and the straggler timeout end a call long before this. */
    private static final Duration CALL_TIMEOUT = Duration.ofDays(1);

    /** Makes a call on a connection of its own, which {@code cancellation} closes. An unanswered ping fails the call. */
    ByteString callMethod(
            RpcTransport transport, int methodId, ByteString request, Duration pingTimeout, Cancellation cancellation) {
        try (RpcClient client = transport.createBulkClient(new InetSocketAddress(host, port));
                Cancellation.Registration _ = cancellation.addListener(client::close)) {
            CompletableFuture<ByteString> response = client.callMethod(methodId, request, CALL_TIMEOUT);
            while (true) {
                try {
                    return Objects.requireNonNull(
                            Uninterruptibles.getUninterruptibly(response, POLL_PERIOD_MILLIS, TimeUnit.MILLISECONDS));
                } catch (TimeoutException exception) {
                    client.callMethodAndWait(ScanWorker.PING_METHOD_ID, ByteString.EMPTY, pingTimeout);
                } catch (ExecutionException exception) {
                    throw new CompletionException(exception.getCause());
                }
            }
        }
    }
}
