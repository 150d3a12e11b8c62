package io.wharf.common.rpc;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledDirectByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class FrameWriterTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    /** A sender that waited could be a virtual thread without a core, and all that queue behind it would stay blocked. */
    @Test
    void senderDoesNotWaitForAnother() throws Exception {
        assumeTrue(Epoll.isAvailable());
        CompletableFuture<Boolean> writeStart = new CompletableFuture<>();
        CompletableFuture<Boolean> writeRelease = new CompletableFuture<>();
        ByteBuf slowFrame = new UnpooledDirectByteBuf(ByteBufAllocator.DEFAULT, 1, 1) {
            @Override
            public ByteBuffer nioBuffer() {
                writeStart.complete(true);
                writeRelease.join();
                return super.nioBuffer();
            }
        }.writeByte('a');
        EventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
        try (RpcTransport parent = new RpcTransport("parent", 1, "secret");
                RpcTransport transport = parent.createLowLatencySibling("direct", 1);
                ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Channel channel = new Bootstrap()
                    .group(eventLoops)
                    .channel(EpollSocketChannel.class)
                    .handler(new ChannelInboundHandlerAdapter())
                    .connect(server.getLocalSocketAddress())
                    .sync()
                    .channel();
            FrameWriter writer = new FrameWriter(transport, channel, new AtomicLong());
            Thread.ofPlatform().start(() -> writer.writeFrame(slowFrame));
            assertThat(writeStart).succeedsWithin(TIMEOUT);

            assertThat(CompletableFuture.runAsync(
                            () -> {
                                writer.writeFrame(Unpooled.directBuffer().writeByte('b'));
                                writer.writeFrame(Unpooled.directBuffer().writeByte('c'));
                            },
                            Thread::startVirtualThread))
                    .succeedsWithin(TIMEOUT);

            writeRelease.complete(true);
            try (Socket peer = server.accept()) {
                peer.setSoTimeout((int) TIMEOUT.toMillis());
                assertThat(new String(peer.getInputStream().readNBytes(3), US_ASCII))
                        .isEqualTo("abc");
            }
        } finally {
            writeRelease.complete(true);
            var _ = eventLoops.shutdownGracefully();
        }
    }
}
