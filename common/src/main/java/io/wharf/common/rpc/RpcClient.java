package io.wharf.common.rpc;

import com.google.common.net.InetAddresses;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.wharf.common.rpc.RpcException.Reason;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Concurrent calls to one address over one connection, which the next call reopens after a failure. A request is sent
 * at most once, and one thread's requests are sent in order. Futures complete on the event loop thread, so dependent
 * actions must not block.
 */
public final class RpcClient implements AutoCloseable {
    /** A connection is reopened when a call times out after this long without any frame from the server. */
    private static final long MAX_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final Duration ADDRESS_CHECK_INTERVAL = Duration.ofSeconds(1);
    private static final Executor RESOLVER_EXECUTOR = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("rpc-resolver").daemon().factory());

    /** Receives events on the event loop thread, and must not block. */
    @FunctionalInterface
    public interface Listener {
        void handlePush(int methodId, ByteString payload);

        /** Reports that an authenticated connection closed, along with the server's state for it. */
        default void handleDisconnect() {}
    }

    private static final class Call {
        final CompletableFuture<ByteString> response = new CompletableFuture<>();

        /** Null once the request was passed to the socket or released. */
        @Nullable
        ByteBuf unsentRequest;

        @Nullable
        Future<?> timeoutTask;
    }

    private final RpcTransport transport;
    private final EventLoop eventLoop;
    private final InetSocketAddress address;
    private final Listener listener;
    private final boolean isBulk;
    private final Function<String, List<InetAddress>> resolver;
    private final AtomicLong nextCallId = new AtomicLong();
    private final AtomicLong queuedBytes = new AtomicLong();
    private volatile boolean closed;

    private final Map<Long, Call> calls = new ConcurrentSkipListMap<>();

    /** Only the event loop assigns it. */
    private volatile @Nullable Session session;

    RpcClient(
            RpcTransport transport,
            EventLoop eventLoop,
            InetSocketAddress address,
            Listener listener,
            boolean isBulk,
            Function<String, List<InetAddress>> resolver) {
        this.resolver = resolver;
        this.isBulk = isBulk;
        this.transport = transport;
        this.eventLoop = eventLoop;
        this.address = address;
        this.listener = listener;
    }

    /** Returns no address if the lookup fails. */
    static List<InetAddress> resolveHost(String host) {
        try {
            return List.of(InetAddress.getAllByName(host));
        } catch (UnknownHostException e) {
            return List.of();
        }
    }

    public InetSocketAddress getAddress() {
        return address;
    }

    /** Sends a request without blocking. The future fails only with {@link RpcException}. */
    public CompletableFuture<ByteString> callMethod(int methodId, ByteString request, Duration timeout) {
        if (queuedBytes.get() > RpcTransport.MAX_QUEUED_BYTES || request.size() > RpcTransport.MAX_PAYLOAD_BYTES) {
            return CompletableFuture.failedFuture(new RpcException(
                    Reason.QUEUE_FULL,
                    false,
                    address + ": " + queuedBytes + " bytes are queued and the request has " + request.size()));
        }
        long callId = nextCallId.incrementAndGet();
        Call call = new Call();
        ByteBuf buffer = new Frame(Frame.Kind.REQUEST, methodId, callId, request).encodeFrame(ByteBufAllocator.DEFAULT);
        Session current = transport.writesDirectly() && !closed && queuedBytes.get() == 0 ? session : null;
        FrameWriter writer = current == null ? null : current.writer;
        try {
            if (current == null || writer == null) {
                call.unsentRequest = buffer;
                queuedBytes.addAndGet(buffer.readableBytes());
                eventLoop.execute(() -> startCall(callId, call, timeout));
            } else {
                calls.put(callId, call);
                writer.writeFrame(buffer);
                eventLoop.execute(() -> current.awaitResponse(callId, call, timeout));
            }
        } catch (RejectedExecutionException e) {
            failCall(call, Reason.CONNECTION_LOST, "the transport is closed");
        }
        return call.response;
    }

    /** Like {@link #callMethod}, but blocks and throws {@link RpcException} directly. */
    @CanIgnoreReturnValue
    public ByteString callMethodAndWait(int methodId, ByteString request, Duration timeout) {
        try {
            return callMethod(methodId, request, timeout).join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RpcException cause ? cause : e;
        }
    }

    /** Closes the connection and fails pending and later calls. */
    @Override
    public void close() {
        closed = true;
        try {
            eventLoop.execute(() -> {
                if (session != null) {
                    session.closeSession(Reason.CONNECTION_LOST, "the client is closed");
                }
            });
        } catch (RejectedExecutionException e) {
            // The transport has closed the connection already.
        }
    }

    private void startCall(long callId, Call call, Duration timeout) {
        if (closed || eventLoop.isShuttingDown()) {
            failCall(call, Reason.CONNECTION_LOST, "the client is closed");
            return;
        }
        calls.put(callId, call);
        scheduleTimeout(callId, call, timeout);
        if (session == null) {
            session = new Session();
            session.openChannel();
        } else {
            session.writeRequest(call);
        }
    }

    private void scheduleTimeout(long callId, Call call, Duration timeout) {
        call.timeoutTask =
                eventLoop.schedule(() -> expireCall(callId, timeout), timeout.toNanos(), TimeUnit.NANOSECONDS);
    }

    private void expireCall(long callId, Duration timeout) {
        Call call = calls.remove(callId);
        if (call != null) {
            failCall(call, Reason.TIMEOUT, "no response within " + timeout.toMillis() + " ms");
            // After a partition, TCP's retransmission backoff would delay this connection far longer than a new one.
            if (session != null
                    && session.awaitingResponse
                    && System.nanoTime() - session.silenceStartNanos > MAX_SILENCE_NANOS
                    && timeout.toNanos() < MAX_SILENCE_NANOS) {
                session.closeSession(Reason.TIMEOUT, "the connection is silent");
            }
        }
    }

    private void failCall(Call call, Reason reason, String message) {
        ByteBuf unsentRequest = call.unsentRequest;
        if (unsentRequest != null) {
            call.unsentRequest = null;
            queuedBytes.addAndGet(-unsentRequest.readableBytes());
            unsentRequest.release();
        }
        cancelTimeout(call);
        call.response.completeExceptionally(new RpcException(reason, unsentRequest == null, address + ": " + message));
    }

    private static void cancelTimeout(Call call) {
        if (call.timeoutTask != null) {
            call.timeoutTask.cancel(false);
        }
    }

    /** One connection attempt and, if it succeeds, the connection. */
    private final class Session extends SimpleChannelInboundHandler<Frame> {
        private @Nullable Channel channel;
        /** Null until the connection is authenticated. */
        private volatile @Nullable FrameWriter writer;

        private boolean awaitingResponse;
        private long silenceStartNanos;

        /** Resolves a host name again, since its address may have changed. */
        void openChannel() {
            String host = address.getHostString();
            if (InetAddresses.isInetAddress(host)) {
                connectTo(new InetSocketAddress(host, address.getPort()));
                return;
            }
            lookUpHost(addresses -> {
                if (addresses.isEmpty()) {
                    closeSession(Reason.CONNECTION_LOST, "the host name cannot be resolved");
                } else {
                    connectTo(new InetSocketAddress(addresses.getFirst(), address.getPort()));
                    scheduleAddressCheck(addresses.getFirst());
                }
            });
        }

        /** A cached address may belong to another node of the cluster by now, which would keep the connection open. */
        private void scheduleAddressCheck(InetAddress connectedAddress) {
            Runnable checkAddress = () -> lookUpHost(addresses -> {
                if (addresses.isEmpty() || addresses.contains(connectedAddress)) {
                    scheduleAddressCheck(connectedAddress);
                } else {
                    closeSession(Reason.CONNECTION_LOST, "the host name has a new address");
                }
            });
            var _ = eventLoop.schedule(checkAddress, ADDRESS_CHECK_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
        }

        /** The resolver may block, so it gets another thread. {@code consumer} runs on the event loop, unless the session has ended. */
        private void lookUpHost(Consumer<List<InetAddress>> consumer) {
            var _ = CompletableFuture.supplyAsync(() -> resolver.apply(address.getHostString()), RESOLVER_EXECUTOR)
                    .thenAcceptAsync(
                            addresses -> {
                                if (equals(session)) {
                                    consumer.accept(addresses);
                                }
                            },
                            eventLoop);
        }

        private void connectTo(InetSocketAddress target) {
            ChannelFuture connecting =
                    transport.createClientBootstrap(eventLoop, isBulk, this).connect(target);
            channel = connecting.channel();
            var _ = connecting.addListener(future -> {
                Throwable cause = future.cause();
                if (cause != null) {
                    boolean refused = cause instanceof ConnectException && !(cause instanceof ConnectTimeoutException);
                    closeSession(refused ? Reason.CONNECTION_REFUSED : Reason.CONNECTION_LOST, cause.toString());
                }
            });
        }

        void writeRequest(Call call) {
            ByteBuf request = call.unsentRequest;
            if (request == null || writer == null) {
                return;
            }
            call.unsentRequest = null;
            recordRequest();
            int byteCount = request.readableBytes();
            writer.writeFrame(request);
            queuedBytes.addAndGet(-byteCount);
        }

        /** Continues a call whose thread has written the request. */
        void awaitResponse(long callId, Call call, Duration timeout) {
            if (!equals(session)) {
                calls.remove(callId);
                failCall(call, Reason.CONNECTION_LOST, "the connection closed");
            } else if (calls.containsKey(callId)) {
                recordRequest();
                scheduleTimeout(callId, call, timeout);
            }
        }

        private void recordRequest() {
            if (!awaitingResponse) {
                awaitingResponse = true;
                silenceStartNanos = System.nanoTime();
            }
        }

        void closeSession(Reason reason, String message) {
            if (!equals(session)) {
                return;
            }
            session = null;
            List<Call> pendingCalls = List.copyOf(calls.values());
            calls.clear();
            if (channel != null) {
                var _ = channel.close();
            }
            pendingCalls.forEach(call -> failCall(call, reason, message));
            if (writer != null) {
                listener.handleDisconnect();
            }
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event instanceof Handshake.Event) {
                writer = new FrameWriter(transport, context.channel(), queuedBytes);
                List.copyOf(calls.values()).forEach(this::writeRequest);
            }
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, Frame frame) {
            awaitingResponse = false;
            if (frame.kind() == Frame.Kind.PUSH) {
                listener.handlePush(frame.methodId(), frame.payload());
                return;
            }
            Call call = calls.remove(frame.callId());
            if (call == null) {
                return;
            }
            if (frame.kind() == Frame.Kind.RESPONSE) {
                cancelTimeout(call);
                call.response.complete(frame.payload());
            } else {
                failCall(call, Reason.HANDLER_FAILED, frame.payload().toStringUtf8());
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            closeSession(Reason.CONNECTION_LOST, "the connection closed");
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            if (cause instanceof RpcException e) {
                closeSession(e.getReason(), e.getDetail());
            } else {
                closeSession(Reason.CONNECTION_LOST, cause.toString());
            }
        }
    }
}
