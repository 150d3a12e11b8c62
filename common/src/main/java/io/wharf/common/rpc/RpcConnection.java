package io.wharf.common.rpc;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.netty.channel.Channel;
import java.net.SocketAddress;
import java.util.concurrent.atomic.AtomicLong;

/** The server's end of an authenticated connection. It is thread-safe and usable as a map key. */
public final class RpcConnection {
    private final FrameWriter writer;
    private final Channel channel;
    private final AtomicLong queuedBytes = new AtomicLong();

    RpcConnection(RpcTransport transport, Channel channel) {
        this.writer = new FrameWriter(transport, channel, queuedBytes);
        this.channel = channel;
    }

    /**
     * Sends a message to the client's listener without blocking. A client receives a gapless prefix of each thread's
     * pushes: if its queue is full, the connection is closed. Returns false if the connection is closed.
     */
    @CanIgnoreReturnValue
    public boolean sendPush(int methodId, ByteString payload) {
        return sendFrame(new Frame(Frame.Kind.PUSH, methodId, 0, payload));
    }

    public boolean isOpen() {
        return channel.isActive();
    }

    public SocketAddress getRemoteAddress() {
        return channel.remoteAddress();
    }

    /** Runs {@code listener} on the event loop when the connection closes, or at once if it is closed. */
    public void addCloseListener(Runnable listener) {
        var _ = channel.closeFuture().addListener(future -> listener.run());
    }

    public void closeConnection() {
        var _ = channel.close();
    }

    @CanIgnoreReturnValue
    boolean sendFrame(Frame frame) {
        if (!channel.isActive() || queuedBytes.get() > RpcTransport.MAX_QUEUED_BYTES) {
            // The count stays above the limit, so that no later frame can follow the dropped one before the close runs.
            queuedBytes.set(Long.MAX_VALUE / 2);
            closeConnection();
            return false;
        }
        writer.writeFrame(frame.encodeFrame(channel.alloc()));
        return true;
    }
}
