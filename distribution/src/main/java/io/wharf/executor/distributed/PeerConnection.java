package io.wharf.executor.distributed;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.wharf.common.Cancellation;
import io.wharf.common.rpc.RpcClient;
import io.wharf.common.rpc.RpcTransport;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** A connection to another node of the group, for calls of unknown duration. Closing it cancels their tasks. Thread-safe. */
final class PeerConnection implements AutoCloseable {
    private static final long POLL_PERIOD_MILLIS = 250;

    /** Pings and the straggler timeout end a call long before this. */
    private static final Duration CALL_TIMEOUT = Duration.ofDays(1);

    private final RpcClient client;
    private final Duration pingTimeout;

    PeerConnection(ScanPeer peer, RpcTransport transport, Duration pingTimeout) {
        this.client = transport.createBulkClient(new InetSocketAddress(peer.host(), peer.port()));
        this.pingTimeout = pingTimeout;
    }

    /** An unanswered ping fails the call. {@code cancellation} ends only the wait. */
    <T> T callMethod(int methodId, Message request, Parser<T> responseParser, Cancellation cancellation) {
        CompletableFuture<ByteString> response = client.callMethod(methodId, request.toByteString(), CALL_TIMEOUT)
                .copy();
        CompletableFuture<?> ping = CompletableFuture.completedFuture(true);
        try (Cancellation.Registration _ = cancellation.addListener(() -> response.complete(ByteString.EMPTY))) {
            while (true) {
                try {
                    ByteString bytes =
                            Uninterruptibles.getUninterruptibly(response, POLL_PERIOD_MILLIS, TimeUnit.MILLISECONDS);
                    cancellation.throwIfCancelled();
                    return responseParser.parseFrom(bytes);
                } catch (TimeoutException exception) {
                    if (ping.isDone()) {
                        ping = client.callMethod(ScanWorker.PING_METHOD_ID, ByteString.EMPTY, pingTimeout)
                                .thenApply(_ -> true)
                                .exceptionally(response::completeExceptionally);
                    }
                }
            }
        } catch (ExecutionException exception) {
            throw new CompletionException(exception.getCause());
        } catch (InvalidProtocolBufferException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Sends a request whose loss does no harm. */
    void sendRequest(int methodId, ByteString request) {
        var _ = client.callMethod(methodId, request, pingTimeout);
    }

    @Override
    public void close() {
        client.close();
    }
}
