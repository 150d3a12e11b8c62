package io.wharf.common.rpc;

import com.google.common.base.Throwables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts connections that prove the cluster secret and dispatches their requests by method id. */
public final class RpcServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RpcServer.class);

    private final RpcTransport transport;
    private final RpcTransport bulkTransport;
    private final Map<Integer, RpcHandler> handlers = new ConcurrentHashMap<>();
    private final ChannelGroup channels = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE, true);

    RpcServer(RpcTransport transport, RpcTransport bulkTransport) {
        this.bulkTransport = bulkTransport;
        this.transport = transport;
    }

    /** Registers a handler, before or after binding. */
    public void registerHandler(int methodId, RpcHandler handler) {
        if (handlers.putIfAbsent(methodId, handler) != null) {
            throw new IllegalArgumentException("methodId " + methodId + " is already registered");
        }
    }

    /** Starts listening and returns the bound address, which has an ephemeral port if the given port is 0. */
    @CanIgnoreReturnValue
    public InetSocketAddress bindAddress(InetSocketAddress address) {
        ChannelFuture binding = transport
                .createServerBootstrap(bulkTransport, channel -> {
                    channels.add(channel);
                    return new RequestDispatcher(new RpcConnection(transport, channel));
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new UncheckedIOException(
                    "cannot listen on " + address + ": " + binding.cause().getMessage(),
                    new IOException(binding.cause()));
        }
        channels.add(binding.channel());
        return (InetSocketAddress) binding.channel().localAddress();
    }

    /** Stops listening and closes every connection. */
    @Override
    public void close() {
        channels.close().awaitUninterruptibly(5, TimeUnit.SECONDS);
    }

    private final class RequestDispatcher extends SimpleChannelInboundHandler<Frame> {
        private final RpcConnection connection;

        RequestDispatcher(RpcConnection connection) {
            this.connection = connection;
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, Frame request) {
            int methodId = request.methodId();
            long callId = request.callId();
            var _ = invokeHandler(request).whenComplete((response, failure) -> {
                if (failure == null) {
                    connection.sendFrame(new Frame(Frame.Kind.RESPONSE, methodId, callId, response));
                } else {
                    LOG.debug("handler of method {} failed", methodId, failure);
                    ByteString message = ByteString.copyFromUtf8(
                            Throwables.getRootCause(failure).toString());
                    connection.sendFrame(new Frame(Frame.Kind.FAILURE, methodId, callId, message));
                }
            });
        }

        private CompletableFuture<ByteString> invokeHandler(Frame request) {
            RpcHandler handler = handlers.get(request.methodId());
            if (handler == null) {
                return CompletableFuture.failedFuture(
                        new IllegalArgumentException("no handler for methodId " + request.methodId()));
            }
            try {
                return handler.handleRequest(connection, request.payload());
            } catch (IOException | RuntimeException e) {
                return CompletableFuture.failedFuture(e);
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            LOG.debug("closing connection from {}: {}", connection.getRemoteAddress(), cause.toString());
            connection.closeConnection();
        }
    }
}
