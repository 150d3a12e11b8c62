package io.wharf.common.rpc;

import com.google.common.collect.Streams;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.wharf.common.ThreadScheduling;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Event loop threads and credentials shared by servers and clients. Closing it closes all their connections. */
public final class RpcTransport implements AutoCloseable {
    public static final int MAX_PAYLOAD_BYTES = 256 << 20;

    /** A connection refuses further requests or pushes while this many bytes wait to be sent. */
    static final int MAX_QUEUED_BYTES = 64 << 20;

    private static final int CONNECT_TIMEOUT_MILLIS = 2000;

    /**
     * A client reconnects when the server's kernel has acknowledged no data for this long. TCP's retransmission backoff would
     * otherwise extend a partition by up to its own duration.
     */
    private static final int UNACKNOWLEDGED_DATA_TIMEOUT_MILLIS = 4000;

    private final EventLoopGroup eventLoops;
    private final String clusterSecret;
    private final boolean writesDirectly;
    private final HashFunction hmac;
    private final @Nullable RpcTls tls;
    private final LongAdder receivedBytes = new LongAdder();
    private final LongAdder sentBytes = new LongAdder();

    /** Creates a transport without TLS. */
    public RpcTransport(String threadName, int threadCount, String clusterSecret) {
        this(threadName, threadCount, clusterSecret, null);
    }

    public RpcTransport(String threadName, int threadCount, String clusterSecret, @Nullable RpcTls tls) {
        this(threadName, threadCount, clusterSecret, tls, ThreadScheduling.LOW_LATENCY, false);
    }

    private RpcTransport(
            String threadName,
            int threadCount,
            String clusterSecret,
            @Nullable RpcTls tls,
            ThreadScheduling scheduling,
            boolean writesDirectly) {
        this.writesDirectly = writesDirectly;
        this.clusterSecret = clusterSecret;
        this.hmac = Hashing.hmacSha256(clusterSecret.getBytes(StandardCharsets.UTF_8));
        this.tls = tls;
        this.eventLoops = new MultiThreadIoEventLoopGroup(
                threadCount,
                scheduling.wrapFactory(new DefaultThreadFactory(threadName, true)),
                Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    }

    /** Creates a transport with the same credentials and its own threads, for traffic of another priority. */
    public RpcTransport createSibling(String threadName, int threadCount) {
        return createSibling(threadName, threadCount, ThreadScheduling.DEFAULT);
    }

    public RpcTransport createSibling(String threadName, int threadCount, ThreadScheduling scheduling) {
        return new RpcTransport(threadName, threadCount, clusterSecret, tls, scheduling, false);
    }

    /** Like {@link #createSibling}, but without TLS each sender writes to the socket itself, which saves a thread hand-off. */
    public RpcTransport createLowLatencySibling(String threadName, int threadCount) {
        return new RpcTransport(threadName, threadCount, clusterSecret, tls, ThreadScheduling.LOW_LATENCY, tls == null);
    }

    /** Creates a server that accepts connections after {@link RpcServer#bindAddress}. */
    public RpcServer createServer() {
        return new RpcServer(this, this);
    }

    /** Creates a server that serves the connections of bulk clients on the threads of {@code bulkTransport}. */
    public RpcServer createServer(RpcTransport bulkTransport) {
        return new RpcServer(this, bulkTransport);
    }

    /** Creates a client whose traffic the server keeps off the threads of its other connections. */
    public RpcClient createBulkClient(InetSocketAddress address) {
        return new RpcClient(this, eventLoops.next(), address, (methodId, payload) -> {}, true, RpcClient::resolveHost);
    }

    /** Creates a client that connects on its first call. */
    public RpcClient createClient(InetSocketAddress address) {
        return createClient(address, (methodId, payload) -> {});
    }

    public RpcClient createClient(InetSocketAddress address, RpcClient.Listener listener) {
        return new RpcClient(this, eventLoops.next(), address, listener, false, RpcClient::resolveHost);
    }

    RpcClient createClientWithResolver(InetSocketAddress address, Function<String, List<InetAddress>> resolver) {
        return new RpcClient(this, eventLoops.next(), address, (methodId, payload) -> {}, false, resolver);
    }

    /** Returns the bytes received on all connections, including frame headers and excluding TLS overhead. */
    public long getReceivedBytes() {
        return receivedBytes.sum();
    }

    public long getSentBytes() {
        return sentBytes.sum();
    }

    /** Returns a future that completes once each event loop thread has run a task that was submitted now. */
    public CompletableFuture<?> probeThreads() {
        return CompletableFuture.allOf(Streams.stream(eventLoops)
                .map(eventLoop -> CompletableFuture.allOf().thenRunAsync(() -> {}, eventLoop))
                .toArray(CompletableFuture<?>[]::new));
    }

    boolean writesDirectly() {
        return writesDirectly;
    }

    void countSentBytes(int byteCount) {
        sentBytes.add(byteCount);
    }

    Bootstrap createClientBootstrap(EventLoop eventLoop, boolean isBulk, ChannelHandler frameHandler) {
        return new Bootstrap()
                .group(eventLoop)
                .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .option(
                        EpollChannelOption.TCP_USER_TIMEOUT,
                        Epoll.isAvailable() ? UNACKNOWLEDGED_DATA_TIMEOUT_MILLIS : null)
                .handler(createInitializer(false, () -> new Handshake(hmac, isBulk), channel -> frameHandler));
    }

    ServerBootstrap createServerBootstrap(
            RpcTransport bulkTransport, Function<Channel, ChannelHandler> frameHandlerFactory) {
        return new ServerBootstrap()
                .group(eventLoops)
                .channel(Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childHandler(createInitializer(
                        true, () -> new Handshake(hmac, bulkTransport.eventLoops), frameHandlerFactory));
    }

    private ChannelHandler createInitializer(
            boolean isServer,
            Supplier<Handshake> handshakeFactory,
            Function<Channel, ChannelHandler> frameHandlerFactory) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                channel.config().setOption(ChannelOption.TCP_NODELAY, true);
                channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
                channel.config().setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(4096, 65536, 512 << 10));
                channel.pipeline().addLast(new FlushConsolidationHandler());
                if (tls != null) {
                    channel.pipeline()
                            .addLast(
                                    (isServer ? tls.serverContext() : tls.clientContext()).newHandler(channel.alloc()));
                }
                channel.pipeline()
                        .addLast(
                                new FrameDecoder(receivedBytes),
                                handshakeFactory.get(),
                                frameHandlerFactory.apply(channel));
            }
        };
    }

    @Override
    public void close() {
        eventLoops.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly(5, TimeUnit.SECONDS);
    }
}
