package io.wharf.common.rpc;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.UnixChannel;
import io.wharf.common.CLibrary;
import java.io.IOException;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Writes the encoded frames of an authenticated connection in order, without waiting for the peer. Thread-safe. */
final class FrameWriter {
    private static final MethodHandle DUP = CLibrary.linkIntFunction("dup", JAVA_INT);

    private final RpcTransport transport;
    private final Channel channel;
    private final AtomicLong queuedBytes;

    /** For writes on the sender's thread. It is a duplicate, because the event loop may close its own at any time. */
    private final @Nullable FileDescriptor socket;

    /** The pending uses of {@link #socket}. */
    private final Queue<Runnable> socketTasks = new ConcurrentLinkedQueue<>();

    private final AtomicInteger socketTaskCount = new AtomicInteger();

    /** Call it on the event loop. {@code queuedBytes} counts the bytes that the socket has not accepted yet. */
    FrameWriter(RpcTransport transport, Channel channel, AtomicLong queuedBytes) {
        this.transport = transport;
        this.channel = channel;
        this.queuedBytes = queuedBytes;
        this.socket = transport.writesDirectly() && channel.isOpen() && channel instanceof UnixChannel unixChannel
                ? duplicateDescriptor(unixChannel.fd())
                : null;
        var _ = channel.closeFuture().addListener(_ -> runSocketTask(this::closeSocket));
    }

    /** Releases {@code frame}. A failed write closes the connection. */
    void writeFrame(ByteBuf frame) {
        transport.countSentBytes(frame.readableBytes());
        if (socket == null) {
            queuedBytes.addAndGet(frame.readableBytes());
            writeThroughPipeline(frame);
            return;
        }
        runSocketTask(() -> {
            try {
                writeDirectly(socket, frame);
            } catch (IOException | RuntimeException e) {
                frame.release();
                var _ = channel.close();
            }
        });
    }

    /**
     * Runs {@code task}, which must not throw, or leaves it to the thread that is running earlier ones. At a lock, a lease renewal or a commit
     * could queue behind a session's virtual thread, and would stay blocked until that has a core.
     */
    private void runSocketTask(Runnable task) {
        socketTasks.add(task);
        if (socketTaskCount.getAndIncrement() == 0) {
            do {
                socketTasks.remove().run();
            } while (socketTaskCount.decrementAndGet() > 0);
        }
    }

    private void writeDirectly(FileDescriptor descriptor, ByteBuf frame) throws IOException {
        if (descriptor.isOpen() && queuedBytes.get() == 0) {
            ByteBuffer bytes = frame.nioBuffer();
            frame.skipBytes(descriptor.write(bytes, bytes.position(), bytes.limit()));
        }
        if (frame.isReadable()) {
            queuedBytes.addAndGet(frame.readableBytes());
            // Even the event loop must use its task queue, which may hold the rest of a partly written frame.
            channel.eventLoop().execute(() -> writeThroughPipeline(frame));
        } else {
            frame.release();
        }
    }

    private void writeThroughPipeline(ByteBuf frame) {
        int byteCount = frame.readableBytes();
        var _ = channel.writeAndFlush(frame, channel.newPromise().addListener(_ -> queuedBytes.addAndGet(-byteCount)));
    }

    private void closeSocket() {
        try {
            if (socket != null) {
                socket.close();
            }
        } catch (IOException _) {
            // Linux releases the descriptor even if close fails.
        }
    }

    private static FileDescriptor duplicateDescriptor(FileDescriptor descriptor) {
        try {
            return new FileDescriptor((int) DUP.invokeExact(descriptor.intValue()));
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot duplicate socket descriptor " + descriptor.intValue(), failure);
        }
    }
}
